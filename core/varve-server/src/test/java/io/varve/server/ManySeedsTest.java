package io.varve.server;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Limits of the fault tests that some seeds miss (journal/bug-loosened-latency-tests.md). Each test ends at the first. */
@Tag("slow")
class ManySeedsTest {
    private static final int SEED_COUNT = 24;

    @Test
    void boundsLatencyOnSaturatedStoreLink() {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            new OverloadTest(seed).boundsLatencyOnSaturatedStoreLink();
        }
    }

    @Test
    @ExpectedToFail(value = "The slowest commit can exceed its limit by a fifth", withExceptions = AssertionError.class)
    void boundsLatencyOfColdRestarts() {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            ColdRestartTest restart = new ColdRestartTest(seed);
            restart.measureTaskRate();
            restart.restartedNodeTakesShardsOnlyAsFastAsItCanServeThem();
            ColdRestartTest failovers = new ColdRestartTest(seed);
            failovers.measureTaskRate();
            failovers.clusterRecoversFromFailoversThatOverloadTheSurvivors();
        }
    }
}
