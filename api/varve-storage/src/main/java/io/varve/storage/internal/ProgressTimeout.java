package io.varve.storage.internal;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The timeout of a request to a server, which restarts whenever bytes move. A limit on the whole duration would abort every transfer to
 * a slow server, and the retries would keep that server slow (journal/store-attempts.md). Thread-safe.
 */
public final class ProgressTimeout {
    public static final Duration DEFAULT_DURATION = Duration.ofSeconds(10);

    /** Bytes in a socket's buffer show no progress. Linux doubles this size, so a connection needs about 25 KB/s. */
    public static final int SEND_BUFFER_BYTES = 128 << 10;

    private final Duration duration;
    private final LongSupplier nanoClock;
    private volatile long progressNanos;

    public ProgressTimeout(Duration duration, LongSupplier nanoClock) {
        this.duration = duration;
        this.nanoClock = nanoClock;
        progressNanos = nanoClock.getAsLong();
    }

    public void recordProgress() {
        progressNanos = nanoClock.getAsLong();
    }

    /** The request has timed out if the result is not positive. */
    public long getRemainingNanos() {
        return duration.toNanos() - (nanoClock.getAsLong() - progressNanos);
    }

    public String describeExpiry() {
        return "timed out after " + duration.toMillis() + " ms without progress";
    }
}
