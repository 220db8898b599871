package io.varve.verify.history;

import java.time.Duration;

/**
 * The settings of a run, which decide what justifies an uncertain outcome. A saved history includes them.
 *
 * @param maxClockSkewMillis the greatest difference between a client's and a node's wall clock
 * @param clockToleranceMillis the greatest difference between the clocks that timed the events. Calls that are closer
 *     in time count as concurrent
 * @param ordinaryFailover whether only single nodes failed. Then no call may time out, and at most one mutation in a
 *     million may be uncertain
 */
public record CheckOptions(
        long ledgerRetentionMillis,
        long clientTimeoutMillis,
        long maxClockSkewMillis,
        long clockToleranceMillis,
        boolean ordinaryFailover)
        implements Event {
    public static final CheckOptions DEFAULT =
            new CheckOptions(Duration.ofDays(7).toMillis(), 60_000, 0, 0, false);

    public CheckOptions withLedgerRetention(Duration value) {
        return new CheckOptions(
                value.toMillis(), clientTimeoutMillis, maxClockSkewMillis, clockToleranceMillis, ordinaryFailover);
    }

    public CheckOptions withClientTimeout(Duration value) {
        return new CheckOptions(
                ledgerRetentionMillis, value.toMillis(), maxClockSkewMillis, clockToleranceMillis, ordinaryFailover);
    }

    public CheckOptions withMaxClockSkew(Duration value) {
        return new CheckOptions(
                ledgerRetentionMillis, clientTimeoutMillis, value.toMillis(), clockToleranceMillis, ordinaryFailover);
    }

    public CheckOptions withClockTolerance(Duration value) {
        return new CheckOptions(
                ledgerRetentionMillis, clientTimeoutMillis, maxClockSkewMillis, value.toMillis(), ordinaryFailover);
    }

    public CheckOptions withOrdinaryFailover(boolean value) {
        return new CheckOptions(
                ledgerRetentionMillis, clientTimeoutMillis, maxClockSkewMillis, clockToleranceMillis, value);
    }
}
