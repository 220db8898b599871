package io.varve.client.internal.flow;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The clock and the timers of a client. A tick visits only the timers that are new or due, and setting a timer takes no
 * lock and wakes no thread while others are pending. Thread-safe.
 *
 * <p>The clock advances only while there are timers and the process runs. A pause of the client therefore neither
 * expires a call nor makes a node look unresponsive.
 */
public final class DeadlineQueue {
    public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    public static final String CLOSED_REASON = "The client is closed";

    /** A longer interval between ticks is a pause of the process. */
    private static final long MAX_STEP_NANOS = 5 * TICK_NANOS;

    private static final int MIN_PURGE_INTERVAL = 1 << 16;

    private static final class Timer implements Cancellable {
        final long dueTick;
        volatile @Nullable Waiter waiter;

        Timer(long dueTick, Waiter waiter) {
            this.dueTick = dueTick;
            this.waiter = waiter;
        }

        @Override
        public void cancel() {
            waiter = null;
        }
    }

    private final Environment environment;
    private final EventLoop eventLoop;
    private final long originNanos;
    private final Queue<Timer> newTimers = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isTicking = new AtomicBoolean();
    private final AtomicLong clockNanos = new AtomicLong();
    private volatile boolean isClosed;

    @GuardedBy("this")
    private final NavigableMap<Long, Queue<Timer>> timersByTick = new TreeMap<>();

    @GuardedBy("this")
    private int addsUntilPurge;

    public DeadlineQueue(Environment environment) {
        this.environment = environment;
        eventLoop = environment.newEventLoop();
        originNanos = environment.nanoTime();
    }

    /** Returns the time of the last tick. */
    public long getTimeNanos() {
        return clockNanos.get();
    }

    /** Returns the age of this queue, which also includes pauses and idle time. */
    public long getAgeNanos() {
        return environment.nanoTime() - originNanos;
    }

    /** Wakes {@code waiter} at {@code dueNanos}. If {@link #isClosed} is true afterwards, the caller must abort it. */
    public Cancellable setTimer(long dueNanos, Waiter waiter) {
        // A timer that is already due waits for the next tick, or a waiter could keep this one from ending.
        Timer timer = new Timer(Math.max(dueNanos - 1, getTimeNanos()) / TICK_NANOS + 1, waiter);
        if (!isClosed) {
            newTimers.add(timer);
            if (!isTicking.get()) {
                scheduleTick(environment.nanoTime());
            }
        }
        return timer;
    }

    /** Wakes {@code waiter} without waiting for a tick. The caller may hold a lock. */
    public void wakeSoon(Waiter waiter) {
        eventLoop.execute(waiter::wakeUp);
    }

    public boolean isClosed() {
        return isClosed;
    }

    /** Aborts the waiter of every timer. */
    public void close() {
        isClosed = true;
        sortNewTimers();
        for (Waiter waiter = pollWaiter(Long.MAX_VALUE); waiter != null; waiter = pollWaiter(Long.MAX_VALUE)) {
            waiter.abort(CLOSED_REASON);
        }
    }

    private void scheduleTick(long previousNanos) {
        if (isTicking.compareAndSet(false, true)) {
            eventLoop.schedule(TICK_NANOS, () -> runTick(previousNanos));
        }
    }

    private void runTick(long previousNanos) {
        long startNanos = environment.nanoTime();
        long tick = clockNanos.addAndGet(Math.min(startNanos - previousNanos, MAX_STEP_NANOS)) / TICK_NANOS;
        try {
            sortNewTimers();
            for (Waiter waiter = pollWaiter(tick); waiter != null; waiter = pollWaiter(tick)) {
                waiter.wakeUp();
            }
        } finally {
            isTicking.set(false);
            if (hasTimers()) {
                scheduleTick(startNanos);
            }
        }
    }

    private synchronized void sortNewTimers() {
        for (Timer timer = newTimers.poll(); timer != null; timer = newTimers.poll()) {
            if (timer.waiter != null) {
                timersByTick
                        .computeIfAbsent(timer.dueTick, ignored -> new ArrayDeque<>())
                        .add(timer);
                addsUntilPurge--;
            }
        }
        if (addsUntilPurge < 0) {
            // Cancelled timers would otherwise use memory until they are due. The cost is constant for each added
            // timer.
            timersByTick.values().forEach(timers -> timers.removeIf(timer -> timer.waiter == null));
            addsUntilPurge = MIN_PURGE_INTERVAL
                    + timersByTick.values().stream().mapToInt(Queue::size).sum();
        }
    }

    /** Removes the earliest timer if it is due by {@code tick}, and the cancelled timers before it. */
    private synchronized @Nullable Waiter pollWaiter(long tick) {
        while (!timersByTick.isEmpty()) {
            Queue<Timer> timers = timersByTick.firstEntry().getValue();
            for (Timer timer = timers.peek(); timer != null; timer = timers.peek()) {
                Waiter waiter = timer.waiter;
                if (waiter != null && timer.dueTick > tick) {
                    return null;
                }
                timers.remove();
                if (waiter != null) {
                    return waiter;
                }
            }
            timersByTick.pollFirstEntry();
        }
        return null;
    }

    private synchronized boolean hasTimers() {
        return !timersByTick.isEmpty() || !newTimers.isEmpty();
    }
}
