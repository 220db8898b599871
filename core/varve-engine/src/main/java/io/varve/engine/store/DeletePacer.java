package io.varve.engine.store;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Spreads the deletes of a process over time. S3 counts each key of a bulk delete as a write, so an unpaced sweep would
 * use up the quota that commits need. Each write permits one more deletion, so reclamation keeps up at any rate. Thread-safe.
 */
final class DeletePacer {
    static final int MAX_BATCH_KEYS = 100;
    private static final long NANOS_PER_KEY = TimeUnit.SECONDS.toNanos(1) / 500;

    private final AtomicLong nextFreeNanos;

    DeletePacer(long nowNanos) {
        nextFreeNanos = new AtomicLong(nowNanos);
    }

    /** Returns the delay before {@code keyCount} keys may be deleted. A single key, such as a node record, never waits. */
    long reserveKeys(int keyCount, long nowNanos) {
        long startNanos = nextFreeNanos.getAndUpdate(nanos -> Math.max(nanos, nowNanos) + keyCount * NANOS_PER_KEY);
        return keyCount == 1 ? 0 : Math.max(0, startNanos - nowNanos);
    }

    void recordWrite() {
        nextFreeNanos.addAndGet(-NANOS_PER_KEY);
    }
}
