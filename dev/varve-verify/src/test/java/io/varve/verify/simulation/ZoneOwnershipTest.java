package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.stream.StreamLayout;
import io.varve.verify.simulation.MultiStoreFixture.RunningNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R18: a killed node has left its commits in a zonal log, and another node starts on a store with a different URI. */
class ZoneOwnershipTest implements Scenario {
    private static final String[] ZONES = {"zone-a", "zone-b", "zone-c"};

    private final MultiStoreFixture fixture = new MultiStoreFixture();
    private final List<String> zoneKeys;

    ZoneOwnershipTest() {
        RunningNode node = fixture.startNode("a", "production", ZONES);
        fixture.commitToAll(fixture.createDatabases("a:7400"));
        node.process().kill();
        fixture.runSeconds(1);
        zoneKeys = fixture.listKeys(ZONES[0]);
    }

    @Test
    void nodeOnCopyChangesNoZoneOfOriginal() {
        fixture.copyStore("production", "rehearsal");
        fixture.startNode("b", "rehearsal");
        fixture.runSeconds(60);

        assertThat(fixture.readVersions("b:7400")).containsOnly(1L);
        assertThat(fixture.listKeys(ZONES[0])).isEqualTo(zoneKeys);
        fixture.startNode("a", "production", ZONES);
        assertThat(fixture.readVersions("a:7400")).containsOnly(1L);
    }

    @Test
    void nodeOnCopyWithEqualLogStoresDeletesNothing() {
        fixture.copyStore("production", "rehearsal");
        fixture.startNode("b", "rehearsal", ZONES);
        fixture.runSeconds(60);

        assertThat(fixture.listKeys(ZONES[0])).containsAll(zoneKeys);
    }

    @Test
    void nodeOnCopyDeletesNothingIfOwnerUriLeadsToEmptyStore() {
        fixture.copyStore("production", "rehearsal");
        fixture.addAlias("empty", "production");
        fixture.startNode("b", "rehearsal", ZONES);
        fixture.runSeconds(60);

        assertThat(fixture.listKeys(ZONES[0])).containsAll(zoneKeys);
    }

    @Test
    void runningOriginalKeepsCommitsBesideCopyWithEqualUri() {
        RunningNode original = fixture.startNode("a", "production", ZONES);
        fixture.commitToAll(fixture.newClientBuilder("a:7400").build());
        fixture.copyStore("production", "rehearsal");
        fixture.reportedUri = uri -> "production";
        fixture.startNode("b", "rehearsal", ZONES);
        fixture.commitToAll(fixture.newClientBuilder("a:7400").build());
        original.process().kill();
        fixture.runSeconds(60);

        fixture.startNode("a", "production", ZONES);
        assertThat(fixture.readVersions("a:7400")).containsOnly(3L);
    }

    @Test
    void nodeOnCopyDeletesNothingIfOwnerUriLeadsToThatCopy() {
        fixture.copyStore("production", "rehearsal");
        fixture.addAlias("rehearsal", "production");
        fixture.startNode("b", "rehearsal", ZONES);
        fixture.runSeconds(60);

        assertThat(fixture.listKeys(ZONES[0])).containsAll(zoneKeys);
    }

    @Test
    void originalKeepsCommitsAfterNodeRanOnDiskImage() {
        fixture.copyStore("production", "image");
        fixture.reportedUri = uri -> "production";
        fixture.fingerprintUri = uri -> "production";

        fixture.startNode("b", "image", ZONES);
        fixture.runSeconds(60);

        assertThat(fixture.listKeys(ZONES[0])).containsAll(zoneKeys);
        fixture.startNode("a", "production", ZONES);
        assertThat(fixture.readVersions("a:7400")).containsOnly(1L);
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
    void movedStoreTakesOverItsZones() {
        fixture.copyStore("production", "moved");
        fixture.getStore("production")
                .getObjects()
                .delete(List.of(ClusterIdentity.KEY))
                .join();

        verifyOwnership("b", "moved", ZONES);
    }

    @Test
    void aliasOfStoreTakesOverItsZones() {
        fixture.addAlias("production", "proxy");

        verifyOwnership("a", "proxy", ZONES);
    }

    @Test
    void nodeOnCopyWithEqualUriDeletesNothing() {
        fixture.copyStore("production", "rehearsal");
        fixture.reportedUri = uri -> "production";
        fixture.startNode("b", "rehearsal");
        fixture.runSeconds(60);

        assertThat(fixture.listKeys(ZONES[0])).containsAll(zoneKeys);
    }

    @Test
    void nodeOnCopyWithEqualUriAndHostDeletesNothing() {
        fixture.copyStore("production", "rehearsal");
        fixture.reportedUri = uri -> "production";
        fixture.startNode("a", "rehearsal", ZONES);
        fixture.runSeconds(60);

        assertThat(fixture.listKeys(ZONES[0])).containsAll(zoneKeys);
    }

    @Test
    void streamWithoutOwnerIsDeletedOnlyAfterAdoption() {
        fixture.clearStreamOwners("production");
        RunningNode node = fixture.startNode("a", "production", ZONES);
        fixture.runSeconds(60);
        assertThat(fixture.listKeys(ZONES[0])).containsAll(zoneKeys);
        fixture.stopNode(node);

        fixture.adoptsZonalLog = true;
        verifyOwnership("b", "production", ZONES);
    }

    private void verifyOwnership(String host, String uri, String... logStores) {
        fixture.startNode(host, uri, logStores);
        fixture.commitToAll(fixture.newClientBuilder(host + ":7400").build());
        fixture.runSeconds(60);

        assertThat(fixture.readVersions(host + ":7400")).containsOnly(2L);
        assertThat(fixture.listKeys(ZONES[0]))
                .doesNotContainAnyElementsOf(zoneKeys.stream()
                        .filter(key -> StreamLayout.parseSlotKey(key).isPresent())
                        .toList());
    }
}
