package io.varve.engine.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.store.Footer;
import io.varve.engine.store.ObjectType;
import org.junit.jupiter.api.Test;

class SuffixEstimatorTest {
    private final SuffixEstimator estimator = new SuffixEstimator();

    @Test
    void shrinksOnlyForLargeBodiesAndGrowsWithTheRecords() {
        assertThat(estimateAfterSegment(500, 2048)).isEqualTo(128 << 10);
        assertThat(estimateAfterSegment(4000, 512 << 10)).isBetween(8000, 16_000);
        assertThat(estimateAfterSegment(30_000, 0)).isGreaterThan(60_000);
        assertThat(estimateAfterSegment(1 << 20, 0)).isEqualTo(128 << 10);
    }

    private int estimateAfterSegment(int footerBytes, long bodyBytes) {
        estimator.recordFooter(
                new Footer("key", ObjectType.SEGMENT, ByteString.copyFrom(new byte[footerBytes]), bodyBytes, "token"));
        return estimator.getSuffixBytes();
    }
}
