package io.varve.client.internal.flow;

import java.util.concurrent.TimeUnit;

/** The number of blocks that a scan may read ahead. */
public final class ScanWindow {
    /** The window grows as blocks are consumed, so that a scan that stops early wastes few requests. */
    private static final int MIN_BLOCK_COUNT = 256;

    private static final int GROWTH_PER_BLOCK = 16;
    private static final int MAX_BLOCK_COUNT = 8192;

    /** Reads that queue on a node for much longer are re-sent and refused, and can reach their timeout. */
    private static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private int blockCount = MIN_BLOCK_COUNT;

    public int getBlockCount() {
        return blockCount;
    }

    /** Records a consumed read that started when the window had {@code startBlockCount} blocks. */
    public void recordRead(int startBlockCount, long latencyNanos) {
        // On a saturated node, latency is proportional to the window.
        boolean isBelowTarget = latencyNanos * blockCount < TARGET_LATENCY_NANOS * startBlockCount;
        blockCount = isBelowTarget
                ? Math.min(MAX_BLOCK_COUNT, blockCount + GROWTH_PER_BLOCK)
                : Math.max(MIN_BLOCK_COUNT, blockCount - 1);
    }
}
