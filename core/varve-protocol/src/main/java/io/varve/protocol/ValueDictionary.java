package io.varve.protocol;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Numbers the distinct values of a sequence in order of first occurrence. */
final class ValueDictionary {
    private static final int MAX_ENTRY_COUNT = 1 << 15;

    /** The code of each value. */
    final long[] codes;

    /** For each code, the index of its first value. */
    final int[] firstIndexes;

    private ValueDictionary(long[] codes, int[] firstIndexes) {
        this.codes = codes;
        this.firstIndexes = firstIndexes;
    }

    /** Returns null if more than half of the {@code count} values, or more than {@code entryLimit}, are distinct. */
    static @Nullable ValueDictionary createDictionary(int count, int entryLimit, IntToLongFunction values) {
        int maxEntryCount = Math.min(Math.min(entryLimit, MAX_ENTRY_COUNT), 1 + count / 2);
        int[] slots = new int[4 * Integer.highestOneBit(maxEntryCount)];
        int shift = Long.numberOfLeadingZeros(slots.length - 1L);
        long[] entries = new long[maxEntryCount];
        int[] firstIndexes = new int[maxEntryCount];
        // Most attempts that fail do so early, before they need the whole array.
        long[] codes = new long[Math.min(count, 2 * maxEntryCount)];
        int entryCount = 0;
        for (int index = 0; index < count; index++) {
            long value = values.applyAsLong(index);
            int slot = (int) (((value ^ (value >>> 32)) * 0x9E3779B97F4A7C15L) >>> shift);
            while (slots[slot] != 0 && entries[slots[slot] - 1] != value) {
                slot = (slot + 1) & (slots.length - 1);
            }
            if (slots[slot] == 0) {
                if (entryCount == maxEntryCount) {
                    return null;
                }
                entries[entryCount] = value;
                firstIndexes[entryCount] = index;
                slots[slot] = ++entryCount;
            }
            if (index == codes.length) {
                codes = Arrays.copyOf(codes, count);
            }
            codes[index] = slots[slot] - 1L;
        }
        return new ValueDictionary(codes, Arrays.copyOf(firstIndexes, entryCount));
    }
}
