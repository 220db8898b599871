package io.varve.engine.shard;

import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The period after a check of the store in which a leader or a standby serves a given version without another check.
 * Removals wait for that period (R34). Confined to the shard's event loop.
 */
final class ReadLease {
    static final long LEADER_DURATION_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** It is short, because the response to every removal waits for it. */
    static final long STANDBY_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Has two clocks, because the monotonic one stops while its host is suspended. */
    record Timestamp(long nanos, long millis) {}

    private final Environment environment;
    private final long durationNanos;
    private @Nullable Timestamp start;

    ReadLease(Environment environment, long durationNanos) {
        this.environment = environment;
        this.durationNanos = durationNanos;
    }

    /** Waits until each lease of {@code durationNanos} that has begun has ended, also on a clock that is 1% slower. */
    static CompletableFuture<Void> awaitExpiry(EventLoop eventLoop, long durationNanos) {
        return CompletableFuture.runAsync(
                () -> {}, task -> eventLoop.schedule(durationNanos + durationNanos / 100, task));
    }

    Timestamp readClocks() {
        return new Timestamp(environment.nanoTime(), environment.currentTimeMillis());
    }

    /** Records that the holder knows every removal that was durable at {@code proofStart}. */
    void recordProof(Timestamp proofStart) {
        if (start == null || proofStart.nanos() - start.nanos() >= 0) {
            start = proofStart;
        }
    }

    boolean hasExpired() {
        return getAgeNanos() >= durationNanos;
    }

    boolean needsRenewal() {
        return getAgeNanos() >= durationNanos / 2;
    }

    private long getAgeNanos() {
        return start == null
                ? Long.MAX_VALUE
                : Math.max(
                        environment.nanoTime() - start.nanos(),
                        TimeUnit.MILLISECONDS.toNanos(environment.currentTimeMillis() - start.millis()));
    }
}
