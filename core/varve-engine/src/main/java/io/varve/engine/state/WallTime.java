package io.varve.engine.state;

import java.time.Duration;

/**
 * The time of day according to several clocks, of which one may be wrong (R15).
 *
 * @param millis the best estimate
 * @param isConfirmed whether two independent clocks agree on {@code millis}
 * @param nodeMillis the clock of this process
 * @param referenceMillis the store's clock or, if it has none, an earlier time advanced by the monotonic clock
 * @param hasStoreClock whether {@code referenceMillis} is independent of this host
 * @param isDisputed whether {@code millis} is unconfirmed, or is confirmed against the store by a client that may share the node's clock
 * @param highestMillis the highest reading, including the client's if the store has no clock
 */
public record WallTime(
        long millis,
        boolean isConfirmed,
        long nodeMillis,
        long referenceMillis,
        boolean hasStoreClock,
        boolean isDisputed,
        long highestMillis) {
    /** Clocks that differ by at most this much agree. */
    public static final long TOLERANCE_MILLIS = 1000;

    /** Above this difference, work whose effect would last waits for a correction of the clocks. */
    public static final Duration MAX_SKEW = Duration.ofMinutes(5);

    /** Returns a lower bound of the true time, which a deletion by age must use. */
    public long getMinMillis() {
        return Math.min(nodeMillis, referenceMillis);
    }

    /** Returns an upper bound of the true time. */
    public long getMaxMillis() {
        return Math.max(nodeMillis, referenceMillis);
    }
}
