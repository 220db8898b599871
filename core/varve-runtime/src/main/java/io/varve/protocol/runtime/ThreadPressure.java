package io.varve.protocol.runtime;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * How long the admitted work of a process waits for a thread. It is the one measure of a shortage of CPU time, because
 * utilization misleads on shared hosts and with batching (journal/stability.md). Thread-safe.
 */
public final class ThreadPressure {
    /** Where work waits. The highest mean counts, so a source with many samples cannot hide another. */
    public enum Source {
        ADMISSION,
        NETWORK,
        STORE
    }

    /** A process whose work waits less has CPU time to spare. */
    public static final long LOW_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** A process whose work waits longer has none. It is below the delay at which a queue sheds. */
    public static final long HIGH_NANOS = TimeUnit.MILLISECONDS.toNanos(16);

    /** One pause of the process delays much work for long, and says little about the next second. */
    private static final long MAX_SAMPLE_NANOS = 6 * HIGH_NANOS;

    private static final long RECENT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final LongSupplier clockNanos;
    private final int threadCount;
    private final AtomicInteger busyQueueCount = new AtomicInteger();

    @GuardedBy("this")
    private final Map<Source, DecayingMean> means = new EnumMap<>(Source.class);

    @GuardedBy("this")
    private final Map<Source, DecayingMean> recentMeans = new EnumMap<>(Source.class);

    /** {@code threadCount} is the number of event loops that can run at once. */
    public ThreadPressure(LongSupplier clockNanos, int threadCount) {
        this.clockNanos = clockNanos;
        this.threadCount = threadCount;
    }

    /** Adds {@code change} to the number of admission queues that use a thread or wait for one. */
    public void addBusyQueues(int change) {
        busyQueueCount.addAndGet(change);
    }

    /** While threads are idle, the backlog of an admission queue is that of one shard, and not of the process. */
    public void recordWait(Source source, long waitNanos) {
        boolean hasIdleThread = source == Source.ADMISSION && busyQueueCount.get() < threadCount;
        long nowNanos = clockNanos.getAsLong();
        double sample = hasIdleThread ? 0 : (double) Math.min(waitNanos, MAX_SAMPLE_NANOS);
        synchronized (this) {
            means.computeIfAbsent(source, ignored -> new DecayingMean(nowNanos)).addSample(sample, nowNanos);
            recentMeans
                    .computeIfAbsent(source, ignored -> new DecayingMean(nowNanos, RECENT_NANOS))
                    .addSample(sample, nowNanos);
        }
    }

    /** Returns the mean wait of about the last second. */
    public synchronized long getWaitNanos() {
        return findMaxMean(means);
    }

    /** Returns 0 up to {@link #LOW_NANOS}, and rises to 1 at {@link #HIGH_NANOS}. */
    public double getLevel() {
        return computeLevel(getWaitNanos());
    }

    /** Like {@link #getLevel}, but it rises within a tenth of a second, as at the start of a takeover. It suits decisions that are cheap to revise. */
    public synchronized double getPeakLevel() {
        return computeLevel(Math.max(findMaxMean(means), findMaxMean(recentMeans)));
    }

    private long findMaxMean(Map<Source, DecayingMean> sourceMeans) {
        long nowNanos = clockNanos.getAsLong();
        double maxNanos = 0;
        for (DecayingMean mean : sourceMeans.values()) {
            maxNanos = Math.max(maxNanos, mean.getMean(nowNanos));
        }
        return (long) maxNanos;
    }

    private static double computeLevel(long waitNanos) {
        return Math.max(0, Math.min(1, (double) (waitNanos - LOW_NANOS) / (HIGH_NANOS - LOW_NANOS)));
    }
}
