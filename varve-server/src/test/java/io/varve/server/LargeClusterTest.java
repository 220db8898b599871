package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LargeClusterTest {
    private static final int NODE_COUNT = Integer.getInteger("varve.nodes", 100);
    private static final int SHARD_COUNT = 128;

    @Test
    void backgroundTrafficIsBoundedAndFailureMovesOnlyTheFailedShards() {
        VirtualCluster cluster = VirtualCluster.startBalanced(1, NODE_COUNT, SHARD_COUNT);
        long takeoverCount = cluster.countTakeovers();
        assertThat(takeoverCount).isLessThan(SHARD_COUNT * 5 / 4);

        cluster.messageCount = 0;
        cluster.storeRequestCount = 0;
        cluster.runSeconds(10);
        assertThat(cluster.messageCount / 10.0 / NODE_COUNT)
                .as("requests per node and second")
                .isLessThan(50);
        assertThat(cluster.storeRequestCount / 10.0 / NODE_COUNT)
                .as("store requests per node and second")
                .isLessThan(3);

        int ledShardCount = cluster.countLedShards(7);
        cluster.getProcess(7).kill();
        cluster.awaitBalance(Duration.ofSeconds(5));
        cluster.runSeconds(2);
        assertThat(cluster.countTakeovers() - takeoverCount).isEqualTo(ledShardCount);
    }
}
