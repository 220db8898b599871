package io.varve.server;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.ShardDescriptor;
import io.varve.server.placement.PlacementOptions;
import io.varve.simulator.FaultKind;
import io.varve.testkit.StoreRequest;
import java.time.Duration;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A cluster with spares on a store that has a saturated partition. Requests to that partition time out for the current leaders, whose
 * connections to it are all busy, and succeed for the spares. In virtual time. See journal/large-clusters.md.
 */
@Tag("slow")
@Tag("cpu-bound")
class SaturatedPartitionTest {
    private static final int NODE_COUNT = 16;
    private static final int LEADER_COUNT = 10;
    private static final int SHARD_COUNT = 32;
    private static final int DATABASE_COUNT = 300;
    private static final int RATE = 100;
    private static final int FAULT_SECONDS = 150;
    private static final double SATURATED_KEY_SHARE = 0.04;

    private final VirtualCluster cluster = new VirtualCluster(Integer.getInteger("varve.seed", 1), SHARD_COUNT);
    private Set<String> leaderIds = Set.of();

    @Test
    void shardsDoNotMoveRepeatedly() {
        FleetLoad load = startCluster();
        long initialEpochSum = sumEpochs();

        cluster.testbed.store().getFaults().addRule(FaultKind.OUTAGE, () -> Duration.ofSeconds(10), this::isTimedOut);
        for (int second = 0; second < FAULT_SECONDS; second++) {
            leaderIds = Set.copyOf(VirtualCluster.getLeaderIds(cluster.getProcess(0)));
            load.runFor(RATE, 1);
        }

        assertThat(sumEpochs() - initialEpochSum).as("takeover count").isLessThanOrEqualTo(SHARD_COUNT);
    }

    @Test
    @ExpectedToFail(
            value = "A lasting fault of several nodes counts as a fault of the store, so their shards stay",
            withExceptions = AssertionError.class)
    void nodesThatLostThePartitionForGoodHandOverTheirShards() {
        FleetLoad load = startCluster();
        leaderIds = Set.copyOf(VirtualCluster.getLeaderIds(cluster.getProcess(0)));

        cluster.testbed.store().getFaults().addRule(FaultKind.OUTAGE, () -> Duration.ofSeconds(10), this::isTimedOut);
        load.runFor(RATE, FAULT_SECONDS);

        assertThat(VirtualCluster.getLeaderIds(cluster.getProcess(0)).stream()
                        .filter(leaderIds::contains)
                        .distinct())
                .as("affected nodes that still lead")
                .hasSizeLessThan(LEADER_COUNT / 2);
    }

    private FleetLoad startCluster() {
        cluster.placementOptions = new PlacementOptions(LEADER_COUNT, /* growsWithCluster= */ true, 15_000);
        IntStream.range(0, NODE_COUNT).forEach(cluster::startNode);
        cluster.runSeconds(10);
        FleetLoad load = new FleetLoad(cluster, DATABASE_COUNT);
        checkState(
                load.awaitPercentile(load.runFor(RATE, 8).commitMillis(), 100) < 1000,
                "Commits are slow without a fault");
        return load;
    }

    private boolean isTimedOut(StoreRequest request) {
        return new SplittableRandom(request.key().hashCode()).nextDouble() < SATURATED_KEY_SHARE
                && leaderIds.contains(((VirtualProcess) request.sender()).node.getId());
    }

    private long sumEpochs() {
        return cluster.getProcess(0).node.getStatus().getShardsList().stream()
                .mapToLong(ShardDescriptor::getEpoch)
                .sum();
    }
}
