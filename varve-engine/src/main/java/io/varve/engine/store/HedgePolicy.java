package io.varve.engine.store;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Decides when to repeat a store request that is still unanswered, from the latencies that this process has observed.
 * One instance serves all shards of a node. Thread-safe.
 */
public final class HedgePolicy {
    /** Requests below this size form size class 0. Each further class doubles the size. */
    private static final int SMALL_REQUEST_BYTES = 128 << 10;

    private static final int SIZE_CLASS_COUNT = 12;
    private static final long INITIAL_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Below this latency, scheduling noise dominates and a hedge only adds load. */
    private static final long MIN_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private static final long MIN_STALL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final double MAX_CREDIT = 500;

    private final List<LatencyWindow> readLatencies = newWindows();
    private final List<LatencyWindow> writeLatencies = newWindows();

    /** The number of hedges that may start. Only completed operations add to it, so an outage stops hedging. */
    private double credit = MAX_CREDIT;

    /** Returns the median latency of a small write. */
    public long getWriteLatencyNanos() {
        return writeLatencies.get(0).getQuantileNanos(0.5);
    }

    /** Returns the median latency of a small read. */
    public long getReadLatencyNanos() {
        return readLatencies.get(0).getQuantileNanos(0.5);
    }

    /** Returns the delay between attempt number {@code attemptCount}, counted from 1, and its hedge. */
    long getHedgeDelayNanos(RequestClass request, int attemptCount) {
        if (request.urgency() == Urgency.BACKGROUND || attemptCount > 2) {
            return getStallTimeoutNanos(request, attemptCount);
        }
        LatencyWindow latencies = getWindow(request);
        if (request.urgency() == Urgency.FOREGROUND || attemptCount > 1) {
            return Math.max(MIN_HEDGE_DELAY_NANOS, latencies.getQuantileNanos(0.95));
        }
        if (request.byteCount() < SMALL_REQUEST_BYTES && latencies.getQuantileNanos(0.5) > MIN_HEDGE_DELAY_NANOS) {
            return 0;
        }
        return Math.max(MIN_HEDGE_DELAY_NANOS, latencies.getQuantileNanos(0.8));
    }

    /** Returns how long an attempt may stay unanswered before it is repeated even without credit. */
    long getStallTimeoutNanos(RequestClass request, int attemptCount) {
        long timeoutNanos =
                Math.max(MIN_STALL_TIMEOUT_NANOS, 4 * getWindow(request).getQuantileNanos(0.95));
        return timeoutNanos << Math.min(Math.max(0, attemptCount - 2), 3);
    }

    synchronized boolean tryAcquireHedge() {
        if (credit < 1) {
            return false;
        }
        credit--;
        return true;
    }

    synchronized void recordCompletion(RequestClass request) {
        credit = Math.min(MAX_CREDIT, credit + (request.urgency() == Urgency.CRITICAL ? 1.1 : 0.1));
    }

    synchronized void recordThrottling() {
        credit = -MAX_CREDIT;
    }

    void recordLatency(RequestClass request, long latencyNanos) {
        getWindow(request).addSample(latencyNanos);
    }

    private LatencyWindow getWindow(RequestClass request) {
        int sizeClass = Integer.SIZE - Integer.numberOfLeadingZeros(request.byteCount() / SMALL_REQUEST_BYTES);
        return (request.isWrite() ? writeLatencies : readLatencies).get(Math.min(sizeClass, SIZE_CLASS_COUNT - 1));
    }

    private static List<LatencyWindow> newWindows() {
        return IntStream.rangeClosed(1, SIZE_CLASS_COUNT)
                .mapToObj(multiplier -> new LatencyWindow(multiplier * INITIAL_LATENCY_NANOS))
                .toList();
    }

    /** The properties of a request that decide its expected latency and its hedging. */
    record RequestClass(boolean isWrite, int byteCount, Urgency urgency) {}
}
