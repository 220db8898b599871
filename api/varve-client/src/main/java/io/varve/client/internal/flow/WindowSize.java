package io.varve.client.internal.flow;

import java.util.concurrent.TimeUnit;

/**
 * Finds the number of concurrent calls that keeps a node busy with a short queue (journal/client-flow-control.md). It
 * works in rounds: each measures the calls sent at the current size. The node reports how long they waited for its CPUs. The
 * rest of their latency shows the queue of a saturated link, which no process can see. Not thread-safe.
 */
final class WindowSize {
    /** Latency alone never reduces the size below this, and a smaller size grows without waiting for a round. */
    private static final int INITIAL_SIZE = 2;

    private static final int MIN_ROUND_SAMPLE_COUNT = 8;

    /** A node whose requests queue this long has no idle capacity. It sheds those that would queue longer. */
    private static final long TARGET_QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /** Covers the variation between rounds. */
    private static final double LATENCY_TOLERANCE = 1.25;

    private static final double MAX_ROUND_FACTOR = 2;
    private static final double SLOW_GROWTH_FACTOR = 1.1;
    private static final double QUEUED_CREDIT_DECREASE = 0.5;
    private static final long SHED_MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private double size = INITIAL_SIZE;
    private double targetLatencyNanos;
    private long lastShedNanos;

    private long round;
    private long roundLatencySumNanos;
    private long roundQueueSumNanos;
    private int roundSampleCount;

    /** Whether recent calls waited throughout the round. Throughput then comes before latency, and only sheds reduce the size. */
    private boolean isDemandUnmet = true;

    /** The decrease that the last round omitted for that reason. It applies as soon as no recent call waits. */
    private double deferredFactor = 1;

    /** The size at the start of the current series of decreases, and its highest latency. The size is zero outside of one. */
    private double referenceSize;

    private double referenceLatencyNanos;

    WindowSize(long unloadedLatencyNanos) {
        targetLatencyNanos = computeTarget(unloadedLatencyNanos);
    }

    int getSize() {
        return (int) size;
    }

    long getRound() {
        return round;
    }

    /** A call without a permit was sent before the window applied, so it says nothing about the size. */
    void recordShed(boolean hadPermit, long nowNanos) {
        lastShedNanos = nowNanos;
        if (hadPermit) {
            size = Math.max(1, size - 1);
        }
    }

    /** Records the completion of a call that was sent before the window applied. The node had room for it. */
    void recordUnlimitedCompletion() {
        size++;
    }

    /** {@code isLimiting} is whether calls are waiting. A size that grew while unused would not hold back a burst. */
    void recordCompletion(
            long sendRound,
            long sendNanos,
            long queueNanos,
            CreditWait creditWait,
            long nowNanos,
            boolean isLimiting,
            boolean hasRecentCalls) {
        isDemandUnmet &= hasRecentCalls;
        if (!hasRecentCalls && deferredFactor < 1) {
            startRound(deferredFactor);
        }
        boolean wasRecentlyShed = nowNanos - lastShedNanos < SHED_MEMORY_NANOS;
        // A node that grants credits limits its load itself, and sheds nothing that would limit the size.
        if (creditWait == CreditWait.QUEUED && size > INITIAL_SIZE) {
            size = Math.max(INITIAL_SIZE, size - QUEUED_CREDIT_DECREASE);
        }
        if ((size < INITIAL_SIZE || (creditWait == CreditWait.PROMPT && hasRecentCalls)) && !wasRecentlyShed) {
            size++;
        }
        if (sendRound != round) {
            return;
        }
        roundLatencySumNanos += nowNanos - sendNanos - queueNanos;
        roundQueueSumNanos += queueNanos;
        if (++roundSampleCount >= Math.max(MIN_ROUND_SAMPLE_COUNT, getSize())) {
            double maxFactor = wasRecentlyShed ? SLOW_GROWTH_FACTOR : MAX_ROUND_FACTOR;
            finishRound(isLimiting ? maxFactor : 1);
        }
    }

    private static double computeTarget(long unloadedLatencyNanos) {
        return LATENCY_TOLERANCE * unloadedLatencyNanos + TARGET_QUEUE_DELAY_NANOS;
    }

    private void finishRound(double maxFactor) {
        long latencyNanos = Math.max(DeadlineQueue.TICK_NANOS, roundLatencySumNanos / roundSampleCount);
        // Between small sizes the latency differs by less than its noise, so only the smallest one shows that no queue
        // is left.
        double comparedSize = referenceSize < MIN_ROUND_SAMPLE_COUNT ? INITIAL_SIZE : referenceSize / 2;
        if (size <= comparedSize && referenceSize > 0) {
            // If half the size leaves the same latency, that has another cause, such as the store or other clients.
            if (LATENCY_TOLERANCE * latencyNanos > referenceLatencyNanos) {
                targetLatencyNanos = Math.max(targetLatencyNanos, LATENCY_TOLERANCE * latencyNanos);
            }
            referenceSize = 0;
        }
        targetLatencyNanos = Math.min(targetLatencyNanos, computeTarget(latencyNanos));
        boolean wasDemandUnmet = isDemandUnmet;
        long queueNanos = roundQueueSumNanos / roundSampleCount;
        // A path has one bottleneck. If calls queue for the CPUs, the rest of their latency only varies with the
        // store's.
        double linkFactor =
                2 * queueNanos >= TARGET_QUEUE_DELAY_NANOS ? MAX_ROUND_FACTOR : targetLatencyNanos / latencyNanos;
        if (linkFactor >= 1 || wasDemandUnmet) {
            referenceSize = 0;
        } else if (referenceSize == 0) {
            referenceSize = size;
            referenceLatencyNanos = latencyNanos;
        } else {
            // One round has few samples, so the first may have been fast by chance.
            referenceLatencyNanos = Math.max(referenceLatencyNanos, (double) latencyNanos);
        }

        double queueFactor = queueNanos == 0
                ? maxFactor
                : (double) (latencyNanos + TARGET_QUEUE_DELAY_NANOS) / (latencyNanos + queueNanos);
        // Near the target, one round's queue delay is mostly noise, and a size that follows it leaves the node idle at
        // times.
        if (queueNanos > 0 && Math.abs(Math.log(queueFactor)) < Math.log(MAX_ROUND_FACTOR) / 2) {
            queueFactor = Math.sqrt(queueFactor);
        }
        double factor = Math.min(linkFactor, queueFactor);
        // Below saturation, latency grows more slowly than the size.
        double change = Math.min(linkFactor > 1 ? linkFactor * linkFactor : linkFactor, queueFactor);
        startRound(Math.min(maxFactor, wasDemandUnmet ? Math.max(change, SLOW_GROWTH_FACTOR) : change));
        deferredFactor = wasDemandUnmet ? factor : 1;
    }

    private void startRound(double factor) {
        size = Math.max(Math.min(size, INITIAL_SIZE), size * factor);
        deferredFactor = 1;
        round++;
        isDemandUnmet = true;
        roundLatencySumNanos = 0;
        roundQueueSumNanos = 0;
        roundSampleCount = 0;
    }
}
