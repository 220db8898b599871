package io.varve.client.internal.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.LogStatus;
import org.junit.jupiter.api.Test;

class RunOriginTest {
    private static final long ELAPSED_NANOS = 10_000_000_000L;

    private final RunOrigin origin = new RunOrigin(0, 0);

    @Test
    void subtractsElapsedTimeAndDriftFromShardClock() {
        LogStatus status = LogStatus.newBuilder().setShardTimeUs(50_000_000).build();

        assertThat(origin.computeStart(status, ELAPSED_NANOS).orElseThrow().getShardTimeUs())
                .isEqualTo(39_990_000);
    }

    @Test
    void hasNoStartWithoutShardClock() {
        assertThat(origin.computeStart(LogStatus.getDefaultInstance(), ELAPSED_NANOS))
                .isEmpty();
    }
}
