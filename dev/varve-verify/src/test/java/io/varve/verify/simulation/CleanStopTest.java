package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.stream.StreamLayout;
import io.varve.server.Node;
import io.varve.simulator.FaultKind;
import io.varve.simulator.LatencyProfile;
import io.varve.simulator.Operation;
import io.varve.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CleanStopTest extends ScenarioTestBase {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void stoppedClusterNeedsNoZone(int secondsBetweenStops) {
        SimulatedZones zones = addZones();
        restartCluster();
        await(newCommit(database, "a").commitAsync());
        assertThat(zones.getStores()
                        .get(1)
                        .getObjects()
                        .list(StreamLayout.SLOT_PREFIX, null)
                        .join()
                        .entries())
                .isNotEmpty();
        for (SimulatedProcess node : cluster.getNodes()) {
            node.terminate();
            runSeconds(secondsBetweenStops);
        }
        runSeconds(15);
        assertThat(cluster.getNodes()).noneMatch(SimulatedProcess::isAlive);

        IntStream.range(0, SimulatedZones.URIS.size()).forEach(zones::emptyZone);
        restartCluster();

        await(newCommit(database, "b").commitAsync());
        assertThat(readTable()).containsExactly("a", "b");
    }

    @Test
    void lastNodeReportsThatItsCheckpointDidNotFinish() {
        addZones();
        restartCluster();
        storeFaults.addRule(
                FaultKind.HANG,
                () -> Duration.ofMinutes(1),
                request -> request.key().contains("/index/") && request.operation() != Operation.GET);
        await(newCommit(database, "a").commitAsync());

        assertStopReportsNeedForZones();
    }

    @Test
    void lastNodeReportsThatItsReleaseDidNotFinish() {
        SimulatedZones zones = addZones();
        restartCluster();
        await(newCommit(database, "a").commitAsync());
        zones.getStores()
                .forEach(zone -> zone.getFaults()
                        .addRule(
                                FaultKind.HANG,
                                () -> Duration.ofMinutes(1),
                                request -> request.operation() != Operation.GET));

        assertStopReportsNeedForZones();
    }

    @Test
    void nodeThatStopsBeforeItsTakeoversReportsTheLogOfItsPredecessor() {
        addZones();
        restartCluster();
        await(newCommit(database, "a").commitAsync());
        cluster.getNodes().forEach(SimulatedProcess::kill);
        storeFaults.addRule(
                FaultKind.HANG,
                () -> Duration.ofMinutes(1),
                request -> request.key().startsWith("shards/") && request.operation() != Operation.GET);
        restartCluster();

        assertStopReportsNeedForZones();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void stopBeforeTakeoverReportsTheLogOfAKilledNode(int index) {
        SimulatedZones zones = addZones();
        restartCluster();
        await(newCommit(database, "a").commitAsync());
        SimulatedProcess survivor = cluster.getNodes().get(index);
        Node node = cluster.getNode(survivor);

        cluster.getNodes().stream().filter(process -> !process.equals(survivor)).forEach(SimulatedProcess::kill);
        survivor.terminate();
        runSeconds(30);

        assertThat(survivor.isAlive()).isFalse();
        if (!node.needsZones()) {
            IntStream.range(0, SimulatedZones.URIS.size()).forEach(zones::emptyZone);
        }
        restartCluster();
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void nodeWithRunningPeersNeedsNoZones() {
        addZones();
        restartCluster();
        await(newCommit(database, "a").commitAsync());
        SimulatedProcess process = cluster.getNodes().get(0);
        Node node = cluster.getNode(process);

        process.terminate();
        runSeconds(15);

        assertThat(process.isAlive()).isFalse();
        assertThat(node.needsZones()).isFalse();
    }

    /** By default, a tenth of the nodes would have no zonal log. */
    private SimulatedZones addZones() {
        SimulatedZones zones = cluster.addZones(() -> LatencyProfile.EXPRESS);
        zones.requireRegularZones();
        return zones;
    }

    private void assertStopReportsNeedForZones() {
        List<Node> nodes = cluster.getNodes().stream().map(cluster::getNode).toList();
        cluster.getNodes().forEach(SimulatedProcess::terminate);
        runSeconds(15);

        assertThat(cluster.getNodes()).noneMatch(SimulatedProcess::isAlive);
        assertThat(nodes).anyMatch(Node::needsZones);
    }
}
