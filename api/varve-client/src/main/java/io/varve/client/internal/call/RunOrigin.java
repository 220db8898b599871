package io.varve.client.internal.call;

import io.varve.protocol.v1.LogStatus;
import io.varve.protocol.v1.RunStart;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The beginning of a keyed run, which can be long before a leader answers its first request (R10).
 *
 * @param startNanos the process's monotonic time
 * @param knownFencePosition the key's last fence that the client had been told of, or zero
 */
public record RunOrigin(long startNanos, long knownFencePosition) {
    /** The monotonic clocks of two hosts differ in rate by at most one part in this many. */
    private static final int DRIFT_DIVISOR = 1000;

    /** Returns a start that is not later than the true one, or empty if the node that sent {@code status} has no clock. */
    Optional<RunStart> computeStart(LogStatus status, long nowNanos) {
        long elapsedMicros = TimeUnit.NANOSECONDS.toMicros(nowNanos - startNanos);
        if (!status.hasShardTimeUs()) {
            return Optional.empty();
        }
        long maxElapsedMicros = elapsedMicros + elapsedMicros / DRIFT_DIVISOR;
        return Optional.of(RunStart.newBuilder()
                .setShardTimeUs(status.getShardTimeUs() - maxElapsedMicros)
                .setKnownFencePosition(knownFencePosition)
                .build());
    }
}
