package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import io.varve.engine.format.BranchEntry;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.InsertionEntry;
import io.varve.engine.format.PublicationEntry;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.protocol.BranchNames;
import io.varve.protocol.v1.ErasureStatus;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;

/**
 * Keeps an erasure incomplete while a branch may hold its content (R94). A branch retains its fork version, and may have copied that
 * version's rows to blocks of its own. So once the fork version has expired, every erasure since the branch's creation is pending,
 * until the branch is dropped and that drop is erased in both the branch and the parent.
 *
 * <p>The parent can hold values that only the branch showed: the entries that a refused publication wrote, the marked rows of published
 * blocks, and the bounds of the published insertions. So the drop queues a release of the parent too. The insertions stay while a branch
 * with an earlier fork version needs them to find its conflicts.
 */
final class BranchErasures {
    private BranchErasures() {}

    /** Records that {@code decision} drops the branch {@code name}, and queues the release of its {@code parent}. */
    static void recordDrop(Decision decision, String name, DatabaseEntry branch, DatabaseEntry parent) {
        IndexView view = decision.getView();
        String parentName = BranchNames.getDatabase(name);
        long forkVersion = branch.getFork().getVersion();
        boolean needsRelease =
                forkVersion < Retention.getHorizon(parent) || branch.getVersion() > branch.getFirstVersion();
        for (Branches.Item item : Branches.listItems(view, parentName)) {
            if (needsInsertions(forkVersion, item)) {
                needsRelease = true;
                putEntry(
                        decision,
                        item.name(),
                        item.createPosition(),
                        item.entry().toBuilder().setReleasePosition(decision.getLogPosition()));
            }
        }
        if (needsRelease) {
            ReleaseQueue.addDatabase(decision, parentName);
        }
        BranchEntry.Builder entry = BranchEntry.newBuilder()
                .setDropPosition(decision.getLogPosition())
                .setDropHorizon(Retention.getHorizon(parent))
                .setForkVersion(forkVersion);
        for (PublicationEntry publication :
                PublicationPlan.readRecord(view, name, branch).getPublicationsList()) {
            entry.addPublishedVersions(publication.getReceipt().getVersion());
            if (hasInsertionBounds(view, parentName, publication)) {
                entry.setLastInsertionVersion(publication.getReceipt().getVersion());
            }
        }
        putEntry(decision, name, branch.getFork().getLogPosition(), entry);
    }

    private static boolean hasInsertionBounds(IndexView view, String parentName, PublicationEntry publication) {
        List<byte[]> keys = publication.getTablesList().stream()
                .map(table -> VersionedEntries.encodeKey(
                        Tables.encodeTableKey(parentName, table),
                        publication.getReceipt().getVersion()))
                .toList();
        view.prefetchKeys(Family.INSERTIONS, keys);
        return keys.stream()
                .map(key -> Insertions.INSERTIONS.get(view, key))
                .filter(Objects::nonNull)
                .mapToInt(InsertionEntry::getBoundsCount)
                .anyMatch(count -> count > 0);
    }

    private static void putEntry(Decision decision, String name, long createPosition, BranchEntry.Builder entry) {
        Branches.BRANCHES.put(decision.getBatch(), Branches.encodeKey(name, createPosition), entry.build());
    }

    /** Adds what branches keep pending of the erasure {@code scope} of the database or branch {@code name}. */
    static void addBlockages(
            IndexView view, String name, DatabaseEntry database, ErasureScope scope, ErasureStatus.Builder status) {
        List<Branches.Item> droppedItems = listUnerasedItems(view, name, scope);
        // A branch that was created after the erasure's call can have a fork version that had expired before it.
        droppedItems.forEach(item -> addPendingPosition(status, Math.min(item.createPosition(), scope.logPosition())));
        // The branch's expiries never release what it has inherited.
        if (database.hasFork()
                && !database.getDropped()
                && database.getFork().getLogPosition() <= scope.logPosition()
                && Math.min(Retention.getHorizon(database), scope.horizon()) > database.getFirstVersion()) {
            addPendingPosition(
                    status.addBlockingBranches(BranchNames.getBranch(name)),
                    database.getFork().getLogPosition());
        }
        for (Branches.Item item : Branches.listItems(view, BranchNames.getDatabase(name))) {
            if (item.entry().hasDropPosition()) {
                continue;
            }
            long forkVersion =
                    Databases.getDatabase(view, item.name()).getFork().getVersion();
            boolean hasExpiredFork = !BranchNames.isBranch(name)
                    && forkVersion < Math.min(Retention.getHorizon(database), scope.horizon());
            if (hasExpiredFork || droppedItems.stream().anyMatch(dropped -> needsInsertions(forkVersion, dropped))) {
                addPendingPosition(
                        status.addBlockingBranches(BranchNames.getBranch(item.name())),
                        Math.min(item.createPosition(), scope.logPosition()));
            }
        }
    }

    /** Returns the dropped branches for which the erasure {@code scope} of the database or branch {@code name} still waits. */
    static List<Branches.Item> listUnerasedItems(IndexView view, String name, ErasureScope scope) {
        return Branches.listItems(view, BranchNames.getDatabase(name)).stream()
                .filter(item -> item.entry().hasDropPosition())
                .filter(item -> item.createPosition() <= scope.logPosition() || !BranchNames.isBranch(name))
                .filter(item -> !BranchNames.isBranch(name) || item.name().equals(name))
                .filter(item -> item.entry().getDropPosition() <= scope.logPosition()
                        || item.entry().getForkVersion() < scope.horizon())
                .filter(item -> !isErased(view, item))
                .toList();
    }

    /** Returns the erasure of the parent that the dropped branch {@code item} waits for. */
    static ErasureScope getParentScope(Branches.Item item) {
        BranchEntry entry = item.entry();
        long horizon = entry.hasDropHorizon() ? entry.getDropHorizon() : Long.MAX_VALUE;
        boolean mayLeaveMarkedRows = entry.getPublishedVersionsCount() > 0 || entry.getForkVersion() < horizon;
        return new ErasureScope(
                Math.max(entry.getDropPosition(), entry.getReleasePosition()), mayLeaveMarkedRows ? horizon : -1);
    }

    /** Returns whether the releases that the drop of {@code item} has queued are erased. */
    static boolean isErased(IndexView view, Branches.Item item) {
        String parentName = BranchNames.getDatabase(item.name());
        ErasureScope parentScope = getParentScope(item);
        DatabaseEntry parent = requireNonNull(Databases.findEntry(view, parentName));
        return isAbove(
                        BlockedErasures.findPendingPosition(view, item.name(), Long.MAX_VALUE),
                        item.entry().getDropPosition())
                && isAbove(
                        BlockedErasures.findPendingPosition(view, parentName, parentScope.horizon()),
                        parentScope.logPosition())
                && parent.getForkVersionsList().stream().noneMatch(forkVersion -> needsInsertions(forkVersion, item));
    }

    private static boolean isAbove(OptionalLong pendingPosition, long position) {
        return pendingPosition.orElse(Long.MAX_VALUE) > position;
    }

    /** Returns whether a branch with {@code forkVersion} keeps an insertion that the dropped branch {@code item} has published. */
    private static boolean needsInsertions(long forkVersion, Branches.Item item) {
        return forkVersion < item.entry().getLastInsertionVersion();
    }

    private static void addPendingPosition(ErasureStatus.Builder status, long position) {
        status.setPendingPosition(
                status.hasPendingPosition() ? Math.min(position, status.getPendingPosition()) : position);
    }
}
