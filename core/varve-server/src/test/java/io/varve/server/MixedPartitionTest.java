package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.shard.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One peer of a node resets its connections, and the other drops its messages. In virtual time. */
class MixedPartitionTest {
    /** A firewall that rejects only incoming packets is silent in the other direction, so {@code isSymmetric} is false. */
    @ParameterizedTest
    @CsvSource({
        "1, 3, true",
        "2, 3, true",
        "3, 3, true",
        "1, 3, false",
        "2, 3, false",
        "3, 3, false",
        "1, 5, true",
        "1, 5, false"
    })
    void isolatedNodesTakeNoShard(long seed, int nodeCount, boolean isSymmetric) {
        VirtualCluster cluster = VirtualCluster.startBalanced(seed, nodeCount, 15);
        // A regular heartbeat would also show that the peer is running, so the phase varies.
        cluster.environment.runFor(Duration.ofMillis(700 * (seed - 1)));
        VirtualProcess[] isolated =
                IntStream.range(0, nodeCount / 2).mapToObj(cluster::getProcess).toArray(VirtualProcess[]::new);

        List<String> addresses =
                Stream.of(isolated).map(process -> process.address).toList();
        String rejecting = cluster.getProcess(nodeCount / 2).address;

        cluster.resetsMessage = (from, to) -> (addresses.contains(from) && to.equals(rejecting))
                || (isSymmetric && from.equals(rejecting) && addresses.contains(to));
        cluster.dropsMessage = (from, to) ->
                addresses.contains(from) != addresses.contains(to) && !cluster.resetsMessage.test(from, to);

        assertTakesNoShard(cluster, isolated);
        cluster.awaitBalance(Duration.ofMillis(1), isolated);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void standbyReplacesKilledLeaderWhileTheWitnessIsPaused(long seed) {
        VirtualCluster cluster = VirtualCluster.startBalanced(seed, 3, 15);
        int initialCount = cluster.countLedShards(0);

        cluster.getProcess(2).pause();
        cluster.getProcess(1).kill();
        cluster.environment.runFor(Duration.ofMillis(800));

        assertThat(cluster.countLedShards(0)).isGreaterThan(initialCount);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 700", "true, 0", "true, 700", "true, 1400"})
    void nodeTakesNoShardIfItsLinksFailInTurnOrOnlyOutbound(boolean isOnlyOutbound, int heartbeatPhaseMillis) {
        VirtualCluster cluster = VirtualCluster.startBalanced(1, 3, 15);
        cluster.environment.runFor(Duration.ofMillis(heartbeatPhaseMillis));
        VirtualProcess isolated = cluster.getProcess(0);
        String rejecting = cluster.getProcess(1).address;
        BiPredicate<String, String> isAffected =
                (from, to) -> from.equals(isolated.address) || (!isOnlyOutbound && to.equals(isolated.address));

        cluster.resetsRequest = isAffected.and((from, to) -> from.equals(rejecting) || to.equals(rejecting));
        cluster.runSeconds(isOnlyOutbound ? 0 : 4);
        cluster.dropsRequest = isAffected.and(cluster.resetsRequest.negate());

        assertTakesNoShard(cluster, isolated);
    }

    private static void assertTakesNoShard(VirtualCluster cluster, VirtualProcess... isolated) {
        Set<Shard> initialShards = FailureDetectionTest.findLedShards(isolated);
        for (int step = 0; step < 1500; step++) {
            cluster.environment.runFor(Duration.ofMillis(10));
            assertThat(FailureDetectionTest.findLedShards(isolated))
                    .as("shards of the isolated nodes at step %d", step)
                    .isSubsetOf(initialShards);
        }
    }
}
