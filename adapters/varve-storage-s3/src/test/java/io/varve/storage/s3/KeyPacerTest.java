package io.varve.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.storage.WriteResult;
import org.junit.jupiter.api.Test;

class KeyPacerTest {
    private static final WriteResult APPLIED = new WriteResult.Applied("token");

    private long nowNanos;
    private final KeyPacer pacer = new KeyPacer(() -> nowNanos);

    @Test
    void refusedOverwriteSpacesTheWritesOfEachKeyForALimitedTime() {
        pacer.recordResult("first", APPLIED);
        assertThat(pacer.getDelayNanos("first")).isZero();

        pacer.recordResult("first", createThrottling(429));
        pacer.recordResult("second", APPLIED);
        nowNanos += 100;

        assertThat(pacer.getDelayNanos("second")).isEqualTo(KeyPacer.KEY_INTERVAL_NANOS - 100);
        assertThat(pacer.getDelayNanos("unwritten")).isZero();

        nowNanos += KeyPacer.PACING_NANOS;
        pacer.recordResult("second", APPLIED);
        assertThat(pacer.getDelayNanos("second")).isZero();
    }

    @Test
    void otherThrottlingDelaysNothing() {
        pacer.recordResult("old", APPLIED);
        nowNanos += KeyPacer.KEY_INTERVAL_NANOS;
        pacer.recordResult("recent", APPLIED);

        pacer.recordResult("old", createThrottling(429));
        pacer.recordResult("unwritten", createThrottling(429));
        pacer.recordResult("recent", createThrottling(503));

        assertThat(pacer.getDelayNanos("recent")).isZero();
    }

    private static WriteResult createThrottling(int httpStatus) {
        return new WriteResult.Unknown(WriteResult.Reason.THROTTLED, "SlowDown", httpStatus);
    }
}
