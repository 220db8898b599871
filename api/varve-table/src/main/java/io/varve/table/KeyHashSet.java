package io.varve.table;

import com.dynatrace.hash4j.hashing.HashValue128;

/** A set of 127-bit hashes in one array, with linear probing. Concurrent lookups are safe. */
final class KeyHashSet {
    /** Leaves room for the previous array during a resize, and for the blocks in progress. */
    private static final long MAX_ARRAY_LENGTH =
            Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 3 / Long.BYTES);

    // Each slot has two elements. The first is odd, or zero in an empty slot.
    private long[] slots = new long[64];
    private int size;

    /** Returns false if the set already has {@code hash}. */
    boolean add(HashValue128 hash) {
        if (size >= slots.length / 8 * 3) {
            growSlots();
        }
        boolean isNew = putHash(hash.getMostSignificantBits() | 1, hash.getLeastSignificantBits());
        size += isNew ? 1 : 0;
        return isNew;
    }

    boolean contains(HashValue128 hash) {
        return slots[findSlot(hash.getMostSignificantBits() | 1, hash.getLeastSignificantBits())] != 0;
    }

    int size() {
        return size;
    }

    private boolean putHash(long highBits, long lowBits) {
        int index = findSlot(highBits, lowBits);
        boolean isNew = slots[index] == 0;
        slots[index] = highBits;
        slots[index + 1] = lowBits;
        return isNew;
    }

    private int findSlot(long highBits, long lowBits) {
        int mask = slots.length - 2;
        int index = (int) lowBits & mask;
        while (slots[index] != 0 && (slots[index] != highBits || slots[index + 1] != lowBits)) {
            index = (index + 2) & mask;
        }
        return index;
    }

    private void growSlots() {
        if (2L * slots.length > MAX_ARRAY_LENGTH) {
            throw new TableException(
                    "The upsert has more than %d keys, which is the limit for a heap of %d MiB; split it, or raise -Xmx"
                            .formatted(size, Runtime.getRuntime().maxMemory() >> 20));
        }
        long[] previous = slots;
        slots = new long[2 * previous.length];
        for (int index = 0; index < previous.length; index += 2) {
            if (previous[index] != 0) {
                putHash(previous[index], previous[index + 1]);
            }
        }
    }
}
