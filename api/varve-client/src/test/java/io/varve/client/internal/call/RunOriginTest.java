package io.varve.client.internal.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.LogStatus;
import org.junit.jupiter.api.Test;

class RunOriginTest {
    private static final long ELAPSED_NANOS = 10_000_000_000L;

    private final RunOrigin origin = new RunOrigin(0, 0);
    private final LogStatus.Builder status = LogStatus.newBuilder().setShardTimeUs(0);

    @Test
    void subtractsElapsedTimeAndDriftFromTimeOfDay() {
        assertThat(origin.computeStart(status.setTimeMs(50_000).build(), ELAPSED_NANOS)
                        .orElseThrow()
                        .getTimeMs())
                .isEqualTo(39_990);
    }

    @Test
    void omitsTimeOfDayIfLeaderDoes() {
        assertThat(origin.computeStart(status.build(), ELAPSED_NANOS)
                        .orElseThrow()
                        .hasTimeMs())
                .isFalse();
    }
}
