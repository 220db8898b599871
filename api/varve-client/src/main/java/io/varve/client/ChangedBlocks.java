package io.varve.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.varve.protocol.Limits;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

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
        NavigableSet<Long> ids = changedIds.headSet(minAddedId, false);
        Iterator<Iterator<BlockInfo>> pages = new AbstractIterator<>() {
            private long minId;

            @Override
            protected @Nullable Iterator<BlockInfo> computeNext() {
                Long firstId = ids.ceiling(minId);
                if (firstId == null) {
                    return endOfData();
                }
                List<BlockInfo> page = snapshot.listBlocksFrom(table, firstId)
                        .limit(Limits.MAX_PAGE_ENTRIES)
                        .toList();
                minId = page.isEmpty()
                        ? Long.MAX_VALUE
                        : page.get(page.size() - 1).getId() + 1;
                return page.stream()
                        .filter(block -> ids.contains(block.getId()))
                        .iterator();
            }
        };
        return Iterators.concat(
                Iterators.concat(pages),
                snapshot.listBlocksFrom(table, minAddedId).iterator());
    }
}
