package io.varve.engine.index;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One family of a memory table: a hash table over records in an arena. Keys are numbered in order of first insertion,
 * and are sorted only when a scan or a flush needs them.
 */
final class MemoryFamily {
    /** The approximate size of the array elements for one key. */
    static final long BYTES_PER_KEY = 40;

    private static final int INITIAL_CAPACITY = 8;

    private final Arena arena;
    private final KeyOrder order = new KeyOrder(this);

    /** Open addressing. A slot is zero, or 32 bits of the key's hash followed by its number plus one. */
    private long[] slots = new long[2 * INITIAL_CAPACITY];

    /** The address of each key's latest record. */
    private long[] addresses = new long[INITIAL_CAPACITY];

    /** The hash of each key's group: its bytes before the first zero, usually a database name. */
    private int[] groupHashes = new int[INITIAL_CAPACITY];

    private int keyCount;

    MemoryFamily(Arena arena) {
        this.arena = arena;
    }

    /**
     * Makes {@code record}, whose copy is at {@code address} of the arena, the latest for its key. Returns whether that key is new. It
     * overwrites {@code match}.
     */
    boolean putRecord(IndexEntry record, long address, IndexEntry match) {
        if (2 * keyCount == slots.length) {
            doubleCapacity();
        }
        long hash = record.hashKey();
        int slotIndex = findSlot(record.keyBytes, record.keyOffset, record.keyLength, (int) hash, match);
        boolean isNew = slots[slotIndex] == 0;
        if (isNew) {
            groupHashes[keyCount] = hashGroup(record.keyBytes, record.keyOffset, record.keyLength);
            keyCount++;
            slots[slotIndex] = (hash << Integer.SIZE) | keyCount;
        }
        addresses[(int) slots[slotIndex] - 1] = address;
        return isNew;
    }

    @Nullable
    IndexEntry findEntry(byte[] key, long hash) {
        IndexEntry match = new IndexEntry();
        return slots[findSlot(key, 0, key.length, (int) hash, match)] == 0 ? null : match;
    }

    KeyOrder getOrder() {
        return order;
    }

    int getKeyCount() {
        return keyCount;
    }

    void decodeEntry(int keyNumber, IndexEntry target) {
        long address = addresses[keyNumber];
        target.decodeRecord(arena.getChunk(address), (int) address);
    }

    /** Returns the first key number from {@code startNumber} whose group has {@code groupHash}, or the key count. */
    int findKeyInGroup(int groupHash, int startNumber) {
        int number = startNumber;
        while (number < keyCount && groupHashes[number] != groupHash) {
            number++;
        }
        return number;
    }

    static int hashGroup(byte[] bytes, int offset, int length) {
        int groupLength = 0;
        while (groupLength < length && bytes[offset + groupLength] != 0) {
            groupLength++;
        }
        return (int) ByteArrays.hashKey(bytes, offset, groupLength);
    }

    /** Returns the index of the key's slot, with {@code match} pointing at its entry, or that of a free slot. */
    private int findSlot(byte[] bytes, int offset, int length, int hash, IndexEntry match) {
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
        addresses = Arrays.copyOf(addresses, 2 * keyCount);
        groupHashes = Arrays.copyOf(groupHashes, 2 * keyCount);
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
}
