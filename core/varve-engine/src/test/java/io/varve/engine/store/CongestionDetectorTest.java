package io.varve.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CongestionDetectorTest {
    private static final HedgePolicy.RequestClass LARGE_WRITE =
            new HedgePolicy.RequestClass(true, 64 << 10, Priority.FOREGROUND);

    private long nowNanos;
    private final CongestionDetector detector = new CongestionDetector(() -> nowNanos);

    @Test
    void reportsSaturationFromLastingCongestionUntilLongAfterIt() {
        recordWrites(20, 2000, 100);
        assertThat(detector.isSaturated()).isTrue();

        recordWrites(200, 40, 100);
        assertThat(detector.getQueueingNanos(LARGE_WRITE)).isZero();
        assertThat(detector.getPressure(LARGE_WRITE)).isOne();
        assertThat(detector.isSaturated()).isTrue();

        recordWrites(100, 40, 100);
        assertThat(detector.getPressure(LARGE_WRITE)).isZero();
        assertThat(detector.isSaturated()).isFalse();
    }

    @Test
    void reportsNoSaturationAfterStall() {
        recordWrites(100, 10_000, 1);

        assertThat(detector.getPressure(LARGE_WRITE)).isOne();
        assertThat(detector.isSaturated()).isFalse();
    }

    private void recordWrites(int count, long latencyMillis, long intervalMillis) {
        for (int index = 0; index < count; index++) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(intervalMillis);
            detector.recordLatency(LARGE_WRITE, TimeUnit.MILLISECONDS.toNanos(latencyMillis));
        }
    }
}
