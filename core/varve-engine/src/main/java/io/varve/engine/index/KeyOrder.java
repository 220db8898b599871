package io.varve.engine.index;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The sorted order of a {@link MemoryFamily}, which is extended to newer keys only when a scan needs many of them. */
final class KeyOrder {
    /** A scan within one key group sorts up to this many newer keys for itself. */
    private static final int MAX_UNSORTED_GROUP_KEYS = 256;

    private final MemoryFamily family;
    private final IndexEntry entry = new IndexEntry();
    private int[] sortedNumbers = {};
    private int sortedCount;

    KeyOrder(MemoryFamily family) {
        this.family = family;
    }

    /** Returns a copy that another thread may use once the family is frozen. */
    KeyOrder copy() {
        KeyOrder copy = new KeyOrder(family);
        copy.sortedNumbers = Arrays.copyOf(sortedNumbers, sortedCount);
        copy.sortedCount = sortedCount;
        return copy;
    }

    EntryCursor openCursor() {
        sortNewKeys();
        return new RankCursor(sortedNumbers, 0, sortedCount);
    }

    /** Adds cursors to {@code cursors} that together return each key of a range once. */
    void addCursors(byte[] fromInclusive, byte[] toExclusive, List<EntryCursor> cursors) {
        int[] groupNumbers = findNewKeysInGroup(fromInclusive, toExclusive);
        if (groupNumbers == null) {
            sortNewKeys();
        } else {
            KeySorter.sortKeys(family, groupNumbers);
            cursors.add(openRange(groupNumbers, groupNumbers.length, fromInclusive, toExclusive));
        }
        cursors.add(openRange(sortedNumbers, sortedCount, fromInclusive, toExclusive));
    }

    /** Returns a superset of the unsorted keys in a range, or null if it spans groups or they are too many. */
    private int @Nullable [] findNewKeysInGroup(byte[] fromInclusive, byte[] toExclusive) {
        int groupLength = Bytes.indexOf(fromInclusive, (byte) 0);
        if (groupLength < 0) {
            return null;
        }
        byte[] groupEndKey = Arrays.copyOf(fromInclusive, groupLength + 1);
        groupEndKey[groupLength] = 1;
        if (ByteArrays.isLess(groupEndKey, toExclusive)) {
            return null;
        }
        int hash = MemoryFamily.hashGroup(fromInclusive, 0, groupLength);
        int[] numbers = IntStream.iterate(
                        family.findKeyInGroup(hash, sortedCount),
                        number -> number < family.getKeyCount(),
                        number -> family.findKeyInGroup(hash, number + 1))
                .limit(MAX_UNSORTED_GROUP_KEYS + 1)
                .toArray();
        return numbers.length > MAX_UNSORTED_GROUP_KEYS ? null : numbers;
    }

    private EntryCursor openRange(int[] numbers, int count, byte[] fromInclusive, byte[] toExclusive) {
        return new RankCursor(
                numbers, findRank(numbers, 0, count, fromInclusive), findRank(numbers, 0, count, toExclusive));
    }

    /** Returns the insertion point of {@code key} between {@code startRank} and {@code endRank}. */
    private int findRank(int[] numbers, int startRank, int endRank, byte[] key) {
        int low = startRank;
        int high = endRank;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (isKeyBelow(numbers[middle], key)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean isKeyBelow(int keyNumber, byte[] key) {
        family.decodeEntry(keyNumber, entry);
        return entry.compareKey(key) < 0;
    }

    private void sortNewKeys() {
        int keyCount = family.getKeyCount();
        if (keyCount == sortedCount) {
            return;
        }
        int[] added = IntStream.range(sortedCount, keyCount).toArray();
        KeySorter.sortKeys(family, added);
        if (sortedCount == 0) {
            sortedNumbers = added;
        } else {
            insertSortedKeys(added, keyCount);
        }
        sortedCount = keyCount;
    }

    private void insertSortedKeys(int[] added, int keyCount) {
        if (keyCount > sortedNumbers.length) {
            sortedNumbers = Arrays.copyOf(sortedNumbers, Math.max(keyCount, 2 * sortedCount));
        }
        int end = sortedCount;
        for (int index = added.length - 1; index >= 0; index--) {
            family.decodeEntry(added[index], entry);
            byte[] key = entry.copyKey();
            // Stepping back by the mean distance between new keys shortens the binary search.
            int stride = 1 + end / (index + 1);
            int high = end;
            while (high >= stride && !isKeyBelow(sortedNumbers[high - stride], key)) {
                high -= stride;
            }
            int rank = findRank(sortedNumbers, Math.max(0, high - stride + 1), high, key);
            System.arraycopy(sortedNumbers, rank, sortedNumbers, rank + index + 1, end - rank);
            sortedNumbers[rank + index] = added[index];
            end = rank;
        }
    }

    private final class RankCursor extends EntryCursor {
        private final int[] numbers;
        private final int endRank;
        private int nextRank;

        RankCursor(int[] numbers, int startRank, int endRank) {
            this.numbers = numbers;
            this.nextRank = startRank;
            this.endRank = endRank;
        }

        @Override
        boolean next() {
            if (nextRank >= endRank) {
                return false;
            }
            family.decodeEntry(numbers[nextRank++], this);
            return true;
        }
    }
}
