package io.varve.bench.load;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/** Monotonic microseconds since a start time that all processes of a run share. It is negative before the start. */
public final class RunClock {
    private final long startNanos;

    public RunClock(Instant startTime) {
        // A delay between the two readings can only make an estimate later, so the earliest one is the best.
        long baseNanos = System.nanoTime();
        long offsetNanos = Long.MAX_VALUE;
        for (int attempt = 0; attempt < 100; attempt++) {
            long remainingNanos = Duration.between(Instant.now(), startTime).toNanos();
            offsetNanos = Math.min(offsetNanos, System.nanoTime() - baseNanos + remainingNanos);
        }
        startNanos = baseNanos + offsetNanos;
    }

    public long getMicros() {
        return (System.nanoTime() - startNanos) / 1000;
    }

    /** Returns the time after the wait, which is at least {@code micros}. */
    public long waitUntil(long micros) {
        long now = getMicros();
        while (now < micros) {
            LockSupport.parkNanos((micros - now) * 1000);
            now = getMicros();
        }
        return now;
    }
}
