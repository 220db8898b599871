package io.varve.client.internal.routing;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.client.internal.flow.DeadlineQueue;
import io.varve.client.internal.flow.Waiter;
import io.varve.protocol.runtime.Cancellable;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Watches the routes of failed and overdue attempts. It probes for them, and wakes their calls when a node's state or a
 * shard's leader changes. Its work depends on the number of such routes, and not of calls. Thread-safe.
 */
public final class RouteMonitor {
    private static final long HEALTHY_CHECK_INTERVAL_NANOS = NodeState.PROBE_DELAY_NANOS / 2;
    private static final long MIN_REFRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_REFRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long STANDBY_PROBE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final int BUSY_CALL_COUNT = 6;
    private static final int REFRESHES_PER_AGE = 32;
    private static final int PROBES_PER_AGE = 6;

    private static final int LATENCIES_PER_PROBE_DELAY = 4;
    private static final long MAX_PROBE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Key(Router.Selection selection, boolean hasFailed) {}

    private record State(boolean isSuspected, boolean isUnreachable, boolean isLeaderReplaced) {}

    private final Router router;
    private final DeadlineQueue deadlines;

    @GuardedBy("this")
    private final Map<Key, Watch> watches = new HashMap<>();

    @GuardedBy("this")
    private int callCount;

    @GuardedBy("this")
    private final Multiset<NodeState> callCountsByNode = HashMultiset.create();

    /** That of all nodes, because a light client has few samples of each. Concurrent updates may lose a sample. */
    private volatile long meanMutationNanos;

    public RouteMonitor(Router router, DeadlineQueue deadlines) {
        this.router = router;
        this.deadlines = deadlines;
    }

    /** Wakes {@code call}, which has waited since {@code startNanos}, at each later change of {@code selection}'s route. */
    public synchronized Cancellable watchRoute(
            Router.Selection selection, boolean hasFailed, long startNanos, Waiter call) {
        Watch watch = watches.computeIfAbsent(new Key(selection, hasFailed), this::startWatch);
        WatchedCall watched = new WatchedCall(call, startNanos);
        watch.calls.add(watched);
        watch.latestStartNanos = Math.max(watch.latestStartNanos, startNanos);
        callCount++;
        callCountsByNode.add(selection.node());
        return () -> removeCall(watch, watched);
    }

    /** Records the latency of an attempt that got a final response. */
    public void recordLatency(Router.Selection selection, long latencyNanos) {
        if (selection.isMutation()) {
            long meanNanos = meanMutationNanos;
            meanMutationNanos = meanNanos == 0 ? latencyNanos : meanNanos + (latencyNanos - meanNanos) / 8;
        }
    }

    /**
     * Returns the silence of a node after which {@code selection}'s attempt is a reason to probe it. A mutation waits for the store,
     * so the silence means little unless it is far longer than usual or many calls wait. Probes would otherwise outnumber commits.
     */
    @GuardedBy("this")
    private long computeProbeDelay(Router.Selection selection) {
        return !selection.isMutation() || callCountsByNode.count(selection.node()) >= BUSY_CALL_COUNT
                ? NodeState.PROBE_DELAY_NANOS
                : Longs.constrainToRange(
                        LATENCIES_PER_PROBE_DELAY * meanMutationNanos,
                        NodeState.PROBE_DELAY_NANOS,
                        MAX_PROBE_DELAY_NANOS);
    }

    private Watch startWatch(Key key) {
        Watch watch = new Watch(key);
        deadlines.wakeSoon(watch);
        return watch;
    }

    private synchronized void removeCall(Watch watch, WatchedCall call) {
        watch.calls.remove(call);
        callCount--;
        callCountsByNode.remove(watch.key.selection().node());
    }

    private State readState(Router.Selection selection) {
        return new State(
                selection.node().isSuspected(),
                selection.node().isUnreachable(deadlines.getTimeNanos()),
                router.getLeaderChangeAge(selection) >= 0);
    }

    /** Returns the calls to wake. */
    private synchronized List<Waiter> checkRoute(Watch watch) {
        if (watch.calls.isEmpty()) {
            watches.remove(watch.key);
            return List.of();
        }
        long nowNanos = deadlines.getTimeNanos();
        sendProbes(watch, nowNanos);
        State previous = watch.state;
        watch.state = readState(watch.key.selection());
        boolean isHealthy = !watch.key.hasFailed() && !watch.key.selection().isLeaderSuspected();
        deadlines.setTimer(nowNanos + (isHealthy ? HEALTHY_CHECK_INTERVAL_NANOS : 0), watch);
        return watch.state.equals(previous)
                ? List.of()
                : watch.calls.stream().map(call -> call.waiter).toList();
    }

    @GuardedBy("this")
    private void sendProbes(Watch watch, long nowNanos) {
        Router.Selection selection = watch.key.selection();
        long firstStartNanos = watch.calls.iterator().next().startNanos;
        long ageNanos = nowNanos - watch.latestStartNanos;
        long probeDelayNanos = computeProbeDelay(selection);
        long probeIntervalNanos = Math.max(probeDelayNanos, ageNanos / PROBES_PER_AGE);
        if (!watch.key.hasFailed()
                && selection.node().checkResponsiveness(firstStartNanos, nowNanos, probeDelayNanos)) {
            router.probeNode(selection.node(), selection.shard(), probeIntervalNanos);
        }
        // Thousands of workers may each be waiting with one request, and must not overload the standby together.
        long minRefreshNanos = MIN_REFRESH_NANOS * BUSY_CALL_COUNT / Math.min(BUSY_CALL_COUNT, callCount);
        if (watch.key.hasFailed() || selection.isLeaderSuspected()) {
            router.refreshRoute(
                    selection,
                    Longs.constrainToRange(ageNanos / REFRESHES_PER_AGE, minRefreshNanos, MAX_REFRESH_NANOS));
        } else if (selection.leader() != null
                && nowNanos - firstStartNanos >= Math.max(STANDBY_PROBE_AGE_NANOS, probeDelayNanos)) {
            // A leader that is partitioned from its peers answers probes and does not know that it was replaced.
            router.refreshRoute(selection, Math.max(minRefreshNanos, probeIntervalNanos));
        }
    }

    /** A waiter is locked when it adds itself, and hashing a locked object makes the JVM allocate a native monitor for it. */
    private static final class WatchedCall {
        final Waiter waiter;
        final long startNanos;

        WatchedCall(Waiter waiter, long startNanos) {
            this.waiter = waiter;
            this.startNanos = startNanos;
        }
    }

    /** The fields are guarded by the monitor. */
    private final class Watch implements Waiter {
        final Key key;
        final Set<WatchedCall> calls = new LinkedHashSet<>();
        long latestStartNanos;
        State state;

        Watch(Key key) {
            this.key = key;
            state = readState(key.selection());
        }

        @Override
        public void wakeUp() {
            checkRoute(this).forEach(Waiter::wakeUp);
        }
    }
}
