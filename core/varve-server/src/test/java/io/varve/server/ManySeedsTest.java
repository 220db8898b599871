package io.varve.server;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Repeats fault tests whose limits once held only on their own seed (journal/bugs/bug-loosened-latency-tests.md). */
@Tag("slow")
@Tag("cpu-bound")
class ManySeedsTest {
    private static final int SEED_COUNT = 24;

    /** Any change of the random sequence moves the rare failures to other seeds, so the expected failure searches for one. */
    private static final int SEARCHED_SEED_COUNT = 600;

    private static final int FAILOVER_SEED_COUNT = 200;

    /** The two survivors then get over a quarter more than they can serve. */
    private static final double HIGH_UTILIZATION = 0.85;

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

    static Stream<Arguments> listFailovers() {
        return Stream.concat(
                listSeeds().mapToObj(seed -> arguments(seed, HIGH_UTILIZATION)),
                IntStream.rangeClosed(1, FAILOVER_SEED_COUNT)
                        .mapToObj(seed -> arguments(seed, ColdRestartTest.FAILOVER_UTILIZATION)));
    }

    @ParameterizedTest
    @MethodSource("listFailovers")
    void boundsLatencyOfFailoversAndSettlesAfterThem(int seed, double utilization) {
        ColdRestartTest test = new ColdRestartTest(seed);
        test.measureTaskRate();
        test.runFailovers(utilization);
        test.assertCommitsWereTimely();
        test.assertShardsHaveSettled();
    }

    @Test
    @ExpectedToFail(value = "About two seeds in a hundred narrowly miss a limit", withExceptions = AssertionError.class)
    void allSeedsBoundLatencyOnSaturatedStoreLink() {
        List<Integer> failedSeeds =
                listSeeds().filter(ManySeedsTest::missesStoreLinkLimit).boxed().toList();
        // The expected failure must not hide a return to release 0.3.0, which fails on over half of the seeds.
        checkState(failedSeeds.size() <= 2, "The seeds %s fail, which the known issue does not explain", failedSeeds);

        assertThat(failedSeeds).isEmpty();
        assertThat(IntStream.rangeClosed(SEED_COUNT + 1, SEARCHED_SEED_COUNT)
                        .filter(ManySeedsTest::missesStoreLinkLimit)
                        .findFirst())
                .isEmpty();
    }

    /** Throws {@link IllegalStateException} for a wrong outcome, which is no expected failure. */
    private static boolean missesStoreLinkLimit(int seed) {
        OverloadTest test = new OverloadTest(seed);
        boolean missesLimit = false;
        try {
            test.boundsLatencyOnSaturatedStoreLink();
        } catch (AssertionError e) {
            missesLimit = true;
        }
        try {
            test.assertNoRejectedCommitWasApplied();
        } catch (AssertionError e) {
            throw new IllegalStateException("Seed " + seed + " has a wrong outcome", e);
        }
        return missesLimit;
    }
}
