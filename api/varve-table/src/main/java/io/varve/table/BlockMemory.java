package io.varve.table;

import com.google.common.collect.Iterables;
import io.varve.client.BlockInfo;
import io.varve.protocol.runtime.WorkMeter;

/** Reserves the heap of listed blocks through the {@link WorkMeter}. */
final class BlockMemory {
    /** The objects of a descriptor, and an entry in each of the maps by block id that a rewrite has. */
    private static final int OVERHEAD_BYTES = 768;

    private BlockMemory() {}

    static long estimateBytes(BlockInfo block) {
        return OVERHEAD_BYTES
                + block.toDescriptor().getMetadata().size()
                + 2L * Integer.BYTES * block.getMarkedRowCount();
    }

    /** Returns {@code block}. */
    static BlockInfo reserveBlock(BlockInfo block) {
        WorkMeter.reserveBytes(estimateBytes(block));
        return block;
    }

    static void releaseBlock(BlockInfo block) {
        WorkMeter.releaseBytes(estimateBytes(block));
    }

    static Iterable<BlockInfo> reserveEach(Iterable<BlockInfo> blocks) {
        return Iterables.transform(blocks, BlockMemory::reserveBlock);
    }
}
