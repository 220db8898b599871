package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.VarveClient;
import io.varve.simulator.FaultKind;
import io.varve.storage.ForwardingObjectStore;
import io.varve.storage.ObjectStore;
import io.varve.storage.WriteResult;
import io.varve.verify.simulation.MultiStoreFixture.RunningNode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R42: a node starts only at a location that its store has recorded, so one cluster id belongs to one store. */
class StoreUriTest implements Scenario {
    private final MultiStoreFixture fixture = new MultiStoreFixture();
    private final RunningNode node = fixture.startNode("a", "production");
    private final String clusterId = node.node().getStatus().getClusterId();
    private final VarveClient client = fixture.createDatabases("a:7400");

    @Test
    void nodeRefusesCopyWithAnotherUri() {
        copyStoppedStore("staging");

        assertRefused("staging", "is not a location of cluster " + clusterId);
    }

    @Test
    void nodeRefusesDiskImageWithAnotherUri() {
        copyStoppedStore("staging");
        fixture.fingerprintUri = uri -> "production";

        assertRefused("staging", "is not a location of cluster " + clusterId);
    }

    @Test
    void nodeRefusesCopyWithEqualUri() {
        copyStoppedStore("staging");
        fixture.reportedUri = uri -> "production";

        assertRefused("staging", "has the fingerprint 'staging'");
    }

    @Test
    @ExpectedToFail(
            value = "An exact image with the same URI equals the original after a restart",
            withExceptions = AssertionError.class)
    void nodeRefusesDiskImageWithEqualUri() {
        copyStoppedStore("image");
        fixture.reportedUri = uri -> "production";
        fixture.fingerprintUri = uri -> "production";

        assertThatThrownBy(() -> startNode("image"));
    }

    @Test
    @ExpectedToFail(
            value = "An old disk equals the store of a cluster that has not run since",
            withExceptions = AssertionError.class)
    void nodeOnOldDiskReusesNoVersion() {
        fixture.copyStore("production", "old-disk");
        fixture.commitToAll(client);
        fixture.stopNode(node);
        fixture.reportedUri = uri -> "production";
        fixture.fingerprintUri = uri -> "production";

        startNode("old-disk");
        VarveClient newClient = fixture.newClientBuilder("a:7400").build();

        assertThat(fixture.awaitFailure(MultiStoreFixture.startCommit(newClient, "tenant0")))
                .as("the failure of a second commit of version 1")
                .isNotNull();
    }

    @Test
    void clientRefusesForkAtItsEndpoint() {
        copyStoppedStore("staging");
        String forkId = HexFormat.of().toHexDigits(fixture.forkStore("staging").clusterId());

        assertThat(startNode("staging")).isEqualTo(forkId).isNotEqualTo(clusterId);
        assertThat(fixture.awaitFailure(MultiStoreFixture.startCommit(client, "tenant0")))
                .isNotNull();
        assertThat(fixture.readVersions("a:7400")).containsOnly(0L);
    }

    @Test
    void forkLeavesOriginalUsableAndCanBeRepeated() {
        fixture.copyStore("production", "staging");

        assertThat(fixture.forkStore("staging")).isEqualTo(fixture.forkStore("staging"));

        fixture.stopNode(node);
        assertThat(startNode("production")).isEqualTo(clusterId);
    }

    @Test
    void forkRefusesOriginalUnderAnyUri() {
        fixture.stopNode(node);
        fixture.addAlias("production", "proxy");

        for (String uri : List.of("production", "proxy")) {
            assertThatThrownBy(() -> fixture.forkStore(uri)).hasMessageContaining("is the original");
        }
        assertThat(startNode("production")).isEqualTo(clusterId);
    }

    @Test
    void forkRefusesRewrittenStoreWhoseNodesRun() {
        fixture.changeFingerprint("production");

        assertThatThrownBy(() -> fixture.forkStore("production")).hasMessageContaining("are running");
    }

    @Test
    void clientSurvivesAdoptionAfterAddressChange() {
        copyStoppedStore("moved");
        fixture.fingerprintUri = uri -> "production";
        fixture.getStore("production").getFaults().addRule(FaultKind.OUTAGE, request -> 0, request -> true);
        assertThatThrownBy(() -> fixture.adoptStore("moved")).hasMessageContaining("--ignore-unreachable");
        assertRefused("moved", "is not a location");

        fixture.ignoresUnreachable = true;
        assertThat(fixture.adoptStore("moved").unreachableUris()).containsExactly("production");

        assertThat(startNode("moved")).isEqualTo(clusterId);
        fixture.commitToAll(client);
        assertThat(fixture.readVersions("a:7400")).containsOnly(1L);
    }

    @Test
    void nodeRefusesOldStoreAfterAdoption() {
        copyStoppedStore("moved");

        assertThat(fixture.adoptStore("moved").retiredUris()).containsExactly("production");

        assertRefused("production", "has moved from this store to 'moved'");
    }

    @Test
    void adoptionOfOldStoreUndoesAMove() {
        copyStoppedStore("moved");
        fixture.adoptStore("moved");

        fixture.adoptStore("production");

        assertRefused("moved", "has moved from this store to 'production'");
        assertThat(startNode("production")).isEqualTo(clusterId);
        fixture.commitToAll(client);
    }

    @Test
    void adoptionRefusesCopyOfRunningCluster() {
        fixture.copyStore("production", "staging");

        assertThatThrownBy(() -> fixture.adoptStore("staging"))
                .hasMessageContaining("are running on the store 'production'");

        fixture.stopNode(node);
        assertRefused("staging", "is not a location");
        assertThat(startNode("production")).isEqualTo(clusterId);
    }

    @Test
    void adoptionRefusesCopyThatLacksLaterCommits() {
        fixture.copyStore("production", "staging");
        fixture.commitToAll(client);
        fixture.stopNode(node);

        assertThatThrownBy(() -> fixture.adoptStore("staging")).hasMessageContaining("--roll-back");

        assertThat(startNode("production")).isEqualTo(clusterId);
    }

    @Test
    void adoptionRefusesCopyFromBeforeARestartUnlessItRollsBack() {
        copyStoppedStore("staging");
        RunningNode restarted = fixture.startNode("a", "production");
        fixture.commitToAll(client);
        fixture.stopNode(restarted);
        assertThatThrownBy(() -> fixture.adoptStore("staging")).hasMessageContaining("--roll-back");

        fixture.allowsRollback = true;
        fixture.adoptStore("staging");

        assertThat(startNode("staging")).isEqualTo(clusterId);
        assertThat(fixture.readVersions("a:7400")).containsOnly(0L);
    }

    @Test
    void adoptionRefusesCopyFromBeforeAMoveOfTheRunningCluster() {
        copyStoppedStore("moved");
        fixture.copyStore("production", "staging");
        fixture.adoptStore("moved");
        startNode("moved");

        assertThatThrownBy(() -> fixture.adoptStore("staging"))
                .hasMessageContaining("are running on the store 'moved'");
    }

    @Test
    void pausedNodeOfOldStoreCommitsNothingAfterAdoption() {
        verifyPausedNode(fixture, node, client);
    }

    @Test
    void pausedZonalNodeOfOldStoreCommitsNothingAfterAdoption() {
        MultiStoreFixture zonal = new MultiStoreFixture();
        RunningNode paused = zonal.startNode("a", "production", "zone-a", "zone-b", "zone-c");
        verifyPausedNode(zonal, paused, zonal.createDatabases("a:7400"));
    }

    private static void verifyPausedNode(MultiStoreFixture stores, RunningNode paused, VarveClient oldClient) {
        stores.commitToAll(oldClient);
        stores.runSeconds(1);
        paused.process().getEnvironment().pause();
        stores.runSeconds(1);
        stores.copyStore("production", "moved");
        stores.adoptStore("moved");

        CompletableFuture<?> waitingCommit = MultiStoreFixture.startCommit(oldClient, "tenant0");
        stores.environment.runFor(Duration.ofMillis(50));
        paused.process().getEnvironment().resume();

        assertThat(stores.awaitFailure(waitingCommit)).isNotNull();
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(stores.awaitFailure(MultiStoreFixture.startCommit(oldClient, "tenant" + attempt)))
                    .isNotNull();
            assertThat(stores.awaitFailure(oldClient.getDatabase("tenant0").getSnapshotAsync()))
                    .isNotNull();
            stores.runSeconds(10);
        }
        stores.startNode("b", "moved");
        assertThat(stores.readVersions("b:7400")).containsOnly(1L);
        // The resumed node must not fail a client that also knows the new one.
        VarveClient newClient = stores.newClientBuilder("a:7400,b:7400").build();
        stores.environment.await(newClient.getDatabase("tenant0").getSnapshotAsync());
        stores.commitToAll(newClient);
        assertThat(stores.readVersions("b:7400")).containsOnly(2L);
    }

    @Test
    void adoptionRefusesCopyThatLacksACommitBeyondTheStreamRecord() {
        fixture.runSeconds(5);
        fixture.getStore("production")
                .getFaults()
                .addRule(
                        FaultKind.OUTAGE,
                        request -> 0,
                        request -> node.process().isAlive() && request.key().matches("streams/[0-9a-f]{16}"));
        fixture.copyStore("production", "staging");
        fixture.environment.await(MultiStoreFixture.startCommit(client, "tenant0"));
        node.process().kill();

        assertThatThrownBy(() -> fixture.adoptStore("staging")).hasMessageContaining("lacks the current 'log/");
    }

    @Test
    void adoptionOfIncompleteCopySucceedsAfterAnotherPass() {
        fixture.commitToAll(client);
        fixture.runSeconds(10);
        copyStoppedStore("moved");
        fixture.getStore("moved")
                .getObjects()
                .delete(fixture.listKeys("moved").stream()
                        .filter(key -> key.contains("/pack/"))
                        .toList())
                .join();
        assertThatThrownBy(() -> fixture.adoptStore("moved")).hasMessageContaining("/pack/");
        assertRefused("moved", "is not a location");

        fixture.copyStore("production", "moved");
        fixture.adoptStore("moved");

        assertThat(startNode("moved")).isEqualTo(clusterId);
        fixture.commitToAll(client);
        assertThat(fixture.readVersions("a:7400")).containsOnly(2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/pack/", "revisions/"})
    void refusedAdoptionLeavesTheOriginalUsable(String omittedKeyPart) {
        fixture.commitToAll(client);
        fixture.runSeconds(10);
        copyStoppedStore("moved");
        fixture.deleteKeys("moved", key -> key.contains(omittedKeyPart));

        assertThatThrownBy(() -> fixture.adoptStore("moved")).hasMessageContaining(omittedKeyPart);

        assertThat(fixture.changeCount).isZero();
        assertThat(startNode("production")).isEqualTo(clusterId);
        fixture.commitToAll(client);
    }

    @ParameterizedTest
    @CsvSource({"cluster, --roll-back", "'', --ignore-unreachable"})
    void adoptionRefusesOutdatedCopyOfAPartlyDeletedStore(String deletedPrefix, String remedy) {
        fixture.copyStore("production", "outdated");
        fixture.commitToAll(client);
        fixture.stopNode(node);
        fixture.deleteKeys("production", key -> key.startsWith(deletedPrefix));

        assertThatThrownBy(() -> fixture.adoptStore("outdated")).hasMessageContaining(remedy);
    }

    @Test
    void adoptionRetiresOldStoreWithoutItsClusterObject() {
        copyStoppedStore("moved");
        fixture.deleteKeys("production", "cluster"::equals);

        assertThat(fixture.adoptStore("moved").retiredUris()).containsExactly("production");

        assertThat(startNode("moved")).isEqualTo(clusterId);
    }

    @Test
    void adoptionRefusesCopyWithATruncatedObject() {
        fixture.commitToAll(client);
        fixture.runSeconds(10);
        copyStoppedStore("moved");
        String key = fixture.listKeys("moved").stream()
                .filter(candidate -> candidate.contains("/pack/"))
                .findFirst()
                .orElseThrow();
        ByteBuffer bytes = fixture.readObject("moved", key).bytes();
        fixture.replaceObject("moved", key, bytes.slice().limit(bytes.remaining() - 1));

        assertThatThrownBy(() -> fixture.adoptStore("moved")).hasMessageContaining("lacks the current '" + key);
    }

    @Test
    void uriThatSharesOnlySomeServersIsNeitherAnAliasNorRetired() {
        RunningNode partitioned = fixture.startNode("b", "first,second");
        fixture.stopNode(partitioned);
        fixture.copyStore("first,second", "first,third");
        fixture.fingerprintUri = uri -> "first,second";
        ObjectStore oldList = fixture.getStore("first,second").getObjects();
        fixture.storeWrapper = store -> new ForwardingObjectStore(store) {
            @Override
            public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
                // The server with these keys is in both lists.
                if (key.matches("probe/.*[02468]")) {
                    oldList.putIfAbsent(key, bytes.duplicate()).join();
                }
                return super.putIfAbsent(key, bytes);
            }
        };

        assertRefused("first,third", "is not a location");
        assertThatThrownBy(() -> fixture.adoptStore("first,third")).hasMessageContaining("share a server");
    }

    @Test
    void forkRefusesRetiredStore() {
        copyStoppedStore("moved");
        fixture.adoptStore("moved");

        assertThatThrownBy(() -> fixture.forkStore("production")).hasMessageContaining("fork a copy of that one");
    }

    @Test
    void adoptionRefusesOutdatedCopyAfterAnAbandonedMove() {
        fixture.copyStore("production", "outdated");
        fixture.commitToAll(client);
        copyStoppedStore("moved");
        fixture.adoptStore("moved");
        fixture.getStore("moved").getObjects().delete(fixture.listKeys("moved")).join();

        assertThatThrownBy(() -> fixture.adoptStore("outdated")).hasMessageContaining("--roll-back");
    }

    @Test
    void adoptionLeavesForkAtOldUriUsable() {
        copyStoppedStore("moved");
        fixture.changeFingerprint("production");
        String forkId =
                HexFormat.of().toHexDigits(fixture.forkStore("production").clusterId());

        assertThat(fixture.adoptStore("moved").retiredUris()).isEmpty();

        assertThat(startNode("production")).isEqualTo(forkId);
    }

    @Test
    void adoptionAdmitsNodesToRewrittenStoreWhileOthersRun() {
        fixture.changeFingerprint("production");
        assertThatThrownBy(() -> fixture.startNode("b", "production")).hasMessageContaining("change of encryption");

        fixture.adoptStore("production");
        fixture.startNode("b", "production");

        fixture.runSeconds(10);
        fixture.commitToAll(client);
        assertThat(node.node().getStatus().getNodesCount()).isEqualTo(2);
        assertThat(fixture.readVersions("b:7400")).containsOnly(1L);
    }

    @Test
    void storeWithoutRecordedLocationGetsOneNewId() {
        fixture.commitToAll(client);
        fixture.stopNode(node);
        fixture.removeIdentity("production", /* recordsOwners= */ false);

        RunningNode upgraded = fixture.startNode("a", "production");
        String newId = upgraded.node().getStatus().getClusterId();

        assertThat(newId).isNotEqualTo(clusterId);
        assertThat(fixture.readVersions("a:7400")).containsOnly(1L);
        fixture.stopNode(upgraded);
        assertThat(startNode("production")).isEqualTo(newId);
    }

    @Test
    void clientSurvivesRestartWithAnotherUri() {
        fixture.stopNode(node);
        fixture.addAlias("production", "proxy");
        fixture.startNode("a", "proxy");

        assertThat(fixture.awaitFailure(MultiStoreFixture.startCommit(client, "tenant0")))
                .isNull();
    }

    private void copyStoppedStore(String uri) {
        fixture.stopNode(node);
        fixture.copyStore("production", uri);
    }

    /** Returns the cluster id that the node reports. */
    private String startNode(String uri) {
        return fixture.startNode("a", uri).node().getStatus().getClusterId();
    }

    private void assertRefused(String uri, String expectedCause) {
        assertThatThrownBy(() -> fixture.startNode("refused", uri))
                .hasMessageContainingAll(expectedCause, "varve store adopt");
    }
}
