package io.varve.table;

import io.varve.protocol.runtime.WorkMeter;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Immutable row indexes of one block, for work that keeps some for each block of a table. It takes four bytes for each index, or a bit for
 * each row if that is less, and reserves them through the {@link WorkMeter}.
 */
final class RowSet {
    static final RowSet EMPTY = new RowSet(new int[0], null);

    /** This object, and its entry in a map. */
    private static final int OVERHEAD_BYTES = 128;

    private final int[] indexes;
    private final @Nullable BitSet bitmap;

    private RowSet(int[] indexes, @Nullable BitSet bitmap) {
        this.indexes = indexes;
        this.bitmap = bitmap;
    }

    static RowSet copyOf(BitSet rows) {
        if (rows.isEmpty()) {
            return EMPTY;
        }
        RowSet copy = (long) Integer.SIZE * rows.cardinality() < rows.length()
                ? new RowSet(rows.stream().toArray(), null)
                : new RowSet(EMPTY.indexes, rows.get(0, rows.length()));
        WorkMeter.reserveBytes(copy.getHeapBytes());
        return copy;
    }

    boolean isEmpty() {
        return bitmap == null && indexes.length == 0;
    }

    /** Returns a new set. */
    BitSet toBitSet() {
        return bitmap == null
                ? IntStream.of(indexes).collect(BitSet::new, BitSet::set, BitSet::or)
                : bitmap.get(0, bitmap.length());
    }

    long getHeapBytes() {
        return isEmpty()
                ? 0
                : OVERHEAD_BYTES + (bitmap == null ? (long) Integer.BYTES * indexes.length : bitmap.size() / Byte.SIZE);
    }
}
