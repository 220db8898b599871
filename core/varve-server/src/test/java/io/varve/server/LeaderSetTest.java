package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Database;
import io.varve.server.placement.PlacementOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How many nodes lead as the load changes, in virtual time. */
class LeaderSetTest {
    @Test
    void leadershipSpreadsUnderLoadAndGathersAfterIt() {
        VirtualCluster cluster = startCluster(10, 12, 150);
        assertThat(findLeaders(cluster)).hasSize(3);

        VirtualLoad load = new VirtualLoad(cluster);
        load.runFor(Duration.ofSeconds(10));
        assertThat(findLeaders(cluster)).hasSizeBetween(5, 6);
        assertThat(load.awaitMaxCommitMillis()).isLessThan(400);

        cluster.runSeconds(80);
        assertThat(findLeaders(cluster)).hasSize(3);
    }

    @Test
    void sparesLeadWhenTheLeadersCarryLessThanTheirTargetLoad() {
        VirtualCluster cluster = startCluster(8, 24, 15_000);
        VirtualLoad load = new VirtualLoad(cluster);
        for (VirtualProcess process : cluster.processes.values()) {
            new CpuModel(cluster, process, /* coldSlowdown= */ 1, /* hasCheapControl= */ true).slowdown = 4;
        }

        load.runFor(Duration.ofSeconds(8));
        assertThat(findLeaders(cluster)).hasSizeGreaterThan(4);

        load.runFor(Duration.ofSeconds(12));
        load.clearLatencies();
        load.runFor(Duration.ofSeconds(2));
        assertThat(load.awaitMaxCommitMillis()).isLessThan(500);
    }

    @Test
    void spareWithoutTheStoreDelaysOnlyTheFirstLargeCommits() {
        VirtualCluster cluster = startCluster(4, 6, 15_000);
        List<VirtualProcess> processes = new ArrayList<>(cluster.processes.values());
        processes.sort(Comparator.comparing(findLeaders(cluster)::contains));
        Database database = new VirtualProcess(cluster, "worker")
                .newClientBuilder(
                        processes.stream().map(process -> process.address).toList())
                .build()
                .getDatabase(cluster.createDatabase(0, "acme"));
        byte[] block = new byte[2 << 20];
        cluster.environment.getRandom().nextBytes(block);

        processes.get(0).isStoreReachable = false;
        List<Long> latenciesMillis = new ArrayList<>();
        for (int count = 0; count < 40; count++) {
            long startNanos = cluster.environment.nanoTime();
            cluster.environment.await(
                    database.newCommit().addBlock("events", block).commitAsync());
            latenciesMillis.add((cluster.environment.nanoTime() - startNanos) / 1_000_000);
            cluster.runSeconds(1);
        }

        assertThat(latenciesMillis).filteredOn(millis -> millis > 500).hasSize(1);
    }

    @Test
    void spareReplacesKilledLeader() {
        verifyFailover(6, 12);
    }

    @Tag("slow")
    @ParameterizedTest
    @CsvSource({"300, 256", "20, 2560"})
    void failoverInLargeClusterNeedsFewMessages(int nodeCount, int shardCount) {
        verifyFailover(nodeCount, shardCount);
    }

    private static void verifyFailover(int nodeCount, int shardCount) {
        VirtualCluster cluster = startCluster(nodeCount, shardCount, 15_000);
        cluster.runSeconds(5);
        cluster.messageCount = 0;
        cluster.runSeconds(5);
        long idleCount = cluster.messageCount / nodeCount;
        assertThat(findLeaders(cluster)).hasSize(3);

        findLeaders(cluster).get(0).kill();
        cluster.runSeconds(5);
        long failoverCount = cluster.messageCount / nodeCount - 2 * idleCount;

        System.out.printf(
                "%d nodes, %d shards: %d requests a node in 5 idle seconds, and %d more for a failover%n",
                nodeCount, shardCount, idleCount, failoverCount);
        assertThat(findLeaders(cluster)).hasSize(3).allMatch(VirtualProcess::isAlive);
        assertThat(idleCount).isLessThan(250);
        assertThat(failoverCount).isLessThan(1500);
    }

    private static VirtualCluster startCluster(int nodeCount, int shardCount, int targetLoad) {
        VirtualCluster cluster = new VirtualCluster(1, shardCount);
        cluster.placementOptions = new PlacementOptions(3, targetLoad);
        IntStream.range(0, nodeCount).forEach(cluster::startNode);
        cluster.runSeconds(5);
        return cluster;
    }

    private static List<VirtualProcess> findLeaders(VirtualCluster cluster) {
        VirtualProcess observer = cluster.processes.values().stream()
                .filter(VirtualProcess::isAlive)
                .findFirst()
                .orElseThrow();
        List<String> leaderIds = VirtualCluster.getLeaderIds(observer);
        assertThat(leaderIds).doesNotContain("");
        return cluster.processes.values().stream()
                .filter(process -> leaderIds.contains(process.node.getId()))
                .toList();
    }
}
