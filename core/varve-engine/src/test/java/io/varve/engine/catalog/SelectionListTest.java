package io.varve.engine.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.varve.engine.format.InsertionEntry;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SelectionListTest {
    private final SelectionList selections = new SelectionList(new SelectionList.Budget(Long.MAX_VALUE));

    @Test
    void unitedNeighborsKeepTheirHashes() {
        IntStream.range(0, 5000).forEach(index -> addSelection(newEntry(2 * index, 1)));

        assertThat(IntStream.range(0, 1000).map(index -> index * 9))
                .allMatch(key -> hasOverlap(newEntry(key, 1)) == (key % 2 == 0));
    }

    @Test
    void selectionsBeyondTheBudgetStillConflict() {
        IntStream.range(0, 1200).forEach(index -> addSelection(newEntry(4000 * index, 4000)));

        assertThat(IntStream.range(0, 1200)).allMatch(index -> hasOverlap(newEntry(4000 * index + 7, 1)));
        assertThat(hasOverlap(newEntry(4000 * 1200, 1))).isFalse();
    }

    private boolean hasOverlap(InsertionEntry entry) {
        return selections.anyMatch(selected -> Insertions.overlaps(entry, selected));
    }

    private void addSelection(InsertionEntry entry) {
        selections.addSelection(Insertions.toSelections(entry.getBoundsList()));
    }

    /** Each key is its own hash. */
    private static InsertionEntry newEntry(int firstKey, int keyCount) {
        return InsertionEntry.newBuilder()
                .addBounds(InsertionEntry.Bounds.newBuilder()
                        .setColumn("id")
                        .setLower(ByteString.copyFrom(Ints.toByteArray(firstKey)))
                        .setUpper(ByteString.copyFrom(Ints.toByteArray(firstKey + keyCount - 1)))
                        .addAllHashes(IntStream.range(firstKey, firstKey + keyCount)
                                .boxed()
                                .toList()))
                .build();
    }
}
