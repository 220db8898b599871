package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.varve.engine.backup.Backup;
import io.varve.engine.backup.BackupProgress;
import io.varve.engine.backup.BackupReport;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.stream.StreamLayout;
import io.varve.protocol.v1.Response;
import io.varve.simulator.FaultKind;
import io.varve.simulator.Operation;
import io.varve.storage.WriteResult;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.testkit.VirtualStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Zones that fail in part, and the time that decisions take while one has failed. */
final class ZoneFailureTest extends StreamTestBase {
    private static final ImmutableList<String> URIS = SimulatedZones.URIS.subList(0, 3);

    private final Host leader = new Host("leader", URIS);

    @Test
    void zoneThatFailsReadsIsNotChosen() {
        failReads(0);
        assertLeadsWithoutZones(0);
    }

    @Test
    void twoZonesThatFailReadsAreNotChosen() {
        failReads(0);
        failReads(1);
        assertLeadsWithoutZones(0, 1, 2);
    }

    @Test
    void zonesThatKeepNoMarkerAreNotChosen() {
        for (int index : List.of(0, 1)) {
            VirtualStore zone = zones.getStores().get(index);
            zone.getFaults().addObserver(request -> {
                if (request.operation() == Operation.GET) {
                    zone.getObjects().delete(List.of(request.key()));
                }
            });
        }
        assertLeadsWithoutZones(0, 1, 2);
    }

    @Test
    void zoneThatIgnoresConditionsIsNotChosen() {
        leader.zoneConnections
                .get(0)
                .mapWriteReplies(reply -> reply instanceof WriteResult.Applied
                        ? reply
                        : new WriteResult.Applied("token", OptionalLong.empty()));
        assertLeadsWithoutZones(0);
    }

    @Test
    void mainStoreOfAnotherClusterIsNotChosen() {
        zones.getStores()
                .get(0)
                .getObjects()
                .putIfAbsent(ClusterIdentity.KEY, ByteBuffer.allocate(1))
                .join();
        assertLeadsWithoutZones(0);
    }

    @Test
    void oneStoreIsNotChosenAsTwoZones() {
        Host host = new Host("host", List.of(URIS.get(0), URIS.get(0) + ALIAS_SUFFIX, URIS.get(1)));
        host.takeOver(0);
        host.holdSlotWrites(1);
        host.connection.holdRequests("put (zone/)?log/.*");
        CompletableFuture<Response> commit = host.startCommit(0);
        runSeconds(1);

        assertThat(commit).isNotDone();
    }

    @Test
    void takeoverSealsStreamWithOneLostAndOneSlowZone() {
        leaveUndecidedSlot();
        second.zoneConnections.get(1).setFixedLatency(Duration.ofMillis(700));

        second.takeOver(0);

        assertThat(second.commitBlock(0)).isEqualTo(2);
    }

    @Test
    void readOnlyReaderWaitsOnlyOnceForUndecidedSlot() {
        leaveUndecidedSlot();
        Host readOnly = new Host("");
        CompletableFuture<Response> secondRead =
                readOnly.startStoreRead(0).thenCompose(ignored -> readOnly.startStoreRead(0));
        runSeconds(23);

        assertThat(secondRead)
                .isCompletedWithValueMatching(
                        response -> response.getFailure().getMessage().contains("log stores disagree"));
    }

    @Test
    void backupWaitsOnlyOnceForUndecidedSlot() {
        leaveUndecidedSlot();
        CompletableFuture<BackupReport> backup = Backup.createBackup(
                cluster.connectStores(reader.process),
                new MemoryObjectStore(),
                "",
                reader.process.getEnvironment(),
                new BackupProgress(byteCount -> {}));
        runSeconds(23);

        assertThat(backup).failsWithin(Duration.ZERO).withThrowableThat().withMessageContaining("log stores disagree");
    }

    private void leaveUndecidedSlot() {
        leader.takeOver(0);
        runSeconds(40);
        leader.connection.holdRequests("put .*");
        leader.holdSlotWrites(2);
        leader.commitBlock(0);
        leader.process.kill();
        zones.emptyZone(0);
    }

    private void failReads(int zoneIndex) {
        zones.getStores()
                .get(zoneIndex)
                .getFaults()
                .addRule(
                        FaultKind.INTERNAL_ERROR, () -> Duration.ZERO, request -> request.operation() == Operation.GET);
    }

    /** The epoch outlasts several attempts to return to the zones. */
    private void assertLeadsWithoutZones(int... zoneIndexes) {
        leader.takeOver(0);
        runSeconds(40);
        assertThat(leader.commitBlock(0)).isOne();
        for (int index : zoneIndexes) {
            assertThat(zones.getStores()
                            .get(index)
                            .getObjects()
                            .list(StreamLayout.SLOT_PREFIX, null)
                            .join()
                            .entries())
                    .isEmpty();
        }
    }
}
