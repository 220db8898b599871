package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.VarveClient;
import io.varve.engine.format.ClusterFooter;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.simulator.FaultKind;
import io.varve.storage.StoredObject;
import io.varve.verify.simulation.MultiStoreFixture.RunningNode;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** R42: copies of a store of an earlier release, on which nodes could run without a fork or an adoption. */
class LegacyCopyTest implements Scenario {
    private static final String[] ZONES = {"zone-a", "zone-b", "zone-c"};

    private final MultiStoreFixture fixture = new MultiStoreFixture();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void usedCopyGetsItsOwnIdAndCanBeForked(boolean isImage) {
        String clusterId = createProduction();
        fixture.copyStore("production", "rehearsal");
        fixture.fingerprintUri = uri -> isImage ? "production" : uri;
        fixture.recordLegacyUse("rehearsal");

        assertThat(readClusterId("rehearsal")).isNotEqualTo(clusterId);
        assertThat(readClusterId("production")).isEqualTo(clusterId);
        fixture.forkStore("rehearsal");
    }

    @Test
    void usedCopyCanBeForkedBeforeItsUpgrade() {
        String clusterId = createProduction();
        copyAndUseStore("rehearsal");

        fixture.forkStore("rehearsal");

        assertThatThrownBy(() -> fixture.forkStore("production")).hasMessageContaining("is the original");
        assertThat(readClusterId("rehearsal")).isNotEqualTo(clusterId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void usedCopyCannotBeAdoptedWhileTheOriginalRuns(boolean hasKeptId) {
        String clusterId = createProduction(ZONES);
        copyAndUseStore("rehearsal");
        fixture.commitToAll(startClient("production", ZONES));
        readClusterId("rehearsal");
        if (hasKeptId) {
            restoreClusterId("rehearsal");
        }

        assertThatThrownBy(() -> fixture.adoptStore("rehearsal"))
                .hasMessageContaining("are running on the store 'production'");

        assertThat(fixture.changeCount).isZero();
        fixture.forkStore("rehearsal");
        assertThat(readClusterId("rehearsal")).isNotEqualTo(clusterId);
    }

    @Test
    void copyThatHasKeptItsIdIsRefusedOnceTheOriginalIsUpgraded() {
        String clusterId = createProduction();
        copyAndUseStore("rehearsal");
        readClusterId("rehearsal");
        restoreClusterId("rehearsal");

        assertThat(readClusterId("production")).isEqualTo(clusterId);

        assertThatThrownBy(() -> readClusterId("rehearsal"))
                .hasMessageContainingAll("both have the cluster id", "varve store fork");
    }

    @Nested
    class OpenBugs {
        @Test
        @ExpectedToFail(
                value = "The copy equals a store that release 0.4.0 moved",
                withExceptions = AssertionError.class)
        void copyThatHasKeptItsIdIsRefusedWhileTheOriginalIsUnreachable() {
            createProduction();
            copyAndUseStore("rehearsal");
            readClusterId("rehearsal");
            restoreClusterId("rehearsal");
            readClusterId("production");

            fixture.getStore("production").getFaults().addRule(FaultKind.OUTAGE, request -> 0, request -> true);

            assertThatThrownBy(() -> readClusterId("rehearsal")).hasMessageContaining("varve store fork");
        }
    }

    /** The copy's own streams are in the zones of its original. */
    @Test
    void usedCopyClaimsNoZone() {
        createProduction(ZONES);
        copyAndUseStore("rehearsal");
        fixture.removeIdentity("rehearsal", /* recordsOwners= */ true);

        fixture.startNode("b", "rehearsal", ZONES);
        fixture.runSeconds(10);

        assertThat(fixture.listKeys(ZONES[0])).isNotEmpty().doesNotContain("owner");
    }

    @Test
    void streamsThatTheUpgradeRegisteredAreDiscardedOnlyByARollback() {
        RunningNode original = fixture.startNode("a", "production", ZONES);
        fixture.createDatabases("a:7400");
        fixture.stopNode(original);
        fixture.copyStore("production", "abandoned");
        fixture.commitToAll(startClient("production", ZONES));
        fixture.removeIdentity("abandoned", /* recordsOwners= */ true, ZONES);
        readClusterId("abandoned");

        assertThatThrownBy(() -> fixture.adoptStore("abandoned")).hasMessageContaining("has used the log stores");
    }

    @Test
    void storeThatTheEarlierReleaseMovedIsAdoptedWithoutOptions() {
        createProduction();
        copyAndUseStore("moved");
        fixture.deleteKeys("production", ClusterIdentity.KEY::equals);
        fixture.commitToAll(startClient("moved"));

        assertThat(fixture.adoptStore("moved").unreachableUris()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyWithRunningNodesIsAdoptedOnlyIfComplete(boolean isComplete) {
        createProduction();
        fixture.copyStore("production", "moved");
        fixture.deleteKeys("moved", key -> !isComplete && key.contains("/pack/"));
        fixture.startNode("b", "moved");

        if (isComplete) {
            assertThat(fixture.adoptStore("moved").retiredUris()).containsExactly("production");
        } else {
            assertThatThrownBy(() -> fixture.adoptStore("moved")).hasMessageContaining("/pack/");
        }
    }

    @Test
    void incompleteCopyOfAStoreWithAProvisionalIdIsRefused() {
        createProduction();
        fixture.deleteKeys("production", key -> key.startsWith("locations/"));
        readClusterId("production");
        fixture.copyStore("production", "moved");
        fixture.deleteKeys("moved", key -> key.contains("/pack/"));

        assertThatThrownBy(() -> fixture.adoptStore("moved")).hasMessageContaining("/pack/");

        fixture.copyStore("production", "moved");
        assertThat(fixture.adoptStore("moved").retiredUris()).containsExactly("production");
    }

    /** Makes a stopped store that looks as if release 0.4.0 had used it, and returns its cluster id. */
    private String createProduction(String... zones) {
        RunningNode node = fixture.startNode("a", "production", zones);
        String clusterId = node.node().getStatus().getClusterId();
        fixture.commitToAll(fixture.createDatabases("a:7400"));
        fixture.runSeconds(10);
        fixture.stopNode(node);
        fixture.removeIdentity("production", /* recordsOwners= */ true, zones);
        fixture.recordLegacyUse("production");
        return clusterId;
    }

    private void copyAndUseStore(String uri) {
        fixture.copyStore("production", uri);
        fixture.recordLegacyUse(uri);
    }

    private VarveClient startClient(String uri, String... zones) {
        fixture.startNode("a", uri, zones);
        fixture.runSeconds(5);
        return fixture.newClientBuilder("a:7400").build();
    }

    private String readClusterId(String uri) {
        RunningNode node = fixture.startNode("b", uri);
        String clusterId = node.node().getStatus().getClusterId();
        fixture.stopNode(node);
        return clusterId;
    }

    /** Gives the upgraded store the identity that release 0.5.0 gave it. */
    private void restoreClusterId(String uri) {
        String key = ClusterIdentity.KEY;
        StoredObject object = fixture.readObject(uri, key);
        ObjectFormat format = ObjectFormat.detectFormat(key, object);
        ClusterFooter.Builder footer =
                format.decodeFooter(key, object).parse(ObjectType.CLUSTER, ClusterFooter.parser()).toBuilder();
        footer.getIdentityBuilder()
                .setClusterId(format.clusterId())
                .clearIsProvisional()
                .clearNeedsSweep();
        fixture.replaceObject(
                uri,
                key,
                format.encodeObject(
                        key, ObjectType.CLUSTER, List.of(), footer.build().toByteString()));
    }
}
