package io.varve.engine.index;

import java.util.Arrays;
import java.util.stream.IntStream;

/** The sorted order of a {@link MemoryFamily}. Opening a cursor sorts only the keys added since the previous one. */
final class KeyOrder {
    private final MemoryFamily family;
    private final IndexEntry left = new IndexEntry();
    private final IndexEntry right = new IndexEntry();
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
        return new RankCursor(0, sortedCount);
    }

    EntryCursor openCursor(byte[] fromInclusive, byte[] toExclusive) {
        sortNewKeys();
        return new RankCursor(countKeysBelow(fromInclusive), countKeysBelow(toExclusive));
    }

    private int countKeysBelow(byte[] key) {
        int low = 0;
        int high = sortedCount;
        while (low < high) {
            int middle = (low + high) >>> 1;
            family.decodeEntry(sortedNumbers[middle], left);
            if (left.compareKey(key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void sortNewKeys() {
        int keyCount = family.getKeyCount();
        if (keyCount == sortedCount) {
            return;
        }
        int[] added = IntStream.range(sortedCount, keyCount).toArray();
        sortRange(added.clone(), added, 0, added.length);
        if (keyCount > sortedNumbers.length) {
            sortedNumbers = Arrays.copyOf(sortedNumbers, Math.max(keyCount, 2 * sortedCount));
        }
        int end = sortedCount;
        for (int index = added.length - 1; index >= 0; index--) {
            int rank = findRank(added[index], end, 1 + end / (index + 1));
            System.arraycopy(sortedNumbers, rank, sortedNumbers, rank + index + 1, end - rank);
            sortedNumbers[rank + index] = added[index];
            end = rank;
        }
        sortedCount = keyCount;
    }

    /** Returns the insertion point of a key below {@code end}, searching backward in steps of {@code stride} first. */
    private int findRank(int keyNumber, int end, int stride) {
        int high = end;
        while (high >= stride && compareKeys(sortedNumbers[high - stride], keyNumber) > 0) {
            high -= stride;
        }
        int low = Math.max(0, high - stride + 1);
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compareKeys(sortedNumbers[middle], keyNumber) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Merge-sorts a range that both arrays hold into {@code target}. The JDK cannot sort ints with a comparator. */
    private void sortRange(int[] source, int[] target, int start, int end) {
        if (end - start < 2) {
            return;
        }
        int middle = (start + end) >>> 1;
        sortRange(/* source= */ target, /* target= */ source, start, middle);
        sortRange(/* source= */ target, /* target= */ source, middle, end);
        int first = start;
        int second = middle;
        for (int index = start; index < end; index++) {
            boolean isFirstLess = second == end || (first < middle && compareKeys(source[first], source[second]) < 0);
            target[index] = isFirstLess ? source[first++] : source[second++];
        }
    }

    private int compareKeys(int leftNumber, int rightNumber) {
        int comparison = family.comparePrefixes(leftNumber, rightNumber);
        if (comparison != 0) {
            return comparison;
        }
        family.decodeEntry(leftNumber, left);
        family.decodeEntry(rightNumber, right);
        return left.compareKey(right);
    }

    private final class RankCursor extends EntryCursor {
        private final int endRank;
        private int nextRank;

        RankCursor(int startRank, int endRank) {
            this.nextRank = startRank;
            this.endRank = endRank;
        }

        @Override
        boolean next() {
            if (nextRank >= endRank) {
                return false;
            }
            family.decodeEntry(sortedNumbers[nextRank++], this);
            return true;
        }
    }
}
