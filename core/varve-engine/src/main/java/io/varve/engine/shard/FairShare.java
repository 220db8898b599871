package io.varve.engine.shard;

import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits one database's share of a shard's log while other databases use it, because every commit waits for all earlier
 * segments. See journal/isolation.md. Confined to the event loop.
 */
final class FairShare {
    /** A database may always write this many times the bytes of all others together. */
    private static final int NEIGHBOR_FACTOR = 3;

    /** A smaller commit is not worth a store write of its own. */
    private static final int MIN_UPLOAD_BYTES = 16 << 10;

    private static final double MIN_INLINE_BYTES_PER_SECOND = 4 << 20;

    /** Covers 30,000 commits/s of 1 KiB, which cost the other databases little. */
    private static final double MIN_LOG_BYTES_PER_SECOND = 48 << 20;

    /** About 100 ms of small commits. A longer queue makes the whole node's garbage collections slow. */
    private static final int MAX_QUEUE_LENGTH = 4096;

    /** About 10 ms of decisions. A node without CPU time to spare reaches this before any byte limit. */
    private static final int MAX_SHARD_QUEUE_LENGTH = 1024;

    /** The time constant of the exponential decay of all rates. */
    private static final double DECAY_SECONDS = 0.25;

    /** A lookup among this many databases misses the CPU cache, so only a sample of small decisions is counted. */
    private static final int MIN_SAMPLED_DATABASE_COUNT = 256;

    private static final int SAMPLING_PERIOD = 8;
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long RESCALE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long QUEUE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Rates are stored multiplied by {@link #computeScale}, so that they all decay without being visited. */
    private static final class Usage {
        double logRate;
        double redirectedRate;
        long lastUseNanos;
    }

    private final Environment environment;
    private final EventLoop eventLoop;
    private final Map<String, Usage> usageByDatabase = new HashMap<>();
    private final Map<String, Queue<Runnable>> queuesByDatabase = new HashMap<>();
    private volatile @Nullable String fullQueueDatabase;
    private volatile @Nullable String floodingDatabase;
    private double totalLogRate;
    private long rescaleNanos;

    /** The last database that had most of the rate. No other can exceed its share. */
    private String majorityDatabase = "";

    FairShare(Environment environment, EventLoop eventLoop) {
        this.environment = environment;
        this.eventLoop = eventLoop;
        this.rescaleNanos = environment.nanoTime();
    }

    /** Counts the records and inline blocks of one decision. */
    void recordLogBytes(String database, long byteCount) {
        boolean isSampled = byteCount < MIN_UPLOAD_BYTES && usageByDatabase.size() >= MIN_SAMPLED_DATABASE_COUNT;
        if (isSampled && environment.getRandom().nextInt(SAMPLING_PERIOD) != 0) {
            return;
        }
        long nowNanos = environment.nanoTime();
        if (nowNanos - rescaleNanos >= RESCALE_INTERVAL_NANOS) {
            rescaleRates(nowNanos);
        }
        double rate = toScaledRate(isSampled ? SAMPLING_PERIOD * byteCount : byteCount, nowNanos);
        Usage usage = usageByDatabase.computeIfAbsent(database, ignored -> new Usage());
        usage.logRate += rate;
        usage.lastUseNanos = nowNanos;
        totalLogRate += rate;
        boolean isFlooding = exceedsShare(usage, 0, MIN_INLINE_BYTES_PER_SECOND);
        if (isFlooding != database.equals(floodingDatabase)) {
            floodingDatabase = isFlooding ? database : null;
        }
        if (2 * usage.logRate > totalLogRate) {
            majorityDatabase = database;
        }
    }

    /** Returns whether a commit's blocks may be inline. Redirected bytes count too, so a flood stays out of the log. */
    boolean tryInline(String database, long blockBytes) {
        Usage usage = blockBytes < MIN_UPLOAD_BYTES ? null : usageByDatabase.get(database);
        if (usage == null || !exceedsShare(usage, usage.redirectedRate, MIN_INLINE_BYTES_PER_SECOND)) {
            return true;
        }
        usage.redirectedRate += toScaledRate(blockBytes, environment.nanoTime());
        return false;
    }

    /** Returns whether {@code database} has active neighbors, and writes far more than they do. */
    boolean isDominant(String database) {
        return exceedsShare(database, 0);
    }

    /** Returns whether further mutations of {@code database} should be refused. Any thread may call this. */
    boolean mustRefuse(String database, RequestQueue shardQueue) {
        return database.equals(fullQueueDatabase)
                || (database.equals(floodingDatabase) && shardQueue.getLength() >= MAX_SHARD_QUEUE_LENGTH);
    }

    boolean mustWait(String database) {
        return queuesByDatabase.containsKey(database) || exceedsShare(database, MIN_LOG_BYTES_PER_SECOND);
    }

    /** Runs {@code mutation} once its database is within its share. */
    void enqueueMutation(String database, Runnable mutation) {
        Queue<Runnable> queue = queuesByDatabase.get(database);
        if (queue != null) {
            queue.add(mutation);
            if (queue.size() >= MAX_QUEUE_LENGTH) {
                fullQueueDatabase = database;
            }
            return;
        }
        Queue<Runnable> newQueue = new ArrayDeque<>(List.of(mutation));
        queuesByDatabase.put(database, newQueue);
        eventLoop.schedule(QUEUE_POLL_NANOS, () -> drainQueue(database, newQueue));
    }

    private void drainQueue(String database, Queue<Runnable> queue) {
        while (!queue.isEmpty() && !exceedsShare(database, MIN_LOG_BYTES_PER_SECOND)) {
            queue.remove().run();
        }
        if (queue.size() < MAX_QUEUE_LENGTH && database.equals(fullQueueDatabase)) {
            fullQueueDatabase = null;
        }
        if (queue.isEmpty()) {
            queuesByDatabase.remove(database);
        } else {
            eventLoop.schedule(QUEUE_POLL_NANOS, () -> drainQueue(database, queue));
        }
    }

    private boolean exceedsShare(String database, double minBytesPerSecond) {
        Usage usage = database.equals(majorityDatabase) ? usageByDatabase.get(database) : null;
        return usage != null && exceedsShare(usage, 0, minBytesPerSecond);
    }

    private boolean exceedsShare(Usage usage, double extraRate, double minBytesPerSecond) {
        double rate = usage.logRate + extraRate;
        return usageByDatabase.size() > 1
                && rate > NEIGHBOR_FACTOR * (totalLogRate - usage.logRate)
                && rate / computeScale(environment.nanoTime()) > minBytesPerSecond;
    }

    private double toScaledRate(long byteCount, long nowNanos) {
        return computeScale(nowNanos) * byteCount / DECAY_SECONDS;
    }

    private double computeScale(long nowNanos) {
        return StrictMath.exp((nowNanos - rescaleNanos) / 1e9 / DECAY_SECONDS);
    }

    /** Keeps the scale from overflowing, and forgets idle databases. */
    private void rescaleRates(long nowNanos) {
        double scale = computeScale(nowNanos);
        rescaleNanos = nowNanos;
        totalLogRate /= scale;
        usageByDatabase.values().removeIf(usage -> nowNanos - usage.lastUseNanos > IDLE_TIMEOUT_NANOS);
        for (Usage usage : usageByDatabase.values()) {
            usage.logRate /= scale;
            usage.redirectedRate /= scale;
        }
    }
}
