package io.varve.table;

import com.google.common.collect.Iterables;
import io.varve.client.BlockInfo;
import java.util.OptionalLong;

/** The consecutive blocks of a table that one compaction considers: at most {@code maxCount}, from the id {@code firstId} on. */
final class BlockWindow {
    private final long firstId;
    private final long maxCount;
    private long listedCount;
    private long middleId;

    BlockWindow(long firstId, long maxCount) {
        this.firstId = firstId;
        this.maxCount = maxCount;
    }

    static BlockWindow ofWholeTable() {
        return new BlockWindow(1, Long.MAX_VALUE);
    }

    /** The result may be iterated once. */
    Iterable<BlockInfo> listBlocks(TableSnapshot table) {
        listedCount = 0;
        return Iterables.transform(table.listBlocksFrom(firstId).limit(maxCount), block -> {
            if (listedCount++ == maxCount / 2) {
                middleId = block.getId();
            }
            return block;
        });
    }

    /** Returns the start of the next window, if the last listing filled this one. They overlap by half, so that no neighbors are separated. */
    OptionalLong findNextId() {
        return listedCount == maxCount ? OptionalLong.of(middleId) : OptionalLong.empty();
    }
}
