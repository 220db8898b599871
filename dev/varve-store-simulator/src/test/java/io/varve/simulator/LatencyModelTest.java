package io.varve.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatencyModelTest {
    /** The expected percentiles come from numerical integration of the documented distributions. */
    @ParameterizedTest
    @CsvSource({
        "s3,1,PUT,0,0,40.28,104.1",
        "s3-rough,1,PUT,0,0,40.28,104.1",
        "s3,1,PUT,4,0,140.77,295.3",
        "s3,0.5,PUT,0,0,20.14,52.1",
        "s3,1,GET,1,0,45.33,112.9",
        "s3,1,HEAD,0,0,10.08,28.2",
        "s3,1,LIST,0,1000,75.17,129.7",
        "s3,1,DELETE,0,100,55.37,131.2",
        "s3-wide,1,PUT,4,0,30.00,120.0",
        "s3-wide,1,DELETE,0,100,30.00,120.0",
        "s3-wide,1,LIST,0,1000,15.00,80.1",
        "express,1,PUT,1,0,11.04,28.5",
        "express,1,GET,4,0,24.04,35.3",
        "none,1,PUT,4,0,0,0"
    })
    void samplesHaveProfilePercentiles(
            String profileName,
            double multiplier,
            Operation operation,
            long mibCount,
            int keyCount,
            double p50Millis,
            double p99Millis) {
        LatencyModel model = new LatencyModel(LatencyProfile.parseName(profileName), multiplier);
        SplittableRandom random = new SplittableRandom(1);
        double[] millis = new double[200_000];
        Arrays.setAll(millis, index -> model.sampleNanos(operation, mibCount << 20, keyCount, random) / 1e6);
        Arrays.sort(millis);
        assertThat(millis[100_000]).isCloseTo(p50Millis, within(p50Millis * 0.01));
        assertThat(millis[198_000]).isCloseTo(p99Millis, within(p99Millis * 0.07));
    }
}
