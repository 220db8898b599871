package io.varve.client;

import java.util.concurrent.TimeUnit;

/**
 * Limits the block bytes that a client re-sends without effect to a tenth of its acknowledged bytes, so that re-sends
 * cannot keep a link saturated. A re-send that ends its call is repaid twice, so a backlog that only re-sends can complete
 * drains at a rate that doubles with each round trip. Thread-safe.
 */
final class ResendBudget {
    private static final long INITIAL_BYTES = 1 << 20;
    private static final long MAX_BYTES = 64 << 20;
    private static final int ACKNOWLEDGED_BYTES_PER_RESENT_BYTE = 10;
    /** A smaller request costs a node as much. */
    private static final long MIN_CHARGE_BYTES = 1 << 10;

    /** An empty budget still permits one re-send in each interval, whose success refills it. */
    private static final long TRIAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private volatile long availableBytes = INITIAL_BYTES;
    private long lastResendNanos;

    synchronized boolean tryAcquire(long byteCount, long nowNanos) {
        long charge = Math.max(MIN_CHARGE_BYTES, byteCount);
        if (availableBytes < Math.min(charge, INITIAL_BYTES) && nowNanos - lastResendNanos < TRIAL_INTERVAL_NANOS) {
            return false;
        }
        availableBytes = Math.max(0, availableBytes - charge);
        lastResendNanos = nowNanos;
        return true;
    }

    /** Records the attempt that ended a call with {@code byteCount} block bytes. */
    void recordSuccess(long byteCount, boolean wasCharged) {
        if (wasCharged) {
            addBytes(2 * Math.max(MIN_CHARGE_BYTES, byteCount));
        } else if (availableBytes < INITIAL_BYTES) {
            addBytes(Math.min(INITIAL_BYTES, byteCount) / ACKNOWLEDGED_BYTES_PER_RESENT_BYTE);
        }
    }

    private synchronized void addBytes(long byteCount) {
        availableBytes = Math.min(MAX_BYTES, availableBytes + byteCount);
    }
}
