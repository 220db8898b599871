package io.varve.server.rpc;

import io.varve.protocol.Failures;
import io.varve.protocol.v1.Response;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory of the responses that a listener's clients have not read, over all connections. Thread-safe. */
public final class ResponseBudget {
    /** While memory is scarce, a connection that has accepted no response for this long is closed. */
    static final long STALL_TIMEOUT_MILLIS = 2000;

    /** An eighth of the budget is reserved for holders of at most this size. */
    private static final long SMALL_HOLDER_BYTES = 1 << 20;

    private final long maxBytes;
    private final Response refusal;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong disconnectionCount = new AtomicLong();

    public ResponseBudget(long maxBytes) {
        this.maxBytes = maxBytes;
        refusal = Failures.newOverloadResponse(
                "The responses that clients have not read are near the limit of " + maxBytes + " bytes");
    }

    /** Succeeds if more than the caller's {@code heldBytes} remains free. One response alone always fits. */
    public boolean tryAcquireBytes(long byteCount, long heldBytes) {
        long newHeldBytes = heldBytes + byteCount;
        long minFreeBytes = newHeldBytes <= SMALL_HOLDER_BYTES ? 0 : heldBytes + maxBytes / 8;
        long previousBytes = usedBytes.getAndAdd(byteCount);
        if (previousBytes > 0 && maxBytes - previousBytes - byteCount < minFreeBytes) {
            addBytes(-byteCount);
            return false;
        }
        return true;
    }

    /** Charges memory that is already in use, or releases memory if {@code byteCount} is negative. */
    public void addBytes(long byteCount) {
        if (byteCount != 0) {
            usedBytes.addAndGet(byteCount);
        }
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    long getFreeBytes() {
        return maxBytes - usedBytes.get();
    }

    /** One stream alone stays below this threshold, so a single paused worker keeps its connection. */
    boolean isScarce() {
        return usedBytes.get() > maxBytes / 2;
    }

    /** Runs {@code disconnector}, which closes a stalled connection, if memory is scarce. */
    void disconnectIfScarce(Runnable disconnector) {
        if (isScarce()) {
            disconnectionCount.incrementAndGet();
            disconnector.run();
        }
    }

    /** Applies {@link #disconnectIfScarce} after each stall timeout, until the caller cancels the result. */
    public Future<?> startStallTimer(ScheduledExecutorService executor, Runnable disconnector) {
        return executor.scheduleWithFixedDelay(
                () -> disconnectIfScarce(disconnector),
                STALL_TIMEOUT_MILLIS,
                STALL_TIMEOUT_MILLIS / 8,
                TimeUnit.MILLISECONDS);
    }

    public long getDisconnectionCount() {
        return disconnectionCount.get();
    }

    public Response getRefusal() {
        return refusal;
    }
}
