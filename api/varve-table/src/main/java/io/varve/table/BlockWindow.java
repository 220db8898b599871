package io.varve.table;

import com.google.common.collect.AbstractIterator;
import io.varve.client.BlockInfo;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.OptionalLong;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive blocks of a table that one compaction considers: from the id {@code firstId} on, until there are {@code maxCount} or their
 * descriptors take {@code maxBytes} of heap.
 */
final class BlockWindow {
    private final long firstId;
    private final long maxCount;
    private final long maxBytes;

    /** The ids of the later half of the listed blocks. */
    private final Queue<Long> laterIds = new ArrayDeque<>();

    private long listedCount;
    private long listedBytes;

    BlockWindow(long firstId, long maxCount, long maxBytes) {
        this.firstId = firstId;
        this.maxCount = maxCount;
        this.maxBytes = maxBytes;
    }

    static BlockWindow ofWholeTable() {
        return new BlockWindow(1, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    /** The result may be iterated once. */
    Iterable<BlockInfo> listBlocks(TableSnapshot table) {
        laterIds.clear();
        listedCount = 0;
        listedBytes = 0;
        Iterator<BlockInfo> blocks = table.listBlocksFrom(firstId, maxCount).iterator();
        return () -> new AbstractIterator<>() {
            @Override
            protected @Nullable BlockInfo computeNext() {
                if (isFull() || !blocks.hasNext()) {
                    return endOfData();
                }
                BlockInfo block = blocks.next();
                laterIds.add(block.getId());
                if (++listedCount % 2 == 0) {
                    laterIds.remove();
                }
                listedBytes += BlockMemory.estimateBytes(block);
                return block;
            }
        };
    }

    /** Returns the start of the next window, if the last listing filled this one. They overlap by half, so that no neighbors are separated. */
    OptionalLong findNextId() {
        return isFull() ? OptionalLong.of(laterIds.element()) : OptionalLong.empty();
    }

    private boolean isFull() {
        return listedCount == maxCount || listedBytes >= maxBytes;
    }
}
