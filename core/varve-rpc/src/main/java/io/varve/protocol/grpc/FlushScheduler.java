package io.varve.protocol.grpc;

import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;

/**
 * Decides when one end of an Exchange stream writes its queued messages. A quiet stream writes at once. A busy one
 * writes at intervals, because a socket write and its two thread wake-ups cost more than a commit
 * (journal/threading.md).
 */
public final class FlushScheduler {
    /** With this many calls waiting for the store, a millisecond collects several messages. */
    private static final int CALLS_PER_INTERVAL_MILLI = 256;

    private static final int MAX_INTERVAL_MILLIS = 3;

    private final ScheduledExecutorService eventLoop;
    private final Runnable writer;
    private final IntSupplier intervalMillis;
    private final AtomicBoolean isRequested = new AtomicBoolean();
    private final AtomicBoolean isScheduled = new AtomicBoolean();

    /** {@code intervalMillis} gives the minimum time until the next write. It and {@code writer} run on {@code eventLoop}. */
    public FlushScheduler(ScheduledExecutorService eventLoop, Runnable writer, IntSupplier intervalMillis) {
        this.eventLoop = eventLoop;
        this.writer = writer;
        this.intervalMillis = intervalMillis;
    }

    /** Returns the interval for a stream with {@code pendingCallCount} unanswered calls. */
    public static int computeIntervalMillis(int pendingCallCount) {
        return Math.min(MAX_INTERVAL_MILLIS, pendingCallCount / CALLS_PER_INTERVAL_MILLI);
    }

    /** Ensures that the writer runs after this call, or returns false if the event loop has shut down. Thread-safe. */
    public boolean requestFlush() {
        if (!isRequested.get() && isRequested.compareAndSet(false, true)) {
            scheduleIfIdle();
        }
        return !eventLoop.isShutdown();
    }

    private void scheduleIfIdle() {
        if (isScheduled.compareAndSet(false, true)) {
            try {
                eventLoop.execute(this::flushIfRequested);
            } catch (RejectedExecutionException e) {
                isScheduled.set(false);
            }
        }
    }

    private void flushIfRequested() {
        boolean wasRequested = isRequested.getAndSet(false);
        int delayMillis = wasRequested ? intervalMillis.getAsInt() : 0;
        if (delayMillis > 0) {
            eventLoop.schedule(this::flushIfRequested, delayMillis, TimeUnit.MILLISECONDS);
        } else {
            isScheduled.set(false);
            if (isRequested.get()) {
                scheduleIfIdle();
            }
        }
        if (wasRequested) {
            writer.run();
        }
    }
}
