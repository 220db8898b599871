package io.varve.client.internal.flow;

import io.varve.protocol.runtime.Environment;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the bytes of a client's pending calls, and blocks the callers of a burst that exceeds their limit. Thread-safe.
 *
 * <p>A <em>burst</em> begins when the calls fill half of the limit, and ends when they hold less again. A cold or stalled cluster
 * catches up within seconds, so during the first {@code maxBlockTime} of a burst a caller waits for memory. A longer burst is an
 * overload, and its excess fails at once, because waiting would also hold back the calls to nodes that have capacity.
 */
public final class PendingMemory {
    private final Environment environment;
    private final long maxBytes;
    private final long maxBlockNanos;
    private final AtomicLong usedBytes = new AtomicLong();
    private volatile long burstStartNanos;

    /** Changed under the lock. */
    private volatile boolean hasWaiter;

    public PendingMemory(Environment environment, long maxBytes, Duration maxBlockTime) {
        this.environment = environment;
        this.maxBytes = maxBytes;
        this.maxBlockNanos = maxBlockTime.toNanos();
        burstStartNanos = environment.nanoTime();
    }

    long getMaxBytes() {
        return maxBytes;
    }

    long getUsedBytes() {
        return usedBytes.get();
    }

    /** Adds {@code byteCount} and returns true if fewer than {@code limitBytes} are in use. So one call alone always fits. */
    boolean tryReserve(long byteCount, long limitBytes) {
        long previousBytes = usedBytes.getAndUpdate(bytes -> bytes < limitBytes ? bytes + byteCount : bytes);
        if (previousBytes <= maxBytes / 2 && previousBytes + byteCount > maxBytes / 2) {
            burstStartNanos = environment.nanoTime();
        }
        return previousBytes < limitBytes;
    }

    /** Like {@link #tryReserve} with the whole limit, but waits while the burst is short and the thread may block. */
    boolean reserveOrWait(long byteCount) {
        return tryReserve(byteCount, maxBytes) || (environment.mayBlockThread() && waitAndReserve(byteCount));
    }

    void release(long byteCount) {
        usedBytes.addAndGet(-byteCount);
        if (hasWaiter) {
            wakeWaiters();
        }
    }

    private synchronized boolean waitAndReserve(long byteCount) {
        long endNanos = burstStartNanos + maxBlockNanos;
        try {
            while (environment.nanoTime() - endNanos < 0) {
                // Set before the attempt, so that no release in between is missed.
                hasWaiter = true;
                if (tryReserve(byteCount, maxBytes)) {
                    return true;
                }
                TimeUnit.NANOSECONDS.timedWait(this, endNanos - environment.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return false;
    }

    private synchronized void wakeWaiters() {
        hasWaiter = false;
        notifyAll();
    }
}
