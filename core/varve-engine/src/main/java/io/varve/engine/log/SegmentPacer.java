package io.varve.engine.log;

import io.varve.engine.store.CpuMonitor;
import io.varve.engine.store.HedgePolicy;
import io.varve.engine.store.Priority;
import java.util.concurrent.TimeUnit;

/** Decides when a leader cuts a segment and how urgent its write is, from the observed load and store latency. */
final class SegmentPacer {
    /** More segments would cost store writes for little latency, because each commit waits for all earlier ones. */
    private static final double SEGMENTS_PER_WRITE_LATENCY = 3.3;

    /** Bounds the bill for pipelining on a fast store: 80 segments a second cost 32 shards at most 7,680 writes. */
    private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1) / 80;

    /** Write latency grows with size, so a full segment is cut at once and written in parallel with the next. */
    private static final int FULL_SEGMENT_BYTES = 512 << 10;

    /** Below this share of refused hedges, extra keys gain too little to pay for their deletions and slower takeovers. */
    private static final double MULTI_KEY_CONFLICT_RATE = 0.25;

    private static final int MAX_IN_FLIGHT_SEGMENTS = 64;

    /** Keeps the slots beyond a seal within the next directory, where the successor sweeps them. */
    private static final int MAX_IN_FLIGHT_FULL_SEGMENTS = ShardLayout.SLOTS_PER_DIRECTORY / 2;

    private static final int BULK_BYTES_PER_DECISION = 16 << 10;
    private static final int SPARSE_DECISIONS_PER_SEGMENT = 5;
    private static final int DENSE_DECISIONS_PER_SEGMENT = 22;
    private static final int MEAN_SEGMENT_COUNT = 16;

    private final WritePolicy policy;
    private final HedgePolicy hedgePolicy;
    private final CpuMonitor cpuMonitor;
    private final SlowKeyDetector slowKeyDetector;
    private long lastCutNanos;
    private double meanDecisionCount;
    private double meanSegmentBytes;

    SegmentPacer(WritePolicy policy, HedgePolicy hedgePolicy, CpuMonitor cpuMonitor, long nowNanos) {
        this.policy = policy;
        this.hedgePolicy = hedgePolicy;
        this.cpuMonitor = cpuMonitor;
        slowKeyDetector = new SlowKeyDetector(nowNanos);
    }

    static boolean isFull(long segmentBytes) {
        return segmentBytes >= FULL_SEGMENT_BYTES;
    }

    boolean mayCut(long segmentBytes, int inFlightCount) {
        if (isFull(segmentBytes)) {
            return inFlightCount < MAX_IN_FLIGHT_FULL_SEGMENTS;
        }
        return inFlightCount < (policy == WritePolicy.SERIAL ? 1 : MAX_IN_FLIGHT_SEGMENTS);
    }

    /** Returns the time until the open segment is cut. A commit on an idle shard does not wait. */
    long getCutDelayNanos(int inFlightCount, long nowNanos) {
        if (inFlightCount == 0) {
            return 0;
        }
        double segmentsPerLatency = cpuMonitor.isSaturated(nowNanos) ? 1 : SEGMENTS_PER_WRITE_LATENCY;
        return lastCutNanos
                + Math.max(MIN_INTERVAL_NANOS, (long) (hedgePolicy.getWriteLatencyNanos() / segmentsPerLatency))
                - nowNanos;
    }

    /** Returns the number of keys for the next slot. Hedges need keys of their own if they cannot win on the first. */
    int getKeyCount(long nowNanos) {
        boolean needsMoreKeys =
                hedgePolicy.getConflictRate() >= MULTI_KEY_CONFLICT_RATE || slowKeyDetector.hasSlowKeys(nowNanos);
        return policy == WritePolicy.HEDGED && needsMoreKeys ? ShardLayout.MAX_KEYS_PER_SLOT : 1;
    }

    void recordWrite(long segmentBytes, long startNanos, long endNanos) {
        slowKeyDetector.recordWrite(segmentBytes, startNanos, endNanos, hedgePolicy.getWriteLatencyNanos());
    }

    /** Records a cut and returns the priority of the segment's write. */
    Priority recordCut(int decisionCount, long segmentBytes, long nowNanos) {
        lastCutNanos = nowNanos;
        meanDecisionCount += (decisionCount - meanDecisionCount) / MEAN_SEGMENT_COUNT;
        meanSegmentBytes += (segmentBytes - meanSegmentBytes) / MEAN_SEGMENT_COUNT;
        if (policy != WritePolicy.HEDGED) {
            return Priority.BACKGROUND;
        }
        Priority priority = hedgePolicy.limitPriority(selectPriority(), segmentBytes, nowNanos);
        return cpuMonitor.isSaturated(nowNanos) ? Priority.FOREGROUND : priority;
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
