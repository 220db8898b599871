package io.varve.sql.internal.importer;

import static com.google.common.base.Preconditions.checkState;

import io.varve.sql.internal.query.SqlSession;
import io.varve.sql.internal.query.ValueSql;
import io.varve.table.Column;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Consecutive rows of a file that a query can read by themselves.
 *
 * @param relation an SQL relation with the rows, in order
 * @param sizeBytes an estimate of their size in memory
 */
record Partition(String relation, long rowCount, long sizeBytes) {
    /** Large enough to outweigh the planning of a query. */
    static final long TARGET_BYTES = 8 << 20;

    /** Counts and measures the rows of {@code relation}, which has {@code columns}. */
    static Partition measureRelation(
            SqlSession session, String relation, List<Column> columns, Map<String, Long> knownSizes) {
        List<String> sizes = columns.stream()
                .map(column -> Objects.toString(
                        knownSizes.get(column.name()),
                        "sum(" + ValueSql.ofColumn(column).formatSize() + ")"))
                .toList();
        return session.query("SELECT count(*), list_sum(%s)::BIGINT FROM %s".formatted(sizes, relation), result -> {
            checkState(result.next(), "The aggregate returned no row");
            return new Partition(relation, result.getLong(1), result.getLong(2));
        });
    }

    /** Returns the rows whose {@code indexColumn} is at least {@code start} and less than {@code end}. */
    Partition selectRange(String indexColumn, long start, long end) {
        return new Partition(
                "(FROM %1$s WHERE %2$s >= %3$s AND %2$s < %4$s)".formatted(relation, indexColumn, start, end),
                end - start,
                getRowBytes() * (end - start));
    }

    long getRowBytes() {
        return 1 + sizeBytes / Math.max(1, rowCount);
    }
}
