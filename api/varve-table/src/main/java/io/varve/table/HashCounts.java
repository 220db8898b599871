package io.varve.table;

import io.varve.protocol.runtime.WorkMeter;
import java.util.Arrays;
import java.util.stream.LongStream;

/** A multiset of row hashes, in arrays with linear probing. */
final class HashCounts {
    static final int BYTES_PER_HASH = (Long.BYTES + Integer.BYTES) * 3 / 2;

    private final long[] hashes;

    /** One more than the count of each hash, or zero in an empty slot. */
    private final int[] counts;

    private int size;

    /** At most {@code capacity} hashes may be added between two calls of {@link #clear}. */
    HashCounts(int capacity) {
        WorkMeter.reserveBytes((long) BYTES_PER_HASH * capacity);
        hashes = new long[capacity + capacity / 2 + 1];
        counts = new int[hashes.length];
    }

    static HashCounts copyOf(LongStream hashes) {
        long[] elements = hashes.toArray();
        HashCounts counts = new HashCounts(elements.length);
        Arrays.stream(elements).forEach(counts::addHash);
        return counts;
    }

    void addHash(long hash) {
        int slot = findSlot(hash);
        hashes[slot] = hash;
        counts[slot] = Math.max(1, counts[slot]) + 1;
        size++;
    }

    /** Removes one occurrence of {@code hash}, and returns whether there was any. */
    boolean removeHash(long hash) {
        int slot = findSlot(hash);
        if (counts[slot] <= 1) {
            return false;
        }
        counts[slot]--;
        size--;
        return true;
    }

    boolean isEmpty() {
        return size == 0;
    }

    void clear() {
        Arrays.fill(counts, 0);
        size = 0;
    }

    private int findSlot(long hash) {
        int slot = (int) (((hash >>> Integer.SIZE) * hashes.length) >>> Integer.SIZE);
        while (counts[slot] != 0 && hashes[slot] != hash) {
            slot = slot + 1 == hashes.length ? 0 : slot + 1;
        }
        return slot;
    }
}
