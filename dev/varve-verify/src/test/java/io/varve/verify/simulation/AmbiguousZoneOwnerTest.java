package io.varve.verify.simulation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Erasure;
import io.varve.engine.stream.StreamLayout;
import io.varve.simulator.FaultKind;
import io.varve.testkit.SimulatedProcess;
import io.varve.verify.simulation.MultiStoreFixture.RunningNode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R18: after all nodes have crashed, erasures wait for the zonal log until the writer's host or the operator shows whose it is. */
class AmbiguousZoneOwnerTest {
    private static final String[] ZONES = {"zone-a", "zone-b", "zone-c"};

    private final MultiStoreFixture fixture = new MultiStoreFixture();
    private final List<String> segmentKeys;

    AmbiguousZoneOwnerTest() {
        RunningNode node = fixture.startNode("a", "production", ZONES);
        fixture.commitToAll(fixture.createDatabases("a:7400"));
        node.process().kill();
        fixture.runSeconds(1);
        segmentKeys = fixture.listKeys(ZONES[0]).stream()
                .filter(key -> StreamLayout.parseSlotKey(key).isPresent())
                .toList();
        checkState(!segmentKeys.isEmpty(), "The store %s has no segment", ZONES[0]);
    }

    @Test
    void erasureCompletesAfterAddressChangeWithAdoption() {
        fixture.copyStore("production", "moved");
        fixture.getStore("production").getFaults().addRule(FaultKind.OUTAGE, request -> 0, request -> true);
        fixture.ignoresUnreachable = true;
        fixture.adoptStore("moved");

        assertErased(startErasure("b", "moved"));
    }

    @Test
    void erasureAfterUpgradeWithoutOwnersWaitsForAdoption() {
        fixture.removeIdentity("production", /* recordsOwners= */ false, ZONES);

        verifyWaitForAdoption(startErasure("a", "production"), "production");
        assertThat(fixture.listKeys(ZONES[0])).contains("owner");
    }

    @Test
    void erasureAfterRehearsalOfUpgradeWaitsForFork() {
        fixture.removeIdentity("production", /* recordsOwners= */ true, ZONES);
        fixture.copyStore("production", "rehearsal");
        Erasure erasure = startErasure("a", "rehearsal");
        assertPending(erasure);

        fixture.forkStore("rehearsal");
        fixture.runSeconds(120);

        assertThat(fixture.environment.await(erasure.isCompleteAsync())).isTrue();
        assertThat(fixture.listKeys(ZONES[0])).containsAll(segmentKeys);
    }

    @Test
    void erasureCompletesAfterRestartOnSameHost() {
        assertErased(startErasure("a", "production"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"production", "proxy"})
    void erasureOnNewHostWaitsForAdoption(String uri) {
        fixture.addAlias("production", "proxy");

        verifyWaitForAdoption(startErasure("b", uri), uri);
    }

    @Test
    void erasureCompletesOnceWriterHostHasRejoined() {
        fixture.startNode("b", "production", ZONES);
        fixture.runSeconds(30);

        assertErased(startErasure("a", "production"));
    }

    @Test
    @ExpectedToFail(
            value = "An exact image with the same URI, zones and host equals the original after a restart",
            withExceptions = AssertionError.class)
    void nodeOnDiskImageDeletesNoSegmentOfTheOriginal() {
        fixture.copyStore("production", "image");
        fixture.fingerprintUri = uri -> "production";
        fixture.reportedUri = uri -> "production";

        startErasure("a", "image");

        assertThat(fixture.listKeys(ZONES[0])).containsAll(segmentKeys);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void interruptedCommandAdmitsOneStoreAndCanBeRepeated(boolean isAdoption) {
        int interruptedRunCount = 0;
        for (boolean isComplete = false; !isComplete; interruptedRunCount++) {
            isComplete = new AmbiguousZoneOwnerTest().interruptCommand(isAdoption, interruptedRunCount);
        }
        assertThat(interruptedRunCount).isGreaterThan(2);
    }

    /** Kills the command after {@code changeCount} changes to the stores. Returns whether it had finished by then. */
    private boolean interruptCommand(boolean isAdoption, int changeCount) {
        fixture.copyStore("production", "copy");
        SimulatedProcess operator = fixture.testbed.startProcess("operator");
        CompletableFuture<?> command =
                isAdoption ? fixture.startAdoption(operator, "copy") : fixture.startFork(operator, "copy");
        List<String> state = readTokens();
        for (int seenCount = 0; seenCount < changeCount && !command.isDone(); ) {
            fixture.environment.runFor(Duration.ofMillis(2));
            List<String> nextState = readTokens();
            seenCount += nextState.equals(state) ? 0 : 1;
            state = nextState;
        }
        boolean isComplete = command.isDone();
        operator.kill();
        fixture.runSeconds(1);

        List<String> clusterIds = Stream.of("production", "copy")
                .flatMap(uri -> findClusterId(uri).stream())
                .toList();
        assertThat(clusterIds).doesNotHaveDuplicates();
        if (isAdoption) {
            fixture.adoptStore("copy");
            assertErased(startErasure("b", "copy"));
        } else {
            fixture.forkStore("copy");
            assertThat(findClusterId("copy")).isPresent().isNotEqualTo(findClusterId("production"));
            fixture.startNode("a", "production", ZONES);
            assertThat(fixture.readVersions("a:7400")).containsOnly(1L);
        }
        return isComplete;
    }

    private List<String> readTokens() {
        return Stream.of("production", "copy", ZONES[0], ZONES[1], ZONES[2])
                .flatMap(uri -> fixture.listKeys(uri).stream()
                        .filter(key -> !key.startsWith("probe/") && !key.startsWith("log/"))
                        .map(key -> uri + key + fixture.readObject(uri, key).token()))
                .toList();
    }

    /** Returns the id under which a node could start on {@code uri}. */
    private Optional<String> findClusterId(String uri) {
        return fixture.environment.await(fixture.openNode(fixture.testbed.startProcess("probe"), uri)
                .handle((node, error) -> Optional.ofNullable(node)
                        .map(opened -> opened.getStatus().getClusterId())));
    }

    private Erasure startErasure(String host, String uri) {
        fixture.startNode(host, uri, ZONES);
        fixture.runSeconds(15);
        assertThat(fixture.readVersions(host + ":7400")).containsOnly(1L);
        Erasure erasure = fixture.dropDatabase(host + ":7400", "tenant0");
        fixture.runSeconds(120);
        return erasure;
    }

    private void verifyWaitForAdoption(Erasure erasure, String uri) {
        assertPending(erasure);

        fixture.adoptStore(uri);
        fixture.runSeconds(120);

        assertErased(erasure);
    }

    private void assertPending(Erasure erasure) {
        assertThat(fixture.environment.await(erasure.isCompleteAsync())).isFalse();
        assertThat(fixture.listKeys(ZONES[0])).containsAll(segmentKeys);
    }

    private void assertErased(Erasure erasure) {
        assertThat(fixture.environment.await(erasure.isCompleteAsync())).isTrue();
        assertThat(fixture.listKeys(ZONES[0])).doesNotContainAnyElementsOf(segmentKeys);
    }
}
