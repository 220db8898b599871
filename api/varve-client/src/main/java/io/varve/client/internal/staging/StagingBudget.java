package io.varve.client.internal.staging;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory of the batches that all transactions of a client have in flight, and counts those that succeed. Thread-safe. */
public final class StagingBudget {
    private record Waiter(long byteCount, CompletableFuture<Void> grant) {}

    /** At a quarter of a second for each batch, this sustains 1 GB/s. */
    private static final long MAX_USEFUL_BYTES = 256 << 20;

    private final long maxBytes;
    private final AtomicLong successCount = new AtomicLong();

    @GuardedBy("this")
    private final Queue<Waiter> waiters = new ArrayDeque<>();

    @GuardedBy("this")
    private long usedBytes;

    public StagingBudget(long maxBytes) {
        this.maxBytes = Math.min(maxBytes, MAX_USEFUL_BYTES);
    }

    /** Reserves {@code byteCount} bytes, in order of arrival. One batch alone always fits. */
    public synchronized CompletableFuture<Void> acquireBytes(long byteCount) {
        if (waiters.isEmpty() && tryReserve(byteCount)) {
            return CompletableFuture.completedFuture(null);
        }
        Waiter waiter = new Waiter(byteCount, new CompletableFuture<>());
        waiters.add(waiter);
        return waiter.grant();
    }

    public void releaseBytes(long byteCount) {
        List<Waiter> granted = new ArrayList<>();
        synchronized (this) {
            usedBytes -= byteCount;
            while (!waiters.isEmpty() && tryReserve(waiters.element().byteCount())) {
                granted.add(waiters.remove());
            }
        }
        granted.forEach(waiter -> waiter.grant().complete(null));
    }

    public void recordSuccess() {
        successCount.incrementAndGet();
    }

    public long getSuccessCount() {
        return successCount.get();
    }

    @GuardedBy("this")
    private boolean tryReserve(long byteCount) {
        boolean fits = usedBytes == 0 || usedBytes + byteCount <= maxBytes;
        usedBytes += fits ? byteCount : 0;
        return fits;
    }
}
