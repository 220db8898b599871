package io.varve.engine.catalog;

import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.index.IndexView;
import io.varve.protocol.BranchNames;
import io.varve.protocol.v1.ErasureStatus;
import java.util.stream.Stream;

/**
 * Keeps an erasure incomplete while a branch may hold its content (R94). A branch retains its fork version, and may have copied that
 * version's rows to blocks of its own. So once the fork version has expired, every erasure since the branch's creation is pending,
 * until the branch is dropped and that drop is erased in both the branch and the parent.
 */
final class BranchErasures {
    private BranchErasures() {}

    static void addBlockages(IndexView view, String name, DatabaseEntry database, ErasureStatus.Builder status) {
        if (database.hasFork()) {
            // The branch's expiries never release what it has inherited.
            if (!database.getDropped() && Retention.getHorizon(database) > database.getFirstVersion()) {
                addPendingPosition(
                        status.addBlockingBranches(BranchNames.getBranch(name)),
                        database.getFork().getLogPosition());
            }
            return;
        }
        for (Branches.Item item : Branches.listItems(view, name)) {
            if (item.entry().hasDropPosition()) {
                if (!isErased(view, item)) {
                    addPendingPosition(status, item.createPosition());
                }
            } else if (Databases.getDatabase(view, item.name()).getFork().getVersion()
                    < Retention.getHorizon(database)) {
                addPendingPosition(
                        status.addBlockingBranches(BranchNames.getBranch(item.name())), item.createPosition());
            }
        }
    }

    /** Returns whether the releases that the drop of {@code item} has queued are erased. */
    static boolean isErased(IndexView view, Branches.Item item) {
        return Stream.of(item.name(), BranchNames.getDatabase(item.name()))
                .allMatch(name ->
                        BlockedErasures.findPendingPosition(view, name, ErasureQueue.findQueuedPosition(view, name))
                                        .orElse(Long.MAX_VALUE)
                                > item.entry().getDropPosition());
    }

    private static void addPendingPosition(ErasureStatus.Builder status, long position) {
        status.setPendingPosition(
                status.hasPendingPosition() ? Math.min(position, status.getPendingPosition()) : position);
    }
}
