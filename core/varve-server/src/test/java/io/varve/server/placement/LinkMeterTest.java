package io.varve.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;

/** Writes of 500 KB pass a link of 100 MB/s in order, and the store answers each after its own latency. */
class LinkMeterTest {
    private static final int WRITE_BYTES = 500_000;
    private static final int TRANSFER_MILLIS = 5;
    private static final int USUAL_STORE_MILLIS = 40;

    private record Write(long startMillis, long endMillis) {}

    private final LinkMeter meter = new LinkMeter();
    private final Queue<Write> writes = new PriorityQueue<>(Comparator.comparingLong(Write::endMillis));
    private long nowMillis;
    private long linkIdleMillis;
    private int storeMillis = USUAL_STORE_MILLIS;
    private int fastWriteInterval = Integer.MAX_VALUE;
    private int writeCount;

    @Test
    void saturationShowsTheRateWithinTwoSeconds() {
        assertThat(sendWrites(50, 5).measuredRate()).isZero();

        LinkMeter.Estimate estimate = sendWrites(125, 2);

        assertThat(estimate.isSaturated()).isTrue();
        assertThat(estimate.measuredRate()).isCloseTo(100_000_000, Percentage.withPercentage(5));
    }

    @Test
    void measurementOutlastsTheSaturationByHours() {
        sendWrites(50, 5);
        sendWrites(125, 2);

        LinkMeter.Estimate estimate = sendWrites(50, 3600);

        assertThat(estimate.isSaturated()).isFalse();
        assertThat(estimate.measuredRate()).isCloseTo(100_000_000, Percentage.withPercentage(5));
        assertThat(estimate.sustainedRate()).isCloseTo(50_000_000, Percentage.withPercentage(5));
        assertThat(sendWrites(1, 6 * 3600).measuredRate()).isZero();
    }

    @Test
    void fasterWritesRefuteTheRateOfASlowStore() {
        sendWrites(25, 5);
        storeMillis = 10 * USUAL_STORE_MILLIS;
        assertThat(sendWrites(25, 3).measuredRate()).isCloseTo(25_000_000, Percentage.withPercentage(10));

        storeMillis = USUAL_STORE_MILLIS;

        assertThat(sendWrites(50, 3).measuredRate()).isZero();
    }

    @Test
    void stalledStoreIsNoSaturation() {
        sendWrites(50, 5);
        storeMillis = 10_000;

        assertThat(sendWrites(50, 5).measuredRate()).isZero();
    }

    @Test
    void slowServersOfTheStoreAreNoSaturation() {
        sendWrites(50, 5);
        storeMillis = 10 * USUAL_STORE_MILLIS;
        fastWriteInterval = 4;

        assertThat(sendWrites(50, 10).measuredRate()).isZero();
    }

    @Test
    void hostThatStallsMostOfTheTimeIsNoSaturation() {
        sendWrites(50, 5);
        storeMillis = 10 * USUAL_STORE_MILLIS;

        assertThat(sendWrites(10, 5).measuredRate()).isZero();
    }

    private LinkMeter.Estimate sendWrites(int megabytesPerSecond, int seconds) {
        int intervalMillis = WRITE_BYTES / 1000 / megabytesPerSecond;
        for (long endMillis = nowMillis + 1000L * seconds; nowMillis < endMillis; nowMillis++) {
            if (nowMillis % intervalMillis == 0) {
                meter.recordStart(WRITE_BYTES);
                linkIdleMillis = Math.max(linkIdleMillis, nowMillis) + TRANSFER_MILLIS;
                writes.add(new Write(
                        nowMillis,
                        linkIdleMillis + (++writeCount % fastWriteInterval == 0 ? USUAL_STORE_MILLIS : storeMillis)));
            }
            while (!writes.isEmpty() && writes.element().endMillis() <= nowMillis) {
                long startMillis = writes.remove().startMillis();
                meter.recordEnd(WRITE_BYTES, startMillis, /* isAnswered= */ true);
                meter.recordLatency(WRITE_BYTES, (int) (nowMillis - startMillis));
            }
            if (nowMillis % 50 == 0) {
                meter.updateEstimate(nowMillis, USUAL_STORE_MILLIS, /* isShortOfCpuTime= */ false);
            }
        }
        return meter.updateEstimate(nowMillis, USUAL_STORE_MILLIS, /* isShortOfCpuTime= */ false);
    }
}
