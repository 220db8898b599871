package io.varve.client;

import io.varve.protocol.Failures;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits a client's concurrent mutations of one shard once a node has refused one for overload, so that the excess
 * waits unsent (journal/overload.md). Thread-safe. No lock is held while a step starts or ends.
 */
final class Throttle implements Poller.Task {
    /** With these two, a small limit is stable when one attempt in 21 is refused. */
    private static final double DECREASE_PER_REFUSAL = 1;

    private static final double INCREASE_PER_COMPLETION = 0.05;

    /** A refusal also removes this share, because the first limit includes all calls sent before the overload was seen. */
    private static final double DECREASE_SHARE = 0.005;

    /** After this time without a refusal, the limit rises even without completions, which a slow store delays. */
    private static final long FAST_INCREASE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final double FAST_INCREASE_PER_POLL = 1.03;
    private static final long LIMIT_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A burst, or a node with cold code, loses no call that it delays by less than this. */
    private static final long MAX_BURST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** Applies from when a call has exceeded the longer time until the queue is empty. */
    private static final long MAX_OVERLOAD_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** One permit in this many goes to the oldest retained call, which newer ones would otherwise starve. */
    private static final int OLDEST_CALL_INTERVAL = 4;

    private final Poller poller;

    // Guarded by this.
    private final Queue<Entry> waiters = new ArrayDeque<>();

    /** Calls that exceeded the waiting time and must not fail before their deadline. */
    private final Deque<Entry> retainedWaiters = new ArrayDeque<>();

    private double limit = Double.POSITIVE_INFINITY;
    private int activeCount;
    private long permitCount;
    private long maxWaitNanos = MAX_BURST_WAIT_NANOS;
    private long lastRefusalNanos;
    private Failure lastRefusal = Failure.getDefaultInstance();
    private boolean isStartingSteps;

    Throttle(Poller poller) {
        this.poller = poller;
    }

    /** Runs {@code step} within the limit. If it waits too long, it ends with {@code OVERLOADED} and no doubtful attempt. */
    void startStep(RetryLoop step, boolean mayFailEarly, long deadlineNanos) {
        Entry entry = new Entry(step, mayFailEarly, deadlineNanos);
        step.setRefusalListener(failure -> recordRefusal(entry, failure));
        boolean mustWait;
        synchronized (this) {
            mustWait = (activeCount + 1 > limit || hasWaiters()) && !poller.isClosed();
            if (mustWait) {
                addWaiter(entry);
            } else {
                setPermit(entry, true);
            }
        }
        step.getResponse().thenRun(() -> recordCompletion(entry));
        if (!mustWait) {
            step.start();
        }
    }

    /** A step that was provably never admitted returns to the queue, so the limit also governs re-sends. */
    private void recordRefusal(Entry entry, Failure failure) {
        boolean isSuspended = entry.step.trySuspend();
        boolean wasLimited;
        synchronized (this) {
            wasLimited = Double.isFinite(limit);
            limit = Math.min(limit, activeCount + 1);
            lastRefusalNanos = poller.getTimeNanos();
            lastRefusal = failure;
            // The refusal of a duplicate does not change how many calls the node has admitted.
            if (isSuspended) {
                limit = Math.max(0, limit * (1 - DECREASE_SHARE) - DECREASE_PER_REFUSAL);
                setPermit(entry, false);
                addWaiter(entry);
            }
        }
        if (!wasLimited) {
            poller.addTask(this);
        }
    }

    private void recordCompletion(Entry entry) {
        synchronized (this) {
            boolean hadPermit = entry.hasPermit;
            setPermit(entry, false);
            if (!hadPermit || !hasWaiters()) {
                return;
            }
            limit += INCREASE_PER_COMPLETION;
        }
        startWaitingSteps();
    }

    private void addWaiter(Entry entry) {
        entry.enqueueNanos = poller.getTimeNanos();
        waiters.add(entry);
    }

    private void setPermit(Entry entry, boolean hasPermit) {
        activeCount += (hasPermit ? 1 : 0) - (entry.hasPermit ? 1 : 0);
        entry.hasPermit = hasPermit;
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
        while (activeCount + 1 <= limit && hasWaiters()) {
            Entry entry = removeNextWaiter();
            if (!entry.step.getResponse().isDone()) {
                setPermit(entry, true);
                return entry;
            }
        }
        isStartingSteps = false;
        return null;
    }

    /** Prefers recent calls to a retained backlog, so that latency recovers before the backlog has drained. */
    private Entry removeNextWaiter() {
        if (retainedWaiters.isEmpty()) {
            return waiters.remove();
        }
        if (waiters.isEmpty() || ++permitCount % OLDEST_CALL_INTERVAL == 0) {
            return retainedWaiters.removeFirst();
        }
        return poller.getTimeNanos() - retainedWaiters.getLast().enqueueNanos < MAX_BURST_WAIT_NANOS / 2
                ? retainedWaiters.removeLast()
                : waiters.remove();
    }

    @Override
    public boolean poll(long nowNanos) {
        List<Entry> expired;
        String cause;
        boolean isLimited;
        synchronized (this) {
            expired = removeExpiredWaiters(nowNanos);
            cause = lastRefusal.getMessage();
            if (nowNanos - lastRefusalNanos >= TimeUnit.MILLISECONDS.toNanos(lastRefusal.getRetryDelayMs())) {
                limit = Math.max(limit, 1);
            }
            if (hasWaiters() && nowNanos - lastRefusalNanos >= FAST_INCREASE_NANOS) {
                limit = Math.max(limit, activeCount) * FAST_INCREASE_PER_POLL;
            }
            isLimited = hasWaiters() || nowNanos - lastRefusalNanos < LIMIT_EXPIRY_NANOS;
            limit = isLimited ? limit : Double.POSITIVE_INFINITY;
        }
        if (!expired.isEmpty()) {
            Response failure = Failures.newOverloadResponse("The call was not admitted in time. " + cause);
            expired.forEach(waiter -> waiter.step.finish(failure));
        }
        startWaitingSteps();
        return isLimited;
    }

    private List<Entry> removeExpiredWaiters(long nowNanos) {
        List<Entry> expired = new ArrayList<>();
        while (!waiters.isEmpty()
                && nowNanos
                        >= Math.min(waiters.element().enqueueNanos + maxWaitNanos, waiters.element().deadlineNanos)) {
            Entry waiter = waiters.remove();
            (waiter.mayFailEarly ? expired : retainedWaiters).add(waiter);
            maxWaitNanos = MAX_OVERLOAD_WAIT_NANOS;
        }
        while (!retainedWaiters.isEmpty() && nowNanos >= retainedWaiters.element().deadlineNanos) {
            expired.add(retainedWaiters.remove());
        }
        maxWaitNanos = waiters.isEmpty() ? MAX_BURST_WAIT_NANOS : maxWaitNanos;
        return expired;
    }

    @Override
    public void abort(String reason) {
        List<Entry> aborted = new ArrayList<>();
        synchronized (this) {
            while (hasWaiters()) {
                aborted.add(removeNextWaiter());
            }
        }
        aborted.forEach(waiter -> waiter.step.abort(reason));
    }

    private boolean hasWaiters() {
        return !waiters.isEmpty() || !retainedWaiters.isEmpty();
    }

    private static final class Entry {
        final RetryLoop step;
        final boolean mayFailEarly;
        final long deadlineNanos;
        long enqueueNanos;
        boolean hasPermit;

        Entry(RetryLoop step, boolean mayFailEarly, long deadlineNanos) {
            this.step = step;
            this.mayFailEarly = mayFailEarly;
            this.deadlineNanos = deadlineNanos;
        }
    }
}
