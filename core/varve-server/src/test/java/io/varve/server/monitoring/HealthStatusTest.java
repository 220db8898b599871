package io.varve.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.ActivitySample;
import io.varve.protocol.v1.NodeActivity;
import io.varve.server.monitoring.HealthStatus.Level;
import io.varve.server.monitoring.NodeRow.State;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HealthStatusTest {
    @Test
    void shardsWithoutAWorkingLeaderAreFailing() {
        assertThat(evaluateCluster(List.of(newRow(State.READY, 4)), 6, List.of()))
                .isEqualTo(new HealthStatus(Level.FAILING, List.of("2 of 6 shards have no leader")));
        assertThat(evaluateCluster(List.of(newRow(State.READY, 4), newRow(State.UNRESPONSIVE, 2)), 6, List.of()))
                .isEqualTo(new HealthStatus(Level.FAILING, List.of("Node host:1 does not answer")));
    }

    @Test
    void unresponsiveNodeWithoutShardsOnlyDegrades() {
        assertThat(evaluateCluster(List.of(newRow(State.READY, 6), newRow(State.UNRESPONSIVE, 0)), 6, List.of())
                        .level())
                .isEqualTo(Level.DEGRADED);
    }

    @Test
    void sheddingDegradesButCallersErrorsDoNot() {
        List<NodeRow> nodes = List.of(newRow(State.READY, 1));

        assertThat(evaluateCluster(nodes, 1, List.of(new ChartSample(0, 90, 0, 0, 10, 40.0, 60.0))))
                .isEqualTo(new HealthStatus(Level.DEGRADED, List.of("10% of attempts are shed or uncertain")));
        assertThat(evaluateCluster(nodes, 1, List.of(new ChartSample(0, 90, 0, 10, 0, 40.0, 60.0)))
                        .level())
                .isEqualTo(Level.HEALTHY);
    }

    @Test
    void failingReadsAndStalledCheckpointsAreReported() {
        assertThat(evaluateActivity(
                        ActivitySample.newBuilder().setBlockReadRate(4).setFailedBlockReadRate(4), Map.of()))
                .isEqualTo(new HealthStatus(Level.FAILING, List.of("100% of block reads fail")));
        assertThat(evaluateActivity(ActivitySample.newBuilder().setBlockReadRate(4), Map.of(3, 45)))
                .isEqualTo(new HealthStatus(
                        Level.DEGRADED, List.of("Shard 3 has not finished a checkpoint for 45 s, so the log grows")));
    }

    @Test
    void shardWithLostHistoryIsNamedButDoesNotFailTheCluster() {
        HealthSignals signals = HealthSignals.mergeActivities(
                List.of(NodeActivity.newBuilder().addLostHistoryShards(7).build()));

        HealthStatus verdict = HealthStatus.evaluateCluster(List.of(newRow(State.READY, 1)), 1, List.of(), signals);

        assertThat(verdict.level()).isEqualTo(Level.DEGRADED);
        assertThat(verdict.reasons()).singleElement().asString().startsWith("Shard 7 lacks a log position");
    }

    @Test
    void troubleOfTheStoreIsNotBlamedOnANode() {
        NodeRow stalled = new NodeRow("id", "host:1", "host:2", State.NOT_READY, List.of("store"), 1, 0);
        List<NodeRow> oneStalled = List.of(stalled, newRow(State.READY, 1));
        assertThat(HealthStatus.evaluateCluster(
                        oneStalled, 2, List.of(), new HealthSignals(0, 0.4, Map.of(), false, Set.of())))
                .isEqualTo(new HealthStatus(Level.FAILING, List.of("The store throttles 40% of requests")));
        assertThat(evaluateCluster(List.of(stalled, stalled), 2, List.of()))
                .isEqualTo(new HealthStatus(Level.FAILING, List.of("The store confirms no node's writes")));
        assertThat(evaluateCluster(oneStalled, 2, List.of()).reasons())
                .containsExactly("Node host:1 cannot write to the store");
    }

    @Test
    void reducedLogRedundancyDegrades() {
        NodeActivity activity =
                NodeActivity.newBuilder().setIsLogRedundancyReduced(true).build();
        assertThat(HealthStatus.evaluateCluster(
                                List.of(newRow(State.READY, 1)),
                                1,
                                List.of(),
                                HealthSignals.mergeActivities(List.of(activity)))
                        .level())
                .isEqualTo(Level.DEGRADED);
    }

    private static HealthStatus evaluateActivity(
            ActivitySample.Builder sample, Map<Integer, Integer> checkpointStallSeconds) {
        NodeActivity activity = NodeActivity.newBuilder()
                .addSamples(sample)
                .putAllCheckpointStallSeconds(checkpointStallSeconds)
                .build();
        return HealthStatus.evaluateCluster(
                List.of(newRow(State.READY, 1)), 1, List.of(), HealthSignals.mergeActivities(List.of(activity)));
    }

    private static HealthStatus evaluateCluster(List<NodeRow> nodes, int shardCount, List<ChartSample> samples) {
        return HealthStatus.evaluateCluster(nodes, shardCount, samples, HealthSignals.mergeActivities(List.of()));
    }

    private static NodeRow newRow(State state, int shardCount) {
        return new NodeRow("id", "host:1", "host:2", state, List.of(), shardCount, 0);
    }
}
