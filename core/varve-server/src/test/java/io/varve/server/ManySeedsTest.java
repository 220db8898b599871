package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Repeats fault tests whose limits once held only on their own seed (journal/bug-loosened-latency-tests.md). */
@Tag("slow")
class ManySeedsTest {
    private static final int SEED_COUNT = 24;

    /** Any change of the random sequence moves the rare failures to other seeds, so the expected failure searches for one. */
    private static final int SEARCHED_SEED_COUNT = 200;

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void boundsLatencyOfColdRestart(int seed) {
        ColdRestartTest test = new ColdRestartTest(seed);
        test.measureTaskRate();
        test.restartedNodeTakesShardsOnlyAsFastAsItCanServeThem();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void boundsLatencyOfFailoversThatOverloadTheSurvivors(int seed) {
        ColdRestartTest test = new ColdRestartTest(seed);
        test.measureTaskRate();
        test.clusterRecoversFromFailoversThatOverloadTheSurvivors();
    }

    @Test
    @ExpectedToFail(value = "A few seeds in a hundred narrowly miss a limit", withExceptions = AssertionError.class)
    void allSeedsRecoverFromOverloadInTime() {
        for (int seed = 1; seed <= SEARCHED_SEED_COUNT; seed++) {
            new OverloadTest(seed).boundsLatencyOnSaturatedStoreLink();
            ColdRestartTest failovers = new ColdRestartTest(seed);
            failovers.measureTaskRate();
            failovers.clusterRecoversFromFailoversThatOverloadTheSurvivors();
        }
    }

    /** The expected failure would hide a return to release 0.3.0, which fails on over half of the seeds. */
    @Test
    void nearlyAllSeedsBoundLatencyOnSaturatedStoreLink() {
        assertThat(listSeeds()
                        .mapToObj(seed -> {
                            OverloadTest test = new OverloadTest(seed);
                            Throwable missedLimit = catchThrowable(test::boundsLatencyOnSaturatedStoreLink);
                            test.assertNoRejectedCommitWasApplied();
                            return missedLimit;
                        })
                        .filter(Objects::nonNull))
                .hasSizeLessThanOrEqualTo(2)
                .allMatch(AssertionError.class::isInstance);
    }
}
