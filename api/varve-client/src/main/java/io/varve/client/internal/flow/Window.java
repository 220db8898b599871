package io.varve.client.internal.flow;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.Response;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the concurrent mutations to a node that has shed some, so that the excess waits unsent. It applies only to the
 * databases that were shed, unless those are so many that the whole node is overloaded. Thread-safe.
 */
public final class Window {
    /** When a waiting call may end early, to free its memory for a newer one. */
    public enum Eviction {
        NEVER,
        /** Its end costs a resolve, so it first waits for {@link #STARVATION_NANOS}. */
        WHEN_STARVING,
        ALWAYS
    }

    /** A call that waits for a permit. */
    public interface Sender extends Waiter {
        Eviction getEviction();

        /** Ends the call with {@code failure}, and frees its memory at once. */
        void evict(Response failure);
    }

    static final long SHED_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final int NODE_WIDE_DATABASE_COUNT = 8;

    /** An older call belongs to the backlog. */
    private static final long RECENT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Recent calls go first, so latency recovers before the backlog has drained. It gets at least one permit in this many. */
    private static final int BACKLOG_PERMIT_INTERVAL = 8;

    /** A backlog whose calls have waited this long gets half of the permits, because an eighth would starve them. */
    private static final long STARVATION_NANOS = TimeUnit.SECONDS.toNanos(8);

    /** One of this many backlog permits goes to its newest call, which may have missed its turn only narrowly. */
    private static final int NEWEST_PERMIT_INTERVAL = 8;

    /** One call's right to have an attempt in flight, or its position in the queue for that. */
    public final class Permit extends FairQueue.Entry {
        private final Sender sender;
        private final long startNanos;
        private volatile boolean isGranted;
        private long grantRound;

        /** Whether it was granted outside of the size, for two completed calls of databases without a backlog. */
        private boolean isExtra;

        private Permit(String database, long startNanos, long deadlineNanos, long sequence, Sender sender) {
            super(database, deadlineNanos, sequence);
            this.startNanos = startNanos;
            this.sender = sender;
        }

        public boolean isGranted() {
            return isGranted;
        }

        /** Returns why the call has to wait. */
        public Failure getCause() {
            return lastShed;
        }

        /** Records that the attempt sent at {@code sendNanos} got a final response, after {@code queueNanos} in a queue of the node. */
        public void recordCompletion(long sendNanos, long queueNanos, CreditWait creditWait) {
            recordPermitCompletion(this, sendNanos, queueNanos, creditWait);
        }

        /** Passes the permit on, or leaves the queue. It must be called once. */
        public void release() {
            releasePermit(this);
        }
    }

    private final DeadlineQueue deadlines;
    private volatile Failure lastShed = Failure.getDefaultInstance();

    @GuardedBy("this")
    private final WindowSize size;

    @GuardedBy("this")
    private final FairQueue<Permit> recentCalls = new FairQueue<>();

    @GuardedBy("this")
    private final FairQueue<Permit> backlog = new FairQueue<>();

    @GuardedBy("this")
    private final NavigableSet<Permit> evictableCalls = new TreeSet<>(FairQueue.Entry.BY_DEADLINE);

    @GuardedBy("this")
    private final NavigableSet<Permit> resolvableCalls = new TreeSet<>(FairQueue.Entry.BY_DEADLINE);

    /** When each of the most recently shed databases was shed, earliest first. */
    @GuardedBy("this")
    private final Map<String, Long> shedTimes = new LinkedHashMap<>();

    @GuardedBy("this")
    private int activeCount;

    @GuardedBy("this")
    private long requestCount;

    @GuardedBy("this")
    private long grantsSinceBacklogTurn;

    @GuardedBy("this")
    private long backlogGrantCount;

    @GuardedBy("this")
    private long otherCompletionCount;

    /** Whether the last call that left the front of the backlog had waited for {@link #STARVATION_NANOS}. */
    @GuardedBy("this")
    private boolean isBacklogStarving;

    /** The permits that recent calls have lately got more than the backlog. A few recent calls never have to wait for it. */
    @GuardedBy("this")
    private int recentGrantExcess;

    Window(DeadlineQueue deadlines, long unloadedLatencyNanos) {
        this.deadlines = deadlines;
        size = new WindowSize(unloadedLatencyNanos);
    }

    /** Returns null if the window does not apply to {@code database}. */
    synchronized @Nullable Permit requestPermit(String database, long startNanos, long deadlineNanos, Sender sender) {
        if (!appliesTo(database)) {
            return null;
        }
        Permit permit = new Permit(database, startNanos, deadlineNanos, requestCount++, sender);
        // With spare permits, a new call need not wait for a call of the backlog to end.
        int spareCount = backlog.isEmpty() || isBacklogTurn() ? 1 : 2;
        if (activeCount < size.getSize() + spareCount && recentCalls.isEmpty()) {
            grantPermit(permit);
        } else {
            recentCalls.add(permit);
            if (sender.getEviction() != Eviction.NEVER) {
                (sender.getEviction() == Eviction.ALWAYS ? evictableCalls : resolvableCalls).add(permit);
            }
        }
        return permit;
    }

    synchronized void recordShed(String database, Failure failure, boolean hadPermit) {
        lastShed = failure;
        size.recordShed(hadPermit, deadlines.getTimeNanos());
        if (shedTimes.remove(database) == null && shedTimes.size() == NODE_WIDE_DATABASE_COUNT) {
            shedTimes.remove(shedTimes.keySet().iterator().next());
        }
        shedTimes.put(database, deadlines.getTimeNanos());
    }

    synchronized void recordUnlimitedCompletion(String database) {
        if (appliesTo(database)) {
            size.recordUnlimitedCompletion();
            grantWaitingPermits();
        } else if (shedTimes.isEmpty() && !backlog.isEmpty() && ++otherCompletionCount % 2 == 0) {
            // The latency then depends on the other databases' calls, so the size could stay minimal however idle the
            // node is.
            Permit permit = removeFromQueues(backlog.removeNext());
            permit.isExtra = true;
            permit.isGranted = true;
            deadlines.wakeSoon(permit.sender);
        }
    }

    /** Forgets old sheds, and returns whether the window still applies to any database. */
    synchronized boolean expireSheds() {
        shedTimes.values().removeIf(shedNanos -> deadlines.getTimeNanos() - shedNanos >= SHED_EXPIRY_NANOS);
        return !shedTimes.isEmpty() || hasWaitingCalls();
    }

    /** Returns how long the call that {@link #evictOldestCall} would remove has waited, or -1 if there is none. */
    synchronized long getEvictableAge() {
        Permit permit = findEvictableCall();
        return permit == null ? -1 : deadlines.getTimeNanos() - permit.startNanos;
    }

    /** Removes the oldest evictable call from the queue. The caller must evict it. */
    synchronized @Nullable Sender evictOldestCall() {
        Permit permit = findEvictableCall();
        return permit == null ? null : removeFromQueues(permit).sender;
    }

    @GuardedBy("this")
    private @Nullable Permit findEvictableCall() {
        if (!resolvableCalls.isEmpty() && isStarving(resolvableCalls.first())) {
            return resolvableCalls.first();
        }
        return evictableCalls.isEmpty() ? null : evictableCalls.first();
    }

    private boolean isStarving(Permit permit) {
        return deadlines.getTimeNanos() - permit.startNanos >= STARVATION_NANOS;
    }

    private synchronized void recordPermitCompletion(
            Permit permit, long sendNanos, long queueNanos, CreditWait creditWait) {
        if (permit.isExtra) {
            return;
        }
        size.recordCompletion(
                permit.grantRound,
                sendNanos,
                queueNanos,
                creditWait,
                deadlines.getTimeNanos(),
                hasWaitingCalls(),
                !recentCalls.isEmpty());
        grantWaitingPermits();
    }

    private synchronized void releasePermit(Permit permit) {
        if (permit.isGranted) {
            activeCount -= permit.isExtra ? 0 : 1;
            grantWaitingPermits();
        } else {
            removeFromQueues(permit);
        }
    }

    @GuardedBy("this")
    private boolean appliesTo(String database) {
        return shedTimes.size() == NODE_WIDE_DATABASE_COUNT
                || shedTimes.containsKey(database)
                || recentCalls.containsDatabase(database)
                || backlog.containsDatabase(database);
    }

    @GuardedBy("this")
    private boolean hasWaitingCalls() {
        return !recentCalls.isEmpty() || !backlog.isEmpty();
    }

    @GuardedBy("this")
    private void grantWaitingPermits() {
        // In its turn the backlog gets the spare permit, which successive new calls could otherwise keep forever.
        while (activeCount < size.getSize() + (isBacklogTurn() ? 1 : 0) && hasWaitingCalls()) {
            Permit permit = removeNextCall();
            evictableCalls.remove(permit);
            resolvableCalls.remove(permit);
            grantPermit(permit);
            deadlines.wakeSoon(permit.sender);
        }
    }

    @GuardedBy("this")
    private boolean isBacklogTurn() {
        return grantsSinceBacklogTurn >= BACKLOG_PERMIT_INTERVAL && !backlog.isEmpty();
    }

    @GuardedBy("this")
    private Permit removeNextCall() {
        boolean isBacklogTurn = isBacklogTurn() || (isBacklogStarving && recentGrantExcess > 0 && !backlog.isEmpty());
        while (!isBacklogTurn && !recentCalls.isEmpty()) {
            Permit permit = recentCalls.removeNext();
            if (deadlines.getTimeNanos() - permit.startNanos < RECENT_NANOS) {
                return permit;
            }
            backlog.add(permit);
        }
        grantsSinceBacklogTurn = 0;
        // The grant adds one again.
        recentGrantExcess = Math.max(recentGrantExcess - 2, -BACKLOG_PERMIT_INTERVAL);
        if (++backlogGrantCount % NEWEST_PERMIT_INTERVAL == 0) {
            return backlog.removeNewest();
        }
        Permit permit = backlog.removeNext();
        isBacklogStarving = isStarving(permit);
        return permit;
    }

    @GuardedBy("this")
    private void grantPermit(Permit permit) {
        activeCount++;
        grantsSinceBacklogTurn++;
        recentGrantExcess = Math.min(recentGrantExcess + 1, BACKLOG_PERMIT_INTERVAL);
        permit.grantRound = size.getRound();
        permit.isGranted = true;
    }

    @GuardedBy("this")
    private Permit removeFromQueues(Permit permit) {
        recentCalls.remove(permit);
        backlog.remove(permit);
        evictableCalls.remove(permit);
        resolvableCalls.remove(permit);
        return permit;
    }
}
