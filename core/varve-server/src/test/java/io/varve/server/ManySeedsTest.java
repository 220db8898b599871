package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Limits of the fault tests that some seeds miss (journal/bug-loosened-latency-tests.md). */
@Tag("slow")
class ManySeedsTest {
    private static final int SEED_COUNT = 24;

    /** About one seed in a hundred misses the limit, which {@link OverloadTest} enforces on its own seed. */
    @Test
    void nearlyAllSeedsBoundLatencyOnSaturatedStoreLink() {
        assertThat(IntStream.rangeClosed(1, SEED_COUNT)
                        .mapToObj(seed -> catchThrowable(new OverloadTest(seed)::boundsLatencyOnSaturatedStoreLink))
                        .filter(Objects::nonNull))
                .hasSizeLessThanOrEqualTo(2)
                .allMatch(AssertionError.class::isInstance);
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
