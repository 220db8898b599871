package io.varve.client;

import com.google.common.collect.Iterators;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Drives every timeout and re-send from one periodic task, so that a request needs no timer.
 *
 * <p>Its clock advances only while there are tasks and the process runs. A pause of the client therefore neither
 * expires a call nor makes a node look silent.
 */
final class Poller {
    /** Pending work with a deadline. */
    interface Task {
        /** Does what is due at {@code nowNanos}, and returns whether it needs further polls. */
        boolean poll(long nowNanos);

        void abort(String reason);
    }

    static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_STEP_NANOS = 5 * INTERVAL_NANOS;

    /** Visiting this many tasks at every interval costs a tenth of a client's CPU time (journal/commit-cpu.md). */
    private static final int BUSY_TASK_COUNT = 1024;

    /** Without this limit, scans of a backlog take the CPU time that would drain it. */
    private static final long MIN_SCAN_INTERVAL_NANOS_PER_TASK = 2000;

    private static final long BUSY_SCAN_INTERVAL_NANOS = 5 * INTERVAL_NANOS;
    private static final long FREQUENT_SCAN_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final String CLOSED_REASON = "The client is closed";

    private final Environment environment;
    private final EventLoop eventLoop;
    private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isScheduled = new AtomicBoolean();
    private final AtomicLong clockNanos = new AtomicLong();
    private volatile boolean isClosed;
    private volatile long frequentScanEndNanos;

    // Confined to the event loop.
    private long lastScanNanos;
    private int remainingTaskCount;

    Poller(Environment environment) {
        this.environment = environment;
        eventLoop = environment.newEventLoop();
    }

    long getTimeNanos() {
        return clockNanos.get();
    }

    /** Polls {@code task} until it is done, or aborts it at once if the poller is closed. */
    void addTask(Task task) {
        tasks.add(task);
        if (isClosed) {
            tasks.remove(task);
            task.abort(CLOSED_REASON);
        } else if (!isScheduled.get()) {
            schedulePoll(environment.nanoTime());
        }
    }

    /** Polls many tasks as often as possible for a second, because some may need a re-send. */
    void requestFrequentScans() {
        frequentScanEndNanos = getTimeNanos() + FREQUENT_SCAN_NANOS;
    }

    /** Returns the number of tasks, or {@code limit} if there are more. */
    int countTasks(int limit) {
        return Iterators.advance(tasks.iterator(), limit);
    }

    boolean isClosed() {
        return isClosed;
    }

    void close() {
        isClosed = true;
        tasks.forEach(task -> task.abort(CLOSED_REASON));
        tasks.clear();
    }

    private void schedulePoll(long previousPollNanos) {
        if (isScheduled.compareAndSet(false, true)) {
            eventLoop.schedule(INTERVAL_NANOS, () -> pollTasks(previousPollNanos));
        }
    }

    private long computeScanIntervalNanos(long nowNanos) {
        if (remainingTaskCount < BUSY_TASK_COUNT) {
            return 0;
        }
        return Math.max(
                remainingTaskCount * MIN_SCAN_INTERVAL_NANOS_PER_TASK,
                nowNanos < frequentScanEndNanos ? 0 : BUSY_SCAN_INTERVAL_NANOS);
    }

    private void scanTasks(long nowNanos) {
        lastScanNanos = nowNanos;
        int[] remainingCount = {0};
        tasks.removeIf(task -> {
            boolean isPending = task.poll(nowNanos);
            remainingCount[0] += isPending ? 1 : 0;
            return !isPending;
        });
        remainingTaskCount = remainingCount[0];
    }

    private void pollTasks(long previousPollNanos) {
        long pollNanos = environment.nanoTime();
        long nowNanos = clockNanos.addAndGet(Math.min(pollNanos - previousPollNanos, MAX_STEP_NANOS));
        try {
            if (nowNanos - lastScanNanos >= computeScanIntervalNanos(nowNanos)) {
                scanTasks(nowNanos);
            }
        } finally {
            isScheduled.set(false);
            if (!tasks.isEmpty()) {
                schedulePoll(pollNanos);
            }
        }
    }
}
