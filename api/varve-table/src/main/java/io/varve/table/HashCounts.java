package io.varve.table;

import java.util.Arrays;
import java.util.stream.LongStream;

/** A multiset of row hashes, of 12 bytes for each element, because a commit may move millions of rows. */
final class HashCounts {
    private final long[] sortedHashes;
    private final int[] counts;
    private int size;

    HashCounts(LongStream hashes) {
        sortedHashes = hashes.sorted().toArray();
        size = sortedHashes.length;
        counts = new int[size];
        for (long hash : sortedHashes) {
            // Among equal elements, every search finds the same one.
            counts[Arrays.binarySearch(sortedHashes, hash)]++;
        }
    }

    /** Removes one occurrence of {@code hash}, and returns whether there was any. */
    boolean removeHash(long hash) {
        int index = Arrays.binarySearch(sortedHashes, hash);
        if (index < 0 || counts[index] == 0) {
            return false;
        }
        counts[index]--;
        size--;
        return true;
    }

    boolean isEmpty() {
        return size == 0;
    }
}
