package io.varve.trino;

import io.trino.spi.block.Bitmap;
import io.varve.table.ArrowArray;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.nio.ShortBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of an Arrow array that become the positions of a Trino block, and which of them are null. It skips marked rows and
 * the elements of null lists. Arrow allows any bytes at a null, so the read methods return zero there. Immutable.
 */
final class RowSelection {
    /** Ascending. Null if the indexes are consecutive, which allows bulk copies. */
    private final int @Nullable [] indexes;

    private final int firstIndex;
    private final int rowCount;

    /** A bit for each position, as Trino's blocks take it. Null if no position is null. */
    private final long @Nullable [] validity;

    private RowSelection(int @Nullable [] indexes, int firstIndex, int rowCount, long @Nullable [] validity) {
        this.indexes = indexes;
        this.firstIndex = firstIndex;
        this.rowCount = rowCount;
        this.validity = validity;
    }

    static RowSelection ofAllRows(int rowCount) {
        return new RowSelection(null, 0, rowCount, null);
    }

    /** Divides the set bits of {@code rows} into selections that span at most {@code maxRowCount} indexes. */
    static List<RowSelection> partitionRows(BitSet rows, int maxRowCount) {
        List<RowSelection> selections = new ArrayList<>();
        for (int start = rows.nextSetBit(0); start >= 0; start = rows.nextSetBit(start + maxRowCount)) {
            selections.add(ofBits(rows.get(start, start + maxRowCount), start));
        }
        return selections;
    }

    private static RowSelection ofBits(BitSet bits, int firstIndex) {
        int rowCount = bits.cardinality();
        return new RowSelection(
                rowCount == bits.length()
                        ? null
                        : bits.stream().map(bit -> firstIndex + bit).toArray(),
                firstIndex,
                rowCount,
                null);
    }

    int getRowCount() {
        return rowCount;
    }

    int getIndex(int position) {
        return indexes == null ? firstIndex + position : indexes[position];
    }

    boolean isNull(int position) {
        return validity != null && !Bitmap.isSet(validity, 0, position);
    }

    Optional<long[]> getValidity() {
        return Optional.ofNullable(validity);
    }

    /** Returns this selection with the nulls of {@code array} added. So the fields of a null struct are null, as Trino requires. */
    RowSelection withNullsOf(ArrowArray array) {
        if (array.nullCount() == 0) {
            return this;
        }
        long[] words = new long[Bitmap.wordsForBits(rowCount)];
        for (int position = 0; position < rowCount; position++) {
            words[position >>> 6] |= (array.isNull(getIndex(position)) ? 0L : 1L) << position;
        }
        for (int word = 0; validity != null && word < words.length; word++) {
            words[word] &= validity[word];
        }
        return new RowSelection(indexes, firstIndex, rowCount, words);
    }

    /** Returns Trino's offsets for a string or list {@code array}: they start at zero, and a null is empty. */
    int[] computeOffsets(ArrowArray array) {
        int[] offsets = new int[rowCount + 1];
        if (isDense() && array.buffers().size() > 1) {
            array.buffers().get(1).asIntBuffer().get(firstIndex, offsets);
            int start = offsets[0];
            for (int position = 0; position <= rowCount; position++) {
                offsets[position] -= start;
            }
            return offsets;
        }
        for (int position = 0; position < rowCount; position++) {
            int index = getIndex(position);
            offsets[position + 1] =
                    offsets[position] + (isNull(position) ? 0 : array.getOffset(index + 1) - array.getOffset(index));
        }
        return offsets;
    }

    /** Returns the indexes of the elements of the lists, in the child of {@code array}. */
    RowSelection selectElements(ArrowArray array) {
        int start = rowCount == 0 ? 0 : array.getOffset(firstIndex);
        BitSet elements = new BitSet();
        forEachRun((position, count) -> elements.set(
                array.getOffset(getIndex(position)) - start, array.getOffset(getIndex(position) + count) - start));
        return ofBits(elements, start);
    }

    /** Returns the concatenated strings, whose {@code offsets} are from {@link #computeOffsets}. */
    byte[] readStrings(ArrowArray array, int[] offsets) {
        byte[] bytes = new byte[offsets[rowCount]];
        forEachRun((position, count) -> array.getValues()
                .get(
                        array.getOffset(getIndex(position)),
                        bytes,
                        offsets[position],
                        offsets[position + count] - offsets[position]));
        return bytes;
    }

    byte[] readBytes(ArrowArray array) {
        byte[] values = new byte[rowCount];
        forEachRun((position, count) -> array.getValues().get(getIndex(position), values, position, count));
        return values;
    }

    short[] readShorts(ArrowArray array) {
        short[] values = new short[rowCount];
        ShortBuffer source = array.getValues().asShortBuffer();
        forEachRun((position, count) -> source.get(getIndex(position), values, position, count));
        return values;
    }

    int[] readInts(ArrowArray array) {
        return readInts(array.getValues().asIntBuffer());
    }

    int[] readInts(IntBuffer source) {
        int[] values = new int[rowCount];
        forEachRun((position, count) -> source.get(getIndex(position), values, position, count));
        return values;
    }

    /** Each value has {@code width} longs, with the least significant first. */
    long[] readLongs(ArrowArray array, int width) {
        long[] values = new long[width * rowCount];
        LongBuffer source = array.getValues().asLongBuffer();
        forEachRun(
                (position, count) -> source.get(width * getIndex(position), values, width * position, width * count));
        return values;
    }

    private boolean isDense() {
        return indexes == null && validity == null && rowCount > 0;
    }

    private interface RunConsumer {
        void acceptRun(int position, int count);
    }

    /** Passes each maximal run of positions that are not null and have consecutive indexes. */
    private void forEachRun(RunConsumer consumer) {
        if (isDense()) {
            consumer.acceptRun(0, rowCount);
            return;
        }
        for (int start = 0; start < rowCount; ) {
            int end = start;
            while (end < rowCount && !isNull(end) && getIndex(end) - getIndex(start) == end - start) {
                end++;
            }
            if (end > start) {
                consumer.acceptRun(start, end - start);
            }
            start = Math.max(end, start + 1);
        }
    }
}
