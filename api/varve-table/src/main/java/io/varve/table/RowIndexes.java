package io.varve.table;

import io.varve.client.BlockInfo;
import java.util.BitSet;

/**
 * Converts between the two numberings of a block's rows. A <em>stored</em> index counts all rows of its content, and a <em>visible</em>
 * index skips the omitted ones. If row 1 is omitted, the stored indexes 0, 2 and 3 are the visible indexes 0, 1 and 2.
 */
final class RowIndexes {
    private RowIndexes() {}

    /** Converts ascending visible indexes, in one pass over the omitted rows. */
    static final class Converter {
        private final BitSet omitted;
        private int skippedCount;
        private int nextOmitted;

        Converter(BitSet omitted) {
            this.omitted = omitted;
            nextOmitted = omitted.nextSetBit(0);
        }

        int toStored(int visibleIndex) {
            while (nextOmitted >= 0 && nextOmitted <= visibleIndex + skippedCount) {
                skippedCount++;
                nextOmitted = omitted.nextSetBit(nextOmitted + 1);
            }
            return visibleIndex + skippedCount;
        }
    }

    static BitSet toStored(BitSet visible, BitSet omitted) {
        return visible.stream().map(new Converter(omitted)::toStored).collect(BitSet::new, BitSet::set, BitSet::or);
    }

    /** Drops the indexes that are omitted. */
    static BitSet toVisible(BitSet stored, BitSet omitted) {
        BitSet visible = new BitSet();
        int skippedCount = 0;
        int nextOmitted = omitted.nextSetBit(0);
        for (int index = stored.nextSetBit(0); index >= 0; index = stored.nextSetBit(index + 1)) {
            while (nextOmitted >= 0 && nextOmitted < index) {
                skippedCount++;
                nextOmitted = omitted.nextSetBit(nextOmitted + 1);
            }
            if (nextOmitted != index) {
                visible.set(index - skippedCount);
            }
        }
        return visible;
    }

    /** Returns the ascending indexes below {@code rowCount} that are not omitted. */
    static int[] listOtherRows(BitSet omitted, int rowCount) {
        int[] rows = new int[rowCount - omitted.get(0, rowCount).cardinality()];
        for (int index = 0, row = 0; index < rows.length; ) {
            row = omitted.nextClearBit(row);
            int next = omitted.nextSetBit(row);
            for (int end = next < 0 ? rowCount : Math.min(next, rowCount); row < end; row++) {
                rows[index++] = row;
            }
        }
        return rows;
    }

    /** Returns a new set of the indexes below {@code rowCount} that {@code indexes} lacks. */
    static BitSet invert(BitSet indexes, int rowCount) {
        BitSet others = indexes.get(0, rowCount);
        others.flip(0, rowCount);
        return others;
    }

    /** Returns a new set of the indexes that only {@code indexes} has. */
    static BitSet subtract(BitSet indexes, BitSet removed) {
        BitSet difference = (BitSet) indexes.clone();
        difference.andNot(removed);
        return difference;
    }

    /** Returns whether a {@code later} listing of a block has all marks of an {@code earlier} one. Only a restore removes any. */
    static boolean keepsMarks(BlockInfo earlier, BlockInfo later) {
        return earlier.getMarkVersion() == later.getMarkVersion()
                || subtract(earlier.getMarkedRows(), later.getMarkedRows()).isEmpty();
    }
}
