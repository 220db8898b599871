package io.varve.protocol.runtime;

import static java.util.Objects.requireNonNull;

import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An event loop on its own daemon thread, which starts on first use. Submitting a task takes no lock, and the loop's own
 * timers involve no other thread.
 */
final class ThreadEventLoop implements EventLoop {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadEventLoop.class);
    /** Bounds how long a backlog of tasks delays a due timer. */
    private static final int TASKS_PER_TIMER_CHECK = 32;

    private static final long MAX_DELAY_NANOS = Long.MAX_VALUE / 2;

    private final Thread thread;
    private final long originNanos = System.nanoTime();
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isStarted = new AtomicBoolean();
    private final AtomicBoolean isParked = new AtomicBoolean();
    private volatile boolean isClosed;

    // Confined to the thread.
    private final NavigableSet<Timer> timers = new TreeSet<>();
    private long nextTimerSequence;

    ThreadEventLoop(String name) {
        thread = new Thread(this::runLoop, name);
        thread.setDaemon(true);
    }

    @Override
    public void execute(Runnable task) {
        if (isClosed) {
            return;
        }
        tasks.add(task);
        if (isParked.get() && isParked.compareAndSet(true, false)) {
            LockSupport.unpark(thread);
        } else if (!isStarted.get() && isStarted.compareAndSet(false, true)) {
            thread.start();
        }
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        Timer timer = new Timer(getElapsedNanos() + Math.min(delayNanos, MAX_DELAY_NANOS), task);
        if (delayNanos <= 0) {
            execute(timer::runUnlessCancelled);
        } else {
            runOnThread(timer::register);
        }
        return timer;
    }

    /** Discards the tasks that have not started. */
    void close() {
        isClosed = true;
        LockSupport.unpark(thread);
    }

    /** Runs {@code task}, and logs its failure so that the thread survives. */
    static void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            LOGGER.error("Task failed", e);
        }
    }

    private void runOnThread(Runnable action) {
        if (Thread.currentThread() == thread) {
            action.run();
        } else {
            execute(action);
        }
    }

    private void runLoop() {
        while (!isClosed) {
            for (int count = 0; count < TASKS_PER_TIMER_CHECK && !isClosed && !tasks.isEmpty(); count++) {
                runTask(tasks.remove());
            }
            long nowNanos = getElapsedNanos();
            while (!isClosed && !timers.isEmpty() && timers.first().dueNanos <= nowNanos) {
                runTask(requireNonNull(timers.pollFirst())::runUnlessCancelled);
            }
            if (tasks.isEmpty()) {
                parkUntilDue();
            }
        }
    }

    private void parkUntilDue() {
        isParked.set(true);
        // An interrupt status that a task left behind would end every later park at once.
        if (tasks.isEmpty() && !isClosed && !Thread.interrupted()) {
            if (timers.isEmpty()) {
                LockSupport.park(this);
            } else {
                LockSupport.parkNanos(this, timers.first().dueNanos - getElapsedNanos());
            }
        }
        isParked.set(false);
    }

    private long getElapsedNanos() {
        return System.nanoTime() - originNanos;
    }

    private final class Timer implements Cancellable, Comparable<Timer> {
        final long dueNanos;
        private volatile @Nullable Runnable task;
        /** Orders timers with equal due times. It is zero until the timer is registered. */
        private long sequence;

        Timer(long dueNanos, Runnable task) {
            this.dueNanos = dueNanos;
            this.task = task;
        }

        void register() {
            if (task != null) {
                sequence = ++nextTimerSequence;
                timers.add(this);
            }
        }

        void runUnlessCancelled() {
            Runnable current = task;
            task = null;
            if (current != null) {
                current.run();
            }
        }

        @Override
        public void cancel() {
            if (task != null) {
                task = null;
                runOnThread(() -> timers.remove(this));
            }
        }

        @Override
        public int compareTo(Timer other) {
            return dueNanos == other.dueNanos
                    ? Long.compare(sequence, other.sequence)
                    : Long.compare(dueNanos, other.dueNanos);
        }
    }
}
