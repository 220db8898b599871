package io.varve.server.rpc;

import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.Response;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Charges the responses that clients have not read to the memory pool, and disconnects stalled readers. Thread-safe. */
public final class UnreadResponses {
    public static final Response SHED_RESPONSE = Failures.newOverloadResponse(
            "The responses that clients have not read fill their share of the node's memory");

    /** Above the high watermark, a connection that has accepted no response for this long is closed. */
    static final long STALL_TIMEOUT_MILLIS = 2000;

    private final MemoryPool pool;
    private final AtomicLong disconnectionCount = new AtomicLong();

    public UnreadResponses(MemoryPool pool) {
        this.pool = pool;
    }

    /** Reserves for a connection that already holds {@code heldBytes}. */
    public boolean tryAddBytes(long byteCount, long heldBytes) {
        return pool.tryAddBytes(Stage.RESPONSES, byteCount, heldBytes);
    }

    /** Charges memory that is already in use, or releases memory if {@code byteCount} is negative. */
    public void addBytes(long byteCount) {
        pool.addBytes(Stage.RESPONSES, byteCount);
    }

    public long getUsedBytes() {
        return pool.getUsedBytes(Stage.RESPONSES);
    }

    long getFreeBytes() {
        return pool.getFreeBytes(Stage.RESPONSES);
    }

    /** One stalled stream alone stays below it, so a single paused worker keeps its connection. */
    boolean isAboveHighWatermark() {
        return getUsedBytes() > getFreeBytes();
    }

    /** Runs {@code disconnector}, which closes a stalled connection, above the high watermark. */
    void disconnectIfNeeded(Runnable disconnector) {
        if (isAboveHighWatermark()) {
            disconnectionCount.incrementAndGet();
            disconnector.run();
        }
    }

    /** Applies {@link #disconnectIfNeeded} after each stall timeout, until the caller cancels the result. */
    public Future<?> startStallTimer(ScheduledExecutorService executor, Runnable disconnector) {
        return executor.scheduleWithFixedDelay(
                () -> disconnectIfNeeded(disconnector),
                STALL_TIMEOUT_MILLIS,
                STALL_TIMEOUT_MILLIS / 8,
                TimeUnit.MILLISECONDS);
    }

    public long getDisconnectionCount() {
        return disconnectionCount.get();
    }
}
