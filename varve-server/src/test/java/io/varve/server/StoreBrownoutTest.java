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

    private long countStoreRequests(boolean isStoreReachable, Duration duration) {
        long initialCount = cluster.storeRequestCount;
        cluster.processes.values().forEach(process -> process.isStoreReachable = isStoreReachable);
        load.runFor(duration);
        return cluster.storeRequestCount - initialCount;
    }
}
