package io.varve.table;

import java.util.BitSet;

/**
 * Converts between the two numberings of a block's rows. A <em>stored</em> index counts all rows of its content, and a <em>visible</em>
 * index skips the omitted ones. If row 1 is omitted, the stored indexes 0, 2 and 3 are the visible indexes 0, 1 and 2.
 */
final class RowIndexes {
    private RowIndexes() {}

    static BitSet toStored(BitSet visible, BitSet omitted) {
        BitSet stored = new BitSet();
        int skippedCount = 0;
        int nextOmitted = omitted.nextSetBit(0);
        for (int index = visible.nextSetBit(0); index >= 0; index = visible.nextSetBit(index + 1)) {
            while (nextOmitted >= 0 && nextOmitted <= index + skippedCount) {
                skippedCount++;
                nextOmitted = omitted.nextSetBit(nextOmitted + 1);
            }
            stored.set(index + skippedCount);
        }
        return stored;
    }

    static int toStored(int visibleIndex, BitSet omitted) {
        BitSet visible = new BitSet();
        visible.set(visibleIndex);
        return toStored(visible, omitted).nextSetBit(0);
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

    /** Returns a new set of the indexes that only {@code indexes} has. */
    static BitSet subtract(BitSet indexes, BitSet removed) {
        BitSet difference = (BitSet) indexes.clone();
        difference.andNot(removed);
        return difference;
    }
}
