package io.varve.table;

import static io.varve.table.RowBounds.KEY_ORDER;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.protocol.v1.KeyFilter;
import io.varve.protocol.v1.KeyRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/** Translates a {@link ScanFilter} to the stored names and {@link SortKeys} of one table. The result may select more rows. */
record FilterCompiler(TableSnapshot table, LongAdder scannedBytes) {
    private static final KeyFilter ALL_ROWS = KeyFilter.getDefaultInstance();

    // A client of a node sends the result with each read, so these limits bound its size.
    private static final int MAX_RANGE_COUNT = 2048;
    private static final int MAX_FILTER_BYTES = 192 << 10;
    private static final int MAX_DEPTH = 16;

    KeyFilter compileFilter(ScanFilter filter) {
        KeyFilter result = compileFilter(filter, 0);
        return result.getSerializedSize() <= MAX_FILTER_BYTES ? result : ALL_ROWS;
    }

    private KeyFilter compileFilter(ScanFilter filter, int depth) {
        if (filter instanceof ColumnRange range) {
            return compileRanges(List.of(range));
        }
        if (filter instanceof ScanFilter.TopRows topRows) {
            return compileTopRows(topRows, PlanRows.ALL);
        }
        if (filter instanceof FilteredTopRows filtered) {
            return compileTopRows(filtered.topRows(), filtered.rows());
        }
        if (filter instanceof JoinedRows joined) {
            return compileFilter(joined.findRanges(table, scannedBytes), depth);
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
        Column column = table.getSchema().getColumn(ranges.get(0).column());
        if (UuidKeys.isUuid(column.type().getArrowType())) {
            List<List<byte[]>> keys = new ArrayList<>(Lists.transform(ranges, UuidKeys::encodeRange));
            keys.add(UuidKeys.getTextRange());
            return mergeRanges(
                    table.mapToStoredColumns(TableSchema.of(column)).get(0).name(), keys);
        }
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

    private KeyFilter compileTopRows(ScanFilter.TopRows topRows, PlanRows rows) {
        Column column = table.getSchema().getColumn(topRows.column());
        if (!SortKeys.hasKeys(column.type())) {
            return ALL_ROWS;
        }
        TopRowSearch search = new TopRowSearch(table, column, topRows, rows, scannedBytes);
        return search.findLastKey()
                .map(key -> topRows.isDescending() ? List.of(key, SortKeys.getMaxKey()) : List.of(new byte[0], key))
                .map(keys -> mergeRanges(search.getStoredName(), new ArrayList<>(List.of(keys))))
                .orElse(ALL_ROWS);
    }
}
