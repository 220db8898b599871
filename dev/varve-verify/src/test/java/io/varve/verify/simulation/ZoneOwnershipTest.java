package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.Erasure;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.stream.StreamLayout;
import io.varve.simulator.FaultKind;
import io.varve.verify.simulation.MultiStoreFixture.RunningNode;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R18: a killed node has left its commits in a zonal log, and another node starts on another store. */
class ZoneOwnershipTest implements Scenario {
    private static final String[] ZONES = {"zone-a", "zone-b", "zone-c"};

    private final MultiStoreFixture fixture = new MultiStoreFixture();
    private final List<String> segmentKeys;

    ZoneOwnershipTest() {
        RunningNode node = fixture.startNode("a", "production", ZONES);
        fixture.commitToAll(fixture.createDatabases("a:7400"));
        node.process().kill();
        fixture.runSeconds(1);
        segmentKeys = fixture.listKeys(ZONES[0]).stream()
                .filter(key -> StreamLayout.parseSlotKey(key).isPresent())
                .toList();
    }

    @Test
    void nodeOnForkChangesNoZoneOfOriginal() {
        fixture.copyStore("production", "rehearsal");
        List<List<String>> zoneKeys = listZoneKeys();
        fixture.forkStore("rehearsal");

        // On the writer's host, only the cluster id protects the zones.
        verifyRehearsal(zoneKeys);
    }

    @Test
    void forkCompletesErasureBesideSegmentsOfOriginal() {
        fixture.copyStore("production", "rehearsal");
        fixture.forkStore("rehearsal");
        fixture.startNode("a", "rehearsal", "zone-d", "zone-e", "zone-f");

        Erasure erasure = fixture.dropDatabase("a:7400", "tenant0");
        fixture.runSeconds(120);

        assertThat(fixture.environment.await(erasure.isCompleteAsync())).isTrue();
        assertThat(fixture.listKeys(ZONES[0])).containsAll(segmentKeys);
    }

    @Test
    void nodeRefusesZonesOfAnotherCluster() {
        fixture.copyStore("production", "rehearsal");
        fixture.forkStore("rehearsal");
        List<List<String>> zoneKeys = listZoneKeys();

        for (String uri : List.of("rehearsal", "empty")) {
            assertThatThrownBy(() -> fixture.startNode("b", uri, ZONES)).hasMessageContaining("belongs to cluster");
        }
        assertThat(listZoneKeys()).isEqualTo(zoneKeys);
    }

    @Test
    void nodeRefusesZonesOfAnotherClusterOfEarlierRelease() {
        fixture.removeIdentity("production", /* recordsOwners= */ true, ZONES);
        fixture.copyStore("production", "rehearsal");
        fixture.forkStore("rehearsal");
        List<List<String>> zoneKeys = listZoneKeys();

        for (String uri : List.of("rehearsal", "empty")) {
            assertThatThrownBy(() -> fixture.startNode("b", uri, ZONES))
                    .hasMessageContaining("holds the log of another cluster");
        }
        assertThat(listZoneKeys()).isEqualTo(zoneKeys);
    }

    @Test
    void nodeWritesNothingToForeignZoneThatWasUnreachableAtItsStart() {
        List<List<String>> zoneKeys = listZoneKeys();
        long endNanos = fixture.environment.nanoTime() + 10_000_000_000L;
        fixture.getStore(ZONES[0])
                .getFaults()
                .addRule(FaultKind.OUTAGE, request -> 0, request -> fixture.environment.nanoTime() < endNanos);

        fixture.startNode("b", "second", ZONES[0], "zone-e", "zone-f");
        fixture.runSeconds(30);
        fixture.commitToAll(fixture.createDatabases("b:7400"));

        assertThat(listZoneKeys()).isEqualTo(zoneKeys);
    }

    @Test
    void rehearsalOfUpgradeChangesNoZone() {
        fixture.removeIdentity("production", /* recordsOwners= */ true, ZONES);
        fixture.copyStore("production", "rehearsal");

        verifyRehearsal(listZoneKeys(), ZONES);
    }

    /** Release 0.4.0 took an original without its {@code cluster} object for proof that the node's store was its successor. */
    @Test
    void rehearsalAfterMoveDeletesNothing() {
        fixture.removeIdentity("production", /* recordsOwners= */ true, ZONES);
        fixture.copyStore("production", "rehearsal");
        fixture.copyStore("production", "moved");
        fixture.getStore("production")
                .getObjects()
                .delete(List.of(ClusterIdentity.KEY))
                .join();
        List<List<String>> zoneKeys = listZoneKeys();

        RunningNode rehearsal = fixture.startNode("a", "rehearsal", ZONES);
        fixture.runSeconds(60);
        rehearsal.process().kill();

        assertThat(listZoneKeys()).isEqualTo(zoneKeys);
        fixture.adoptStore("moved");
        verifyOwnership("b", "moved");
    }

    /** Such a store may be the original, with a paused writer that only a seal stops. */
    @Test
    void rehearsalOnStoreWithoutOwnersOnlyAddsSeals() {
        fixture.removeIdentity("production", /* recordsOwners= */ false, ZONES);
        fixture.copyStore("production", "rehearsal");
        List<String> zoneKeys = fixture.listKeys(ZONES[0]);

        fixture.startNode("b", "rehearsal", ZONES);
        fixture.commitToAll(fixture.newClientBuilder("b:7400").build());
        fixture.runSeconds(60);

        assertThat(fixture.listKeys(ZONES[0]))
                .containsAll(zoneKeys)
                .filteredOn(key -> !zoneKeys.contains(key))
                .isNotEmpty()
                .allMatch(key -> fixture.readObject(ZONES[0], key).objectSize() == ObjectFormat.TRAILER_BYTES);
        fixture.startNode("a", "production", ZONES);
        assertThat(fixture.readVersions("a:7400")).containsOnly(1L);
    }

    @Test
    void rehearsalOfUpgradeWithEqualUriAndHostDeletesNothing() {
        fixture.removeIdentity("production", /* recordsOwners= */ true, ZONES);
        fixture.copyStore("production", "rehearsal");
        fixture.reportedUri = uri -> "production";

        fixture.startNode("a", "rehearsal", ZONES);
        fixture.runSeconds(60);

        assertThat(fixture.listKeys(ZONES[0])).containsAll(segmentKeys).doesNotContain("owner");
    }

    @Test
    void upgradedOriginalKeepsItsIdAndZones() {
        long clusterId = readClusterId("production");
        fixture.removeIdentity("production", /* recordsOwners= */ true, ZONES);

        verifyOwnership("a", "production");

        assertThat(readClusterId("production")).isEqualTo(clusterId);
    }

    @Test
    void originalKeepsCommitsAfterNodeRanOnDiskImage() {
        fixture.copyStore("production", "image");
        fixture.reportedUri = uri -> "production";
        fixture.fingerprintUri = uri -> "production";

        fixture.startNode("b", "image", ZONES);
        fixture.runSeconds(60);

        assertThat(fixture.listKeys(ZONES[0])).containsAll(segmentKeys);
        fixture.startNode("a", "production", ZONES);
        assertThat(fixture.readVersions("a:7400")).containsOnly(1L);
    }

    @Test
    void runningOriginalKeepsCommitsBesideDiskImage() {
        RunningNode original = fixture.startNode("a", "production", ZONES);
        fixture.commitToAll(fixture.newClientBuilder("a:7400").build());
        // An adoption must not release the stream of a running node.
        fixture.adoptStore("production");
        fixture.copyStore("production", "image");
        fixture.reportedUri = uri -> "production";
        fixture.fingerprintUri = uri -> "production";
        fixture.startNode("b", "image", ZONES);
        fixture.commitToAll(fixture.newClientBuilder("a:7400").build());
        original.process().kill();
        fixture.runSeconds(60);

        fixture.startNode("a", "production", ZONES);
        assertThat(fixture.readVersions("a:7400")).containsOnly(3L);
    }

    @Test
    void nodeWithoutZonesDeletesStreamOfStoppedNode() {
        RunningNode node = fixture.startNode("b", "second", "zone-d", "zone-e", "zone-f");
        fixture.commitToAll(fixture.createDatabases("b:7400"));
        fixture.stopNode(node);

        fixture.startNode("b", "second");
        fixture.runSeconds(60);

        assertThat(fixture.getStore("zone-d")
                        .getObjects()
                        .list("log/", null)
                        .join()
                        .entries())
                .allMatch(entry -> entry.size() == ObjectFormat.TRAILER_BYTES);
    }

    @Test
    void adoptedStoreTakesOverItsZones() {
        fixture.copyStore("production", "moved");
        fixture.adoptStore("moved");

        verifyOwnership("b", "moved");
    }

    @Test
    void oldStoreThatMissedTheAdoptionLosesItsZones() {
        fixture.copyStore("production", "moved");
        long endNanos = fixture.environment.nanoTime() + 20_000_000_000L;
        fixture.getStore("production")
                .getFaults()
                .addRule(FaultKind.OUTAGE, request -> 0, request -> fixture.environment.nanoTime() < endNanos);
        fixture.ignoresUnreachable = true;
        assertThat(fixture.adoptStore("moved").unreachableUris()).containsExactly("production");
        fixture.runSeconds(20);

        assertThatThrownBy(() -> fixture.startNode("refused", "production", ZONES))
                .hasMessageContaining("belongs to another copy of this cluster's store");
        // This record would permit the deletion, as if the writer had stopped cleanly.
        fixture.listKeys("moved").stream()
                .filter(key -> key.startsWith("locations/stopped-"))
                .forEach(key -> fixture.replaceObject(
                        "production", key, fixture.readObject("moved", key).bytes()));
        RunningNode old = fixture.startNode("a", "production");
        fixture.runSeconds(60);
        old.process().kill();

        assertThat(fixture.listKeys(ZONES[0])).containsAll(segmentKeys);
        verifyOwnership("b", "moved");
    }

    @Test
    void aliasOfStoreTakesOverItsZones() {
        fixture.addAlias("production", "proxy");

        verifyOwnership("a", "proxy");
    }

    private long readClusterId(String uri) {
        return fixture.environment
                .await(ClusterIdentity.read(fixture.getStore(uri).getObjects(), fixture.environment))
                .orElseThrow()
                .clusterId();
    }

    private List<List<String>> listZoneKeys() {
        return Arrays.stream(ZONES).map(fixture::listKeys).toList();
    }

    private void verifyRehearsal(List<List<String>> zoneKeys, String... logStores) {
        RunningNode rehearsal = fixture.startNode("a", "rehearsal", logStores);
        fixture.commitToAll(fixture.newClientBuilder("a:7400").build());
        fixture.runSeconds(60);

        assertThat(fixture.readVersions("a:7400")).containsOnly(2L);
        assertThat(readClusterId("rehearsal")).isNotEqualTo(readClusterId("production"));
        assertThat(listZoneKeys()).isEqualTo(zoneKeys);
        rehearsal.process().kill();
        fixture.startNode("a", "production", ZONES);
        assertThat(fixture.readVersions("a:7400")).containsOnly(1L);
    }

    private void verifyOwnership(String host, String uri) {
        List<String> earlierKeys = fixture.listKeys(ZONES[0]);
        fixture.startNode(host, uri, ZONES);
        fixture.commitToAll(fixture.newClientBuilder(host + ":7400").build());
        assertThat(fixture.listKeys(ZONES[0]))
                .as("a new stream in the zone")
                .anyMatch(key -> key.startsWith(StreamLayout.RECORD_PREFIX) && !earlierKeys.contains(key));
        fixture.runSeconds(60);

        assertThat(fixture.readVersions(host + ":7400")).containsOnly(2L);
        assertThat(fixture.listKeys(ZONES[0])).doesNotContainAnyElementsOf(segmentKeys);
    }
}
