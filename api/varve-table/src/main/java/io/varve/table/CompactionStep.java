package io.varve.table;

import io.varve.client.Database;
import io.varve.protocol.runtime.WorkMeter;
import java.util.List;

/**
 * One commit of a node's automatic compaction. It is short, so that databases can take turns.
 *
 * @param hasMore whether another step can merge further blocks
 */
public record CompactionStep(int removedBlockCount, int addedBlockCount, boolean hasMore) {
    static final int MAX_BLOCK_COUNT = 2000;
    private static final long MAX_UNCOMPRESSED_BYTES = 32 << 20;

    /** Returns the uncompressed size of the blocks with which a step is full. */
    static long getMaxBytes() {
        return Math.min(MAX_UNCOMPRESSED_BYTES, WorkMeter.getMaxBytes() / 8);
    }

    /** Rewrites the first blocks that a compaction of {@code table} selects. It throws what {@link Table#compactBlocks} does. */
    public static CompactionStep runStep(Database database, String table, WriteOptions options) {
        return runStep(database, table, options, BlockWindow.ofWholeTable(), /* sparesSharedBlocks= */ false);
    }

    static CompactionStep runStep(
            Database database, String table, WriteOptions options, BlockWindow window, boolean sparesSharedBlocks) {
        try (TableTransaction transaction = new TableTransaction(options.newJob(database))) {
            transaction.compactTables(List.of(table));
            transaction.getRewriter().limitCompaction(MAX_BLOCK_COUNT, getMaxBytes());
            transaction.getRewriter().setMergeWindow(window);
            if (sparesSharedBlocks) {
                transaction.getRewriter().spareSharedBlocks();
            }
            RewriteResult result = transaction.commit(options);
            return new CompactionStep(
                    result.removedBlockCount(),
                    result.addedBlockCount(),
                    transaction.getRewriter().hasUnsortedBlocks()
                            || ((result.addedBlockCount() < result.removedBlockCount()
                                            || transaction.getRewriter().hasAppliedMarks())
                                    && transaction.getRewriter().hasRemainingBlocks()));
        }
    }
}
