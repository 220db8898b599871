package io.varve.table;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.varve.client.BlockInfo;
import io.varve.protocol.runtime.WorkMeter;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Those {@code rows} of a plan that an equality joins with {@code otherColumn} of the {@code otherRows} of a small table. Its keys are read
 * before the query runs, because DuckDB gives a table function none of its own run-time filters.
 *
 * @param selectKeys returns the rows whose side of the equality is within two inclusive {@link PlanValues}
 */
record JoinedRows(
        PlanRows rows,
        Supplier<TableSnapshot> otherTable,
        PlanRows otherRows,
        String otherColumn,
        BiFunction<Object, Object, ScanFilter> selectKeys)
        implements ScanFilter {
    /** With fewer blocks, the further round trips cost more than they can save. */
    private static final int MIN_BLOCK_COUNT = 16;

    private static final int MAX_OTHER_BLOCK_COUNT = 4;
    private static final int MAX_KEY_COUNT = 2000;
    private static final int MAX_KEY_LENGTH = 500;

    /** The heap of a key in the set and in its filter, without its text. */
    private static final int KEY_BYTES = 256;

    /** Returns a filter of only ranges, which may select more rows. */
    ScanFilter findRanges(TableSnapshot table, LongAdder scannedBytes) {
        if (Iterables.size(Iterables.limit(rows.streamBlocks(table), MIN_BLOCK_COUNT)) < MIN_BLOCK_COUNT) {
            return ALL_ROWS;
        }
        TableSnapshot other = otherTable.get();
        List<BlockInfo> otherBlocks =
                ImmutableList.copyOf(Iterables.limit(otherRows.streamBlocks(other), MAX_OTHER_BLOCK_COUNT + 1));
        if (otherBlocks.size() > MAX_OTHER_BLOCK_COUNT) {
            return ALL_ROWS;
        }
        otherBlocks.forEach(BlockMemory::reserveBlock);
        KeySet keys = new KeySet();
        otherRows.readColumn(
                other, otherBlocks, other.getSchema().getColumn(otherColumn), scannedBytes, (array, results) -> {
                    for (int row = 0; row < array.length(); row++) {
                        if (!array.isNull(row) && results.apply(row) != PlanPredicate.Result.FALSE) {
                            keys.addKey(PlanValues.readValue(array, row));
                        }
                    }
                });
        ScanFilter ranges = keys.toFilter();
        // All keys of a dimension table usually match every row, and testing each row would only cost time.
        boolean isUseful = !otherRows.filter().equals(ALL_ROWS)
                || Iterables.size(new PlanRows(new AllOf(List.of(rows.filter(), ranges)), rows.predicate())
                                .streamBlocks(table))
                        < Iterables.size(rows.streamBlocks(table));
        return isUseful ? ranges : ALL_ROWS;
    }

    /** Beyond {@link #MAX_KEY_COUNT} keys, it keeps only the least and the greatest. */
    private final class KeySet {
        private final NavigableSet<Object> keys = new TreeSet<>(PlanValues::compareValues);
        private boolean isRange;
        private boolean hasUnknownKey;

        void addKey(@Nullable Object key) {
            WorkMeter.recordWork(0);
            if (key == null || (key instanceof String text && text.length() > MAX_KEY_LENGTH)) {
                hasUnknownKey = true;
                return;
            }
            if (keys.add(key) && !isRange) {
                WorkMeter.reserveBytes(KEY_BYTES + (key instanceof String text ? 4L * text.length() : 0));
            }
            isRange |= keys.size() > MAX_KEY_COUNT;
            if (isRange && keys.size() > 2) {
                keys.subSet(keys.first(), false, keys.last(), false).clear();
            }
        }

        ScanFilter toFilter() {
            if (hasUnknownKey) {
                return ALL_ROWS;
            }
            return isRange
                    ? selectKeys.apply(keys.first(), keys.last())
                    : PlanExpressions.uniteFilters(
                            keys.stream().map(key -> selectKeys.apply(key, key)).toList());
        }
    }
}
