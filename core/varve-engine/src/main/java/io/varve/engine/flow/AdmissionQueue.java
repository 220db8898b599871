package io.varve.engine.flow;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.varve.protocol.Failures;
import io.varve.protocol.LoadShedder;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.ThreadPressure;
import io.varve.protocol.v1.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Shares an executor between owners by the measured cost of their turns, with deficit round robin, and sheds only
 * an owner whose own turns stay late (journal/flow-control.md). It submits one turn at a time, so the executor's other
 * tasks never wait behind a backlog. It has no timer, and no state for an owner without a backlog. Thread-safe.
 */
public final class AdmissionQueue {
    /** The longest delay that a burst or a blocker may cause before all new work of its owner is shed. */
    public static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Replaces {@link #MAX_WAIT_NANOS} during a change of leader. The memory pool and the flow's length still bound the backlog. */
    private static final long MAX_LEADER_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** While no turn has waited longer, turns run in arrival order, which saves the lookups by owner. */
    private static final long MAX_UNORDERED_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** What each flow may use in one round: a few commits. */
    private static final long QUANTUM_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

    /** Converts written bytes to time, so that owners also share a saturated log or link evenly. */
    private static final int NANOS_PER_BYTE = 10;

    /** A longer queue survives young collections, and makes them slow for the whole node. */
    private static final int MAX_FLOW_LENGTH = 8192;

    private static final Response LATE_RESPONSE =
            Failures.newOverloadResponse("The database sends more requests than its share of the node can serve");

    private static final class Turn {
        final QueuedWork work;
        final Runnable task;
        long enqueueNanos;

        /** Null unless the turn has waited in a flow. */
        @Nullable
        Flow flow;

        /** The flow's length just after this turn joined it. */
        int flowLength;

        Turn(QueuedWork work, Runnable task, long enqueueNanos) {
            this.work = work;
            this.task = task;
            this.enqueueNanos = enqueueNanos;
        }

        long getWaitNanos(long nowNanos) {
            Long unblockNanos = flow == null ? null : flow.unblockNanos;
            return Math.min(nowNanos - enqueueNanos, unblockNanos == null ? Long.MAX_VALUE : nowNanos - unblockNanos);
        }
    }

    /** The waiting turns of one owner and lane. An empty flow remains while its credit is negative. */
    private static final class Flow {
        final String owner;
        final QueuedWork.Lane lane;
        final Queue<Turn> turns = new ArrayDeque<>(1);
        final LoadShedder shedder = new LoadShedder();
        long creditNanos = QUANTUM_NANOS;

        /** When its last blocker ended. The time before that was no wait for a thread. */
        @Nullable
        Long unblockNanos;

        volatile int length;
        volatile long oldestEnqueueNanos;

        /** Whether its blocker is a change of leader, which says nothing about the load. */
        volatile boolean isAwaitingLeader;

        Flow(String owner, QueuedWork.Lane lane) {
            this.owner = owner;
            this.lane = lane;
        }

        void addTurn(Turn turn) {
            if (turns.isEmpty()) {
                oldestEnqueueNanos = turn.enqueueNanos;
            }
            turns.add(turn);
            turn.flow = this;
            turn.flowLength = turns.size();
            length = turns.size();
        }

        /** Counts the delays of its turns from {@code nowNanos}. */
        void endLeaderWait(long nowNanos) {
            for (Turn turn : turns) {
                turn.enqueueNanos = nowNanos;
                turn.work.queueEntryNanos = nowNanos;
            }
            oldestEnqueueNanos = nowNanos;
            isAwaitingLeader = false;
        }

        Turn removeTurn(long nowNanos) {
            Turn turn = turns.remove();
            if (!turns.isEmpty()) {
                oldestEnqueueNanos = turns.element().enqueueNanos;
            }
            length = turns.size();
            shedder.recordDelay(turn.enqueueNanos, turn.flowLength, nowNanos);
            return turn;
        }

        boolean shouldShed(Environment environment) {
            int turnCount = length;
            long maxWaitNanos = isAwaitingLeader ? MAX_LEADER_WAIT_NANOS : MAX_WAIT_NANOS;
            return turnCount >= MAX_FLOW_LENGTH
                    || (turnCount > 0 && environment.nanoTime() - oldestEnqueueNanos > maxWaitNanos)
                    || shedder.shouldShed(turnCount, environment::getRandom);
        }
    }

    private final Environment environment;
    private final ThreadPressure threadPressure;
    private final WaitSampler waitSampler;
    private final Executor executor;
    private final Semaphore idleWorkers;
    private final Runnable worker = this::runNextTurn;
    private final Queue<Turn> arrivals = new ConcurrentLinkedQueue<>();

    /** Changed only under the lock. */
    private final ImmutableMap<QueuedWork.Lane, Map<String, Flow>> flowsByLane =
            Maps.immutableEnumMap(Maps.toMap(EnumSet.allOf(QueuedWork.Lane.class), lane -> new ConcurrentHashMap<>()));

    private volatile boolean hasFlow;
    private volatile boolean hasReadyFlow;

    // Guarded by this.
    private final Queue<Flow> readyFlows = new ArrayDeque<>(1);
    private final IdentityHashMap<CompletableFuture<?>, List<Flow>> flowsByBlocker = new IdentityHashMap<>(1);

    /** At most {@code concurrency} turns run at once: one on an event loop. */
    public AdmissionQueue(Environment environment, Executor executor, int concurrency) {
        this.environment = environment;
        this.threadPressure = environment.getThreadPressure();
        this.waitSampler = new WaitSampler(threadPressure, environment.nanoTime());
        this.executor = executor;
        this.idleWorkers = new Semaphore(concurrency);
    }

    /** Returns the response that sheds new work of {@code owner} in {@code lane}, or null. Shed work must never start (R11). */
    public @Nullable Response findShedResponse(String owner, QueuedWork.Lane lane) {
        Flow flow = hasFlow ? getFlows(lane).get(owner) : null;
        return (flow != null && flow.shouldShed(environment)) || environment.injectsOverload() ? LATE_RESPONSE : null;
    }

    Environment getEnvironment() {
        return environment;
    }

    void addTurn(QueuedWork work, Runnable task) {
        arrivals.add(new Turn(work, task, environment.nanoTime()));
        startWorkerIfNeeded();
    }

    private void startWorkerIfNeeded() {
        if ((hasReadyFlow || !arrivals.isEmpty()) && idleWorkers.tryAcquire()) {
            threadPressure.addBusyQueues(1);
            executor.execute(worker);
        }
    }

    private void runNextTurn() {
        try {
            long startNanos = environment.nanoTime();
            Turn turn = takeTurn(startNanos);
            if (turn == null) {
                return;
            }
            if (hasReadyFlow) {
                startWorkerIfNeeded();
            }
            waitSampler.recordWait(turn.getWaitNanos(startNanos), startNanos);
            QueuedWork work = turn.work;
            if (work.isExpired(startNanos)) {
                work.onDeadlineExceeded();
                return;
            }
            long byteCount = work.runTurn(turn.task);
            long elapsedNanos = environment.nanoTime() - startNanos;
            work.recordTurn(elapsedNanos);
            if (turn.flow != null) {
                chargeFlow(turn.flow, elapsedNanos + NANOS_PER_BYTE * byteCount);
            }
        } finally {
            threadPressure.addBusyQueues(-1);
            idleWorkers.release();
            startWorkerIfNeeded();
        }
    }

    private synchronized @Nullable Turn takeTurn(long nowNanos) {
        Turn oldest = arrivals.peek();
        if (oldest != null
                && !hasFlow
                && nowNanos - oldest.enqueueNanos < MAX_UNORDERED_NANOS
                && oldest.work.findBlocker() == null) {
            return arrivals.remove();
        }
        for (Turn turn = arrivals.poll(); turn != null; turn = arrivals.poll()) {
            getOrCreateFlow(turn.work.getOwner(), turn.work.getLane()).addTurn(turn);
        }
        Turn turn = null;
        while (turn == null && !readyFlows.isEmpty()) {
            turn = visitFirstFlow(nowNanos);
        }
        hasReadyFlow = turn != null;
        hasFlow = turn != null || !flowsByBlocker.isEmpty();
        return turn;
    }

    private Map<String, Flow> getFlows(QueuedWork.Lane lane) {
        return requireNonNull(flowsByLane.get(lane));
    }

    private Flow getOrCreateFlow(String owner, QueuedWork.Lane lane) {
        Flow flow = getFlows(lane).get(owner);
        if (flow == null) {
            flow = new Flow(owner, lane);
            getFlows(lane).put(owner, flow);
            readyFlows.add(flow);
        }
        return flow;
    }

    /** Returns a turn of the first ready flow, or else removes that flow from the front. */
    private @Nullable Turn visitFirstFlow(long nowNanos) {
        Flow flow = readyFlows.element();
        Turn head = flow.turns.peek();
        CompletableFuture<?> blocker = head == null || head.work.isExpired(nowNanos) ? null : head.work.findBlocker();
        if (blocker != null) {
            flow.isAwaitingLeader = requireNonNull(head).work.isAwaitingLeader();
            blockFlow(readyFlows.remove(), blocker);
        } else if (flow.creditNanos <= 0) {
            // A flow without competitors owes nothing.
            flow.creditNanos = QUANTUM_NANOS + (readyFlows.size() == 1 ? 0 : flow.creditNanos);
            readyFlows.add(readyFlows.remove());
        } else if (head == null) {
            getFlows(flow.lane).remove(readyFlows.remove().owner);
        } else {
            return flow.removeTurn(nowNanos);
        }
        return null;
    }

    /** The flows of one blocker keep their order, so that each gets its turn if only a few can run between two blockers. */
    private void blockFlow(Flow flow, CompletableFuture<?> blocker) {
        List<Flow> flows = flowsByBlocker.computeIfAbsent(blocker, ignored -> new ArrayList<>());
        flows.add(flow);
        if (flows.size() == 1) {
            blocker.whenComplete((result, error) -> {
                unblockFlows(blocker);
                startWorkerIfNeeded();
            });
        }
    }

    private synchronized void unblockFlows(CompletableFuture<?> blocker) {
        for (Flow flow : requireNonNull(flowsByBlocker.remove(blocker))) {
            flow.unblockNanos = environment.nanoTime();
            if (flow.isAwaitingLeader) {
                flow.endLeaderWait(flow.unblockNanos);
            }
            readyFlows.add(flow);
        }
        hasReadyFlow = true;
    }

    private synchronized void chargeFlow(Flow flow, long costNanos) {
        flow.creditNanos -= costNanos;
    }
}
