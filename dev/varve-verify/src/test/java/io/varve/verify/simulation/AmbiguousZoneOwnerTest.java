package io.varve.verify.simulation;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.varve.client.Erasure;
import io.varve.client.VarveClient;
import io.varve.engine.stream.StreamLayout;
import io.varve.simulator.FaultKind;
import io.varve.verify.simulation.MultiStoreFixture.RunningNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R18: after all nodes have stopped, a new node cannot tell whether its main store is the original or a copy. */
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
    @ExpectedToFail(
            value = "An unreachable owner URI may be the original of a copy",
            withExceptions = AssertionError.class)
    void erasureCompletesAfterAddressChange() {
        moveMainStore();

        verifyErasure("moved");
    }

    @Test
    void erasureCompletesAfterAddressChangeWithAdoption() {
        moveMainStore();
        fixture.adoptsZonalLog = true;

        verifyErasure("moved");
    }

    @Test
    @ExpectedToFail(
            value = "A stopped upgrade looks like its rehearsal on a copy",
            withExceptions = AssertionError.class)
    void erasureCompletesAfterStoppedUpgrade() {
        fixture.clearStreamOwners("production");

        verifyErasure("production");
    }

    @Test
    void erasureCompletesAfterStoppedUpgradeWithAdoption() {
        fixture.clearStreamOwners("production");
        fixture.adoptsZonalLog = true;

        verifyErasure("production");
    }

    @Test
    void erasureCompletesAfterRestartOnSameHost() {
        verifyErasure("production");
    }

    @Test
    @ExpectedToFail(
            value = "On a new host, the owner URI may lead to a disk image",
            withExceptions = AssertionError.class)
    void erasureCompletesAfterRestartOnNewHost() {
        verifyErasure("b", "production");
    }

    @Test
    void nodeOnNewHostCommitsThroughAlias() {
        commitThroughAliasOnNewHost();

        assertThat(fixture.readVersions("b:7400")).containsOnly(2L);
    }

    @Test
    @ExpectedToFail(
            value = "On a new host, the owner URI may lead to a disk image",
            withExceptions = AssertionError.class)
    void nodeOnNewHostDeletesSegmentsThroughAlias() {
        commitThroughAliasOnNewHost();

        assertThat(fixture.listKeys(ZONES[0])).doesNotContainAnyElementsOf(segmentKeys);
    }

    @Test
    void erasureCompletesAfterRestartOnNewHostWithAdoption() {
        fixture.adoptsZonalLog = true;

        verifyErasure("b", "production");
    }

    @Test
    void erasureCompletesOnceWriterHostHasRejoined() {
        fixture.startNode("b", "production", ZONES);
        fixture.runSeconds(30);

        verifyErasure("production");
    }

    @Test
    @ExpectedToFail(
            value = "A disk image with the same URI, zones and host looks like a restart",
            withExceptions = AssertionError.class)
    void nodeOnDiskImageWithEqualHostDeletesNothing() {
        fixture.copyStore("production", "staging");
        fixture.fingerprintUri = uri -> "production";
        fixture.reportedUri = uri -> "production";

        fixture.startNode("a", "staging", ZONES);
        fixture.runSeconds(60);

        assertThat(fixture.listKeys(ZONES[0])).containsAll(segmentKeys);
    }

    @Test
    void nodeOnDiskImageWithEqualUriAndLogStoresDeletesNothing() {
        fixture.fingerprintUri = uri -> "production";
        nodeOnCopyWithEqualUriAndLogStoresDeletesNothing();
    }

    @Test
    void nodeOnCopyWithEqualUriAndLogStoresDeletesNothing() {
        fixture.copyStore("production", "staging");
        fixture.reportedUri = uri -> "production";
        fixture.startNode("b", "staging", ZONES);
        fixture.runSeconds(60);

        assertThat(fixture.listKeys(ZONES[0])).containsAll(segmentKeys);
    }

    private void commitThroughAliasOnNewHost() {
        fixture.addAlias("production", "proxy");
        fixture.startNode("b", "proxy", ZONES);
        fixture.commitToAll(fixture.newClientBuilder("b:7400").build());
        fixture.runSeconds(60);
    }

    private void moveMainStore() {
        fixture.copyStore("production", "moved");
        fixture.getStore("production").getFaults().addRule(FaultKind.OUTAGE, request -> 0, request -> true);
    }

    private void verifyErasure(String uri) {
        verifyErasure("a", uri);
    }

    private void verifyErasure(String host, String uri) {
        fixture.startNode(host, uri, ZONES);
        VarveClient client = fixture.newClientBuilder(host + ":7400").build();
        fixture.runSeconds(15);
        fixture.environment.await(client.dropDatabaseAsync("tenant0"));
        fixture.runSeconds(120);

        Erasure erasure =
                fixture.environment.await(client.getDatabase("tenant0").getErasureAsync());
        assertSoftly(softly -> {
            softly.assertThat(fixture.environment.await(erasure.isCompleteAsync()))
                    .as("erasure is complete")
                    .isTrue();
            softly.assertThat(fixture.listKeys(ZONES[0])).doesNotContainAnyElementsOf(segmentKeys);
        });
    }
}
