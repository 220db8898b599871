package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

/** The link carries 1,000 blocks a second. */
class LinkAllowanceTest {
    private static final int BLOCK_BYTES = 50_000;
    private static final long LINK_BYTES_PER_SECOND = 1000L * BLOCK_BYTES;

    private long nowNanos;
    private final LinkAllowance allowance = new LinkAllowance(() -> nowNanos);

    @Test
    void limitsNothingWithoutSaturation() {
        assertThat(countInlineBlocks(5000, 2)).isEqualTo(10_000);
    }

    @Test
    void uploadsWhatExceedsThreeQuartersOfTheLink() {
        allowance.recordSaturation(LINK_BYTES_PER_SECOND);

        int inlineCount = countInlineBlocks(500, 2);

        assertThat(2.3 * inlineCount + 1.05 * (1000 - inlineCount)).isCloseTo(1500, within(50.0));
    }

    @Test
    void uploadsEverythingInAnOverload() {
        allowance.recordSaturation(LINK_BYTES_PER_SECOND);

        assertThat(countInlineBlocks(1000, 10)).isLessThan(5);
    }

    @Test
    void wrongMeasurementLimitsNothingAfterHalfAMinute() {
        allowance.recordSaturation(LINK_BYTES_PER_SECOND);
        countInlineBlocks(435, 30);

        assertThat(countInlineBlocks(435, 10)).isEqualTo(4350);
    }

    private int countInlineBlocks(int rate, int seconds) {
        int inlineCount = 0;
        for (int count = 0; count < rate * seconds; count++) {
            nowNanos += 1_000_000_000L / rate;
            inlineCount += allowance.tryChargeInline(BLOCK_BYTES) ? 1 : 0;
        }
        return inlineCount;
    }
}
