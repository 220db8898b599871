package io.varve.protocol.runtime;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs a bounded number of asynchronous tasks at once, in submission order. Thread-safe. */
public final class ConcurrencyLimiter {
    private final int maxRunningCount;
    private final EventLoop eventLoop;

    @GuardedBy("this")
    private final Queue<Runnable> waitingTasks = new ArrayDeque<>();

    @GuardedBy("this")
    private int runningCount;

    /** Tasks that had to wait start on {@code eventLoop}, so that those that end at once do not recurse. */
    public ConcurrencyLimiter(int maxRunningCount, EventLoop eventLoop) {
        this.maxRunningCount = maxRunningCount;
        this.eventLoop = eventLoop;
    }

    public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> task) {
        CompletableFuture<T> result = acquirePermit().thenCompose(ignored -> task.get());
        // A caller that cancels its copy must not release the permit of a running task.
        result.whenComplete((value, error) -> releasePermit());
        return result.copy();
    }

    public synchronized int countWaitingTasks() {
        return waitingTasks.size();
    }

    private synchronized CompletableFuture<Void> acquirePermit() {
        if (runningCount < maxRunningCount) {
            runningCount++;
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> permit = new CompletableFuture<>();
        waitingTasks.add(() -> permit.complete(null));
        return permit;
    }

    private synchronized void releasePermit() {
        if (waitingTasks.isEmpty()) {
            runningCount--;
        } else {
            eventLoop.execute(waitingTasks.remove());
        }
    }
}
