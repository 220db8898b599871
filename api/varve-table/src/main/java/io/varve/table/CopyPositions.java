package io.varve.table;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Tells where a {@link RowCopier} has put each row. Both numbers count its copied rows from 0: as it got them, and as it wrote them. */
final class CopyPositions {
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record SortedRange(long rowCount, int @Nullable [] positions) {}

    /** By their first row. Rows outside them keep their order. */
    private final NavigableMap<Long, SortedRange> sortedRanges = new TreeMap<>();

    /** {@code positions} has the offset in the range of each of its rows, or is null if the sort was too large to record them. */
    void addSortedRange(long firstRow, long rowCount, int @Nullable [] positions) {
        sortedRanges.put(firstRow, new SortedRange(rowCount, positions));
    }

    /** Returns whether {@code row} is in a sorted range. The rows of one source block are all in the same. */
    boolean isSorted(long row) {
        Map.Entry<Long, SortedRange> range = sortedRanges.floorEntry(row);
        return range != null && row - range.getKey() < range.getValue().rowCount;
    }

    OptionalLong findPosition(long row) {
        if (!isSorted(row)) {
            return OptionalLong.of(row);
        }
        Map.Entry<Long, SortedRange> range = requireNonNull(sortedRanges.floorEntry(row));
        int[] positions = range.getValue().positions;
        return positions == null
                ? OptionalLong.empty()
                : OptionalLong.of(range.getKey() + positions[(int) (row - range.getKey())]);
    }
}
