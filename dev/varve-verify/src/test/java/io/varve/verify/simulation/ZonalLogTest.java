package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.varve.engine.backup.Backup;
import io.varve.engine.backup.BackupProgress;
import io.varve.engine.backup.BackupReport;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.engine.log.ShardLog;
import io.varve.engine.shard.Leadership;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.ZoneOpener;
import io.varve.engine.stream.StreamLayout;
import io.varve.engine.stream.StreamRecord;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.GetErasure;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Response;
import io.varve.simulator.FaultKind;
import io.varve.simulator.Operation;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.memory.MemoryObjectStore;
import io.varve.testkit.StoreConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** S8 to S10: streams on three zonal stores. */
final class ZonalLogTest extends StreamTestBase {
    private static final ImmutableList<String> URIS = SimulatedZones.URIS.subList(0, 3);
    private static final Duration SLOW_LATENCY = Duration.ofMillis(100);

    private final Host leader = new Host("leader", URIS);
    private final Host candidate = new Host("candidate", URIS);

    ZonalLogTest() {
        leader.takeOver(0);
        runSeconds(40);
        leader.holdCheckpoints();
    }

    @Test
    void oneCopyIsNeitherAcknowledgedNorRead() {
        leader.holdSlotWrites(1, 2);
        CompletableFuture<Response> commit = leader.startCommit(0);
        runSeconds(1);
        assertThat(commit).isNotDone();
        Host readOnly = new Host("");
        readOnly.zoneConnections.get(1).setFixedLatency(SLOW_LATENCY);
        readOnly.zoneConnections.get(2).setFixedLatency(SLOW_LATENCY);
        assertThat(awaitVersion(readOnly.startStoreRead(0))).isZero();

        leader.zoneConnections.get(1).releaseRequests();
        assertThat(awaitVersion(commit)).isEqualTo(1);
    }

    /** S15: unlike a read-only reader, a node includes the single copy, so it must make that copy durable. */
    @Test
    void oneCopyThatNodeHasReadSurvivesTheLossOfItsZone() {
        leader.holdSlotWrites(1, 2);
        CompletableFuture<Response> commit = leader.startCommit(0);
        runSeconds(1);
        assertThat(commit).isNotDone();
        reader.zoneConnections.get(1).setFixedLatency(SLOW_LATENCY);
        reader.zoneConnections.get(2).setFixedLatency(SLOW_LATENCY);
        assertThat(awaitVersion(reader.startStoreRead(0))).isOne();

        leader.process.kill();
        reader.process.kill();
        zones.emptyZone(0);
        candidate.takeOver(0);
        assertThat(candidate.commitBlock(0)).isEqualTo(2);
    }

    @Test
    void takeoverCopiesLastRemainingCopyToMainStore() {
        commitAndLoseCopy();
        candidate.zoneConnections.get(1).setFixedLatency(SLOW_LATENCY);
        candidate.connection.holdRequests("put .*/(index|pack)/.*");
        candidate.takeOver(0);
        assertThat(candidate.commitBlock(0)).isEqualTo(2);

        zones.emptyZone(1);
        assertThat(awaitVersion(reader.startStoreRead(0))).isEqualTo(2);
        assertStoreIsIntact(2);
    }

    @Test
    void takeoverKeepsSegmentThatRestoredZoneHasLost() {
        commitAndRestoreZone();

        environment.await(candidate.shards.get(0).takeOver(2));

        assertThat(candidate.commitBlock(0)).isEqualTo(2);
    }

    @Test
    void readerKeepsSegmentThatRestoredZoneHasLost() {
        commitAndRestoreZone();
        reader.zoneConnections.get(1).setFixedLatency(SLOW_LATENCY);

        assertThat(awaitVersion(reader.startStoreRead(0))).isEqualTo(1);
    }

    @Test
    @ExpectedToFail(
            value = "A crash during a write leaves a single copy too, so a read-only reader stops before it",
            withExceptions = AssertionError.class)
    void readOnlyReaderKeepsSegmentThatRestoredZoneHasLost() {
        commitAndRestoreZone();
        Host readOnly = new Host("");
        readOnly.zoneConnections.get(1).setFixedLatency(SLOW_LATENCY);

        assertThat(awaitVersion(readOnly.startStoreRead(0))).isEqualTo(1);
    }

    /** Like {@link #commitAndLoseCopy}, but zone 0 keeps its marker. The candidate is a standby that has missed the commit. */
    private void commitAndRestoreZone() {
        environment.await(leader.shards.get(0).encodeLogTail()).forEachRemaining(candidate.shards.get(0)::applyUpdate);
        commitWithoutZoneTwo();
        ObjectStore zone = zones.getStores().get(0).getObjects();
        zone.delete(zone.list(StreamLayout.SLOT_PREFIX, null).join().entries().stream()
                        .map(ListPage.Entry::key)
                        .toList())
                .join();
    }

    /** The leader dies before its stream record shows the commit's slot to be durable. */
    private void commitWithoutZoneTwo() {
        leader.connection.holdRequests("put .*");
        leader.holdSlotWrites(2);
        assertThat(leader.commitBlock(0)).isEqualTo(1);
        leader.process.kill();
    }

    @Test
    void recordsHaveTheTypeThatOldReleaseRefuses() {
        long streamId = environment
                .await(new ShardLog(reader.store, 0).readRoot())
                .extents()
                .get(0)
                .getStreamId();

        assertThat(StreamLayout.isZonal(streamId)).isTrue();
        assertThat(environment
                        .await(reader.store.readFooter(StreamLayout.getRecordKey(streamId), 64, Priority.FOREGROUND))
                        .orElseThrow()
                        .type())
                .isEqualTo(ObjectType.OVERFLOW_STREAM);
    }

    @Test
    void sealInZoneThatIsLostAfterTheListingDoesNotCount() {
        candidate.holdSlotWrites(0, 1, 2);
        CompletableFuture<Leadership> takeover = candidate.startTakeover(0);
        runSeconds(1);
        commitAndLoseCopy();
        candidate.zoneConnections.get(1).setFixedLatency(SLOW_LATENCY);
        candidate.zoneConnections.forEach(StoreConnection::releaseRequests);
        environment.await(takeover);

        assertThat(candidate.commitBlock(0)).isEqualTo(2);
    }

    @Test
    void readerSealsUndecidedSlot() {
        commitAndLoseCopy();
        reader.zoneConnections.get(1).setFixedLatency(SLOW_LATENCY);
        assertThat(awaitVersion(reader.startStoreRead(0))).isEqualTo(1);
    }

    @Test
    void readOnlyReaderReportsUndecidedSlot() {
        commitAndLoseCopy();
        Host readOnly = new Host("");
        assertThat(environment.await(readOnly.startStoreRead(0)).getFailure().getMessage())
                .contains("log stores disagree");
        assertThat(readOnly.connection.usage.writtenBytes).isZero();

        candidate.takeOver(0);
        assertThat(awaitVersion(readOnly.startStoreRead(0))).isEqualTo(1);
    }

    @Test
    void emptiedZoneDoesNotConfirmSealedSlot() {
        leader.connection.holdRequests("get streams/.*");
        candidate.holdSlotWrites(2);
        candidate.takeOver(0);
        zones.emptyZone(0);
        leader.zoneConnections.get(1).setFixedLatency(SLOW_LATENCY);
        assertThat(environment.await(leader.startCommit(0)).hasFailure()).isTrue();
    }

    @Test
    void pausedLeaderIsNotConfirmedAfterSuccessiveLossesOfBothSeals() {
        leader.process.getEnvironment().pause();
        candidate.holdSlotWrites(2);
        candidate.takeOver(0);
        runSeconds(50);
        zones.emptyZone(0);
        runSeconds(50);
        zones.emptyZone(1);

        // All three writes are answered before any read of a marker or of the stream record.
        leader.connection.holdRequests("get streams/.*");
        leader.zoneConnections.forEach(zone -> zone.holdRequests("get .*marker-.*"));
        CompletableFuture<Response> commit = leader.startCommit(0);
        leader.process.getEnvironment().resume();
        runSeconds(1);
        leader.zoneConnections.forEach(StoreConnection::releaseRequests);
        assertThat(environment.await(commit).hasFailure()).isTrue();
    }

    @Test
    void idleLeaderLeavesEachLostZoneAndReportsRecovery() {
        leader.connection.releaseRequests();
        for (int index = 0; index < URIS.size(); index++) {
            leader.commitBlock(0);
            zones.emptyZone(index);
            runSeconds(2);
            assertThat(leader.shards.get(0).getStatus().isLeader()).isFalse();
            assertThat(isRedundancyReduced(leader)).isTrue();
            leader.takeOver(0);
            runSeconds(10);
            assertThat(isRedundancyReduced(leader)).isFalse();
        }
        leader.process.kill();
        candidate.takeOver(0);
        assertThat(candidate.commitBlock(0)).isEqualTo(4);
        assertStoreIsIntact(4);
    }

    @Test
    void idleLeaderLeavesZoneThatDoesNotAnswer() {
        leader.connection.releaseRequests();
        leader.zoneConnections.get(0).holdRequests(".*");
        runSeconds(4);
        assertThat(leader.shards.get(0).getStatus().isLeader()).isTrue();
        runSeconds(3);
        leader.takeOver(0);
        assertThat(usesSubstitute(leader)).isTrue();
    }

    @Test
    void leaderLeavesZoneThatFailsOnlyWrites() {
        leader.connection.releaseRequests();
        failZoneWrites(0);
        leader.commitBlock(0);

        environment.runUntil(() -> isRedundancyReduced(leader), Duration.ofSeconds(8));
        runSeconds(1);
        leader.takeOver(0);

        assertThat(usesSubstitute(leader)).isTrue();
    }

    @Test
    void streamWithSubstituteSurvivesLossOfSecondZone() {
        leader.connection.releaseRequests();
        zones.getStores().get(0).getFaults().addRule(FaultKind.OUTAGE, () -> Duration.ZERO, request -> true);
        runSeconds(7);
        leader.takeOver(0);
        environment.runUntil(() -> !isRedundancyReduced(leader), Duration.ofMinutes(1));
        leader.holdCheckpoints();
        leader.holdSlotWrites(2);
        leader.commitBlock(0);
        leader.process.kill();
        zones.emptyZone(0);
        zones.emptyZone(1);

        second.takeOver(0);

        assertThat(second.commitBlock(0)).isEqualTo(2);
        runSeconds(15);
        assertStoreIsIntact(2);
        assertThat(objects.list(ZoneOpener.SUBSTITUTE_PREFIX + "log/", null)
                        .join()
                        .entries())
                .allMatch(entry -> entry.size() == ObjectFormat.TRAILER_BYTES);
    }

    @Test
    void streamUsesOnlyMainStoreIfTwoZonesFail() {
        leader.stepDown(0);
        failZoneWrites(0);
        failZoneWrites(2);
        candidate.takeOver(0);

        assertThat(isStreamZonal(candidate)).isFalse();
    }

    @Test
    void leaderLeavesLostZoneWithoutSealOrUncertainCommit() {
        leader.connection.releaseRequests();
        AtomicInteger sealCount = new AtomicInteger();
        zones.getStores()
                .get(1)
                .getFaults()
                .addObserver(request ->
                        sealCount.addAndGet(request.body().remaining() == ObjectFormat.TRAILER_BYTES ? 1 : 0));
        zones.emptyZone(0);
        List<CompletableFuture<Response>> commits = new ArrayList<>();
        while (leader.shards.get(0).getStatus().isLeader() && commits.size() < 200) {
            commits.add(leader.startCommit(0));
            environment.runFor(Duration.ofMillis(10));
        }

        leader.takeOver(0);

        assertThat(sealCount).hasValue(0);
        assertThat(commits)
                .hasSizeLessThan(200)
                .map(environment::await)
                .filteredOn(Response::hasFailure)
                .allMatch(response -> response.getFailure().getOutcomeClass() == OutcomeClass.NOT_ADMITTED);
    }

    @Test
    void leaderEndsItsRetiredStreamWithoutWalkingIt() {
        for (int index = 0; index < 100; index++) {
            leader.commitBlock(0);
        }
        zones.emptyZone(0);
        runSeconds(2);
        leader.takeOver(0);
        long readCount = leader.zoneConnections.get(1).usage.readCount;
        long endCount = countEndedStreams();

        runSeconds(3);

        assertThat(countEndedStreams()).isEqualTo(endCount + 1);
        assertThat(leader.zoneConnections.get(1).usage.readCount - readCount).isLessThan(100);
    }

    private long countEndedStreams() {
        return objects.list(StreamLayout.RECORD_PREFIX, null).join().entries().stream()
                .flatMap(entry -> StreamLayout.parseRecordKey(entry.key()).stream())
                .filter(StreamLayout::isZonal)
                .filter(id -> environment
                        .await(StreamRecord.readRecord(reader.store, id))
                        .hasEnded())
                .count();
    }

    @Test
    void oneFailedWriteIsNoZoneFailure() {
        zones.getStores()
                .get(0)
                .getFaults()
                .injectOnce(
                        FaultKind.INTERNAL_ERROR,
                        Duration.ofMillis(50),
                        request -> request.operation() == Operation.PUT);
        leader.commitBlock(0);

        runSeconds(20);

        assertThat(leader.commitBlock(0)).isEqualTo(2);
    }

    @Test
    void stalledSealReportsTheErrorOfTheZones() {
        failZoneWrites(0);
        failZoneWrites(1);
        candidate.startTakeover(0);

        runSeconds(12);

        assertThat(candidate.store.getWriteFailures().findCause()).hasMessageContaining("Injected");
    }

    private void failZoneWrites(int index) {
        zones.getStores()
                .get(index)
                .getFaults()
                .addRule(
                        FaultKind.INTERNAL_ERROR, () -> Duration.ZERO, request -> request.operation() == Operation.PUT);
    }

    @Test
    void pauseOfLeaderIsNoZoneFailure() {
        leader.zoneConnections.get(0).holdRequests(".*");
        runSeconds(2);
        leader.process.getEnvironment().pause();
        runSeconds(60);
        leader.zoneConnections.get(0).releaseRequests();
        leader.process.getEnvironment().resume();
        runSeconds(10);
        assertThat(leader.commitBlock(0)).isEqualTo(1);
    }

    @Test
    void redundancyStaysReducedUntilSuccessorOfDeadLeaderHasCheckpoint() {
        commitAndLoseCopy();
        second.holdCheckpoints();
        second.takeOver(0);
        runSeconds(15);
        assertThat(isRedundancyReduced(second)).isTrue();
        second.connection.releaseRequests();
        runSeconds(20);
        assertThat(isRedundancyReduced(second)).isFalse();
        zones.emptyZone(1);
        zones.emptyZone(2);
        assertStoreIsIntact(1);
    }

    @Test
    void recoveryEndsUnusedStreamOfPausedProcess() {
        environment.await(candidate.shards.get(0).warmUp());
        runSeconds(1);
        candidate.process.getEnvironment().pause();
        zones.emptyZone(0);
        runSeconds(2);
        leader.connection.releaseRequests();
        leader.takeOver(0);
        environment.runUntil(() -> !isRedundancyReduced(leader), Duration.ofMinutes(1));
        assertThat(zones.hasDegradedStream(/* mustBeNamed= */ false)).isFalse();
    }

    @Test
    void resumedCandidateDoesNotNameStreamThatHasLostTwoZones() {
        second.takeOver(0);
        environment.await(candidate.shards.get(0).warmUp());
        runSeconds(1);
        second.stepDown(0);
        candidate.zoneConnections.forEach(zone -> zone.holdRequests("get .*marker-.*"));
        zones.emptyZone(0);
        zones.emptyZone(1);
        CompletableFuture<Leadership> takeover = candidate.startTakeover(0);
        runSeconds(1);
        candidate.zoneConnections.forEach(StoreConnection::releaseRequests);
        environment.await(takeover);

        candidate.process.kill();
        second.takeOver(0);
        assertThat(second.commitBlock(0)).isEqualTo(1);
    }

    @Test
    void readOnlyReaderWaitsUntilIdleLeaderHasLeftFailedZone() {
        Cancellable outage = startOutage(2);
        assertThat(leader.commitBlock(0)).isEqualTo(1);
        runSeconds(1);
        outage.cancel();
        startOutage(0);
        CompletableFuture<FsckReport> report =
                Fsck.checkStore(cluster.connectStores(reader.process), reader.process.getEnvironment());
        runSeconds(7);
        leader.takeOver(0);
        assertThat(environment.await(report).blockCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "acme"})
    void backupOutlastsZonesThatCannotDecideItsSlots(String database) {
        if (!database.isEmpty()) {
            // The name belongs to shard 1.
            leader.createDatabase(1);
        }
        assertThat(leader.commitBlock(0)).isEqualTo(1);
        List<Cancellable> outages = List.of(startOutage(0), startOutage(1));
        CompletableFuture<BackupReport> backup = Backup.createBackup(
                cluster.connectStores(reader.process),
                new MemoryObjectStore(),
                database,
                reader.process.getEnvironment(),
                new BackupProgress(byteCount -> {}));
        runSeconds(4);
        outages.forEach(Cancellable::cancel);
        runSeconds(30);

        assertThat(backup).isCompleted();
    }

    @Test
    void erasureWaitsForSegmentsOfZoneThatReturns() {
        leader.connection.releaseRequests();
        Cancellable deletionFault = zones.getStores()
                .get(2)
                .getFaults()
                .addRule(
                        FaultKind.INTERNAL_ERROR,
                        () -> Duration.ZERO,
                        request -> request.operation() == Operation.DELETE);
        leader.commitBlock(0);
        runSeconds(1);
        Cancellable outage = startOutage(2);
        candidate.takeOver(0);
        runSeconds(30);
        awaitVersion(candidate.sendRequest(0, newRequest().setDropDatabase(DropDatabase.getDefaultInstance())));
        runSeconds(30);
        outage.cancel();
        // The candidate's stream stays on the main store.
        candidate.zoneConnections.get(0).holdRequests("put .*marker-.*");
        runSeconds(120);
        assertThat(isErasurePending(candidate)).isTrue();

        deletionFault.cancel();
        runSeconds(120);
        assertThat(isErasurePending(candidate)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureCoversZoneThatHasANewAddress(boolean isOldAddressEmpty) {
        first.process.kill();
        leader.commitBlock(0);
        runSeconds(1);
        leader.process.kill();
        ObjectStore movedZone = zones.getStores().get(2).getObjects();
        List<ListPage.Entry> oldSegments =
                movedZone.list(StreamLayout.SLOT_PREFIX, null).join().entries();
        Host successor = new Host("successor", List.of(URIS.get(0), URIS.get(1), URIS.get(2) + NEW_ADDRESS_SUFFIX));
        if (isOldAddressEmpty) {
            successor.emptyZoneUris.add(URIS.get(2));
        }
        successor.zoneConnections.get(2).holdRequests(".*");
        successor.takeOver(0);

        awaitVersion(successor.sendRequest(0, newRequest().setDropDatabase(DropDatabase.getDefaultInstance())));
        runSeconds(240);

        assertThat(isErasurePending(successor)).isFalse();
        assertThat(movedZone.list(StreamLayout.SLOT_PREFIX, null).join().entries())
                .doesNotContainAnyElementsOf(oldSegments);
    }

    @Test
    void erasureWaitsForStreamWhoseListOfZonesIsLost() {
        first.process.kill();
        leader.commitBlock(0);
        leader.process.kill();
        second.zoneConnections.forEach(zone -> zone.holdRequests("delete .*"));
        second.connection.holdRequests("list log/");
        second.takeOver(0);
        runSeconds(5);
        second.process.kill();
        List<String> keys =
                listSegmentKeys().stream().filter(key -> key.endsWith("/zones")).toList();
        objects.delete(keys).join();
        reader.takeOver(0);

        awaitVersion(reader.sendRequest(0, newRequest().setDropDatabase(DropDatabase.getDefaultInstance())));
        runSeconds(120);

        assertThat(isErasurePending(reader)).isTrue();
        assertThat(environment.await(Fsck.checkStore(objects, environment)).findings())
                .extracting(FsckReport.Finding::key)
                .isEqualTo(keys);
    }

    @Test
    void idleLeaderNoticesThatItsStreamHasEnded() {
        runSeconds(600);
        candidate.connection.holdRequests("put .*/root");
        candidate.startTakeover(0);
        runSeconds(2);
        assertThat(leader.shards.get(0).getStatus().isLeader()).isFalse();
    }

    @Test
    void deposedLeaderDoesNotAnswerLatest() {
        leader.connection.holdRequests("get streams/.*");
        candidate.takeOver(0);
        candidate.commitBlock(0);
        CompletableFuture<Response> read = leader.startLeaderRead();
        runSeconds(1);
        leader.connection.releaseRequests();
        assertThat(environment.await(read).hasFailure()).isTrue();
    }

    /** S15. */
    @Test
    void competingCandidatesIncludeCopyThatSlowZoneLists() {
        writeOneCopy();
        second.zoneConnections.get(2).holdRequests(".*");
        second.connection.holdRequests("put streams/7a6f.*");
        CompletableFuture<Leadership> takeover = second.startTakeover(0);
        runSeconds(1);
        second.connection.holdRequests("(put|get) streams/7a6f.*");
        runSeconds(1);
        candidate.connection.holdRequests("put .*/root");
        candidate.holdSlotWrites(0);
        candidate.zoneConnections.get(0).setFixedLatency(SLOW_LATENCY);
        candidate.startTakeover(0);
        runSeconds(1);

        second.connection.releaseRequests("put .*");

        environment.await(takeover);
        assertThat(awaitVersion(new Host("").startStoreRead(0))).isOne();
        assertThat(second.commitBlock(0)).isEqualTo(2);
    }

    @Test
    void candidateAdoptsEarlierPublishedEnd() {
        verifyAdoptionOfPublishedEnd(1, 1);
    }

    /** In this time, each listing times out on its held zone, so that both candidates send their swaps. */
    @Test
    void candidateAdoptsEarlierPublishedEndAfterListingTimeouts() {
        verifyAdoptionOfPublishedEnd(3, 2);
    }

    private void verifyAdoptionOfPublishedEnd(int secondWaitSeconds, int candidateWaitSeconds) {
        writeOneCopy();
        second.zoneConnections.get(2).holdRequests(".*");
        // Only the ids of zonal streams have this prefix.
        second.connection.holdRequests("put streams/7a6f.*");
        CompletableFuture<Leadership> takeover = second.startTakeover(0);
        runSeconds(secondWaitSeconds);
        // Otherwise its polls of the record would find the other end before its own swap fails.
        second.connection.holdRequests("(put|get) streams/7a6f.*");
        runSeconds(1);
        candidate.connection.holdRequests("put .*/root");
        candidate.zoneConnections.get(0).holdRequests(".*");
        candidate.startTakeover(0);
        runSeconds(candidateWaitSeconds);

        second.connection.releaseRequests("put .*");

        environment.await(takeover);
        assertThat(second.commitBlock(0)).isEqualTo(1);
    }

    @Test
    void readerIncludesSlotThatTwoZonesLackBelowPublishedEnd() {
        writeOneCopy();
        second.zoneConnections.get(2).holdRequests(".*");
        assertThat(awaitVersion(second.startStoreRead(0))).isEqualTo(1);
        reader.zoneConnections.get(0).setFixedLatency(SLOW_LATENCY);
        assertThat(awaitVersion(reader.startStoreRead(0))).isEqualTo(1);
    }

    @Test
    void oneZoneWithoutTheSegmentEndsNeitherWalkNorStream() {
        leader.holdSlotWrites(0);
        assertThat(leader.commitBlock(0)).isEqualTo(1);
        leader.process.kill();
        for (Host host : List.of(reader, second)) {
            host.zoneConnections.get(1).setFixedLatency(SLOW_LATENCY);
            host.zoneConnections.get(2).setFixedLatency(SLOW_LATENCY);
        }
        assertThat(awaitVersion(reader.startStoreRead(0))).isEqualTo(1);
        second.takeOver(0);
        assertThat(second.commitBlock(0)).isEqualTo(2);
    }

    @Test
    void leaderUsesMainStoreAfterUnconfirmedMarkerAndThenReturnsToZones() {
        zones.getStores()
                .get(0)
                .getFaults()
                .injectOnce(
                        FaultKind.APPLIED_LATE,
                        Duration.ofSeconds(5),
                        request -> request.isCreation() && request.key().contains("marker-"));
        candidate.takeOver(0);
        assertThat(usesSubstitute(candidate)).isTrue();

        runSeconds(11);
        candidate.takeOver(0);
        assertThat(usesSubstitute(candidate)).isFalse();
    }

    @Test
    void zonesAreUnneededAfterTheyAreTurnedOff() {
        leader.commitBlock(0);
        leader.process.kill();
        second.takeOver(0);
        assertThat(second.commitBlock(0)).isEqualTo(2);
        runSeconds(40);
        for (int index = 0; index < URIS.size(); index++) {
            assertThat(zones.getStores()
                            .get(index)
                            .getObjects()
                            .list(StreamLayout.SLOT_PREFIX, null)
                            .join()
                            .entries())
                    .extracting(ListPage.Entry::size)
                    .containsExactly((long) ObjectFormat.TRAILER_BYTES);
            zones.emptyZone(index);
        }
        assertStoreIsIntact(2);
    }

    /** Leaves an acknowledged commit of a dead leader in zone 1 only, as the last segment. */
    private void commitAndLoseCopy() {
        commitWithoutZoneTwo();
        zones.emptyZone(0);
    }

    /** Leaves an unacknowledged commit of a dead leader in zone 0 only. */
    private void writeOneCopy() {
        leader.holdSlotWrites(1, 2);
        leader.startCommit(0);
        runSeconds(1);
        leader.process.kill();
    }

    private Cancellable startOutage(int zoneIndex) {
        return zones.getStores()
                .get(zoneIndex)
                .getFaults()
                .addRule(FaultKind.OUTAGE, () -> Duration.ZERO, request -> true);
    }

    private boolean isErasurePending(Host host) {
        Response response =
                environment.await(host.sendRequest(0, newRequest().setGetErasure(GetErasure.getDefaultInstance())));
        assertThat(response.hasErasure()).as("%s", response).isTrue();
        return response.getErasure().hasPendingPosition();
    }

    private static boolean isRedundancyReduced(Host host) {
        return host.shards.get(0).isLogRedundancyReduced();
    }

    private boolean usesSubstitute(Host host) {
        List<String> keys = new ArrayList<>();
        cluster.getStore().getFaults().addObserver(request -> keys.add(request.operation() + " " + request.key()));
        assertThat(isStreamZonal(host)).isTrue();
        return keys.stream().anyMatch(key -> key.startsWith("PUT " + ZoneOpener.SUBSTITUTE_PREFIX + "log/"));
    }

    private static boolean isStreamZonal(Host host) {
        long writtenBytes = host.zoneConnections.get(1).usage.writtenBytes;
        host.commitBlock(0);
        return host.zoneConnections.get(1).usage.writtenBytes > writtenBytes;
    }
}
