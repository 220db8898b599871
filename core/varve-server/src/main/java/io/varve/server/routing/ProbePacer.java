package io.varve.server.routing;

import io.varve.protocol.runtime.Environment;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Gives each probing client the time of its next probe, so that all together send at most 2,000 a second. Each client with an
 * overdue call probes up to 50 times a second, and thousands would occupy a slow leader and its successor. Thread-safe.
 */
public final class ProbePacer {
    private static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** Clients that ignore the delay must not stop the others' failure detection. */
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Environment environment;
    private final AtomicLong nextProbeNanos;

    public ProbePacer(Environment environment) {
        this.environment = environment;
        nextProbeNanos = new AtomicLong(environment.nanoTime());
    }

    /** Counts a probe, and returns how long its sender should wait before another. */
    public int reserveDelayMillis() {
        long nowNanos = environment.nanoTime();
        long endNanos = nextProbeNanos.updateAndGet(nanos ->
                nowNanos + Math.min(MAX_DELAY_NANOS, Math.max(0, nanos - nowNanos) + INTERVAL_NANOS));
        return (int) TimeUnit.NANOSECONDS.toMillis(endNanos - nowNanos);
    }
}
