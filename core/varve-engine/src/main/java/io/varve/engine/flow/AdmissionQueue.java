package io.varve.engine.flow;

import io.varve.protocol.Failures;
import io.varve.protocol.LoadShedder;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.v1.Response;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Shares an executor between owners by the measured cost of their turns, with start-time fair queueing, and sheds only
 * an owner whose own turns stay late (journal/flow-control.md). It submits one turn at a time, so the executor's other
 * tasks never wait behind a backlog. It has no timer, and no state for an owner without a backlog. Thread-safe.
 */
public final class AdmissionQueue {
    /** The longest delay that a burst or a blocker may cause before all new jobs of its owner are shed. */
    public static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** While no turn has waited longer, turns run in arrival order, which saves the lookups by owner. */
    private static final long MAX_UNORDERED_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Converts written bytes to time, so that owners also share a saturated log or link evenly. */
    private static final int NANOS_PER_BYTE = 10;

    /** A longer queue survives young collections, and makes them slow for the whole node. */
    private static final int MAX_FLOW_LENGTH = 8192;

    private static final Response LATE_RESPONSE =
            Failures.newOverloadResponse("The database sends more requests than its share of the node can serve");

    private record Turn(Job job, Runnable task, long enqueueNanos) {}

    private record QueuedTurn(Turn turn, int flowLength) {}

    private record FlowKey(String owner, Job.Lane lane) {}

    /** The waiting turns of one owner and lane. An empty flow remains until it is due again, so its cost is not forgotten. */
    private static final class Flow {
        final FlowKey key;
        final Queue<QueuedTurn> turns = new ArrayDeque<>(1);
        final LoadShedder shedder = new LoadShedder();

        /** The virtual time at which the next turn is due. */
        long dueTime;

        /** Orders flows with equal due times. */
        long sequence;

        volatile int length;
        volatile long oldestEnqueueNanos;

        Flow(FlowKey key) {
            this.key = key;
        }

        void publishBacklog() {
            if (!turns.isEmpty()) {
                oldestEnqueueNanos = turns.element().turn().enqueueNanos();
            }
            length = turns.size();
        }

        boolean shouldShed(Environment environment) {
            int turnCount = length;
            return turnCount >= MAX_FLOW_LENGTH
                    || (turnCount > 0 && environment.nanoTime() - oldestEnqueueNanos > MAX_WAIT_NANOS)
                    || shedder.shouldShed(turnCount, environment::getRandom);
        }
    }

    private final Environment environment;
    private final Executor executor;
    private final Semaphore idleWorkers;
    private final Runnable worker = this::runNextTurn;
    private final Queue<Turn> arrivals = new ConcurrentLinkedQueue<>();

    /** Changed only under the lock. */
    private final Map<FlowKey, Flow> flows = new ConcurrentHashMap<>();

    private volatile boolean hasReadyFlow;

    // Guarded by this.
    private final NavigableSet<Flow> readyFlows = new TreeSet<>((left, right) -> left.dueTime == right.dueTime
            ? Long.compare(left.sequence, right.sequence)
            : Long.compare(left.dueTime, right.dueTime));
    private long virtualTime;
    private long nextSequence;

    /** At most {@code concurrency} turns run at once: one on an event loop. */
    public AdmissionQueue(Environment environment, Executor executor, int concurrency) {
        this.environment = environment;
        this.executor = executor;
        this.idleWorkers = new Semaphore(concurrency);
    }

    /** Returns the response that sheds a new job of {@code owner} in {@code lane}, or null. A shed job must never start (R11). */
    public @Nullable Response findShedResponse(String owner, Job.Lane lane) {
        Flow flow = flows.isEmpty() ? null : flows.get(new FlowKey(owner, lane));
        return (flow != null && flow.shouldShed(environment)) || environment.injectsOverload() ? LATE_RESPONSE : null;
    }

    Environment getEnvironment() {
        return environment;
    }

    void addTurn(Job job, Runnable task) {
        arrivals.add(new Turn(job, task, environment.nanoTime()));
        startWorkerIfNeeded();
    }

    private void startWorkerIfNeeded() {
        if ((hasReadyFlow || !arrivals.isEmpty()) && idleWorkers.tryAcquire()) {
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
            Job job = turn.job();
            if (job.isExpired(startNanos)) {
                job.onDeadlineExceeded();
                return;
            }
            long byteCount = job.runTurn(turn.task());
            if (!flows.isEmpty()) {
                chargeFlow(job, environment.nanoTime() - startNanos + NANOS_PER_BYTE * byteCount);
            }
        } finally {
            idleWorkers.release();
            startWorkerIfNeeded();
        }
    }

    private synchronized @Nullable Turn takeTurn(long nowNanos) {
        Turn oldest = arrivals.peek();
        if (oldest != null
                && flows.isEmpty()
                && nowNanos - oldest.enqueueNanos() < MAX_UNORDERED_NANOS
                && oldest.job().findBlocker() == null) {
            return arrivals.remove();
        }
        for (Turn turn = arrivals.poll(); turn != null; turn = arrivals.poll()) {
            addToFlow(turn);
        }
        Turn turn = null;
        while (turn == null && !readyFlows.isEmpty()) {
            turn = takeTurnOrRemoveFlow(readyFlows.first(), nowNanos);
        }
        hasReadyFlow = turn != null;
        return turn;
    }

    private void addToFlow(Turn turn) {
        FlowKey key = new FlowKey(turn.job().getOwner(), turn.job().getLane());
        Flow flow = flows.get(key);
        if (flow == null) {
            flow = new Flow(key);
            flows.put(key, flow);
            addReadyFlow(flow);
        }
        flow.turns.add(new QueuedTurn(turn, flow.turns.size() + 1));
        flow.publishBacklog();
    }

    private @Nullable Turn takeTurnOrRemoveFlow(Flow flow, long nowNanos) {
        virtualTime = flow.dueTime;
        QueuedTurn head = flow.turns.peek();
        if (head == null) {
            readyFlows.remove(flow);
            flows.remove(flow.key);
            return null;
        }
        Job job = head.turn().job();
        CompletableFuture<?> blocker = job.isExpired(nowNanos) ? null : job.findBlocker();
        if (blocker != null) {
            readyFlows.remove(flow);
            blocker.whenComplete((result, error) -> {
                addReadyFlow(flow);
                startWorkerIfNeeded();
            });
            return null;
        }
        flow.turns.remove();
        flow.publishBacklog();
        flow.shedder.recordDelay(head.turn().enqueueNanos(), head.flowLength(), nowNanos);
        return head.turn();
    }

    private synchronized void chargeFlow(Job job, long cost) {
        Flow flow = flows.get(new FlowKey(job.getOwner(), job.getLane()));
        if (flow != null) {
            boolean isReady = readyFlows.remove(flow);
            flow.dueTime += Math.max(1, cost);
            if (isReady) {
                addReadyFlow(flow);
            }
        }
    }

    private synchronized void addReadyFlow(Flow flow) {
        flow.dueTime = Math.max(flow.dueTime, virtualTime);
        flow.sequence = nextSequence++;
        readyFlows.add(flow);
        hasReadyFlow = true;
    }
}
