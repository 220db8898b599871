package io.varve.engine.store;

import com.google.common.primitives.Doubles;
import io.varve.protocol.runtime.ThreadPressure;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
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
    private static final int CONFLICT_SAMPLE_COUNT = 32;

    /** While the store refuses overlapping writes, one hedge in this many is still sent, to notice a change. */
    private static final int CONFLICT_PROBE_INTERVAL = 64;

    /** The bandwidth that a node may spend on simultaneous copies: about 1 Gbit/s. */
    private static final long MAX_COPY_BYTES_PER_SECOND = 128 << 20;

    /** On a real network, bytes cost the CPU time that a small node needs for commits. */
    private static final long COPY_BYTES_PER_CPU_SECOND = 8 << 20;

    private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The segments of two busy shards. On a node with more, five copies would cost too much CPU time. */
    private static final int MAX_DENSE_SEGMENTS_PER_WINDOW = 100;

    /** The share of first read-backs that should miss. Each miss of a bulk write costs a hedge and its bytes. */
    private static final double READ_BACK_MISS_SHARE = 0.21;

    private static final double MIN_READ_BACK_FACTOR = 0.1;
    private static final double MAX_READ_BACK_FACTOR = 2;
    private static final double READ_BACK_FACTOR_STEP = 0.05;

    private final SpeculationBudget budget;
    private final ReorderingDetector reorderingDetector;
    private final long copyBytesPerSecond;
    private final List<LatencyWindow> readLatencies = newWindows();
    private final List<LatencyWindow> writeLatencies = newWindows();

    /** For each priority, the delay of a write's first read-back, as a multiple of the median latency of its size. */
    private final Map<Priority, Double> readBackFactors = new EnumMap<>(Priority.class);

    private final AtomicLong promptWriteBytes = new AtomicLong();

    /** Whether {@link io.varve.storage.ObjectStore#head} has reported an object without its checksum. */
    private volatile boolean lacksChecksums;

    /** The recent share of overlapping writes that the store refused for that reason. */
    private double conflictRate;

    private long conflictingHedgeCount;
    private long windowStartNanos;
    private long windowBytes;
    private int windowSegmentCount;
    private int previousSegmentCount;
    private double segmentBytesPerSecond;

    HedgePolicy(LongSupplier clockNanos, int processorCount, ThreadPressure threadPressure) {
        copyBytesPerSecond = Math.min(MAX_COPY_BYTES_PER_SECOND, COPY_BYTES_PER_CPU_SECOND * processorCount);
        budget = new SpeculationBudget(clockNanos, threadPressure);
        windowStartNanos = clockNanos.getAsLong();
        reorderingDetector = new ReorderingDetector(windowStartNanos);
    }

    SpeculationBudget getBudget() {
        return budget;
    }

    /** Returns the median latency of a small write. */
    public long getWriteLatencyNanos() {
        return writeLatencies.get(0).getCurrentMedianNanos();
    }

    /** Returns whether large writes have recently kept queueing on the link to the store. */
    public boolean isLinkSaturated() {
        return budget.getCongestion().isSaturated();
    }

    /** Returns the share of the recent write attempts that the store has throttled. */
    public double getThrottledWriteShare() {
        return budget.getThrottledWriteShare();
    }

    /** Returns the median latency of a small read. */
    public long getReadLatencyNanos() {
        return readLatencies.get(0).getCurrentMedianNanos();
    }

    /** Returns whether the store runs overlapping writes to one key, without which a hedge cannot win. */
    private boolean acceptsOverlappingWrites() {
        return conflictRate < 0.5;
    }

    /** Counts a segment, and returns {@code priority} or a lower one whose copies fit the node's budgets. */
    public synchronized Priority limitPriority(Priority priority, long segmentBytes, long nowNanos) {
        windowBytes += segmentBytes;
        windowSegmentCount++;
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos >= RATE_WINDOW_NANOS) {
            segmentBytesPerSecond = 1e9 * windowBytes / elapsedNanos;
            previousSegmentCount = windowSegmentCount;
            windowStartNanos = nowNanos;
            windowBytes = 0;
            windowSegmentCount = 0;
        }
        // The backlog of a takeover arrives within one window.
        double byteRate = Math.max(
                segmentBytesPerSecond,
                1e9 * windowBytes / Math.max(nowNanos - windowStartNanos, RATE_WINDOW_NANOS / 4));
        boolean hasFewSegments = Math.max(previousSegmentCount, windowSegmentCount) <= MAX_DENSE_SEGMENTS_PER_WINDOW;
        for (Priority candidate : EnumSet.range(priority, Priority.CRITICAL_BULK)) {
            if (byteRate * (candidate.copyCount - 1) <= copyBytesPerSecond
                    && (hasFewSegments || candidate != Priority.CRITICAL_DENSE)) {
                return candidate;
            }
        }
        return Priority.CRITICAL_BULK;
    }

    /** Returns the delay between attempt number {@code attemptCount}, counted from 1, and its hedge. */
    long getHedgeDelayNanos(RequestClass request, int attemptCount) {
        Priority priority = request.priority();
        if (priority.hedgeShare == 0 || attemptCount > Math.max(2, priority.copyCount)) {
            return getStallTimeoutNanos(request, attemptCount);
        }
        LatencyWindow latencies = getWindow(request);
        if (attemptCount < priority.copyCount && latencies.getQuantileNanos(0.5) > MIN_HEDGE_DELAY_NANOS) {
            return 0;
        }
        return Math.max(MIN_HEDGE_DELAY_NANOS, latencies.getQuantileNanos(priority.hedgeQuantile));
    }

    /** Returns the delay of a write's first {@link ReadBack}, or 0 if it gets none. */
    synchronized long getReadBackDelayNanos(RequestClass request) {
        long medianNanos = getWindow(request).getQuantileNanos(0.5);
        if (!request.priority().isCritical() || medianNanos <= MIN_HEDGE_DELAY_NANOS) {
            return 0;
        }
        return (long) (medianNanos * getReadBackFactor(request.priority()));
    }

    boolean lacksChecksums() {
        return lacksChecksums;
    }

    void recordMissingChecksum() {
        lacksChecksums = true;
    }

    int getReadBackCount(RequestClass request) {
        int maxCount = request.priority() == Priority.CRITICAL_SEAL ? 1 : ReadBack.MAX_ROUND_COUNT;
        return (int)
                Math.round(maxCount * Math.min(budget.getShare(request), budget.getShare(RequestClass.SMALL_READ)));
    }

    /** Records the result of a first read-back. The delay converges to that of {@link #READ_BACK_MISS_SHARE}. */
    synchronized void recordReadBack(Priority priority, boolean isVisible) {
        double factor = getReadBackFactor(priority)
                * (1 + READ_BACK_FACTOR_STEP * ((isVisible ? 0 : 1) - READ_BACK_MISS_SHARE));
        readBackFactors.put(priority, Doubles.constrainToRange(factor, MIN_READ_BACK_FACTOR, MAX_READ_BACK_FACTOR));
    }

    private double getReadBackFactor(Priority priority) {
        return readBackFactors.getOrDefault(priority, 1.0 / priority.copyCount);
    }

    /** Returns how long an attempt may stay unanswered before it is repeated even without credit. */
    long getStallTimeoutNanos(RequestClass request, int attemptCount) {
        long timeoutNanos =
                Math.max(MIN_STALL_TIMEOUT_NANOS, 4 * getWindow(request).getQuantileNanos(0.95));
        return timeoutNanos << Math.min(Math.max(0, attemptCount - request.priority().copyCount - 1), 3);
    }

    synchronized boolean tryAcquireHedge(RequestClass request, boolean isOverlappingWrite) {
        boolean isConflicting = isOverlappingWrite && !acceptsOverlappingWrites();
        return (!isConflicting || ++conflictingHedgeCount % CONFLICT_PROBE_INTERVAL == 0)
                && budget.tryAcquireHedge(request);
    }

    /** Records whether a write that overlapped another one to its key was refused for that reason. */
    synchronized void recordOverlap(boolean isConflict) {
        conflictRate += ((isConflict ? 1 : 0) - conflictRate) / CONFLICT_SAMPLE_COUNT;
    }

    /** Returns the latency within which a healthy store answers most requests like {@code request}. */
    long getPromptLatencyNanos(RequestClass request) {
        return 2 * getWindow(request).getCurrentMedianNanos();
    }

    /** Returns the total size of the writes that were answered within {@link #getPromptLatencyNanos}. */
    long getPromptWriteBytes() {
        return promptWriteBytes.get();
    }

    void recordLatency(RequestClass request, long startNanos, long latencyNanos) {
        if (request.isWrite() && reorderingDetector.recordWrite(request.byteCount(), startNanos, latencyNanos)) {
            return;
        }
        if (request.isWrite() && latencyNanos <= getPromptLatencyNanos(request)) {
            promptWriteBytes.addAndGet(request.byteCount());
        }
        getWindow(request).addSample(latencyNanos);
        budget.recordReply(request, latencyNanos);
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
    record RequestClass(boolean isWrite, int byteCount, Priority priority) {
        static final RequestClass SMALL_READ = new RequestClass(false, 0, Priority.FOREGROUND);

        /** From this size, a request's bytes cost more than the request itself. */
        static final int MIN_LARGE_BYTES = 16 << 10;

        boolean isLarge() {
            return byteCount >= MIN_LARGE_BYTES;
        }
    }
}
