package io.varve.client;

import io.varve.protocol.Failures;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits a client's concurrent mutations of one shard once a node has refused one for overload, so that the excess
 * waits unsent. Recent calls go first, so latency recovers before the backlog of older calls has drained
 * (journal/overload.md). Thread-safe. No lock is held while a step starts or ends.
 */
final class Throttle implements Poller.Task {
    /** With these two, a small limit is stable when one attempt in 21 is refused. */
    private static final double DECREASE_PER_REFUSAL = 1;

    private static final double INCREASE_PER_COMPLETION = 0.05;

    /** A refusal also removes this share, because the first limit includes all calls sent before the overload was seen. */
    private static final double DECREASE_SHARE = 0.005;

    /** After this time without a refusal, the limit rises faster, and even without completions, which a slow store delays. */
    private static final long FAST_INCREASE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final double FAST_INCREASE_PER_COMPLETION = 0.3;
    private static final double FAST_INCREASE_PER_POLL = 1.01;
    private static final long LIMIT_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** An older call belongs to the backlog. This age decides only the order, and fails no call. */
    private static final long RECENT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Recent calls go newest first, and the backlog oldest first. One permit in this many serves the other end. */
    private static final int REVERSAL_INTERVAL = 4;

    /** A call sent with fewer mean latencies than this until its deadline would risk an uncertain outcome. */
    private static final int MIN_REMAINING_LATENCIES = 10;

    /** For that reason, an evictable call ends at most this share of its timeout early. Others could be uncertain. */
    private static final double MAX_MARGIN_SHARE = 0.125;

    private final Poller poller;
    private final long timeoutNanos;
    private volatile int evictableCount;

    // Guarded by this.
    private final NavigableSet<Entry> waiters = new TreeSet<>(Entry.OLDEST_FIRST);
    private final NavigableSet<Entry> evictableWaiters = new TreeSet<>(Entry.OLDEST_FIRST);
    private final BacklogWindow backlogWindow = new BacklogWindow();
    private double limit = Double.POSITIVE_INFINITY;
    private int activeCount;
    private long entryCount;
    private long permitCount;
    private long lastArrivalNanos;
    private long lastRefusalNanos;
    private Failure lastRefusal = Failure.getDefaultInstance();
    private String lastRefusedDatabase = "";
    private long shardWideEndNanos;
    private boolean isStartingSteps;

    /** Holds until the queue is empty. Serving an old commit then only makes a newer one wait or fail. */
    private boolean hasEvicted;

    Throttle(Poller poller, long timeoutNanos) {
        this.poller = poller;
        this.timeoutNanos = timeoutNanos;
    }

    /** Runs {@code step} within the limit. If it is never admitted, it ends with {@code OVERLOADED} and no uncertain attempt. */
    void startStep(RetryLoop step, String database, boolean isEvictable, long deadlineNanos) {
        Entry entry = new Entry(step, isEvictable, deadlineNanos);
        step.setRefusalListener(failure -> recordRefusal(entry, database, failure));
        boolean mustWait;
        synchronized (this) {
            entry.sequence = entryCount++;
            lastArrivalNanos = poller.getTimeNanos();
            mustWait = activeCount + 1 > limit && isLimitApplicable(database) && !poller.isClosed();
            if (mustWait) {
                addWaiter(entry);
            } else {
                acquirePermit(entry);
            }
        }
        step.getResponse().thenRun(() -> recordCompletion(entry));
        if (!mustWait) {
            step.start();
        }
    }

    int getEvictableCount() {
        return evictableCount;
    }

    /** Ends the oldest evictable call that waits with {@code failure}, and returns whether there was one. */
    boolean evictOldestCall(Response failure) {
        Entry entry;
        synchronized (this) {
            if (evictableWaiters.isEmpty()) {
                return false;
            }
            hasEvicted = true;
            entry = removeWaiter(evictableWaiters.first());
        }
        entry.step.finish(failure);
        return true;
    }

    /** A step that was provably never admitted returns to the queue, so the limit also governs re-sends. */
    private void recordRefusal(Entry entry, String database, Failure failure) {
        boolean isSuspended = entry.step.trySuspend();
        boolean wasLimited;
        synchronized (this) {
            wasLimited = Double.isFinite(limit);
            limit = Math.min(limit, activeCount + 1);
            lastRefusalNanos = poller.getTimeNanos();
            lastRefusal = failure;
            if (wasLimited && !database.equals(lastRefusedDatabase)) {
                shardWideEndNanos = lastRefusalNanos + LIMIT_EXPIRY_NANOS;
            }
            lastRefusedDatabase = database;
            entry.wasRefused = true;
            // The refusal of a duplicate does not change how many calls the node has admitted.
            if (isSuspended && entry.hasPermit) {
                limit = Math.max(0, limit * (1 - DECREASE_SHARE) - DECREASE_PER_REFUSAL);
                releasePermit(entry);
                addWaiter(entry);
            }
        }
        if (!wasLimited) {
            poller.addTask(this);
        }
    }

    private void recordCompletion(Entry entry) {
        NodeState node = entry.step.findLatestNode();
        synchronized (this) {
            if (!entry.hasPermit) {
                removeWaiter(entry);
                return;
            }
            // The latency of a refused call includes its backoff.
            if (!entry.wasRefused && node != null) {
                backlogWindow.recordLatency(entry.permitNanos, poller.getTimeNanos(), node.getLastRefusalNanos());
            }
            releasePermit(entry);
            if (waiters.isEmpty()) {
                return;
            }
            if (isNearLimit()) {
                boolean isFast = entry.permitNanos - lastRefusalNanos >= FAST_INCREASE_NANOS;
                limit += isFast ? FAST_INCREASE_PER_COMPLETION : INCREASE_PER_COMPLETION;
            }
        }
        startWaitingSteps();
    }

    private void addWaiter(Entry entry) {
        waiters.add(entry);
        if (entry.isEvictable) {
            evictableWaiters.add(entry);
            evictableCount = evictableWaiters.size();
        }
    }

    private Entry removeWaiter(Entry entry) {
        waiters.remove(entry);
        hasEvicted &= !waiters.isEmpty();
        evictableWaiters.remove(entry);
        evictableCount = evictableWaiters.size();
        return entry;
    }

    private void acquirePermit(Entry entry) {
        activeCount++;
        entry.hasPermit = true;
        entry.permitNanos = poller.getTimeNanos();
        if (!isRecent(entry, entry.permitNanos)) {
            backlogWindow.addCall(entry.permitNanos);
        }
    }

    private void releasePermit(Entry entry) {
        activeCount--;
        entry.hasPermit = false;
        if (!isRecent(entry, entry.permitNanos)) {
            backlogWindow.removeCall();
        }
    }

    private boolean isRecent(Entry entry, long nowNanos) {
        return entry.deadlineNanos - nowNanos > timeoutNanos - RECENT_NANOS;
    }

    /** A node refuses a flooding database alone, and its neighbors must not wait behind it here. */
    private boolean isLimitApplicable(String database) {
        return database.equals(lastRefusedDatabase) || lastRefusalNanos < shardWideEndNanos;
    }

    /** A limit that grew while it was unused would not hold back the next surge. */
    private boolean isNearLimit() {
        return 2 * (activeCount + 1) > limit;
    }

    private void startWaitingSteps() {
        synchronized (this) {
            // A step that ends at once would otherwise recurse through the whole queue.
            if (isStartingSteps) {
                return;
            }
            isStartingSteps = true;
        }
        for (Entry entry = grantPermit(); entry != null; entry = grantPermit()) {
            entry.step.start();
        }
    }

    private synchronized @Nullable Entry grantPermit() {
        Entry entry = activeCount + 1 > limit || waiters.isEmpty() ? null : selectWaiter(poller.getTimeNanos());
        if (entry == null) {
            isStartingSteps = false;
        } else {
            acquirePermit(removeWaiter(entry));
        }
        return entry;
    }

    /** Returns null if only the backlog waits, and more of it would delay the calls that are still arriving. */
    private @Nullable Entry selectWaiter(long nowNanos) {
        Entry newest = waiters.last();
        boolean hasRecentCall = isRecent(newest, nowNanos);
        if (!hasRecentCall && nowNanos - lastArrivalNanos < RECENT_NANOS && !backlogWindow.requestCall(nowNanos)) {
            return null;
        }
        Entry oldest = waiters.first();
        if (hasRecentCall && hasEvicted && oldest.isEvictable) {
            return newest;
        }
        boolean isReversed = ++permitCount % REVERSAL_INTERVAL == 0;
        boolean hasTime = oldest.deadlineNanos - nowNanos > MIN_REMAINING_LATENCIES * backlogWindow.getLatencyNanos();
        return hasRecentCall == isReversed && hasTime ? oldest : newest;
    }

    @Override
    public boolean poll(long nowNanos) {
        List<Entry> expired;
        String cause;
        boolean isLimited;
        synchronized (this) {
            long marginNanos = (long) Math.min(
                    MIN_REMAINING_LATENCIES * backlogWindow.getLatencyNanos(), MAX_MARGIN_SHARE * timeoutNanos);
            expired = removeWaitersDueBy(evictableWaiters, nowNanos + marginNanos);
            expired.addAll(removeWaitersDueBy(waiters, nowNanos));
            cause = lastRefusal.getMessage();
            if (nowNanos - lastRefusalNanos >= TimeUnit.MILLISECONDS.toNanos(lastRefusal.getRetryDelayMs())) {
                limit = Math.max(limit, 1);
            }
            if (!waiters.isEmpty() && isNearLimit() && nowNanos - lastRefusalNanos >= FAST_INCREASE_NANOS) {
                limit = Math.max(limit, activeCount) * FAST_INCREASE_PER_POLL;
            }
            isLimited = !waiters.isEmpty() || nowNanos - lastRefusalNanos < LIMIT_EXPIRY_NANOS;
            limit = isLimited ? limit : Double.POSITIVE_INFINITY;
        }
        if (!expired.isEmpty()) {
            Response failure = Failures.newOverloadResponse("The call was not admitted within its timeout. " + cause);
            expired.forEach(waiter -> waiter.step.finish(failure));
        }
        startWaitingSteps();
        return isLimited;
    }

    private synchronized List<Entry> removeWaitersDueBy(NavigableSet<Entry> queue, long deadlineNanos) {
        List<Entry> removed = new ArrayList<>();
        while (!queue.isEmpty() && queue.first().deadlineNanos <= deadlineNanos) {
            removed.add(removeWaiter(queue.first()));
        }
        return removed;
    }

    @Override
    public void abort(String reason) {
        removeWaitersDueBy(waiters, Long.MAX_VALUE).forEach(waiter -> waiter.step.abort(reason));
    }

    private static final class Entry {
        static final Comparator<Entry> OLDEST_FIRST = Comparator.<Entry>comparingLong(entry -> entry.deadlineNanos)
                .thenComparingLong(entry -> entry.sequence);

        final RetryLoop step;
        final boolean isEvictable;
        final long deadlineNanos;
        long sequence;
        long permitNanos;
        boolean hasPermit;
        boolean wasRefused;

        Entry(RetryLoop step, boolean isEvictable, long deadlineNanos) {
            this.step = step;
            this.isEvictable = isEvictable;
            this.deadlineNanos = deadlineNanos;
        }
    }
}
