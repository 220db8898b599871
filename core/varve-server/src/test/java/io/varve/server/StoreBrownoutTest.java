package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A store that fails for all nodes at once, in virtual time. */
class StoreBrownoutTest {
    private final VirtualCluster cluster = VirtualCluster.startBalanced(1, 2, 32);
    private final VirtualLoad load = new VirtualLoad(cluster);
    private final long initialTakeoverCount = cluster.countTakeovers();

    @Test
    void outageLowersStoreRequestRate() {
        long normalCount = countStoreRequests(true, Duration.ofSeconds(4));

        assertThat(countStoreRequests(false, Duration.ofSeconds(4))).isLessThan(normalCount / 3);
        countStoreRequests(true, Duration.ofSeconds(1));
        assertThat(load.awaitMaxCommitMillis()).isLessThan(6000);
        assertThat(cluster.countTakeovers()).isEqualTo(initialTakeoverCount);
    }

    /** The short outage ends between two heartbeats, so only its retries show that node 1 is affected too. */
    @Test
    void nodeWithRecentStoreFailuresDeclinesHandovers() {
        load.runFor(Duration.ofSeconds(1));
        countStoreRequests(false, Duration.ofMillis(300));
        cluster.getProcess(1).isStoreReachable = true;
        load.runFor(Duration.ofSeconds(1));

        cluster.runSeconds(10);
        assertThat(cluster.countTakeovers()).isEqualTo(initialTakeoverCount);
        cluster.runSeconds(15);
        assertThat(cluster.countTakeovers()).isGreaterThan(initialTakeoverCount);
    }

    private long countStoreRequests(boolean isStoreReachable, Duration duration) {
        long initialCount = cluster.storeRequestCount;
        cluster.processes.values().forEach(process -> process.isStoreReachable = isStoreReachable);
        load.runFor(duration);
        return cluster.storeRequestCount - initialCount;
    }
}
