package io.varve.protocol;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Decides when a queue sheds new entries, from the delays that its entries had (journal/overload.md). A burst or a
 * pause sheds nothing: entries must stay late for a whole interval. One thread at a time records delays, and any
 * thread may ask for decisions.
 */
public final class LoadShedder {
    /** An entry that waits longer is late. */
    public static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Shedding brings the delay back to the target, so one short delay does not show that the overload has ended. */
    private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The probability of shedding rises from 0 at the target delay to 1 at this multiple of it. */
    private static final int FULL_SHEDDING_FACTOR = 5;

    /** The latest delay for each unit of queue size, or zero unless the queue is overloaded. */
    private volatile double nanosPerUnit;

    private boolean isLate;
    private long firstLateNanos;
    private long lastLateNanos;

    /** Records that an entry left the queue. {@code queueSize} is the size, in any unit, just after it entered. */
    public void recordDelay(long enqueueNanos, long queueSize, long nowNanos) {
        long delayNanos = Math.max(1, nowNanos - enqueueNanos);
        boolean isOverloaded = nanosPerUnit > 0 && nowNanos - lastLateNanos < HOLD_NANOS;
        if (delayNanos > TARGET_NANOS) {
            firstLateNanos = isLate ? firstLateNanos : nowNanos;
            lastLateNanos = nowNanos;
            // An entry that was already late when the delay was first seen belongs to the same burst or pause.
            isOverloaded |= nowNanos - firstLateNanos >= INTERVAL_NANOS && firstLateNanos - enqueueNanos < TARGET_NANOS;
        }
        isLate = delayNanos > TARGET_NANOS;
        if (isOverloaded || nanosPerUnit > 0) {
            nanosPerUnit = isOverloaded ? (double) delayNanos / queueSize : 0;
        }
    }

    public boolean isOverloaded() {
        return nanosPerUnit > 0;
    }

    /** Returns whether a new entry must not join a queue of {@code queueSize}. */
    public boolean shouldShed(long queueSize, Supplier<RandomGenerator> random) {
        double delayFactor = nanosPerUnit * queueSize / TARGET_NANOS;
        return delayFactor > 1 && random.get().nextDouble() < (delayFactor - 1) / (FULL_SHEDDING_FACTOR - 1);
    }
}
