package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
@Tag("cpu-bound")
class LargeClusterTest {
    private static final int NODE_COUNT = Integer.getInteger("varve.nodes", 100);
    private static final int SHARD_COUNT = Integer.getInteger("varve.shards", 128);
    private static final int IDLE_SECONDS = Integer.getInteger("varve.idleSeconds", 10);

    @Test
    void backgroundTrafficIsBoundedAndMembershipChangesMoveFewShards() {
        VirtualCluster cluster = VirtualCluster.startBalanced(1, NODE_COUNT, SHARD_COUNT);
        System.out.println("Takeovers during the cold start: " + cluster.countTakeovers());
        assertThat(cluster.countTakeovers()).isLessThan(SHARD_COUNT * 5L / 4);
        verifyIdleTraffic(cluster);

        int killedIndex = findLeaderIndex(cluster, 0);
        assertThat((long) cluster.countLedShards(killedIndex))
                .isEqualTo(countMovedShards(cluster, "SIGKILL", cluster.getProcess(killedIndex)::kill));
        int terminatedIndex = findLeaderIndex(cluster, killedIndex + 1);
        assertThat((long) cluster.countLedShards(terminatedIndex))
                .isEqualTo(countMovedShards(cluster, "SIGTERM", () -> cluster.terminateNode(terminatedIndex)));
        assertThat(countMovedShards(cluster, "a join", () -> cluster.startNode(NODE_COUNT)))
                .isEqualTo(SHARD_COUNT / (NODE_COUNT - 1));
    }

    private static void verifyIdleTraffic(VirtualCluster cluster) {
        // The first heartbeat intervals are short, because they were chosen from incomplete views.
        cluster.runSeconds(IDLE_SECONDS);
        cluster.messageCount = 0;
        cluster.storeRequestCount = 0;
        cluster.membershipWriteCount = 0;
        cluster.runSeconds(IDLE_SECONDS);
        System.out.printf(
                "In %d idle seconds: %d requests between nodes, %d store requests, of which %d membership writes and listings%n",
                IDLE_SECONDS, cluster.messageCount, cluster.storeRequestCount, cluster.membershipWriteCount);
        double nodeSeconds = (double) IDLE_SECONDS * NODE_COUNT;
        assertThat(cluster.messageCount / nodeSeconds)
                .as("requests per node and second")
                .isLessThan(50);
        assertThat(cluster.storeRequestCount / nodeSeconds)
                .as("store requests per node and second")
                .isLessThan(3);
        assertThat(cluster.membershipWriteCount / IDLE_SECONDS)
                .as("membership writes and listings per second")
                .isLessThan(50);
    }

    private static int findLeaderIndex(VirtualCluster cluster, int minIndex) {
        return IntStream.range(minIndex, NODE_COUNT)
                .filter(index -> cluster.countLedShards(index) > 0)
                .findFirst()
                .orElseThrow();
    }

    private static long countMovedShards(VirtualCluster cluster, String description, Runnable membershipChange) {
        long previousCount = cluster.countTakeovers();
        membershipChange.run();
        cluster.awaitBalance(Duration.ofSeconds(5));
        cluster.runSeconds(2);
        long movedCount = cluster.countTakeovers() - previousCount;
        System.out.println("Takeovers after " + description + ": " + movedCount);
        return movedCount;
    }
}
