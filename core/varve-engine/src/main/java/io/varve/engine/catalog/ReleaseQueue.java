package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import io.varve.engine.block.BlockObject;
import io.varve.engine.block.DeferredRepacks;
import io.varve.engine.block.Relocations;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.Deferral;
import io.varve.engine.format.InsertionEntry;
import io.varve.engine.format.ReleaseEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateFamily;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The durable queue of database names that have lost versions, and the bounded steps that delete their entries. */
public final class ReleaseQueue {
    static final StateFamily<ReleaseEntry> RELEASES = new StateFamily<>(Family.RELEASES, ReleaseEntry.parser());

    /**
     * The result of one step.
     *
     * @param hasMore whether the scan of the database {@code name} can continue in this round
     * @param deletedBytes the size of the deleted entries of each family
     */
    public record Step(String name, boolean hasMore, Map<Family, Long> deletedBytes) {}

    private ReleaseQueue() {}

    /** Queues versions that a caller has removed. Their erasure, and that of all earlier ones, is not deferred. */
    static void addDatabase(Decision decision, String name) {
        addDatabase(decision, name, decision.getLogPosition());
    }

    /** Queues versions that were removed at or after the log position {@code firstPosition}. */
    static void addDatabase(Decision decision, String name, long firstPosition) {
        DeferredRepacks.markUrgent(decision, name, decision.getLogPosition());
        queueScan(decision, name, firstPosition, /* isPolicyExpiry= */ false);
    }

    /** Queues versions that a retention policy has expired. Their blocks may stay in shared objects for a day. */
    static void addPolicyExpiry(Decision decision, String name) {
        queueScan(decision, name, decision.getLogPosition(), /* isPolicyExpiry= */ true);
    }

    /** A scan in progress continues and then repeats, so frequent expiries cannot keep it from finishing. */
    private static void queueScan(Decision decision, String name, long firstPosition, boolean isPolicyExpiry) {
        ReleaseEntry previous = RELEASES.get(decision.getView(), Keys.encode(name));
        ReleaseEntry.Builder entry =
                previous == null ? ReleaseEntry.newBuilder().setFirstPosition(firstPosition) : previous.toBuilder();
        if (!entry.getRepeat()) {
            entry.setRepeatPosition(firstPosition);
        }
        entry.setRepeat(!entry.getContinuation().isEmpty())
                .setLogPosition(decision.getLogPosition())
                .setHasPolicyExpiry(isPolicyExpiry || entry.getHasPolicyExpiry());
        RELEASES.put(decision.getBatch(), Keys.encode(name), entry.build());
    }

    /** Counts the queued names, up to {@code maxCount}. */
    public static int countDatabases(IndexView view, int maxCount) {
        Cursor cursor = view.scan(Family.RELEASES, Keys.encode(""), Keys.getNamesEnd());
        int count = 0;
        while (count < maxCount && cursor.next()) {
            count++;
        }
        return count;
    }

    /** Scans up to {@code maxEntryCount} entries of the first queued name from {@code minName} on, if there is one. */
    public static Optional<Step> runStep(Decision decision, String minName, int maxEntryCount) {
        IndexView view = decision.getView();
        Cursor cursor = view.scan(Family.RELEASES, Keys.encode(minName), Keys.getNamesEnd());
        if (!cursor.next()) {
            return Optional.empty();
        }
        String name = Keys.decodeName(cursor.getKey(), 0);

        ReleaseEntry entry = RELEASES.parseValue(cursor.getValue());
        Map<Family, Long> deletedBytes = new EnumMap<>(Family.class);
        DatabaseEntry database = requireNonNull(Databases.findEntry(view, name));
        // The entry does not describe what an unfinished import or update has written, so the scan waits for its end.
        if (database.hasPendingImport() || database.hasPendingUpdate()) {
            return Optional.of(new Step(name, false, deletedBytes));
        }
        // An open pack may hold expired blocks, and is not registered until it is closed.
        if (decision.hasOpenPackUpTo(entry.getLogPosition())) {
            decision.closePacks();
            return Optional.of(new Step(name, true, deletedBytes));
        }
        if (PreparedCommits.undoIfIdle(decision, name, database)) {
            return Optional.of(new Step(name, true, deletedBytes));
        }
        GarbageScan scan = new GarbageScan(view, name, database);
        GarbageScan.Page page = scan.readPage(DatabaseFamily.RELEASED, entry.getContinuation(), maxEntryCount);
        List<BlockObject> unregistered = Relocations.releaseBlocks(
                decision,
                SharedBlocks.selectUnshared(decision, scan.getLocations(page.entries())),
                findDeferral(view, name, entry));
        ErasureQueue.awaitDeletion(decision, unregistered);
        deletedBytes.put(Family.DEFERRED_REPACKS, DeferredRepacks.countKeyBytes(unregistered));
        Usage.releaseBlocks(decision, name, page.entries());
        for (GarbageScan.Entry garbage : page.entries()) {
            decision.getBatch()
                    .delete(garbage.descriptor().family, garbage.key().toByteArray());
            deletedBytes.merge(
                    garbage.descriptor().family,
                    (long) garbage.key().size() + garbage.value().size(),
                    Long::sum);
        }
        page.redactedManifests().forEach(manifest -> Versions.putManifest(decision.getBatch(), name, manifest));
        // An entry without bounds conflicts with every insertion.
        page.redactedInsertionKeys()
                .forEach(key -> Insertions.INSERTIONS.put(
                        decision.getBatch(), key.toByteArray(), InsertionEntry.getDefaultInstance()));
        entry = BlockedErasures.recordPage(decision, name, entry, page).toBuilder()
                .setContinuation(page.continuation())
                .build();
        boolean isFinished = page.continuation().isEmpty();
        if (isFinished) {
            finishScan(decision, name, database, entry);
        } else {
            RELEASES.put(decision.getBatch(), cursor.getKey(), entry);
        }
        return Optional.of(new Step(name, !isFinished, deletedBytes));
    }

    /**
     * Queues the erasure of what the scan has covered, and repeats the scan for the rest. That includes each removal since the start of an
     * unfinished commit, whose block entries can have the bounds of removed rows (R16).
     */
    private static void finishScan(Decision decision, String name, DatabaseEntry database, ReleaseEntry entry) {
        long repeatPosition = entry.getRepeat() ? entry.getRepeatPosition() : Long.MAX_VALUE;
        long commitPosition = PreparedCommits.findStartPosition(database).orElse(Long.MAX_VALUE);
        if (commitPosition < entry.getLogPosition()) {
            repeatPosition = Math.min(repeatPosition, Math.max(commitPosition, entry.getFirstPosition()));
        }
        if (repeatPosition != entry.getFirstPosition()) {
            ErasureQueue.addErasure(decision, name, entry.getFirstPosition());
        }
        if (repeatPosition == Long.MAX_VALUE) {
            decision.getBatch().delete(Family.RELEASES, Keys.encode(name));
        } else {
            RELEASES.put(
                    decision.getBatch(),
                    Keys.encode(name),
                    entry.toBuilder()
                            .clearRepeat()
                            .setFirstPosition(repeatPosition)
                            .build());
        }
    }

    private static @Nullable Deferral findDeferral(IndexView view, String name, ReleaseEntry entry) {
        return entry.getHasPolicyExpiry() && !DeferredRepacks.isUrgent(view, name, entry.getFirstPosition())
                ? Deferral.newBuilder()
                        .setDatabase(name)
                        .setFirstPosition(entry.getFirstPosition())
                        .build()
                : null;
    }
}
