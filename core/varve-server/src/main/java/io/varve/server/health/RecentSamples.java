package io.varve.server.health;

import java.util.Arrays;
import java.util.stream.IntStream;

/** The latest few measurements of one quantity. Their median ignores single delays. Thread-safe. */
final class RecentSamples {
    private static final int CAPACITY = 9;

    /** Exceeds the interval at which an idle node of a small cluster writes its record. */
    private static final long MAX_AGE_MILLIS = 2500;

    private final int[] values = new int[CAPACITY];
    private final long[] expiryMillis = new long[CAPACITY];
    private int nextIndex;

    synchronized void addSample(long nowMillis, long value) {
        values[nextIndex] = (int) Math.min(Integer.MAX_VALUE, value);
        expiryMillis[nextIndex] = nowMillis + MAX_AGE_MILLIS;
        nextIndex = (nextIndex + 1) % CAPACITY;
    }

    synchronized boolean isFull(long nowMillis) {
        return nowMillis < expiryMillis[nextIndex];
    }

    synchronized int getMedian(long nowMillis) {
        return findMedian(IntStream.range(0, CAPACITY)
                .filter(index -> nowMillis < expiryMillis[index])
                .map(index -> values[index]));
    }

    /** Returns the higher of the two middle values of an even count, and 0 if there is no value. */
    static int findMedian(IntStream values) {
        int[] sorted = values.toArray();
        Arrays.sort(sorted);
        return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
    }
}
