package io.varve.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.varve.client.BlockInfo;
import io.varve.protocol.runtime.WorkMeter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * The rows that the filters directly above a scan of a {@link DuckDbPlan} pass on. Searches read them before the query runs.
 *
 * @param filter selects at least those rows
 */
record PlanRows(ScanFilter filter, PlanPredicate predicate) {
    static final PlanRows ALL = new PlanRows(ScanFilter.ALL_ROWS, new PlanPredicate.Terms(false, List.of()));

    /** Beyond this many comparisons for each row of a block, testing its rows costs more than skipping blocks saves. */
    private static final int COMPARISONS_PER_ROW = 8;

    private static final int COMPARISONS_PER_BLOCK = 100_000;

    /** Returns the blocks of {@code table} that may have such a row, like {@link TableSnapshot#streamBlocks()}. */
    Iterable<BlockInfo> streamBlocks(TableSnapshot table) {
        KeyMatcher matcher = compileFilter(table);
        return Iterables.filter(
                table.streamBlocks(), block -> matcher.mayMatch(BlockStatistics.ofBlock(table.getName(), block)));
    }

    /** Passes {@code column} of each of {@code blocks} to {@code consumer}, with the predicate's result for each index. */
    void readColumn(
            TableSnapshot table,
            List<BlockInfo> blocks,
            Column column,
            LongAdder scannedBytes,
            BiConsumer<ArrowArray, IntFunction<PlanPredicate.Result>> consumer) {
        List<Column> columns = Stream.concat(
                        Stream.of(column), predicate.listColumns().map(table.getSchema()::getColumn))
                .distinct()
                .toList();
        for (RowBlock block : table.readBlocks(blocks, columns, compileFilter(table), scannedBytes)) {
            if (block.mayMatchFilter()) {
                WorkMeter.runComputation(() -> {
                    try (BufferAllocator allocator = MeteredAllocator.createAllocator(Long.MAX_VALUE);
                            VectorSchemaRoot rows = block.readRows(columns, allocator)) {
                        Map<String, ArrowArray> arrays = Map.copyOf(Maps.transformValues(
                                Maps.uniqueIndex(rows.getFieldVectors(), FieldVector::getName), ArrowArray::ofVector));
                        AtomicLong remainingTestCount =
                                new AtomicLong((COMPARISONS_PER_BLOCK + (long) COMPARISONS_PER_ROW * rows.getRowCount())
                                        / Math.max(1, predicate.listColumns().count()));
                        consumer.accept(
                                requireNonNull(arrays.get(column.name())),
                                row -> remainingTestCount.getAndDecrement() > 0
                                        ? predicate.testRow(name -> requireNonNull(arrays.get(name)), row)
                                        : PlanPredicate.Result.UNKNOWN);
                    }
                });
            }
        }
    }

    private KeyMatcher compileFilter(TableSnapshot table) {
        return KeyMatcher.ofFilter(new FilterCompiler(table, new LongAdder()).compileFilter(filter));
    }
}
