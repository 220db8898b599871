package io.varve.sql.internal.importer;

import io.varve.sql.internal.query.SqlSession;
import io.varve.sql.internal.query.SqlText;
import io.varve.table.OmittedFields;
import io.varve.table.TableSchema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * Converts a file's rows to Arrow with one query for each partition, many at a time. A single ordered result stream would use
 * about two threads (journal/tables-speed.md).
 */
record PartitionReader(
        SqlSession session, TableSchema schema, OmittedFields omittedFields, Consumer<VectorSchemaRoot> consumer) {
    private static final long MAX_PARTITION_BYTES = 128 << 20;
    private static final long MAX_PENDING_BYTES = 512 << 20;
    private static final int MAX_PENDING_COUNT = Importer.THREAD_COUNT + 1;

    /** Passes the rows to the consumer in order, on the calling thread. {@code values} has an expression for each column. */
    void readRows(SourceFile source, List<String> values, DoubleConsumer progress) {
        List<Partition> partitions = source.listPartitions();
        if (!partitions.isEmpty() && partitions.stream().allMatch(part -> part.sizeBytes() <= MAX_PARTITION_BYTES)) {
            // Each query then runs on its caller's thread, which would otherwise spin while a worker runs it.
            session.execute("SET threads = 1");
            try {
                readPartitions(partitions, values, progress);
            } finally {
                session.execute("SET threads = " + Importer.THREAD_COUNT);
            }
        } else {
            readThroughTable(source, values, progress);
        }
    }

    /** DuckDB fills the table on all threads, and spills it to the temporary directory. */
    private void readThroughTable(SourceFile source, List<String> values, DoubleConsumer progress) {
        // Positional names prevent a user's column from hiding rowid.
        List<String> names =
                IntStream.range(0, values.size()).mapToObj(index -> "c" + index).toList();
        session.executeWithProgress(
                "CREATE OR REPLACE TABLE result (%s) AS SELECT %s FROM %s"
                        .formatted(String.join(", ", names), String.join(", ", values), source.openRelation()),
                fraction -> progress.accept(fraction / 2));
        Partition table = Partition.measureRelation(session, "result", session.describeQuery("FROM result"), Map.of());
        long rangeRowCount = Math.max(1, Partition.TARGET_BYTES / table.getRowBytes());
        List<Partition> ranges = new ArrayList<>();
        for (long start = 0; start < table.rowCount(); start += rangeRowCount) {
            ranges.add(table.selectRange("rowid", start, Math.min(start + rangeRowCount, table.rowCount())));
        }
        readPartitions(ranges, names, fraction -> progress.accept((1 + fraction) / 2));
    }

    private void readPartitions(List<Partition> partitions, List<String> values, DoubleConsumer progress) {
        String names = schema.columns().stream()
                .map(column -> SqlText.quoteName(column.name()))
                .collect(Collectors.joining(", "));
        Queue<CompletableFuture<VectorSchemaRoot>> pending = new ArrayDeque<>();
        long pendingBytes = 0;
        try {
            for (int index = 0; index < partitions.size(); index++) {
                while (pending.size() < Math.min(MAX_PENDING_COUNT, partitions.size() - index)
                        && pendingBytes < MAX_PENDING_BYTES) {
                    Partition next = partitions.get(index + pending.size());
                    String sql = "FROM (SELECT %s FROM %s) AS converted(%s)"
                            .formatted(String.join(", ", values), next.relation(), names);
                    pending.add(CompletableFuture.supplyAsync(
                            () -> session.queryBatch(sql, schema, next.rowCount(), omittedFields)));
                    pendingBytes += next.sizeBytes();
                }
                try (VectorSchemaRoot rows = pending.remove().join()) {
                    consumer.accept(rows);
                }
                pendingBytes -= partitions.get(index).sizeBytes();
                progress.accept((index + 1.0) / partitions.size());
            }
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        } finally {
            pending.forEach(rows -> rows.thenAccept(VectorSchemaRoot::close)
                    .handle((result, error) -> true)
                    .join());
        }
    }
}
