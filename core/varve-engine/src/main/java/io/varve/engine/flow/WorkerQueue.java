package io.varve.engine.flow;

import io.varve.protocol.runtime.Environment;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the work of tenants that is too long for an event loop or a network thread, such as parsing and compression, on
 * the background threads. Checkpoints use those threads directly, and so wait for one turn at most. Thread-safe.
 */
public final class WorkerQueue {
    private final AdmissionQueue queue;
    private final OwnerLimit limit;
    private final int concurrency;
    private final CpuMeter cpuMeter = new CpuMeter();

    public WorkerQueue(Environment environment) {
        // The other half of the processors remains for event loops, network threads and checkpoints.
        int threadCount = environment.getBackgroundThreadCount();
        concurrency = Math.min(threadCount, Math.max(2, threadCount / 2));
        // A turn cannot always be short, so one thread remains for the other owners.
        limit = new OwnerLimit(() -> Math.max(1, concurrency - 1));
        queue = new AdmissionQueue(environment, environment.getBackgroundExecutor(), concurrency);
    }

    public CpuMeter getCpuMeter() {
        return cpuMeter;
    }

    boolean hasIdleWorker() {
        return limit.countRunningTurns() < concurrency;
    }

    Environment getEnvironment() {
        return queue.getEnvironment();
    }

    /** See {@link AdmissionQueue#findShedResponse}. */
    public @Nullable Response findShedResponse(String owner, QueuedWork.Lane lane) {
        return queue.findShedResponse(owner, lane);
    }

    /** Runs {@code turn}, or fails with {@link ShedException} if it has not started within {@code timeoutNanos}. */
    public <T> CompletableFuture<T> submitTurn(
            String owner, QueuedWork.Lane lane, long timeoutNanos, Supplier<T> turn) {
        return submitTurn(owner, lane, timeoutNanos, () -> null, 0, turn);
    }

    /** Like {@link #submitTurn}, for a turn that starts a write of {@code byteCount} once {@code window} and {@code writeLimit} have room. */
    public <T> CompletableFuture<T> submitWrite(
            String owner,
            long timeoutNanos,
            WriteWindow window,
            OwnerLimit writeLimit,
            long byteCount,
            Supplier<CompletableFuture<T>> turn) {
        Supplier<@Nullable CompletableFuture<?>> blockerFinder = () -> {
            CompletableFuture<?> blocker = window.findBlocker();
            return blocker == null ? writeLimit.findBlocker(owner) : blocker;
        };
        return submitTurn(owner, QueuedWork.Lane.BULK, timeoutNanos, blockerFinder, byteCount, () -> {
                    CompletableFuture<T> write = turn.get();
                    window.addWrite(byteCount, write);
                    writeLimit.addWrite(owner, write);
                    return write;
                })
                .thenCompose(Function.identity());
    }

    private <T> CompletableFuture<T> submitTurn(
            String owner,
            QueuedWork.Lane lane,
            long timeoutNanos,
            Supplier<@Nullable CompletableFuture<?>> blockerFinder,
            long byteCount,
            Supplier<T> turn) {
        CompletableFuture<T> result = new CompletableFuture<>();
        QueuedWork work = new QueuedWork(queue, owner, timeoutNanos) {
            @Override
            protected Lane getLane() {
                return lane;
            }

            @Override
            protected @Nullable CompletableFuture<?> findBlocker() {
                CompletableFuture<?> blocker = blockerFinder.get();
                return blocker == null ? limit.findBlocker(owner) : blocker;
            }

            @Override
            protected void recordTurn(long elapsedNanos) {
                cpuMeter.recordTime(owner, elapsedNanos);
            }

            @Override
            protected void onDeadlineExceeded() {
                result.completeExceptionally(new ShedException(DEADLINE_RESPONSE));
            }
        };
        return result.completeAsync(
                () -> {
                    work.chargeBytes(byteCount);
                    return turn.get();
                },
                task -> work.execute(() -> runWithinLimit(work, task)));
    }

    /** Two threads can both find no blocker before either starts its turn. The loser waits again. */
    private void runWithinLimit(QueuedWork work, Runnable turn) {
        if (!limit.tryStartTurn(work.getOwner())) {
            work.execute(() -> runWithinLimit(work, turn));
            return;
        }
        try {
            turn.run();
        } finally {
            limit.endTurn(work.getOwner());
        }
    }
}
