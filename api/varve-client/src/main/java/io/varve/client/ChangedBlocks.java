package io.varve.client;

import com.google.common.collect.Iterators;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The block ids of one table that a sequence of commits added, removed or marked rows in. */
final class ChangedBlocks {
    private final NavigableSet<Long> changedIds = new TreeSet<>();

    /** Any block from this id on may have changed. */
    private long minAddedId = Long.MAX_VALUE;

    void addChange(VersionInfo.Change change) {
        changedIds.addAll(change.removedBlockIds());
        changedIds.addAll(change.markedBlockIds());
        minAddedId = change.truncated() || change.dropped() ? 1 : Math.min(minAddedId, change.firstBlockId());
    }

    /** Lists the changed blocks that {@code snapshot} has, in id order. */
    Iterator<BlockInfo> listBlocks(Snapshot snapshot, String table) {
        return Iterators.concat(
                snapshot.findBlocks(table, changedIds.headSet(minAddedId, false))
                        .iterator(),
                snapshot.listBlocksFrom(table, minAddedId).iterator());
    }
}
