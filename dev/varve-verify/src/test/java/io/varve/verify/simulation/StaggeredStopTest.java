package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.VarveClient;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.server.Node;
import io.varve.server.NodeOptions;
import io.varve.simulator.LatencyModel;
import io.varve.simulator.LatencyProfile;
import io.varve.testkit.SimulatedProcess;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that get SIGTERM in quick succession, so that the target of a handover has begun to stop too. */
@Tag("slow")
class StaggeredStopTest {
    private static final int DATABASE_COUNT = 24;

    @ParameterizedTest
    @ValueSource(ints = {5, 10, 20, 30, 40, 60, 80, 100, 130, 160, 200, 300})
    void stoppedClusterNeedsNoZone(int intervalMillis) {
        VirtualEnvironment environment = new VirtualEnvironment(intervalMillis);
        SimulatedCluster cluster = new SimulatedCluster(
                environment, NodeOptions.builder().shardCount(12).build(), new LatencyModel(LatencyProfile.S3), null);
        SimulatedZones zones = cluster.addZones(() -> LatencyProfile.S3);
        IntStream.range(0, 3).forEach(index -> cluster.addNode());
        environment.runFor(Duration.ofSeconds(10));
        VarveClient client =
                cluster.newClient(cluster.startProcess("worker"), 0).build();
        IntStream.range(0, DATABASE_COUNT)
                .forEach(index -> environment.await(client.createDatabaseAsync("tenant" + index)));
        IntStream.range(0, DATABASE_COUNT)
                .forEach(
                        index -> environment.await(ScenarioTestBase.newCommit(client.getDatabase("tenant" + index), "a")
                                .commitAsync()));

        List<Node> nodes = cluster.getNodes().stream().map(cluster::getNode).toList();
        for (SimulatedProcess node : cluster.getNodes()) {
            node.terminate();
            environment.runFor(Duration.ofMillis(intervalMillis));
        }
        environment.runFor(Duration.ofSeconds(15));
        assertThat(cluster.getNodes()).noneMatch(SimulatedProcess::isAlive);
        assertThat(nodes).noneMatch(Node::needsZones);
        IntStream.range(0, SimulatedZones.URIS.size()).forEach(zones::emptyZone);

        FsckReport report = environment.await(Fsck.checkStore(cluster.getStoredObjects(), environment));
        assertThat(report.findings()).isEmpty();
        assertThat(report.blockCount()).isEqualTo(DATABASE_COUNT);
    }
}
