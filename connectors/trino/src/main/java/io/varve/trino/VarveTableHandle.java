package io.varve.trino;

import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.predicate.TupleDomain;
import io.varve.table.ScanFilter;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A table in one version, and what Trino has pushed down to its scan. Varve only skips whole blocks, so Trino still applies the predicate,
 * the order and the limit to the rows.
 *
 * @param limit without {@code sortColumn}, any rows of this count suffice. With it, the first ones in its order, with nulls last
 * @param isRowCount whether the scan returns one row with {@code count(*)} in place of the table's rows
 */
public record VarveTableHandle(
        String database,
        String table,
        long version,
        TupleDomain<ColumnHandle> predicate,
        OptionalLong limit,
        Optional<SortColumn> sortColumn,
        boolean isRowCount)
        implements ConnectorTableHandle {

    /** The first column of an {@code ORDER BY}. */
    public record SortColumn(String name, boolean isDescending) {}

    static VarveTableHandle ofTable(String database, String table, long version) {
        return new VarveTableHandle(
                database, table, version, TupleDomain.all(), OptionalLong.empty(), Optional.empty(), false);
    }

    /** A filter above a limit or a count must not change the rows below it. */
    boolean acceptsPredicate() {
        return limit.isEmpty() && !isRowCount;
    }

    /** Blocks have rows that a predicate excludes, so their row counts serve a limit or a count only without one. */
    boolean selectsAllRows() {
        return acceptsPredicate() && predicate.isAll();
    }

    VarveTableHandle withPredicate(TupleDomain<ColumnHandle> value) {
        return new VarveTableHandle(database, table, version, value, limit, sortColumn, isRowCount);
    }

    VarveTableHandle withLimit(long rowCount, Optional<SortColumn> order) {
        return new VarveTableHandle(database, table, version, predicate, OptionalLong.of(rowCount), order, isRowCount);
    }

    VarveTableHandle withRowCount() {
        return new VarveTableHandle(database, table, version, predicate, limit, sortColumn, true);
    }

    /** Returns the rows that the scan needs, if only those within {@code dynamicFilter} have a use. */
    ScanFilter toScanFilter(TupleDomain<ColumnHandle> dynamicFilter) {
        if (acceptsPredicate()) {
            return ScanFilters.convertPredicate(predicate.intersect(dynamicFilter));
        }
        return sortColumn
                .<ScanFilter>map(
                        column -> new ScanFilter.TopRows(column.name(), column.isDescending(), limit.orElseThrow()))
                .orElse(ScanFilter.ALL_ROWS);
    }

    /** {@code EXPLAIN} shows this. */
    @Override
    public String toString() {
        StringBuilder text = new StringBuilder("%s.%s@%d".formatted(database, table, version));
        predicate
                .getDomains()
                .filter(domains -> !domains.isEmpty())
                .ifPresent(domains -> text.append(" ranges=").append(domains.keySet()));
        sortColumn.ifPresent(column -> text.append(" order=").append(column.name()));
        limit.ifPresent(rowCount -> text.append(" limit=").append(rowCount));
        return text + (isRowCount ? " count(*)" : "");
    }
}
