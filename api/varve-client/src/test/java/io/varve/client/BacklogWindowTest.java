package io.varve.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BacklogWindowTest {
    private static final long LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final BacklogWindow window = new BacklogWindow();
    private long nowNanos = TimeUnit.SECONDS.toNanos(10);

    @Test
    void shrinksAtConstantLatencyWhileNodeRefusesOtherCalls() {
        assertThat(runRoundTrips(30, false)).isGreaterThan(20);
        assertThat(runRoundTrips(20, true)).isLessThanOrEqualTo(1);
    }

    /** Keeps the window full, and returns the number of calls in the last round trip. */
    private int runRoundTrips(int roundTripCount, boolean hasRefusals) {
        int callCount = 0;
        for (int index = 0; index < roundTripCount; index++) {
            for (callCount = 0; window.requestCall(nowNanos); callCount++) {
                window.addCall(nowNanos);
            }
            nowNanos += LATENCY_NANOS;
            for (int call = 0; call < callCount; call++) {
                window.recordLatency(nowNanos - LATENCY_NANOS, nowNanos, hasRefusals ? nowNanos : 0);
                window.removeCall();
            }
        }
        return callCount;
    }
}
