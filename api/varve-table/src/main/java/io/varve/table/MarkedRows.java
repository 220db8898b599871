package io.varve.table;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.varve.client.BlockInfo;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.TableInfo;
import io.varve.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Removes the rows that upserts have replaced from their blocks, so that an expiry can erase them. An upsert only <em>marks</em> such a row,
 * and no read returns it. {@code varve expire --keep-versions 1} first calls {@link #removeAllRows}, and a program that needs an erasure must do the same.
 */
public final class MarkedRows {
    /** The copy of each block may inherit marks from concurrent upserts. */
    public static final int MAX_REWRITTEN_BLOCKS = Limits.MAX_MARKED_BLOCKS_PER_COMMIT;

    /** A compaction rewrites a full block once this fraction of its rows is marked. */
    private static final int COMPACTED_SHARE_DIVISOR = 8;

    /** A pause that ends before its pass still leaves fewer marks for the next one. */
    private static final int MAX_PAUSE_COUNT = 3;

    /** The tables with marked rows in one version, and the number of their blocks that have any. */
    private record Survey(OptionalLong version, List<String> tables, long blockCount) {}

    /** {@code isComplete} tells whether {@code version} has no marked row. */
    private record Removal(OptionalLong version, boolean isComplete) {}

    private MarkedRows() {}

    /**
     * Rewrites up to {@link #MAX_REWRITTEN_BLOCKS} blocks of {@code tables} that have marked rows, in one new version. If the result has
     * fewer removed blocks than that, only rows that were marked during the call remain.
     */
    public static RewriteResult removeRows(Database database, List<String> tables, WriteOptions options) {
        try (TableTransaction transaction = new TableTransaction(options.newJob(database))) {
            transaction.removeMarkedRows(tables);
            return transaction.commit(options);
        }
    }

    /**
     * Applies the marks of all typed tables, in one new version if they are in at most {@link #MAX_REWRITTEN_BLOCKS} blocks. It
     * repeats that for the marks of concurrent upserts while each pass halves their blocks. If marks remain, it {@linkplain
     * Database#pauseMarks pauses} those upserts for the last passes.
     *
     * @return the version from which an {@linkplain io.varve.client.ExpiryRule#withObservedVersion expiry should count}, or empty if the database has never had a mark
     */
    public static OptionalLong removeAllRows(Database database, String message) {
        Removal removal = rewriteWhileHalving(database, message);
        for (int count = 0; !removal.isComplete && count < MAX_PAUSE_COUNT; count++) {
            database.pauseMarks();
            try {
                removal = rewriteWhileHalving(database, message);
            } finally {
                database.resumeMarks();
            }
        }
        return removal.version;
    }

    private static Removal rewriteWhileHalving(Database database, String message) {
        OptionalLong version = OptionalLong.empty();
        for (long maxBlockCount = Long.MAX_VALUE; ; ) {
            Survey survey = database.readLatestVersion(MarkedRows::surveyTables);
            if (survey.blockCount == 0 || survey.blockCount > maxBlockCount) {
                return new Removal(survey.blockCount == 0 ? survey.version : version, survey.blockCount == 0);
            }
            RewriteResult result = removeRows(database, survey.tables, WriteOptions.DEFAULT.withMessage(message));
            version = OptionalLong.of(result.version());
            maxBlockCount = survey.blockCount - Math.max(1, result.removedBlockCount() / 2);
        }
    }

    /** Returns the number of blocks that {@link #removeAllRows} would rewrite in {@code snapshot}. */
    public static long countMarkedBlocks(Snapshot snapshot) {
        return surveyTables(snapshot).blockCount;
    }

    private static Survey surveyTables(Snapshot snapshot) {
        if (!snapshot.mayHaveMarkedRows()) {
            return new Survey(OptionalLong.empty(), List.of(), 0);
        }
        List<String> tables = new ArrayList<>();
        long blockCount = 0;
        for (TableInfo table : snapshot.listTables()) {
            long markedCount = StoredSchema.isTypedTable(ByteString.copyFrom(table.getMetadata()))
                    ? snapshot.listBlocks(table.getName()).stream()
                            .filter(block -> block.getMarkedRowCount() > 0)
                            .count()
                    : 0;
            if (markedCount > 0) {
                tables.add(table.getName());
                blockCount += markedCount;
            }
        }
        return new Survey(OptionalLong.of(snapshot.getVersion()), tables, blockCount);
    }

    static List<BlockInfo> selectBlocks(TableSnapshot base, int maxCount) {
        return Streams.stream(base.listBlocks(List.of()))
                .filter(block -> block.getMarkedRowCount() > 0)
                .limit(maxCount)
                .toList();
    }

    /** Returns whether a compaction should rewrite {@code block} for its marks alone, before an upsert has to. */
    static boolean isHeavilyMarked(String table, BlockInfo block) {
        int markedCount = block.getMarkedRowCount();
        return markedCount > 0
                && (markedCount >= MarkBudget.MAX_BLOCK_ROW_COUNT / 2
                        || COMPACTED_SHARE_DIVISOR * markedCount
                                >= markedCount
                                        + BlockStatistics.ofBlock(table, block).rowCount());
    }
}
