package io.varve.protocol.runtime;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs a bounded number of asynchronous tasks at once, in submission order. Thread-safe. */
public final class ConcurrencyLimiter {
    private record WaitingTask(int weight, CompletableFuture<Void> permit) {}

    private final int maxRunningCount;
    private final EventLoop eventLoop;

    @GuardedBy("this")
    private final Queue<WaitingTask> waitingTasks = new ArrayDeque<>();

    @GuardedBy("this")
    private int runningCount;

    /** Tasks that had to wait start on {@code eventLoop}, so that those that end at once do not recurse. */
    public ConcurrencyLimiter(int maxRunningCount, EventLoop eventLoop) {
        this.maxRunningCount = maxRunningCount;
        this.eventLoop = eventLoop;
    }

    public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> task) {
        return submit(1, task);
    }

    /** Submits a task that counts as {@code taskCount} tasks. If that exceeds the limit, it runs alone. */
    public <T> CompletableFuture<T> submit(int taskCount, Supplier<CompletableFuture<T>> task) {
        int weight = Math.min(taskCount, maxRunningCount);
        CompletableFuture<T> result = acquirePermit(weight).thenCompose(ignored -> task.get());
        // A caller that cancels its copy must not release the permit of a running task.
        result.whenComplete((value, error) -> releasePermit(weight));
        return result.copy();
    }

    public synchronized int countWaitingTasks() {
        return waitingTasks.size();
    }

    private synchronized CompletableFuture<Void> acquirePermit(int weight) {
        if (waitingTasks.isEmpty() && weight <= maxRunningCount - runningCount) {
            runningCount += weight;
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> permit = new CompletableFuture<>();
        waitingTasks.add(new WaitingTask(weight, permit));
        return permit;
    }

    private synchronized void releasePermit(int weight) {
        runningCount -= weight;
        while (!waitingTasks.isEmpty() && waitingTasks.element().weight() <= maxRunningCount - runningCount) {
            WaitingTask next = waitingTasks.remove();
            runningCount += next.weight();
            eventLoop.execute(() -> next.permit().complete(null));
        }
    }
}
