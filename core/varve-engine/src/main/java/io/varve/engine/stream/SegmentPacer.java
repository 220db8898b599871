package io.varve.engine.stream;

import com.google.common.primitives.Longs;
import io.varve.engine.store.HedgePolicy;
import io.varve.engine.store.Priority;
import io.varve.protocol.runtime.ThreadPressure;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Decides when a writer cuts a segment and how urgent its write is, from the observed load and store latency. */
final class SegmentPacer {
    /** More segments would cost store writes for little latency, because each commit waits for all earlier ones. */
    private static final double SEGMENTS_PER_WRITE_LATENCY = 3.3;

    /** Without spare CPU time each further segment costs throughput, so a write is followed by a pause of up to this length. */
    private static final long MAX_SATURATED_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    /** Bounds the bill for pipelining on a fast store: 200 segments a second cost a node at most 1,000 writes. */
    private static final long MIN_SPARSE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1) / 200;

    /** Dense segments may follow each other sooner, because each commit then bears a small share of their price. */
    private static final long MIN_DENSE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final int MAX_IN_FLIGHT_SEGMENTS = 64;

    private static final int BULK_BYTES_PER_DECISION = 16 << 10;
    private static final int SPARSE_DECISIONS_PER_SEGMENT = 5;
    private static final int DENSE_DECISIONS_PER_SEGMENT = 22;
    private static final int MEAN_SEGMENT_COUNT = 16;

    private final WritePolicy policy;
    private final int fullBulkBytes;
    private final HedgePolicy hedgePolicy;
    private final ThreadPressure threadPressure;
    private final LongSupplier writeLatencyNanos;

    private long lastCutNanos;
    private double meanDecisionCount;
    private double meanSegmentBytes;
    private double meanIntervalNanos;

    SegmentPacer(
            WritePolicy policy,
            int fullBulkBytes,
            HedgePolicy hedgePolicy,
            ThreadPressure threadPressure,
            LongSupplier writeLatencyNanos) {
        this.policy = policy;
        this.fullBulkBytes = fullBulkBytes;
        this.hedgePolicy = hedgePolicy;
        this.threadPressure = threadPressure;
        this.writeLatencyNanos = writeLatencyNanos;
    }

    /**
     * Write latency grows with size, so a full segment is cut at once. Many commits share the price of a segment of small blocks, so it
     * is full sooner. Any thread may call this.
     */
    boolean isFull(int decisionCount, long segmentBytes) {
        boolean isBulk = segmentBytes > (long) BULK_BYTES_PER_DECISION * decisionCount;
        return segmentBytes >= (isBulk ? fullBulkBytes : fullBulkBytes / 8 * 5);
    }

    /** Returns whether a segment that is not full may be cut. The write window bounds the full ones. */
    boolean mayCut(int inFlightCount) {
        return inFlightCount < (policy == WritePolicy.SERIAL ? 1 : MAX_IN_FLIGHT_SEGMENTS);
    }

    /** Returns the time until the open segment is cut. A commit on an idle node does not wait. */
    long getCutDelayNanos(int inFlightCount, long nowNanos) {
        long latencyNanos = writeLatencyNanos.getAsLong();
        long minIntervalNanos = Longs.constrainToRange(
                (long) (meanIntervalNanos * DENSE_DECISIONS_PER_SEGMENT / meanDecisionCount),
                MIN_DENSE_INTERVAL_NANOS,
                MIN_SPARSE_INTERVAL_NANOS);
        long intervalNanos = Math.max(minIntervalNanos, (long) (latencyNanos / SEGMENTS_PER_WRITE_LATENCY));
        // Under pressure, the interval grows until one write at a time is in flight.
        double level = threadPressure.getLevel();
        long pauseNanos = (long) (level * (double) Math.min(MAX_SATURATED_PAUSE_NANOS, intervalNanos));
        long delayNanos = lastCutNanos
                + intervalNanos
                + (long) (level * (double) Math.max(0, latencyNanos - intervalNanos))
                + pauseNanos
                - nowNanos;
        return inFlightCount == 0 ? Math.min(pauseNanos, delayNanos) : delayNanos;
    }

    /** Records a cut and returns the priority of the segment's write. */
    Priority recordCut(int decisionCount, long segmentBytes, long nowNanos) {
        meanIntervalNanos +=
                (Longs.constrainToRange(nowNanos - lastCutNanos, 0, TimeUnit.SECONDS.toNanos(1)) - meanIntervalNanos)
                        / MEAN_SEGMENT_COUNT;
        lastCutNanos = nowNanos;
        meanDecisionCount += (decisionCount - meanDecisionCount) / MEAN_SEGMENT_COUNT;
        meanSegmentBytes += (segmentBytes - meanSegmentBytes) / MEAN_SEGMENT_COUNT;
        if (policy != WritePolicy.HEDGED) {
            return Priority.UNHEDGED;
        }
        Priority priority = hedgePolicy.limitPriority(selectPriority(), segmentBytes, nowNanos);
        return threadPressure.getLevel() < 1 ? priority : Priority.FOREGROUND;
    }

    private Priority selectPriority() {
        if (meanSegmentBytes > BULK_BYTES_PER_DECISION * meanDecisionCount) {
            return Priority.CRITICAL_BULK;
        }
        if (meanDecisionCount < SPARSE_DECISIONS_PER_SEGMENT) {
            return Priority.CRITICAL_SPARSE;
        }
        return meanDecisionCount < DENSE_DECISIONS_PER_SEGMENT ? Priority.CRITICAL : Priority.CRITICAL_DENSE;
    }
}
