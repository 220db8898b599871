package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.testkit.StoreRequest;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node replaces a crashed one on a store that answers 503 above 50 requests a second, in virtual time. */
@Tag("slow")
@Tag("cpu-bound")
class ThrottledRestartTest {
    private static final int SHARD_COUNT = 256;

    private final VirtualCluster cluster = VirtualCluster.startBalanced(1, 1, SHARD_COUNT);
    private long windowIndex;
    private int windowRequestCount;

    @Test
    @ExpectedToFail("All takeovers start at once, and each is abandoned after 20 s")
    void everyShardGetsALeader() {
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            int expectedShard = shard;
            cluster.createDatabase(0, cluster.findDatabaseName(candidate -> candidate == expectedShard));
        }
        cluster.getProcess(0).kill();
        cluster.startNode(1);
        assertThat(cluster.environment.runUntil(() -> cluster.getProcess(1).node != null, Duration.ofMinutes(1)))
                .isTrue();
        cluster.getProcess(1).isThrottledRequest = this::exceedsRate;

        cluster.environment.runFor(Duration.ofMinutes(8));

        assertThat(cluster.countLedShards(1)).isEqualTo(SHARD_COUNT);
    }

    private boolean exceedsRate(StoreRequest request) {
        long index = Math.floorDiv(
                cluster.environment.nanoTime(), Duration.ofMillis(100).toNanos());
        windowRequestCount = index == windowIndex ? windowRequestCount + 1 : 1;
        windowIndex = index;
        return windowRequestCount > 5;
    }
}
