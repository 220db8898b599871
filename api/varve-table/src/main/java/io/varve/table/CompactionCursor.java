package io.varve.table;

import io.varve.client.Database;
import io.varve.protocol.runtime.WorkMeter;
import java.util.OptionalLong;

/**
 * The position of a node's automatic compaction in one table. Each step lists a bounded window of blocks, so its cost does not grow
 * with the table. One thread at a time may use it.
 *
 * <p>One window advances until it holds the newest blocks. Whenever those need no further step, a second window takes one step through
 * the older blocks, in a cycle, because upserts mark their rows and a restore can bring small ones back.
 */
public final class CompactionCursor {
    private static final int WINDOW_BLOCK_COUNT = 10_000;

    private final int windowBlockCount;
    private long newestWindowId = 1;
    private long olderWindowId = 1;
    private boolean isOlderWindowNext;

    /** Starts at the table's first block. */
    public CompactionCursor() {
        this(WINDOW_BLOCK_COUNT);
    }

    CompactionCursor(int windowBlockCount) {
        this.windowBlockCount = windowBlockCount;
    }

    /** Like {@link CompactionStep#runStep}, within the next window. */
    public CompactionStep runStep(Database database, String table, WriteOptions options) {
        return runStep(database, table, 0, options);
    }

    /** Leaves the blocks below {@code minBlockId} unchanged. */
    public CompactionStep runStep(Database database, String table, long minBlockId, WriteOptions options) {
        boolean isOlderWindow = isOlderWindowNext;
        // An older window that fails must not keep the newest blocks waiting.
        isOlderWindowNext = false;
        BlockWindow window = new BlockWindow(
                Math.max(minBlockId, isOlderWindow ? olderWindowId : newestWindowId),
                windowBlockCount,
                WorkMeter.getMaxBytes() / 8);
        CompactionStep step = CompactionStep.runStep(database, table, options, window, /* sparesSharedBlocks= */ true);
        if (step.hasMore()) {
            return step;
        }
        OptionalLong nextId = window.findNextId();
        if (isOlderWindow) {
            olderWindowId = nextId.orElse(Long.MAX_VALUE) < newestWindowId ? nextId.getAsLong() : 1;
            return step;
        }
        newestWindowId = nextId.orElse(newestWindowId);
        isOlderWindowNext = nextId.isEmpty() && newestWindowId > 1;
        return new CompactionStep(step.removedBlockCount(), step.addedBlockCount(), newestWindowId > 1);
    }
}
