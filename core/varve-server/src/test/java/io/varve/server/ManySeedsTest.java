package io.varve.server;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Repeats fault tests whose limits once held only on their own seed (journal/bug-loosened-latency-tests.md). */
@Tag("slow")
@ParameterizedClass
@MethodSource("listSeeds")
class ManySeedsTest {
    private final int seed;

    ManySeedsTest(int seed) {
        this.seed = seed;
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, 24);
    }

    @Test
    void boundsLatencyOnSaturatedStoreLink() {
        new OverloadTest(seed).boundsLatencyOnSaturatedStoreLink();
    }

    @Test
    void boundsLatencyOfColdRestart() {
        ColdRestartTest test = new ColdRestartTest(seed);
        test.measureTaskRate();
        test.restartedNodeTakesShardsOnlyAsFastAsItCanServeThem();
    }

    @Test
    void boundsLatencyOfFailoversThatOverloadTheSurvivors() {
        ColdRestartTest test = new ColdRestartTest(seed);
        test.measureTaskRate();
        test.clusterRecoversFromFailoversThatOverloadTheSurvivors();
    }
}
