package io.varve.engine.store;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Recognizes a write that was answered long after later writes of about its size. Its key was slow, so its latency says
 * nothing about the store or the link. Thread-safe.
 */
public final class ReorderingDetector {
    /** A write is fast within this time, and overtakes the writes that started twice as long before it. */
    private static final long FAST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** When the latest fast write started, by the bit length of its size. */
    private final long[] fastStartNanos = new long[Integer.SIZE];

    public ReorderingDetector(long nowNanos) {
        Arrays.fill(fastStartNanos, nowNanos);
    }

    /** Records an answered write, and returns whether it was overtaken. */
    public synchronized boolean recordWrite(int byteCount, long startNanos, long latencyNanos) {
        int sizeIndex = Integer.SIZE - Integer.numberOfLeadingZeros(byteCount);
        if (latencyNanos <= FAST_NANOS) {
            fastStartNanos[sizeIndex] = startNanos;
            return false;
        }
        return Arrays.stream(fastStartNanos, Math.max(0, sizeIndex - 1), fastStartNanos.length)
                .anyMatch(otherNanos -> otherNanos - startNanos > 2 * FAST_NANOS);
    }
}
