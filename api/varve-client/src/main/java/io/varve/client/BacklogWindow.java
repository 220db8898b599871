package io.varve.client;

import java.util.concurrent.TimeUnit;

/**
 * Limits the concurrent calls from a {@link Throttle}'s backlog to what the shard serves at nearly its usual latency.
 * Refusals alone would keep the node's queues full until the backlog has drained. Not thread-safe.
 */
final class BacklogWindow {
    private static final double TARGET_LATENCY_FACTOR = 1.4;

    /** A node refuses calls to its busiest shard while its other shards are still fast, so their windows must shrink too. */
    private static final double REFUSAL_RATIO = 0.5;

    private static final double MIN_SIZE = 0.125;
    private static final double INITIAL_SIZE = 0.5;
    private static final long MIN_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MIN_SAMPLE_COUNT = 8;
    private static final double BASELINE_GROWTH = 1.01;

    /** Applies while the window has its minimum size. The latency then has another cause, such as a slower store. */
    private static final double FAST_BASELINE_GROWTH = 1.5;

    /** Below one, calls are spaced in time, because one call from each client and shard can saturate a node. */
    private double size = INITIAL_SIZE;

    private long lastStartNanos;
    private int callCount;
    private boolean isLimiting;
    private boolean overlapsRefusal;

    /** Delays growth by a whole period, in which a client that started during the overload measures its baseline. */
    private boolean wasRecentlyRefused;

    private double latencyNanos;

    /** The lowest mean latency of a period. It may grow in each period without a refusal. */
    private double baselineNanos = Double.POSITIVE_INFINITY;

    private long periodStartNanos;
    private long periodSumNanos;
    private int periodSampleCount;

    /** Returns whether one more call fits. */
    boolean requestCall(long nowNanos) {
        isLimiting =
                size >= 1 ? callCount + 1 > size : callCount > 0 || nowNanos - lastStartNanos < latencyNanos / size;
        return !isLimiting;
    }

    void addCall(long nowNanos) {
        callCount++;
        lastStartNanos = nowNanos;
    }

    /** Over one round trip, multiplies the size by the ratio of the target to the latency. */
    void removeCall() {
        double ratio = Math.min(
                overlapsRefusal ? REFUSAL_RATIO : TARGET_LATENCY_FACTOR,
                TARGET_LATENCY_FACTOR * baselineNanos / latencyNanos);
        if (ratio < 1 || (isLimiting && !wasRecentlyRefused && 2 * callCount >= size)) {
            size = Math.max(MIN_SIZE, size + ratio - 1);
        }
        callCount--;
    }

    /** Returns the smoothed latency of the shard's calls. */
    double getLatencyNanos() {
        return latencyNanos;
    }

    /** Records any call of the shard and the last refusal by its node, with times from the {@link Poller}'s clock. */
    void recordLatency(long startNanos, long nowNanos, long lastRefusalNanos) {
        long sampleNanos = nowNanos - startNanos + Poller.INTERVAL_NANOS;
        latencyNanos += (sampleNanos - latencyNanos) / (MIN_SAMPLE_COUNT + size);
        overlapsRefusal = lastRefusalNanos >= startNanos;
        wasRecentlyRefused = nowNanos - lastRefusalNanos < 2 * MIN_PERIOD_NANOS;
        periodSumNanos += sampleNanos;
        if (++periodSampleCount < MIN_SAMPLE_COUNT || nowNanos - periodStartNanos < MIN_PERIOD_NANOS) {
            return;
        }
        // The queues that caused the last refusal need a few of their own delays to drain.
        if (periodStartNanos - lastRefusalNanos > 3 * latencyNanos) {
            baselineNanos *= size == MIN_SIZE ? FAST_BASELINE_GROWTH : BASELINE_GROWTH;
        }
        baselineNanos = Math.min(baselineNanos, (double) periodSumNanos / periodSampleCount);
        periodStartNanos = nowNanos;
        periodSumNanos = 0;
        periodSampleCount = 0;
    }
}
