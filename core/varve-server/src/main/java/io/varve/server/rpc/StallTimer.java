package io.varve.server.rpc;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Detects a transfer that holds memory and hardly progresses, as when its sender has lost its network. TCP reports that only after
 * minutes. Confined to the connection's event loop.
 *
 * <p>It counts its own checks in place of elapsed time, so a pause of the node makes no transfer look stalled.
 */
public final class StallTimer {
    private static final long CHECK_INTERVAL_MILLIS = 500;
    private static final int STALL_CHECK_COUNT = 4;

    /** A transfer is stalled unless it moves this much within those checks, so a trickle of bytes cannot keep memory. */
    private static final long MIN_PROGRESS_BYTES = 64 << 10;

    private final ScheduledExecutorService eventLoop;
    private final LongSupplier shortageCounter;
    private final Runnable stallHandler;
    private boolean isRunning;
    private boolean isScheduled;
    private long progressBytes;
    private int checkCount;

    /** The value of {@link #shortageCounter} at the first check without progress. */
    private long initialShortageCount;

    /**
     * Calls {@code stallHandler} at each check of a stalled transfer, if {@code shortageCounter} has changed during the stall. Without
     * a shortage of memory, a paused worker keeps its connection.
     */
    public StallTimer(ScheduledExecutorService eventLoop, LongSupplier shortageCounter, Runnable stallHandler) {
        this.eventLoop = eventLoop;
        this.shortageCounter = shortageCounter;
        this.stallHandler = stallHandler;
    }

    /** Starts the timer unless it is running, and counts {@code byteCount} transferred bytes. */
    public void recordProgress(long byteCount) {
        isRunning = true;
        progressBytes += byteCount;
        if (progressBytes >= MIN_PROGRESS_BYTES) {
            resetProgress();
        }
        scheduleCheck();
    }

    /** Leaves the next check scheduled, so a stream of messages costs at most one timer for each interval. */
    public void stop() {
        isRunning = false;
        resetProgress();
    }

    private void resetProgress() {
        progressBytes = 0;
        checkCount = 0;
    }

    private void scheduleCheck() {
        if (isRunning && !isScheduled) {
            isScheduled = true;
            eventLoop.schedule(this::checkProgress, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void checkProgress() {
        isScheduled = false;
        if (!isRunning) {
            return;
        }
        if (checkCount == 0) {
            initialShortageCount = shortageCounter.getAsLong();
        }
        if (++checkCount > STALL_CHECK_COUNT && shortageCounter.getAsLong() != initialShortageCount) {
            stallHandler.run();
        }
        scheduleCheck();
    }
}
