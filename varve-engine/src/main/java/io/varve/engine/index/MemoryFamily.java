package io.varve.engine.index;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One family of a memory table: a hash table over records in an arena. Keys are numbered in order of first insertion,
 * and are sorted only when a scan or a flush needs them.
 */
final class MemoryFamily {
    /** The approximate size of the array elements for one key. */
    static final int BYTES_PER_KEY = 56;

    private static final int INITIAL_CAPACITY = 8;
    private static final int KEY_STRIDE = 3;
    private static final int ADDRESS_FIELD = 2;

    private final Arena arena;
    private final IndexEntry match = new IndexEntry();
    private final KeyOrder order = new KeyOrder(this);

    /** Open addressing. A slot is zero, or 32 bits of the key's hash followed by its number plus one. */
    private long[] slots = new long[2 * INITIAL_CAPACITY];

    /** For each key: its first 16 bytes, which decide most comparisons, and the address of its latest record. */
    private long[] keys = new long[KEY_STRIDE * INITIAL_CAPACITY];

    private int keyCount;

    MemoryFamily(Arena arena) {
        this.arena = arena;
    }

    /** Makes the record at {@code address} the latest for its key, and returns whether the key is new. */
    boolean putRecord(IndexEntry record, long address) {
        if (2 * keyCount == slots.length) {
            doubleCapacity();
        }
        long hash = record.hashKey();
        int slotIndex = findSlot(record.keyBytes, record.keyOffset, record.keyLength, (int) hash);
        boolean isNew = slots[slotIndex] == 0;
        if (isNew) {
            keys[KEY_STRIDE * keyCount] = readKeyWord(record, 0);
            keys[KEY_STRIDE * keyCount + 1] = readKeyWord(record, Long.BYTES);
            keyCount++;
            slots[slotIndex] = (hash << Integer.SIZE) | keyCount;
        }
        keys[KEY_STRIDE * ((int) slots[slotIndex] - 1) + ADDRESS_FIELD] = address;
        return isNew;
    }

    /** Returns the entry for {@code key}, which is valid until the next call of this object. */
    @Nullable
    IndexEntry findEntry(byte[] key, long hash) {
        return slots[findSlot(key, 0, key.length, (int) hash)] == 0 ? null : match;
    }

    KeyOrder getOrder() {
        return order;
    }

    int getKeyCount() {
        return keyCount;
    }

    void decodeEntry(int keyNumber, IndexEntry target) {
        long address = keys[KEY_STRIDE * keyNumber + ADDRESS_FIELD];
        target.decodeRecord(arena.getChunk(address), (int) address);
    }

    /** Compares the first 16 bytes of two keys, padded with zeros. */
    int comparePrefixes(int leftNumber, int rightNumber) {
        int left = KEY_STRIDE * leftNumber;
        int right = KEY_STRIDE * rightNumber;
        return keys[left] != keys[right]
                ? Long.compareUnsigned(keys[left], keys[right])
                : Long.compareUnsigned(keys[left + 1], keys[right + 1]);
    }

    /** Returns the index of the key's slot, with {@link #match} pointing at its entry, or that of a free slot. */
    private int findSlot(byte[] bytes, int offset, int length, int hash) {
        int mask = slots.length - 1;
        int index = hash & mask;
        for (; slots[index] != 0; index = (index + 1) & mask) {
            if ((int) (slots[index] >>> Integer.SIZE) == hash) {
                decodeEntry((int) slots[index] - 1, match);
                if (Arrays.equals(match.keyBytes, match.keyOffset, match.valueOffset, bytes, offset, offset + length)) {
                    break;
                }
            }
        }
        return index;
    }

    private void doubleCapacity() {
        long[] previousSlots = slots;
        slots = new long[2 * previousSlots.length];
        keys = Arrays.copyOf(keys, 2 * keys.length);
        int mask = slots.length - 1;
        for (long slot : previousSlots) {
            if (slot != 0) {
                int index = (int) (slot >>> Integer.SIZE) & mask;
                while (slots[index] != 0) {
                    index = (index + 1) & mask;
                }
                slots[index] = slot;
            }
        }
    }

    private static long readKeyWord(IndexEntry entry, int start) {
        if (start + Long.BYTES <= entry.keyLength) {
            return ByteArrays.getLong(entry.keyBytes, entry.keyOffset + start);
        }
        long word = 0;
        for (int index = start; index < start + Long.BYTES; index++) {
            word = (word << Byte.SIZE) | (index < entry.keyLength ? entry.keyBytes[entry.keyOffset + index] & 0xff : 0);
        }
        return word;
    }
}
