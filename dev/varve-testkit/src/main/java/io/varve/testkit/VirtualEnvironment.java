package io.varve.testkit;

import static com.google.common.base.Preconditions.checkState;

import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Runs all tasks on the calling thread in virtual time, so that a run depends only on its seed. Not thread-safe. */
public final class VirtualEnvironment implements Environment, EventLoop {
    private static final long START_TIME_MILLIS =
            Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

    private final NavigableMap<TaskKey, Runnable> tasks = new TreeMap<>();
    private final RandomGenerator random;
    private long nowNanos;
    private long nextSequence;

    public VirtualEnvironment(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Runs every task that is due within {@code duration}, and advances the clock by it. */
    public void runFor(Duration duration) {
        runUntil(() -> false, duration);
    }

    /** Runs tasks until {@code condition} holds or {@code timeout} has passed, and returns whether it holds. */
    public boolean runUntil(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (tasks.isEmpty() || tasks.firstKey().dueNanos() > deadlineNanos) {
                nowNanos = deadlineNanos;
                return false;
            }
            Map.Entry<TaskKey, Runnable> task = tasks.pollFirstEntry();
            nowNanos = task.getKey().dueNanos();
            task.getValue().run();
        }
        return true;
    }

    /** Runs tasks until {@code future} is complete and joins it. Fails after ten virtual minutes. */
    public <T> T await(CompletableFuture<T> future) {
        checkState(runUntil(future::isDone, Duration.ofMinutes(10)), "Future incomplete after 10 virtual minutes");
        return future.join();
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        TaskKey key = new TaskKey(nowNanos + Math.max(0, delayNanos), nextSequence++);
        tasks.put(key, task);
        return () -> tasks.remove(key);
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public long currentTimeMillis() {
        return START_TIME_MILLIS + TimeUnit.NANOSECONDS.toMillis(nowNanos);
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public EventLoop newEventLoop() {
        return this;
    }

    @Override
    public Executor getBackgroundExecutor() {
        return this;
    }

    private record TaskKey(long dueNanos, long sequence) implements Comparable<TaskKey> {
        @Override
        public int compareTo(TaskKey other) {
            return dueNanos == other.dueNanos
                    ? Long.compare(sequence, other.sequence)
                    : Long.compare(dueNanos, other.dueNanos);
        }
    }
}
