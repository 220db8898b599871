package io.varve.engine.index;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Sorts keys of a {@link MemoryFamily}. It packs the bytes after their common prefix and the key number into one long,
 * sorts those, and repeats for each range of ties. A comparison sort would miss the CPU cache at most comparisons.
 */
final class KeySorter {
    private final MemoryFamily family;
    private final int[] numbers;
    private final long[] sortKeys;
    private final long numberMask;
    private final IndexEntry firstEntry = new IndexEntry();
    private final IndexEntry entry = new IndexEntry();
    private final Deque<Range> unsortedRanges = new ArrayDeque<>();

    private KeySorter(MemoryFamily family, int[] numbers) {
        this.family = family;
        this.numbers = numbers;
        this.sortKeys = new long[numbers.length];
        this.numberMask = 2L * Integer.highestOneBit(family.getKeyCount()) - 1;
    }

    static void sortKeys(MemoryFamily family, int[] numbers) {
        KeySorter sorter = new KeySorter(family, numbers);
        sorter.addUnsortedRange(0, numbers.length);
        while (!sorter.unsortedRanges.isEmpty()) {
            sorter.sortRange(sorter.unsortedRanges.pop());
        }
    }

    private void addUnsortedRange(int start, int end) {
        if (end - start > 1) {
            unsortedRanges.push(new Range(start, end));
        }
    }

    private void sortRange(Range range) {
        int prefixLength = findCommonPrefixLength(range);
        for (int index = range.start; index < range.end; index++) {
            family.decodeEntry(numbers[index], entry);
            sortKeys[index] = (readKeyWord(prefixLength) & ~numberMask) | numbers[index];
        }
        Arrays.sort(sortKeys, range.start, range.end);
        int tieStart = range.start;
        for (int index = range.start; index < range.end; index++) {
            numbers[index] = (int) (sortKeys[index] & numberMask);
            if ((sortKeys[index] ^ sortKeys[tieStart]) > numberMask) {
                addUnsortedRange(tieStart, index);
                tieStart = index;
            }
        }
        addUnsortedRange(tieStart, range.end);
    }

    private int findCommonPrefixLength(Range range) {
        family.decodeEntry(numbers[range.start], firstEntry);
        int length = firstEntry.keyLength;
        for (int index = range.start + 1; index < range.end; index++) {
            family.decodeEntry(numbers[index], entry);
            int mismatch = Arrays.mismatch(
                    firstEntry.keyBytes,
                    firstEntry.keyOffset,
                    firstEntry.keyOffset + length,
                    entry.keyBytes,
                    entry.keyOffset,
                    entry.keyOffset + entry.keyLength);
            length = mismatch < 0 ? length : mismatch;
        }
        return length;
    }

    /** Returns a non-negative number that is ordered like the key's bytes from {@code start}, padded with zeros. */
    private long readKeyWord(int start) {
        // A key that ends here must differ from one that continues with zeros, or their range would never shrink.
        if (start == entry.keyLength) {
            return 0;
        }
        long word = 0;
        if (start + Long.BYTES <= entry.keyLength) {
            word = ByteArrays.getLong(entry.keyBytes, entry.keyOffset + start);
        } else {
            for (int index = start; index < start + Long.BYTES; index++) {
                word = (word << Byte.SIZE)
                        | (index < entry.keyLength ? entry.keyBytes[entry.keyOffset + index] & 0xff : 0);
            }
        }
        return (1L << 62) | (word >>> 2);
    }

    private record Range(int start, int end) {}
}
