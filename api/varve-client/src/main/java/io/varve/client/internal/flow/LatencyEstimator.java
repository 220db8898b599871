package io.varve.client.internal.flow;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.concurrent.TimeUnit;

/** The latency of one kind of request to one node, smoothed as TCP smooths its round trip time. Thread-safe. */
public final class LatencyEstimator {
    private static final int MIN_SAMPLE_COUNT = 8;
    private static final int MAX_SAMPLE_COUNT = 32;

    private final long minLossTimeoutNanos;
    private volatile long lossTimeoutNanos = TimeUnit.DAYS.toNanos(1);

    @GuardedBy("this")
    private int sampleCount;

    @GuardedBy("this")
    private long lastNanos;

    @GuardedBy("this")
    private long meanNanos;

    @GuardedBy("this")
    private long deviationNanos;

    @GuardedBy("this")
    private long minMeanNanos = Long.MAX_VALUE;

    @GuardedBy("this")
    private long latestAnsweredSendNanos;

    @GuardedBy("this")
    private long lastLossProbeNanos = -1;

    public LatencyEstimator(long minLossTimeoutNanos) {
        this.minLossTimeoutNanos = minLossTimeoutNanos;
    }

    public synchronized void recordResponse(long sendNanos, long nowNanos) {
        lastNanos = nowNanos - sendNanos;
        sampleCount = Math.min(MAX_SAMPLE_COUNT, sampleCount + 1);
        meanNanos += (lastNanos - meanNanos) / sampleCount;
        deviationNanos += (Math.abs(lastNanos - meanNanos) - deviationNanos) / sampleCount;
        latestAnsweredSendNanos = Math.max(latestAnsweredSendNanos, sendNanos);
        if (sampleCount >= MIN_SAMPLE_COUNT) {
            minMeanNanos = Math.min(minMeanNanos, meanNanos);
            lossTimeoutNanos =
                    Math.max(minLossTimeoutNanos, 2 * meanNanos + 4 * deviationNanos + DeadlineQueue.TICK_NANOS);
        }
    }

    /** Returns the age at which an unanswered request may have been lost. It is very long until there are samples. */
    public long getLossTimeoutNanos() {
        return lossTimeoutNanos;
    }

    /**
     * Returns whether an overdue request sent at {@code sendNanos} counts as lost: if a later one was answered, or if it is
     * the first to ask since it was sent. A node that answers nothing is slow, and gets one re-send and not all.
     */
    public synchronized boolean presumeLoss(long sendNanos, long nowNanos) {
        if (latestAnsweredSendNanos > sendNanos) {
            return true;
        }
        if (lastLossProbeNanos >= sendNanos) {
            return false;
        }
        lastLossProbeNanos = nowNanos;
        return true;
    }

    /** Returns the latency of the last response, or the mean if that is higher. */
    public synchronized long getRecentNanos() {
        return Math.max(lastNanos, meanNanos);
    }

    /** Returns the lowest mean so far, or {@link Long#MAX_VALUE} if there are too few samples. */
    synchronized long getMinMeanNanos() {
        return minMeanNanos;
    }
}
