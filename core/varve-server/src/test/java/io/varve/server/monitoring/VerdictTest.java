package io.varve.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.server.monitoring.NodeRow.State;
import io.varve.server.monitoring.Verdict.Level;
import java.util.List;
import org.junit.jupiter.api.Test;

class VerdictTest {
    @Test
    void shardsWithoutAWorkingLeaderAreFailing() {
        assertThat(Verdict.evaluateCluster(List.of(newRow(State.READY, 4)), 6, List.of()))
                .isEqualTo(new Verdict(Level.FAILING, List.of("2 of 6 shards have no leader")));
        assertThat(Verdict.evaluateCluster(
                        List.of(newRow(State.READY, 4), newRow(State.UNRESPONSIVE, 2)), 6, List.of()))
                .isEqualTo(new Verdict(Level.FAILING, List.of("Node host:1 does not answer")));
    }

    @Test
    void unresponsiveNodeWithoutShardsOnlyDegrades() {
        assertThat(Verdict.evaluateCluster(List.of(newRow(State.READY, 6), newRow(State.UNRESPONSIVE, 0)), 6, List.of())
                        .level())
                .isEqualTo(Level.DEGRADED);
    }

    @Test
    void sheddingDegradesButCallersErrorsDoNot() {
        List<NodeRow> nodes = List.of(newRow(State.READY, 1));

        assertThat(Verdict.evaluateCluster(nodes, 1, List.of(new ChartSample(0, 90, 0, 0, 10, 40.0, 60.0))))
                .isEqualTo(new Verdict(Level.DEGRADED, List.of("10% of attempts are shed or uncertain")));
        assertThat(Verdict.evaluateCluster(nodes, 1, List.of(new ChartSample(0, 90, 0, 10, 0, 40.0, 60.0)))
                        .level())
                .isEqualTo(Level.HEALTHY);
    }

    private static NodeRow newRow(State state, int shardCount) {
        return new NodeRow("id", "host:1", "host:2", state, List.of(), shardCount, 0);
    }
}
