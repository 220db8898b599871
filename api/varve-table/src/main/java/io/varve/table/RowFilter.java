package io.varve.table;

import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/**
 * A predicate on the values of one row.
 *
 * @param identity such as the predicate's text. A repeated job is a replay only if it is equal. Only its digest is stored
 * @param schema the columns that {@code matcher} reads, which the table must still have
 * @param ranges ranges that contain every matching row. Blocks outside them are not read, and concurrent transactions
 *     that write only rows outside them cause no conflict
 * @param matcher returns the indexes of a block's matching rows. After a conflict it is called again. A {@link RowMatcher} adds ranges of its own
 */
public record RowFilter(
        String identity, TableSchema schema, List<ColumnRange> ranges, Function<RowBlock, BitSet> matcher) {
    public RowFilter {
        ranges = List.copyOf(ranges);
    }
}
