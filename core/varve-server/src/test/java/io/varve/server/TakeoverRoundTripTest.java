package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the sequential store requests from a crash to the next commit, with one latency for all requests. In virtual time. */
@Tag("slow")
@Tag("cpu-bound")
class TakeoverRoundTripTest {
    private static final long STORE_LATENCY_MILLIS = 50;
    /** Release 0.3.0 needs 4.4 to 6.5 (journal/bugs/bug-slower-recovery-from-crash.md). */
    private static final int MAX_ROUND_TRIP_COUNT = 8;

    private static final int COMMITS_PER_SECOND = 500;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void crashDelaysCommitsByFewRoundTrips(long seed) {
        VirtualCluster cluster = VirtualCluster.startBalanced(seed, 3, 256);
        FleetLoad load = new FleetLoad(cluster);
        cluster.processes
                .values()
                .forEach(process ->
                        process.fixedStoreLatencyNanos = TimeUnit.MILLISECONDS.toNanos(STORE_LATENCY_MILLIS));
        load.runFor(COMMITS_PER_SECOND, 4);

        cluster.getProcess(0).kill();
        FleetLoad.Phase crash = load.runFor(COMMITS_PER_SECOND, 2);

        assertThat(load.awaitPercentile(crash.commitMillis(), 100))
                .isLessThan(MAX_ROUND_TRIP_COUNT * STORE_LATENCY_MILLIS);
    }
}
