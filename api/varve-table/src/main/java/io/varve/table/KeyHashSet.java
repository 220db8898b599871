package io.varve.table;

import com.dynatrace.hash4j.hashing.HashValue128;
import io.varve.protocol.runtime.WorkMeter;

/** A set of 127-bit hashes, with linear probing. Concurrent lookups are safe. */
final class KeyHashSet {
    /** Leaves room for the previous slots during a resize, and for the blocks in progress. */
    private static final long MAX_LENGTH =
            Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 3 / Long.BYTES);

    /** One array would need adjacent regions of the heap, which a small one may lack although it has the bytes. */
    private static final int PAGE_SHIFT = 15;

    private static final int PAGE_MASK = (1 << PAGE_SHIFT) - 1;

    // Each slot has two elements. The first is odd, or zero in an empty slot.
    private int length = 64;
    private long[][] pages = {new long[length]};
    private int size;

    /** Returns false if the set already has {@code hash}. */
    boolean add(HashValue128 hash) {
        if (size >= length / 8 * 3) {
            growSlots();
        }
        boolean isNew = putHash(hash.getMostSignificantBits() | 1, hash.getLeastSignificantBits());
        size += isNew ? 1 : 0;
        return isNew;
    }

    boolean contains(HashValue128 hash) {
        return getElement(findSlot(hash.getMostSignificantBits() | 1, hash.getLeastSignificantBits())) != 0;
    }

    int size() {
        return size;
    }

    private long getElement(int index) {
        return pages[index >>> PAGE_SHIFT][index & PAGE_MASK];
    }

    private boolean putHash(long highBits, long lowBits) {
        int index = findSlot(highBits, lowBits);
        long[] page = pages[index >>> PAGE_SHIFT];
        boolean isNew = page[index & PAGE_MASK] == 0;
        page[index & PAGE_MASK] = highBits;
        page[(index + 1) & PAGE_MASK] = lowBits;
        return isNew;
    }

    private int findSlot(long highBits, long lowBits) {
        int mask = length - 2;
        int index = (int) lowBits & mask;
        while (getElement(index) != 0 && (getElement(index) != highBits || getElement(index + 1) != lowBits)) {
            index = (index + 2) & mask;
        }
        return index;
    }

    private void growSlots() {
        WorkMeter.reserveBytes(2L * Long.BYTES * length);
        if (2L * length > MAX_LENGTH) {
            throw new TableException(
                    "The upsert has more than %d keys, which is the limit for a heap of %d MiB; split it, or raise -Xmx"
                            .formatted(size, Runtime.getRuntime().maxMemory() >> 20));
        }
        long[][] previous = pages;
        length *= 2;
        pages = new long[Math.max(1, length >>> PAGE_SHIFT)][Math.min(length, PAGE_MASK + 1)];
        for (long[] page : previous) {
            WorkMeter.recordWork((long) Long.BYTES * page.length);
            for (int index = 0; index < page.length; index += 2) {
                if (page[index] != 0) {
                    putHash(page[index], page[index + 1]);
                }
            }
        }
        WorkMeter.releaseBytes((long) Long.BYTES * length / 2);
    }
}
