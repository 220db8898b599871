package io.varve.simulator;

import java.time.Duration;
import java.util.List;

/**
 * How a profile departs from an ideal store, apart from its latency distributions.
 *
 * @param keyDelayShare the share of a write's delay variance, and of its extra delays, that belongs to its key
 * @param writeEffectStart the share of a write's latency that passes before the write can take effect
 * @param maxConnectionRequests the number of requests after which the store closes a connection
 * @param closesIdleConnections whether the store closes a connection after {@link #IDLE_TIMEOUT_SECONDS}
 * @param faults faults that are active for as long as the profile is
 */
record Imperfections(
        double keyDelayShare,
        double writeEffectStart,
        long maxConnectionRequests,
        boolean closesIdleConnections,
        List<Fault> faults) {
    static final int IDLE_TIMEOUT_SECONDS = 6;

    static final Imperfections NONE = new Imperfections(0, 0, Long.MAX_VALUE, false, List.of());

    /** A new S3 bucket, which has one partition. The fault rates are assumptions, not measurements. */
    static final Imperfections NEW_BUCKET = new Imperfections(
            0.5,
            0.9,
            100,
            true,
            List.of(
                    createPartitionLimit(3_500, Operation.PUT, Operation.DELETE),
                    createPartitionLimit(5_500, Operation.GET, Operation.HEAD, Operation.LIST),
                    new Fault(FaultKind.THROTTLE).probability(1.0 / 1_000),
                    new Fault(FaultKind.INTERNAL_ERROR).probability(1.0 / 2_000),
                    new Fault(FaultKind.HANG)
                            .probability(1.0 / 2_000)
                            .delay(Duration.ofMillis(500), Duration.ofSeconds(3)),
                    new Fault(FaultKind.REPLY_LOST).probability(1.0 / 10_000)));

    private static Fault createPartitionLimit(double ratePerSecond, Operation... operations) {
        return new Fault(FaultKind.PREFIX_RATE_LIMIT)
                .prefixDepth(0)
                .ratePerSecond(ratePerSecond)
                .operations(operations);
    }
}
