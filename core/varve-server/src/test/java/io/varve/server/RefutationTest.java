package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.PeerRequest;
import io.varve.server.placement.PlacementOptions;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Failure detection after five leaders have refuted a suspicion, which makes the timeouts longest. The cluster has spares as standbys,
 * so it evicts a slow leader only after 8 s. In virtual time.
 */
class RefutationTest {
    private static final int NODE_COUNT = 20;
    private static final int LEADER_COUNT = 10;
    private static final int REFUTATION_COUNT = 5;

    private final VirtualCluster cluster = new VirtualCluster(1, LEADER_COUNT);
    private final StreamObserver streams = new StreamObserver(cluster);
    private VirtualLoad load;
    private VirtualProcess leader;

    @BeforeEach
    void causeFalseSuspicions() {
        cluster.placementOptions = new PlacementOptions(LEADER_COUNT, 15_000);
        IntStream.range(0, NODE_COUNT).forEach(cluster::startNode);
        cluster.runSeconds(8);
        load = new VirtualLoad(cluster);
        load.runFor(Duration.ofSeconds(3));
        for (int shard = 1; shard <= REFUTATION_COUNT; shard++) {
            VirtualProcess isolated = findLeader(shard);
            cluster.dropsMessage = (from, to) -> from.equals(isolated.address) || to.equals(isolated.address);
            while (!streams.sealedProcesses.contains(isolated)) {
                load.runFor(Duration.ofMillis(100));
            }
            cluster.healNetwork();
            load.runFor(Duration.ofSeconds(2));
            streams.sealedProcesses.clear();
        }
        load.clearLatencies();
        leader = findLeader(LEADER_COUNT - 1);
    }

    @Test
    void pausedLeaderIsReplacedInTwoSeconds() {
        leader.pause();
        load.runFor(Duration.ofSeconds(3));

        assertThat(load.awaitMaxCommitMillis()).isLessThan(2000);
    }

    @Test
    void leaderWhoseUpdatesArriveKeepsItsShardsDespiteLateProbes() {
        cluster.extraDelayNanos = message -> {
            PeerRequest request = message.request().getPeer();
            long delayMillis = request.hasProbe() ? 5000 : request.hasStandbyUpdate() ? 1000 : 0;
            return message.source().equals(leader.address) ? TimeUnit.MILLISECONDS.toNanos(delayMillis) : 0;
        };
        load.runFor(Duration.ofSeconds(6));

        assertThat(streams.sealedProcesses).isEmpty();
    }

    private VirtualProcess findLeader(int shard) {
        return cluster.processes.values().stream()
                .filter(process ->
                        process.node.getShards().get(shard).getStatus().isLeader())
                .findFirst()
                .orElseThrow();
    }
}
