package io.varve.table;

import static io.varve.table.RowBounds.KEY_ORDER;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.varve.client.BlockInfo;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.KeyFilter;
import io.varve.protocol.v1.KeyRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Translates a {@link ScanFilter} to the stored names and {@link SortKeys} of one table. The result may select more rows. */
record FilterCompiler(TableSnapshot table, LongAdder scannedBytes) {
    private static final KeyFilter ALL_ROWS = KeyFilter.getDefaultInstance();

    // A client of a node sends the result with each read, so these limits bound its size.
    private static final int MAX_RANGE_COUNT = 2048;
    private static final int MAX_FILTER_BYTES = 192 << 10;
    private static final int MAX_DEPTH = 16;

    private static final int MAX_TOP_ROW_COUNT = 100_000;
    private static final int MAX_TOP_BLOCK_COUNT = 256;

    @SuppressWarnings("ArrayRecordComponent") // Candidates are never compared for equality.
    private record Candidate(BlockInfo block, byte[] lastKey, int rowCount) {}

    KeyFilter compileFilter(ScanFilter filter) {
        KeyFilter result = compileFilter(filter, 0);
        return result.getSerializedSize() <= MAX_FILTER_BYTES ? result : ALL_ROWS;
    }

    private KeyFilter compileFilter(ScanFilter filter, int depth) {
        if (filter instanceof ColumnRange range) {
            return compileRanges(List.of(range));
        }
        if (filter instanceof ScanFilter.TopRows topRows) {
            return compileTopRows(topRows);
        }
        if (depth == MAX_DEPTH) {
            return ALL_ROWS;
        }
        if (filter instanceof ScanFilter.AllOf all) {
            return intersectFilters(all.filters().stream()
                    .map(term -> compileFilter(term, depth + 1))
                    .toList());
        }
        Map<String, List<ColumnRange>> rangesByColumn = new LinkedHashMap<>();
        List<KeyFilter> terms = new ArrayList<>();
        for (ScanFilter term : ((ScanFilter.AnyOf) filter).filters()) {
            if (term instanceof ColumnRange range) {
                rangesByColumn
                        .computeIfAbsent(range.column(), name -> new ArrayList<>())
                        .add(range);
            } else {
                terms.add(compileFilter(term, depth + 1));
            }
        }
        rangesByColumn.values().forEach(ranges -> terms.add(compileRanges(ranges)));
        if (terms.contains(ALL_ROWS)) {
            return ALL_ROWS;
        }
        return terms.size() == 1
                ? terms.get(0)
                : KeyFilter.newBuilder().setIsUnion(true).addAllTerms(terms).build();
    }

    private static KeyFilter intersectFilters(List<KeyFilter> filters) {
        List<KeyFilter> terms =
                filters.stream().filter(term -> !term.equals(ALL_ROWS)).toList();
        return terms.size() == 1
                ? terms.get(0)
                : KeyFilter.newBuilder().addAllTerms(terms).build();
    }

    /** Selects the rows within any of {@code ranges} of one column. A block has at most one of that column's stored names. */
    private KeyFilter compileRanges(List<ColumnRange> ranges) {
        Map<String, List<List<byte[]>>> keysByName = new TreeMap<>();
        for (ColumnRange range : ranges) {
            WorkMeter.recordWork(0);
            RowBounds.ofRanges(table, List.of(range))
                    .keys()
                    .forEach((name, keys) -> keysByName
                            .computeIfAbsent(name, key -> new ArrayList<>())
                            .add(keys));
        }
        return intersectFilters(keysByName.entrySet().stream()
                .map(entry -> mergeRanges(entry.getKey(), entry.getValue()))
                .toList());
    }

    private static KeyFilter mergeRanges(String storedName, List<List<byte[]>> ranges) {
        ranges.removeIf(keys -> KEY_ORDER.compare(keys.get(0), keys.get(1)) > 0);
        ranges.sort(Comparator.comparing(keys -> keys.get(0), KEY_ORDER));
        List<List<byte[]>> disjoint = new ArrayList<>();
        for (List<byte[]> keys : ranges) {
            if (disjoint.isEmpty()
                    || KEY_ORDER.compare(
                                    keys.get(0),
                                    disjoint.get(disjoint.size() - 1).get(1))
                            > 0) {
                disjoint.add(keys);
            } else {
                List<byte[]> last = disjoint.remove(disjoint.size() - 1);
                disjoint.add(List.of(last.get(0), Comparators.max(last.get(1), keys.get(1), KEY_ORDER)));
            }
        }
        KeyFilter.Builder filter = KeyFilter.newBuilder().setStoredName(storedName);
        for (List<List<byte[]>> group : Lists.partition(disjoint, 1 + disjoint.size() / MAX_RANGE_COUNT)) {
            filter.addRanges(KeyRange.newBuilder()
                    .setLower(ByteString.copyFrom(group.get(0).get(0)))
                    .setUpper(ByteString.copyFrom(group.get(group.size() - 1).get(1))));
        }
        return filter.build();
    }

    /**
     * If any {@code rowCount} rows have keys up to some key, no top row has a later one. Bounds cannot prove that, because a
     * block may hold nulls and deleted rows, so this reads the keys of the blocks that end first.
     */
    private KeyFilter compileTopRows(ScanFilter.TopRows topRows) {
        Column column = table.getSchema().getColumn(topRows.column());
        if (!SortKeys.hasKeys(column.type()) || topRows.rowCount() > MAX_TOP_ROW_COUNT) {
            return ALL_ROWS;
        }
        String storedName =
                table.mapToStoredColumns(TableSchema.of(column)).get(0).name();
        Comparator<byte[]> order = topRows.isDescending() ? KEY_ORDER.reversed() : KEY_ORDER;
        Queue<byte[]> topKeys = new PriorityQueue<>(order.reversed());
        List<BlockInfo> blocks = selectFirstBlocks(storedName, topRows, order);
        try (BufferAllocator allocator = MeteredAllocator.createAllocator(Long.MAX_VALUE)) {
            for (RowBlock block : table.readBlocks(blocks, List.of(column), KeyMatcher.ALL_ROWS, scannedBytes)) {
                block.awaitFetch();
                WorkMeter.runComputation(() -> {
                    try (VectorSchemaRoot rows = block.readRows(List.of(column), allocator)) {
                        addKeys(ArrowArray.ofVector(rows.getVector(0)), topRows, order, topKeys);
                    }
                });
                if (topKeys.size() == topRows.rowCount()) {
                    byte[] key = topKeys.element();
                    List<byte[]> keys =
                            topRows.isDescending() ? List.of(key, SortKeys.getMaxKey()) : List.of(new byte[0], key);
                    return mergeRanges(storedName, new ArrayList<>(List.of(keys)));
                }
            }
        }
        return ALL_ROWS;
    }

    private static void addKeys(
            ArrowArray array, ScanFilter.TopRows topRows, Comparator<byte[]> order, Queue<byte[]> topKeys) {
        IntFunction<byte[]> encoder = requireNonNull(SortKeys.createKeyEncoder(array));
        for (int index = 0; index < array.length(); index++) {
            WorkMeter.recordWork(0);
            // Rows are usually ascending, and starting with the top ones spares the queue.
            int row = topRows.isDescending() ? array.length() - 1 - index : index;
            if (array.isNull(row)) {
                continue;
            }
            byte[] key = encoder.apply(row);
            if (topKeys.size() < topRows.rowCount()) {
                topKeys.add(key);
            } else if (order.compare(key, topKeys.element()) < 0) {
                topKeys.remove();
                topKeys.add(key);
            }
        }
    }

    /** Returns the blocks whose last keys come first, with twice the rows of {@code topRows} to allow for nulls. */
    private List<BlockInfo> selectFirstBlocks(String storedName, ScanFilter.TopRows topRows, Comparator<byte[]> order) {
        Comparator<Candidate> candidateOrder = Comparator.comparing(Candidate::lastKey, order);
        Queue<Candidate> candidates = new PriorityQueue<>(candidateOrder.reversed());
        long rowCount = 0;
        long blockCount = 0;
        for (BlockInfo block : table.listBlocks(List.of())) {
            blockCount++;
            BlockStatistics statistics = BlockStatistics.ofBlock(table.getName(), block);
            List<byte[]> keys = statistics.bounds().get(storedName);
            if (keys == null || KEY_ORDER.compare(keys.get(0), keys.get(1)) > 0) {
                continue;
            }
            candidates.add(new Candidate(block, keys.get(topRows.isDescending() ? 0 : 1), statistics.rowCount()));
            rowCount += statistics.rowCount();
            while (candidates.size() > MAX_TOP_BLOCK_COUNT
                    || rowCount - candidates.element().rowCount() >= 2 * topRows.rowCount()) {
                rowCount -= candidates.remove().rowCount();
            }
        }
        if (rowCount < topRows.rowCount() || 2L * candidates.size() > blockCount) {
            return List.of();
        }
        return candidates.stream().sorted(candidateOrder).map(Candidate::block).toList();
    }
}
