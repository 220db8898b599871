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
    /** With this many calls waiting for the store, an interval collects several messages. */
    private static final int BUSY_CALL_COUNT = 256;

    private static final long INTERVAL_MICROS = 1000;

    private final ScheduledExecutorService eventLoop;
    private final Runnable writer;
    private final IntSupplier pendingCallCount;
    private final AtomicBoolean isRequested = new AtomicBoolean();
    private final AtomicBoolean isScheduled = new AtomicBoolean();

    /** Both {@code writer} and {@code pendingCallCount} are called on {@code eventLoop}. */
    public FlushScheduler(ScheduledExecutorService eventLoop, Runnable writer, IntSupplier pendingCallCount) {
        this.eventLoop = eventLoop;
        this.writer = writer;
        this.pendingCallCount = pendingCallCount;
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
        if (wasRequested && pendingCallCount.getAsInt() >= BUSY_CALL_COUNT) {
            eventLoop.schedule(this::flushIfRequested, INTERVAL_MICROS, TimeUnit.MICROSECONDS);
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
