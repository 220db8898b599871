package io.varve.engine.shard;

import io.varve.protocol.runtime.Environment;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The time in which leases are measured. It continues from the last segment of the previous leader, never runs faster
 * than real time, and stops while the leader could not have recorded a renewal: during a pause or stalled writes.
 */
final class ShardClock {
    /** {@link #advanceTime} must be called this often. A much longer gap means that the process was paused. */
    static final Duration TICK_INTERVAL = Duration.ofMillis(250);

    private static final long MAX_GAP_NANOS = 2 * TICK_INTERVAL.toNanos();

    /** Covers the time that a client needs to find the leader again. */
    private static final Duration GRACE_PERIOD = Duration.ofSeconds(5);

    private final Environment environment;
    private final Supplier<OptionalLong> oldestWriteNanos;
    private long timeNanos;
    private long graceEndNanos;
    private long lastAdvanceNanos;
    private long lastProgressNanos;

    /** The shard time less {@link Environment#nanoTime}. It never increases. */
    private volatile long offsetNanos;

    ShardClock(Environment environment, long startMillis, Supplier<OptionalLong> oldestWriteNanos) {
        this.environment = environment;
        this.oldestWriteNanos = oldestWriteNanos;
        this.timeNanos = TimeUnit.MILLISECONDS.toNanos(startMillis);
        this.graceEndNanos = timeNanos + GRACE_PERIOD.toNanos();
        this.lastAdvanceNanos = environment.nanoTime();
        this.lastProgressNanos = lastAdvanceNanos;
        this.offsetNanos = timeNanos - lastAdvanceNanos;
    }

    long getTimeMillis() {
        advanceTime();
        return TimeUnit.NANOSECONDS.toMillis(timeNanos);
    }

    long getTimeMicros() {
        advanceTime();
        return TimeUnit.NANOSECONDS.toMicros(timeNanos);
    }

    /** Any thread may call this. The result exceeds an earlier {@link #getTimeMicros} by at most the real time since. */
    long estimateTimeMicros() {
        return TimeUnit.NANOSECONDS.toMicros(environment.nanoTime() + offsetNanos);
    }

    /** Returns how long past its deadline a lease holds now. It does not accumulate over stops or failovers. */
    long getGraceMillis() {
        return timeNanos < graceEndNanos ? GRACE_PERIOD.toMillis() : 0;
    }

    void recordWriteProgress() {
        advanceTime();
        lastProgressNanos = lastAdvanceNanos;
    }

    void advanceTime() {
        long nowNanos = environment.nanoTime();
        long gapNanos = nowNanos - lastAdvanceNanos;
        lastAdvanceNanos = nowNanos;
        boolean isStalled = nowNanos - lastProgressNanos > MAX_GAP_NANOS
                && nowNanos - oldestWriteNanos.get().orElse(nowNanos) > MAX_GAP_NANOS;
        // A pause counts a little, so that time still passes on an event loop that is always late.
        timeNanos += isStalled ? 0 : Math.min(gapNanos, MAX_GAP_NANOS);
        offsetNanos = timeNanos - nowNanos;
        if (isStalled || gapNanos > MAX_GAP_NANOS) {
            graceEndNanos = timeNanos + GRACE_PERIOD.toNanos();
        }
    }
}
