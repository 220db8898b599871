package io.varve.engine.flow;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.Uninterruptibles;
import io.varve.protocol.Limits;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.WorkMeter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Work whose cost depends on a tenant's data, such as validating or converting rows. It runs in short turns of the {@link
 * WorkerQueue}, reserves memory before it allocates, and stops at its deadline, as far as it reports to {@link WorkMeter}.
 *
 * <p>A step first runs directly on a worker thread. If it exceeds that turn, it restarts on a thread of its own, which
 * computes only while a worker thread waits for it in a turn. Its stack thus survives between turns
 * (journal/table-work-on-nodes.md). Thread-safe.
 */
public final class TenantTask {
    private static final long FIRST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** While another worker is idle, the first turn delays nobody, and a usual block is converted without a restart. */
    private static final long UNCONTENDED_FIRST_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long UNCONTENDED_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A worker thread has this much for one turn, so a request whose owner is at its limit can still finish. */
    private static final long WORKER_BUFFER_BYTES = 2L * Limits.MAX_STORED_BLOCK_BYTES;

    /** Charged for a thread, so the memory pool also bounds their number. */
    private static final long THREAD_BYTES = 1 << 20;

    private static final long RESERVATION_STEP_BYTES = 1 << 20;

    private record PermitKey(WorkerQueue workerQueue, String owner) {}

    /** For {@link WorkMeter#requireExclusiveStep}. A permit exists while a step refers to it. */
    private static final LoadingCache<PermitKey, Semaphore> EXCLUSIVE_PERMITS =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new Semaphore(1, /* fair= */ true)));

    private final Environment environment;
    private final WorkerQueue workerQueue;
    private final MemoryPool memoryPool;
    private final TaskQueue taskQueue;
    private final String owner;
    private final QueuedWork.Lane lane;
    private final AtomicLong deadlineNanos;
    private final long requestBytes;

    TenantTask(FlowControl flowControl, String owner, QueuedWork.Lane lane, long timeoutNanos, long requestBytes) {
        this.requestBytes = requestBytes;
        workerQueue = flowControl.workerQueue();
        memoryPool = flowControl.memoryPool();
        taskQueue = flowControl.taskQueue();
        environment = workerQueue.getEnvironment();
        this.owner = owner;
        this.lane = lane;
        deadlineNanos = new AtomicLong(environment.nanoTime() + timeoutNanos);
    }

    /** Lets the task run for at least {@code timeoutNanos} from now, for a further caller that waits for it. */
    public void extendDeadline(long timeoutNanos) {
        deadlineNanos.accumulateAndGet(
                environment.nanoTime() + timeoutNanos, (current, next) -> next - current > 0 ? next : current);
    }

    /**
     * Runs {@code step}, which must be able to run again after any exception from {@link WorkMeter}. The result fails with
     * {@link ShedException} if the deadline passes or the owner has no memory left.
     */
    public <T> CompletableFuture<T> runStep(Supplier<T> step) {
        return workerQueue
                .submitTurn(owner, lane, Long.MAX_VALUE, () -> runFirstTurn(step))
                .thenCompose(Function.identity());
    }

    /**
     * Waits until {@code initialBytes} are free, and then runs {@code work} on a thread that may block. Only its {@linkplain
     * WorkMeter#runComputation computations} take turns. If it needs more memory than is free, it releases all, waits for twice that
     * need, and runs again. The result fails with {@link ShedException} at the deadline, or if the need can never fit.
     */
    public <T> CompletableFuture<T> runBlocking(long initialBytes, Supplier<T> work) {
        return runWhenGranted(THREAD_BYTES + initialBytes, work, /* isRestart= */ false);
    }

    private <T> CompletableFuture<T> runWhenGranted(long byteCount, Supplier<T> work, boolean isRestart) {
        return taskQueue
                .requestGrant(
                        owner, Math.min(byteCount, memoryPool.getMaxRequestBytes()), deadlineNanos.get(), isRestart)
                .thenComposeAsync(
                        grant -> {
                            try {
                                return CompletableFuture.completedFuture(new BlockingMeter(grant).runStep(work));
                            } catch (GrantExceededException e) {
                                return runWhenGranted(2 * e.byteCount, work, /* isRestart= */ true);
                            } finally {
                                grant.release();
                            }
                        },
                        environment.getBlockingExecutor());
    }

    private <T> CompletableFuture<T> runFirstTurn(Supplier<T> step) {
        WorkerMeter meter = new WorkerMeter();
        try {
            return CompletableFuture.completedFuture(meter.runStep(step));
        } catch (TurnExceededException e) {
            // The step continues below, after the release of its memory.
        } finally {
            meter.releaseMemory();
        }
        ThreadMeter threadMeter = new ThreadMeter();
        threadMeter.ensureReserved(0);
        return CompletableFuture.supplyAsync(() -> threadMeter.runInOwnTurns(step), environment.getBlockingExecutor());
    }

    public long getRemainingNanos() {
        return deadlineNanos.get() - environment.nanoTime();
    }

    private static final class TurnExceededException extends RuntimeException {
        TurnExceededException() {
            super(null, null, false, false);
        }
    }

    /** A blocking task needs {@code byteCount}, which it would have to wait for. */
    private static final class GrantExceededException extends RuntimeException {
        final long byteCount;

        GrantExceededException(long byteCount) {
            super(null, null, false, false);
            this.byteCount = byteCount;
        }
    }

    private abstract class StepMeter extends WorkMeter {
        private final MemoryPool.Reservation reservation = memoryPool.newFurtherReservation(owner, requestBytes);
        private long reservedBytes;
        private @Nullable RuntimeException abortCause;
        private @Nullable Semaphore heldPermit;

        /** Libraries catch and replace exceptions, so an aborted step fails with its cause however it ends. */
        final <T> T runStep(Supplier<T> step) {
            checkDeadline();
            try {
                T result = runMetered(step);
                if (abortCause != null) {
                    throw abortCause;
                }
                return result;
            } catch (RuntimeException e) {
                throw abortCause == null ? e : abortCause;
            }
        }

        @Override
        protected final long getLimitBytes() {
            return memoryPool.getMaxRequestBytes();
        }

        final RuntimeException abortStep(RuntimeException cause) {
            abortCause = abortCause == null ? cause : abortCause;
            return abortCause;
        }

        final void checkDeadline() {
            if (abortCause != null || getRemainingNanos() <= 0) {
                throw abortStep(new ShedException(QueuedWork.DEADLINE_RESPONSE));
            }
        }

        final void growReservation(long byteCount) {
            if (byteCount > reservedBytes) {
                reservedBytes = byteCount + RESERVATION_STEP_BYTES;
                if (!reservation.tryResize(reservedBytes)) {
                    reservedBytes = 0;
                    throw abortStep(new ShedException(reservation.describeRefusal()));
                }
            }
        }

        /** Returns whether the step has its owner's exclusive permit after waiting at most {@code timeoutNanos}. */
        final boolean tryAcquirePermit(long timeoutNanos) {
            if (heldPermit == null) {
                Semaphore permit = EXCLUSIVE_PERMITS.getUnchecked(new PermitKey(workerQueue, owner));
                heldPermit = Uninterruptibles.tryAcquireUninterruptibly(permit, timeoutNanos, TimeUnit.NANOSECONDS)
                        ? permit
                        : null;
            }
            return heldPermit != null;
        }

        final void releaseMemory() {
            if (heldPermit != null) {
                heldPermit.release();
                heldPermit = null;
            }
            reservation.release();
        }
    }

    /** Meters a step that runs within one turn. */
    private final class WorkerMeter extends StepMeter {
        private final long startNanos = environment.nanoTime();

        @Override
        protected void onCheckpoint() {
            long elapsedNanos = environment.nanoTime() - startNanos;
            if (elapsedNanos > FIRST_TURN_NANOS
                    && (elapsedNanos > UNCONTENDED_FIRST_TURN_NANOS || !workerQueue.hasIdleWorker())) {
                throw abortStep(new TurnExceededException());
            }
        }

        @Override
        protected void ensureReserved(long totalBytes) {
            if (totalBytes > WORKER_BUFFER_BYTES) {
                growReservation(totalBytes);
            }
        }

        @Override
        protected void ensureExclusive() {
            if (!tryAcquirePermit(0)) {
                throw abortStep(new TurnExceededException());
            }
        }

        @Override
        protected void runInTurns(Runnable computation) {
            computation.run();
        }
    }

    /** Meters a step that has its own thread. */
    private class ThreadMeter extends StepMeter {
        /** Completing it lets the worker thread of the current turn continue. It is done between turns. */
        private CompletableFuture<Void> turnEnd = CompletableFuture.completedFuture(null);

        private long turnStartNanos;

        <T> T runInOwnTurns(Supplier<T> step) {
            try {
                awaitNextTurn();
                return runStep(step);
            } finally {
                releaseMemory();
                endTurn();
            }
        }

        @Override
        protected void onCheckpoint() {
            checkDeadline();
            if (!turnEnd.isDone() && environment.nanoTime() - turnStartNanos > getTurnNanos()) {
                awaitNextTurn();
            }
        }

        long getTurnNanos() {
            return TURN_NANOS;
        }

        @Override
        protected void ensureReserved(long totalBytes) {
            growReservation(THREAD_BYTES + totalBytes);
        }

        @Override
        protected void runInTurns(Runnable computation) {
            if (!turnEnd.isDone()) {
                computation.run();
                return;
            }
            try {
                awaitNextTurn();
                computation.run();
            } finally {
                endTurn();
            }
        }

        @Override
        protected void runBetweenTurns(Runnable call) {
            boolean isInTurn = !turnEnd.isDone();
            endTurn();
            call.run();
            if (isInTurn) {
                awaitNextTurn();
            }
        }

        @Override
        protected void ensureExclusive() {
            if (!tryAcquirePermit(0)) {
                endTurn();
                while (!tryAcquirePermit(getRemainingNanos())) {
                    checkDeadline();
                }
                awaitNextTurn();
            }
        }

        private void endTurn() {
            turnEnd.complete(null);
        }

        private void awaitNextTurn() {
            endTurn();
            CountDownLatch start = new CountDownLatch(1);
            CompletableFuture<Void> end = new CompletableFuture<>();
            turnEnd = end;
            CompletableFuture<?> unused = workerQueue.submitTurn(owner, lane, Long.MAX_VALUE, () -> {
                start.countDown();
                return end.join();
            });
            try {
                // A closed environment discards the turn, so the wait needs the deadline too.
                do {
                    checkDeadline();
                } while (!start.await(getRemainingNanos(), TimeUnit.NANOSECONDS));
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw abortStep(new ShedException(QueuedWork.DEADLINE_RESPONSE));
            }
            turnStartNanos = environment.nanoTime();
        }
    }

    /** Meters one run of a blocking task. */
    private final class BlockingMeter extends ThreadMeter {
        private final TaskQueue.Grant grant;
        private long grantedBytes;

        BlockingMeter(TaskQueue.Grant grant) {
            this.grant = grant;
        }

        @Override
        protected void ensureReserved(long totalBytes) {
            long neededBytes = THREAD_BYTES + totalBytes;
            if (neededBytes <= grantedBytes) {
                return;
            }
            if (neededBytes > getLimitBytes()) {
                throw abortStep(new ShedException(memoryPool.describeOversizedTask(neededBytes)));
            }
            long nextBytes = Math.min(getLimitBytes(), neededBytes + RESERVATION_STEP_BYTES);
            if (!grant.tryGrow(nextBytes)) {
                throw abortStep(new GrantExceededException(nextBytes));
            }
            grantedBytes = nextBytes;
        }

        /** On a busy host, the two switches of threads between turns take longer than a short turn. */
        @Override
        long getTurnNanos() {
            return workerQueue.hasIdleWorker() ? UNCONTENDED_TURN_NANOS : TURN_NANOS;
        }

        /** Blocking work takes no permit, because the steps of its own requests would wait for it. */
        @Override
        protected void ensureExclusive() {}
    }
}
