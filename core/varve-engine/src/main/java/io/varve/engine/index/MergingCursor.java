package io.varve.engine.index;

import java.util.Arrays;

/** Merges cursors. Of several entries with one key it returns that of the cursor that was added first. */
final class MergingCursor extends EntryCursor {
    /** From {@link #firstIndex} to {@link #sourceCount}: the sources that have an entry, by key and then by age. */
    private Source[] sources = new Source[8];

    private int firstIndex;
    private int sourceCount;
    private boolean isStarted;

    /** Adds a cursor that is older than those added before, and moves it to its first entry. */
    void addSource(EntryCursor cursor) {
        if (!cursor.next()) {
            return;
        }
        if (sourceCount == sources.length) {
            sources = Arrays.copyOf(sources, 2 * sourceCount);
        }
        System.arraycopy(sources, 0, sources, 1, sourceCount);
        sources[0] = new Source(cursor, sourceCount++);
        reorderFirstSource();
    }

    @Override
    boolean next() {
        if (isStarted && firstIndex < sourceCount) {
            do {
                if (sources[firstIndex].cursor.next()) {
                    reorderFirstSource();
                } else {
                    firstIndex++;
                }
            } while (firstIndex < sourceCount && compareKey(sources[firstIndex].cursor) == 0);
        }
        isStarted = true;
        if (firstIndex == sourceCount) {
            return false;
        }
        EntryCursor first = sources[firstIndex].cursor;
        first.hasUnshadowedEntry = true;
        setKeySuffix(0, first.keyBytes, first.keyOffset, first.keyLength);
        buffer = first.buffer;
        valueOffset = first.valueOffset;
        valueLength = first.valueLength;
        return true;
    }

    private void reorderFirstSource() {
        Source moved = sources[firstIndex];
        int index = firstIndex;
        for (; index + 1 < sourceCount && sources[index + 1].isBefore(moved); index++) {
            sources[index] = sources[index + 1];
        }
        sources[index] = moved;
    }

    private record Source(EntryCursor cursor, int age) {
        boolean isBefore(Source other) {
            int comparison = cursor.compareKey(other.cursor);
            return comparison < 0 || (comparison == 0 && age < other.age);
        }
    }
}
