package io.varve.cli.sql;

import static com.google.common.base.Preconditions.checkState;

import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.TableSchema;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;

/**
 * A query's result in a DuckDB table, which spills to the temporary directory. DuckDB fills a table on all threads, and ranges of
 * it convert to Arrow in parallel, whereas an ordered result stream uses about two threads (journal/tables-speed.md).
 */
public final class MaterializedResult {
    private static final long RANGE_BYTES = 8 << 20;
    private static final int MAX_PENDING_RANGES = 8;

    private final SqlSession session;
    private final String selectList;
    private final long rowCount;
    private final long rangeRowCount;

    /** Runs {@code sql}, whose columns are {@code schema}, and replaces the session's previous result. */
    public MaterializedResult(SqlSession session, String sql, TableSchema schema, DoubleConsumer progress) {
        this.session = session;
        List<Column> columns = schema.columns();
        // Positional names prevent a user's column from hiding rowid.
        String names = IntStream.range(0, columns.size())
                .mapToObj(index -> "c" + index)
                .collect(Collectors.joining(", "));
        selectList = IntStream.range(0, columns.size())
                .mapToObj(index -> "result.c" + index + " AS "
                        + SqlText.quoteName(columns.get(index).name()))
                .collect(Collectors.joining(", "));
        session.executeWithProgress("CREATE OR REPLACE TABLE result (" + names + ") AS " + sql, progress);
        String rowBytes = IntStream.range(0, columns.size())
                .mapToObj(index -> formatValueBytes(columns.get(index).type(), "c" + index))
                .collect(Collectors.joining(", ", "list_sum([", "])"));
        long[] size = session.query("SELECT count(*), ceil(" + rowBytes + ")::BIGINT FROM result", result -> {
            checkState(result.next(), "The aggregate returned no row");
            return new long[] {result.getLong(1), result.getLong(2)};
        });
        rowCount = size[0];
        rangeRowCount = Math.max(1, RANGE_BYTES / size[1]);
    }

    /** Passes the rows to {@code consumer} in order, on the calling thread. */
    public void readBatches(Consumer<VectorSchemaRoot> consumer, DoubleConsumer progress) {
        Queue<CompletableFuture<VectorSchemaRoot>> pendingRanges = new ArrayDeque<>();
        try {
            long nextRow = 0;
            long completedRowCount = 0;
            while (completedRowCount < rowCount) {
                for (; nextRow < rowCount && pendingRanges.size() < MAX_PENDING_RANGES; nextRow += rangeRowCount) {
                    String sql = "SELECT %s FROM result WHERE result.rowid >= %s AND result.rowid < %s"
                            .formatted(selectList, nextRow, nextRow + rangeRowCount);
                    long expectedRowCount = Math.min(rangeRowCount, rowCount - nextRow);
                    pendingRanges.add(CompletableFuture.supplyAsync(() -> session.queryBatch(sql, expectedRowCount)));
                }
                try (VectorSchemaRoot rows = pendingRanges.remove().join()) {
                    consumer.accept(rows);
                    completedRowCount += rows.getRowCount();
                }
                progress.accept((double) completedRowCount / rowCount);
            }
        } finally {
            pendingRanges.forEach(range -> range.thenAccept(VectorSchemaRoot::close)
                    .handle((result, error) -> true)
                    .join());
        }
    }

    private static String formatValueBytes(ColumnType type, String name) {
        if (type.getArrowType() instanceof ArrowType.Utf8) {
            return "4 + coalesce(avg(strlen(" + name + ")), 0)";
        }
        return type.equals(ColumnType.BLOB) ? "4 + coalesce(avg(octet_length(" + name + ")), 0)" : "8";
    }
}
