package io.varve.engine.store;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Notices within a few replies that most large writes are very slow. They are then probably queued on the node's link,
 * where a hedge only lengthens the queue. Thread-safe.
 */
final class CongestionDetector {
    /** With the time for each byte, this is about twelve times the usual latency of S3. */
    private static final long SLOW_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long SLOW_NANOS_PER_BYTE = 300;
    private static final int MAX_SCORE = 8;

    /** The measures against saturation end it, so they must outlast its signs. */
    private static final long SATURATION_HOLD_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final LongSupplier clockNanos;

    /** Rises with each slow write and falls with each other one. */
    private int score;

    private long lastSlowNanos;
    private long congestionStartNanos;
    private volatile long saturationEndNanos;

    CongestionDetector(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        saturationEndNanos = clockNanos.getAsLong();
    }

    synchronized void recordLatency(HedgePolicy.RequestClass request, long latencyNanos) {
        if (!isLargeWrite(request)) {
            return;
        }
        if (latencyNanos > SLOW_WRITE_NANOS + SLOW_NANOS_PER_BYTE * request.byteCount()) {
            long nowNanos = clockNanos.getAsLong();
            congestionStartNanos = score < MAX_SCORE / 2 ? nowNanos : congestionStartNanos;
            score = Math.min(MAX_SCORE, score + 1);
            lastSlowNanos = latencyNanos;
            // After a stall, the slow writes end all at once.
            if (nowNanos - congestionStartNanos > SLOW_WRITE_NANOS) {
                saturationEndNanos = nowNanos + SATURATION_HOLD_NANOS;
            }
        } else {
            score = Math.max(0, score - 1);
        }
    }

    /** Returns whether congestion has recently lasted. */
    boolean isSaturated() {
        return clockNanos.getAsLong() - saturationEndNanos < 0;
    }

    /** Returns the time that {@code request} is expected to be queued, or zero without congestion. */
    synchronized long getQueueingNanos(HedgePolicy.RequestClass request) {
        return isLargeWrite(request) && score >= MAX_SCORE / 2 ? lastSlowNanos : 0;
    }

    /**
     * Returns a value from 0 to 1, which is reached where {@link #getQueueingNanos} becomes positive. It stays 1 during a
     * saturation, because the clients' windows then shorten the queue until the writes no longer count as slow.
     */
    synchronized double getPressure(HedgePolicy.RequestClass request) {
        if (!isLargeWrite(request)) {
            return 0;
        }
        return isSaturated() ? 1 : Math.min(1, 2.0 * score / MAX_SCORE);
    }

    private static boolean isLargeWrite(HedgePolicy.RequestClass request) {
        return request.isWrite() && request.isLarge();
    }
}
