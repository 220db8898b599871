package io.varve.engine.flow;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Grants the memory of {@link Stage#TABLE_WORK} to blocking tasks, in round robin between owners (journal/task-memory.md). Thread-safe.
 *
 * <p>Invariant: only a task without a {@link Grant} waits, and a task with one needs no other stage for its reads. So each grant ends
 * within its task's deadline, and the first waiter then runs.
 */
public final class TaskQueue {
    /** Neither a deadline nor a release in another stage notifies the queue. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record Waiter(long byteCount, long deadlineNanos, CompletableFuture<Grant> grant) {}

    private final MemoryPool pool;
    private final Environment environment;
    private final Supplier<EventLoop> eventLoop;

    // Guarded by this, as are the fields of the grants.
    private final Map<String, Deque<Waiter>> waitersByOwner = new LinkedHashMap<>();
    private final Multiset<String> runningOwners = HashMultiset.create();
    private boolean isPollScheduled;

    TaskQueue(MemoryPool pool, Environment environment) {
        this.pool = pool;
        this.environment = environment;
        eventLoop = Suppliers.memoize(environment::newEventLoop);
    }

    /**
     * Returns a future that fails with {@link ShedException} at {@code deadlineNanos}. With {@code isRestart}, the task precedes the other
     * waiters of {@code owner}.
     */
    CompletableFuture<Grant> requestGrant(String owner, long byteCount, long deadlineNanos, boolean isRestart) {
        Waiter waiter = new Waiter(byteCount, deadlineNanos, new CompletableFuture<>());
        synchronized (this) {
            Deque<Waiter> waiters = waitersByOwner.computeIfAbsent(owner, key -> new ArrayDeque<>());
            if (isRestart) {
                waiters.addFirst(waiter);
            } else {
                waiters.addLast(waiter);
            }
        }
        grantWaiters();
        return waiter.grant();
    }

    private void grantWaiters() {
        List<Runnable> completions = new ArrayList<>();
        synchronized (this) {
            while (tryGrantNextWaiter(completions)) {}
            if (!waitersByOwner.isEmpty() && !isPollScheduled) {
                isPollScheduled = true;
                eventLoop.get().schedule(POLL_INTERVAL_NANOS, this::pollWaiters);
            }
        }
        completions.forEach(Runnable::run);
    }

    /** An owner's further tasks start only while half of the stage stays free, for other owners and for the growth of running tasks. */
    private boolean tryGrantNextWaiter(List<Runnable> completions) {
        for (Map.Entry<String, Deque<Waiter>> entry : waitersByOwner.entrySet()) {
            long byteCount = entry.getValue().element().byteCount();
            boolean isFurtherTask = runningOwners.contains(entry.getKey());
            if (tryAddBytes(0, byteCount, isFurtherTask ? pool.getUsedBytes(Stage.TABLE_WORK) + byteCount : 0)) {
                completions.add(grantFirstWaiter(entry.getKey(), entry.getValue()));
                return true;
            }
            if (!isFurtherTask) {
                // Smaller tasks that passed this one could starve it.
                return false;
            }
        }
        return false;
    }

    /** Moves {@code owner} to the end of the order, and returns what notifies the waiter. */
    private Runnable grantFirstWaiter(String owner, Deque<Waiter> waiters) {
        Waiter waiter = waiters.remove();
        waitersByOwner.remove(owner);
        if (!waiters.isEmpty()) {
            waitersByOwner.put(owner, waiters);
        }
        runningOwners.add(owner);
        return () -> waiter.grant().complete(new Grant(owner, waiter.byteCount()));
    }

    private boolean tryAddBytes(long heldBytes, long addedBytes, long minFreeBytes) {
        boolean isAlone = pool.getUsedBytes(Stage.TABLE_WORK) == heldBytes;
        boolean fits = pool.getFreeBytes(Stage.TABLE_WORK) - addedBytes >= minFreeBytes
                || (isAlone && fitsUnusedBytes(heldBytes + addedBytes));
        pool.addBytes(Stage.TABLE_WORK, fits ? addedBytes : 0);
        return fits;
    }

    /** The largest task needs all that the stages share, so a single task may also use what they are guaranteed and do not use. */
    private boolean fitsUnusedBytes(long taskBytes) {
        long otherBytes = Stream.of(Stage.values())
                .filter(stage -> stage != Stage.TABLE_WORK)
                .mapToLong(pool::getUsedBytes)
                .sum();
        return otherBytes + taskBytes <= 2 * pool.getMaxRequestBytes();
    }

    private void pollWaiters() {
        List<Waiter> expired = new ArrayList<>();
        synchronized (this) {
            isPollScheduled = false;
            long nowNanos = environment.nanoTime();
            waitersByOwner
                    .values()
                    .forEach(waiters ->
                            waiters.removeIf(waiter -> nowNanos - waiter.deadlineNanos() >= 0 && expired.add(waiter)));
            waitersByOwner.values().removeIf(Deque::isEmpty);
        }
        expired.forEach(
                waiter -> waiter.grant().completeExceptionally(new ShedException(QueuedWork.DEADLINE_RESPONSE)));
        grantWaiters();
    }

    /** The memory of one running task. */
    final class Grant {
        private final String owner;
        private long grantedBytes;

        private Grant(String owner, long grantedBytes) {
            this.owner = owner;
            this.grantedBytes = grantedBytes;
        }

        /** Raises the grant to {@code totalBytes}, unless the caller would have to wait for that. */
        boolean tryGrow(long totalBytes) {
            synchronized (TaskQueue.this) {
                if (totalBytes > grantedBytes && tryAddBytes(grantedBytes, totalBytes - grantedBytes, 0)) {
                    grantedBytes = totalBytes;
                }
                return totalBytes <= grantedBytes;
            }
        }

        void release() {
            synchronized (TaskQueue.this) {
                pool.addBytes(Stage.TABLE_WORK, -grantedBytes);
                runningOwners.remove(owner);
            }
            grantWaiters();
        }
    }
}
