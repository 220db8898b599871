package io.varve.table;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.varve.protocol.v1.ColumnBounds;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Encloses a set of rows. A column without an entry is unbounded.
 *
 * @param keys the least and the greatest sort key, by stored name
 */
record RowBounds(Map<String, List<byte[]>> keys) {
    static final Comparator<byte[]> KEY_ORDER = Arrays::compareUnsigned;
    static final RowBounds ALL = new RowBounds(Map.of());

    /** Fewer bounds only make conflicts more likely. This many fit the limit of a request. */
    private static final int MAX_SENT_COLUMN_COUNT = 48;

    /** Returns bounds of the rows of {@code table} that are within all {@code ranges}. */
    static RowBounds ofRanges(TableSnapshot table, List<ColumnRange> ranges) {
        byte[] maxKey = SortKeys.getMaxKey();
        Map<String, List<byte[]>> keys = new TreeMap<>();
        for (ColumnRange range : ranges) {
            String name = table.getSchema().getColumn(range.column()).name();
            for (Column stored : table.getStoredSchema().getStoredColumns(name)) {
                // The bounds of SQL text do not follow the order of its values.
                if (!stored.type().allowsTextBlocks()) {
                    keys.merge(
                            stored.name(),
                            List.of(
                                    SortKeys.encodeValue(stored.type(), range.lowerBound())
                                            .orElse(new byte[0]),
                                    SortKeys.encodeValue(stored.type(), range.upperBound())
                                            .orElse(maxKey)),
                            (first, second) -> List.of(
                                    Comparators.max(first.get(0), second.get(0), KEY_ORDER),
                                    Comparators.min(first.get(1), second.get(1), KEY_ORDER)));
                }
            }
        }
        return new RowBounds(keys);
    }

    /** Returns bounds that enclose both these rows and those of {@code other}. */
    RowBounds extendBy(RowBounds other) {
        Map<String, List<byte[]>> result = new TreeMap<>();
        keys.forEach((name, first) -> {
            List<byte[]> second = other.keys.get(name);
            if (second != null) {
                result.put(
                        name,
                        List.of(
                                Comparators.min(first.get(0), second.get(0), KEY_ORDER),
                                Comparators.max(first.get(1), second.get(1), KEY_ORDER)));
            }
        });
        return new RowBounds(result);
    }

    /** Returns false only if no row of {@code block} is within these bounds. */
    boolean mayOverlap(BlockStatistics block) {
        return keys.entrySet().stream().allMatch(entry -> {
            List<byte[]> other = block.bounds().get(entry.getKey());
            return other == null
                    || (KEY_ORDER.compare(entry.getValue().get(0), other.get(1)) <= 0
                            && KEY_ORDER.compare(entry.getValue().get(1), other.get(0)) >= 0);
        });
    }

    /** If there are too many columns, those that {@code preferred} has come first. */
    List<ColumnBounds> toMessages(RowBounds preferred) {
        return keys.entrySet().stream()
                .sorted(Comparator.comparing(entry -> !preferred.keys.containsKey(entry.getKey())))
                .limit(MAX_SENT_COLUMN_COUNT)
                .map(entry -> ColumnBounds.newBuilder()
                        .setColumn(entry.getKey())
                        .setLower(ByteString.copyFrom(entry.getValue().get(0)))
                        .setUpper(ByteString.copyFrom(entry.getValue().get(1)))
                        .build())
                .toList();
    }
}
