package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/** The rows of a table that a scan must return. It may return others too, so the caller still evaluates its own predicate. */
public sealed interface ScanFilter
        permits ColumnRange, ScanFilter.AllOf, ScanFilter.AnyOf, ScanFilter.TopRows, FilteredTopRows, JoinedRows {
    ScanFilter ALL_ROWS = new AllOf(List.of());

    /** The rows that each of {@code filters} selects. */
    record AllOf(List<? extends ScanFilter> filters) implements ScanFilter {
        public AllOf {
            filters = List.copyOf(filters);
        }
    }

    /** The rows that at least one of {@code filters} selects. */
    record AnyOf(List<? extends ScanFilter> filters) implements ScanFilter {
        public AnyOf {
            filters = List.copyOf(filters);
        }
    }

    /** The first {@code rowCount} rows of the whole table in the order of {@code column}, with nulls last, and their ties. */
    record TopRows(String column, boolean isDescending, long rowCount) implements ScanFilter {
        public TopRows {
            checkArgument(rowCount > 0, "rowCount is %s; expected at least 1", rowCount);
        }
    }
}
