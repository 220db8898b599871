package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.shard.Shard;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Refused connections, and faults that overlap with a takeover or an eviction. In virtual time. */
class FailureDetectionTest {
    private static final int SHARD_COUNT = 15;

    @ParameterizedTest
    @CsvSource({"1, 3", "1, 4", "1, 5", "2, 5"})
    void minorityWithRefusedConnectionsTakesNoShard(int minorityCount, int nodeCount) {
        VirtualCluster cluster = VirtualCluster.startBalanced(1, nodeCount, SHARD_COUNT);
        VirtualProcess[] minority =
                IntStream.range(0, minorityCount).mapToObj(cluster::getProcess).toArray(VirtualProcess[]::new);
        Set<Shard> initialShards = findLedShards(minority);
        String boundary = "node" + minorityCount;

        cluster.resetsMessage = (from, to) -> (from.compareTo(boundary) < 0) != (to.compareTo(boundary) < 0);
        for (int step = 0; step < 1500; step++) {
            cluster.environment.runFor(Duration.ofMillis(10));
            assertThat(findLedShards(minority)).isSubsetOf(initialShards);
        }

        assertThat(findLedShards(minority)).isEmpty();
        cluster.awaitBalance(Duration.ofMillis(1), minority);
    }

    @Test
    void newNodeWithRefusedConnectionsTakesNoShard() {
        VirtualCluster cluster = VirtualCluster.startBalanced(1, 3, SHARD_COUNT);

        cluster.resetsMessage = (from, to) -> from.startsWith("node3") != to.startsWith("node3");
        cluster.startNode(3);
        cluster.runSeconds(15);

        assertThat(cluster.countTakeovers()).isEqualTo(SHARD_COUNT);
    }

    @Test
    void survivorTakesOverFromKilledMajorityBeforeRecordsExpire() {
        VirtualCluster cluster = VirtualCluster.startBalanced(1, 5, SHARD_COUNT);

        IntStream.range(0, 4).forEach(index -> cluster.getProcess(index).kill());

        cluster.awaitBalance(Duration.ofSeconds(5));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void standbyThatIsKilledDuringItsTakeoverIsReplacedAtOnce(long seed) {
        VirtualCluster cluster = VirtualCluster.startBalanced(seed, 5, 40);
        int initialCount = cluster.countLedShards(1);
        cluster.getProcess(0).kill();
        while (findLedShards(cluster.getProcess(1)).size() == initialCount) {
            cluster.environment.runFor(Duration.ofNanos(100_000));
        }

        cluster.getProcess(1).kill();
        cluster.runSeconds(2);

        assertThat(IntStream.range(2, 5).map(cluster::countLedShards).sum()).isEqualTo(cluster.shardCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 10})
    void leaderWithoutStoreIsEvictedAlthoughStoreHasSlowPeriods(int periodSeconds) {
        VirtualCluster cluster = VirtualCluster.startBalanced(1, 3, 6);
        VirtualLoad load = new VirtualLoad(cluster);

        for (int second = 0; second < 14; second++) {
            double slowdown = second % periodSeconds == 0 ? 25 : 1;
            cluster.processes.values().forEach(process -> process.storeSlowdown = slowdown);
            cluster.getProcess(0).isStoreReachable = second < 2;
            load.runFor(Duration.ofSeconds(1));
        }

        assertThat(cluster.countLedShards(1) + cluster.countLedShards(2)).isEqualTo(cluster.shardCount);
    }

    static Set<Shard> findLedShards(VirtualProcess... processes) {
        return Stream.of(processes)
                .flatMap(process -> process.node.getShards().stream())
                .filter(shard -> shard.getStatus().isLeader())
                .collect(Collectors.toSet());
    }
}
