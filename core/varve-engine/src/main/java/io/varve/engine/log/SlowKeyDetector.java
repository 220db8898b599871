package io.varve.engine.log;

import java.util.concurrent.TimeUnit;

/**
 * Detects that the store is slow for some keys of a log and not for others, as when one of its servers is overloaded. A
 * hedge to the same key then adds to that load and cannot win (journal/network-saturation.md).
 */
final class SlowKeyDetector {
    private static final long MIN_SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
    private static final int SLOW_MEDIAN_FACTOR = 4;
    private static final long SLOW_NANOS_PER_BYTE = 100;

    /** A pause or a brownout ends with one group of overlapping slow writes, so only successive ones count. */
    private static final int MIN_SERIES_LENGTH = 3;

    private static final long MAX_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Hedges to other keys hide the slow ones, so only a return to one key shows whether they have recovered. */
    private static final long HOLD_NANOS = TimeUnit.MINUTES.toNanos(2);

    private int seriesLength;
    private long lastSlowEndNanos;
    private long lastFastStartNanos;
    private long holdEndNanos;

    SlowKeyDetector(long nowNanos) {
        lastSlowEndNanos = nowNanos;
        lastFastStartNanos = nowNanos;
        holdEndNanos = nowNanos;
    }

    /** Records a segment's write, including its hedges. {@code medianNanos} is the usual latency of a small write. */
    void recordWrite(long byteCount, long startNanos, long endNanos, long medianNanos) {
        long slowNanos = Math.max(MIN_SLOW_NANOS, SLOW_MEDIAN_FACTOR * medianNanos) + SLOW_NANOS_PER_BYTE * byteCount;
        if (endNanos - startNanos < slowNanos / 2) {
            lastFastStartNanos = startNanos;
        }
        boolean isOvertaken = lastFastStartNanos - startNanos > 0;
        if (endNanos - startNanos >= slowNanos && isOvertaken && startNanos - lastSlowEndNanos >= 0) {
            seriesLength = startNanos - lastSlowEndNanos <= MAX_GAP_NANOS ? seriesLength + 1 : 1;
            lastSlowEndNanos = endNanos;
            if (seriesLength >= MIN_SERIES_LENGTH) {
                holdEndNanos = endNanos + HOLD_NANOS;
            }
        }
    }

    boolean hasSlowKeys(long nowNanos) {
        return nowNanos - holdEndNanos < 0;
    }
}
