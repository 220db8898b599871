package io.varve.storage.s3;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/** Holds credentials and renews them ahead of their expiry, so that a request waits only when none are valid. Thread-safe. */
final class CredentialCache {
    private static final long MIN_RENEWAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Both durations count from the start of the load, on a monotonic clock. */
    record Lease(AwsCredentials credentials, Duration renewalDelay, Duration lifetime) {}

    private record Entry(Lease lease, long loadNanos) {}

    private final Supplier<CompletableFuture<Lease>> loader;
    private final LongSupplier nanoClock;
    private volatile @Nullable Entry current;

    // Guarded by this.
    private @Nullable CompletableFuture<AwsCredentials> load;
    private long loadStartNanos;

    /** {@code loader} must not block, and its future must complete within a bounded time. */
    CredentialCache(Supplier<CompletableFuture<Lease>> loader, LongSupplier nanoClock) {
        this.loader = loader;
        this.nanoClock = nanoClock;
    }

    CompletableFuture<AwsCredentials> getCredentials() {
        Entry entry = current;
        long ageNanos = entry == null ? 0 : nanoClock.getAsLong() - entry.loadNanos();
        if (entry == null || ageNanos >= entry.lease().lifetime().toNanos()) {
            return startLoad();
        }
        if (ageNanos >= entry.lease().renewalDelay().toNanos()) {
            renewCredentials();
        }
        return CompletableFuture.completedFuture(entry.lease().credentials());
    }

    /** Starts a renewal unless one is recent. The current credentials stay in use until it succeeds or they expire. */
    synchronized void renewCredentials() {
        if (nanoClock.getAsLong() - loadStartNanos >= MIN_RENEWAL_INTERVAL_NANOS) {
            startLoad();
        }
    }

    private synchronized CompletableFuture<AwsCredentials> startLoad() {
        if (load == null || load.isDone()) {
            long startNanos = nanoClock.getAsLong();
            loadStartNanos = startNanos;
            load = loader.get().thenApply(lease -> {
                current = new Entry(lease, startNanos);
                return lease.credentials();
            });
        }
        return load;
    }
}
