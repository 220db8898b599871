package io.varve.storage.s3;

import io.varve.storage.WriteResult;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Spaces the writes to each key, once the store has shown that it allows only one a second, as Cloudflare R2 does. The evidence is status
 * 429 for a key that was written less than a second ago. Amazon S3 throttles with status 503, so it is never paced. Thread-safe.
 */
final class KeyPacer {
    private static final int TOO_MANY_REQUESTS = 429;

    /** Slightly above the store's limit, because clocks differ in rate. */
    static final long KEY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1020);

    /** A store that throttled all keys for a moment is paced for this long. One with the limit then refuses a few writes again. */
    static final long PACING_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final LongSupplier clockNanos;

    /** The keys that were written within {@link #KEY_INTERVAL_NANOS}, oldest first. */
    private final Map<String, Long> writeNanosByKey = new LinkedHashMap<>();

    private long pacingEndNanos;

    KeyPacer(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        pacingEndNanos = clockNanos.getAsLong();
    }

    /** Returns how long a write of {@code key} must wait. */
    synchronized long getDelayNanos(String key) {
        long nowNanos = clockNanos.getAsLong();
        Long writeNanos = nowNanos - pacingEndNanos < 0 ? writeNanosByKey.get(key) : null;
        return writeNanos == null ? 0 : Math.max(0, writeNanos + KEY_INTERVAL_NANOS - nowNanos);
    }

    synchronized void recordResult(String key, WriteResult result) {
        long nowNanos = clockNanos.getAsLong();
        for (var times = writeNanosByKey.values().iterator();
                times.hasNext() && nowNanos - times.next() >= KEY_INTERVAL_NANOS; ) {
            times.remove();
        }
        if (result instanceof WriteResult.Applied) {
            writeNanosByKey.remove(key);
            writeNanosByKey.put(key, nowNanos);
        } else if (result instanceof WriteResult.Unknown unknown
                && unknown.httpStatus() == TOO_MANY_REQUESTS
                && writeNanosByKey.containsKey(key)) {
            pacingEndNanos = nowNanos + PACING_NANOS;
        }
    }
}
