package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.format.LogExtent;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.engine.log.ShardLog;
import io.varve.engine.shard.Leadership;
import io.varve.engine.stream.StreamLayout;
import io.varve.engine.stream.StreamRecord;
import io.varve.engine.stream.StreamWriter;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.Watch;
import io.varve.simulator.FaultKind;
import io.varve.simulator.Operation;
import io.varve.storage.ByteRange;
import io.varve.storage.StoredObject;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** S14 and S15: a lost segment is not taken for the end of the log. */
final class LostSegmentTest extends StreamTestBase {
    private static final String CHECKPOINT_AND_RECORD_WRITES = "put .*/index/.*|put streams/.*";

    /** Their segments fill more than one page of a listing. */
    static final int LONG_LOG_COMMIT_COUNT = 1_100;

    private final Map<String, ByteBuffer> lostObjects = new TreeMap<>();
    private final List<String> replicatedKeys = new ArrayList<>();

    @Test
    void recordRevealsLossOfAllSegments() {
        first.holdCheckpoints();
        commitBlocks(3);
        runSeconds(1);
        first.process.kill();
        loseObjects(listSegmentKeys());

        assertRefusedUntilRestored(second.startTakeover(0), 3);
    }

    @Test
    void recordRevealsLossOfSegmentThatLaterOnesOvertook() {
        StreamWriter writer = environment.await(first.streams.openWriter());
        environment.runUntil(() -> writer.getOldestWriteNanos().isEmpty(), Duration.ofSeconds(1));
        String slowKey = StreamLayout.getSlotKey(writer.getStreamId(), writer.getDurableSlot());
        first.connection.holdRequests("put .*/index/.*|put " + slowKey + "(-.*)?");
        CompletableFuture<Response> slowCommit = first.startCommit(0);
        environment.runFor(Duration.ofMillis(50));
        CompletableFuture<Response> laterCommit = first.startCommit(0);
        runSeconds(20);
        assertThat(slowCommit).isNotDone();
        List<String> laterKeys = listSegmentKeys();
        first.connection.releaseRequests("put log/.*");
        first.holdCheckpoints();
        assertThat(List.of(awaitVersion(slowCommit), awaitVersion(laterCommit))).containsExactly(1L, 2L);
        environment.runFor(Duration.ofMillis(150));
        first.process.kill();
        loseObjects(listSegmentKeys().stream()
                .filter(key -> !laterKeys.contains(key))
                .toList());

        assertRefusedUntilRestored(second.startTakeover(0), 2);
    }

    @Test
    void recordCoversEachAcknowledgedSlotSoon() {
        Duration writeLatency = Duration.ofMillis(40);
        first.connection.setFixedLatency(writeLatency);
        first.holdCheckpoints();
        LogExtent extent = readExtent();
        for (int round = 0; round < 10; round++) {
            long firstSlot = readDurableSlot(extent);
            first.commitBlock(0);
            environment.runFor(writeLatency);
            assertThat(readDurableSlot(extent)).isGreaterThanOrEqualTo(firstSlot + 1);
            IntStream.range(0, 3).forEach(index -> first.commitBlock(0));
            environment.runFor(writeLatency.plusMillis(100));
            assertThat(readDurableSlot(extent)).isGreaterThanOrEqualTo(firstSlot + 4);
            runSeconds(1);
        }
    }

    private long readDurableSlot(LogExtent extent) {
        String key = StreamLayout.getRecordKey(extent.getStreamId());
        StoredObject record = objects.get(key, ByteRange.all()).join().orElseThrow();
        return StreamRecord.parseFooter(StoreInvariants.decodeFooter(key, record))
                .getDurableSlot();
    }

    @Test
    void standbyFindsSegmentBeyondItsSeals() {
        replicateCommit();
        commitBlocks(20);
        loseObjects(listUnreplicatedKeys());
        commitBlocks(1);
        first.process.kill();

        assertRefusedUntilRestored(second.shards.get(0).takeOver(1), 22);
    }

    @Test
    void standbyWaitsForSlowEvidence() {
        replicateCommit();
        commitBlocks(1);
        loseObjects(listUnreplicatedKeys());
        commitBlocks(4);
        first.process.kill();
        second.connection.holdRequests("(get|list) log/.*");
        CompletableFuture<Leadership> takeover = second.shards.get(0).takeOver(1);
        runSeconds(5);
        second.connection.releaseRequests();

        assertRefusedUntilRestored(takeover, 6);
    }

    @Test
    void segmentThatRefusedSealIsNotSealedAfterItsLoss() {
        replicateCommit();
        commitBlocks(1);
        first.process.kill();
        List<String> keys = listUnreplicatedKeys();
        second.connection.setFixedLatency(Duration.ofMillis(2));
        second.connection.holdRequests("(get|list) log/.*");
        CompletableFuture<Leadership> takeover = second.shards.get(0).takeOver(1);
        // The read that starts beside the seal stays held, so only the read that settles the seal sees the segment.
        environment.runFor(Duration.ofMillis(3));
        second.connection.holdRequests("list log/.*");
        second.connection.observeReads((key, object) -> {
            if (keys.contains(key) && lostObjects.isEmpty()) {
                second.connection.holdRequests("(list|put) log/.*");
                loseObjects(keys);
            }
        });
        runSeconds(1);
        second.connection.releaseRequests();

        assertRefusedUntilRestored(takeover, 2);
    }

    @Test
    void readerThatHasJustSeenTheTailFindsSegmentBeyondItsProbes() {
        first.connection.holdRequests(CHECKPOINT_AND_RECORD_WRITES);
        awaitVersion(reader.startStoreRead(0));
        commitBlocks(12);
        loseObjects(listSegmentKeys());
        commitBlocks(1);

        assertReadIsRefused();
    }

    @Test
    void waitingWatchFindsCommitsWithoutAListing() {
        first.holdCheckpoints();
        assertThat(pollVersions(0).hasHistoryPage()).isTrue();
        reader.connection.holdRequests("list .*");

        for (int version = 1; version <= 3; version++) {
            assertThat(pollVersions(version - 1).getHistoryPage().getManifestsList())
                    .isEmpty();
            commitBlocks(1);
            assertThat(pollVersions(version - 1).getHistoryPage().getManifestsList())
                    .hasSize(1);
        }
        reader.connection.releaseRequests();
    }

    @Test
    void waitingWatchFindsSegmentBeyondItsProbesWithinAMinute() {
        first.connection.holdRequests(CHECKPOINT_AND_RECORD_WRITES);
        assertThat(pollVersions(0).hasHistoryPage()).isTrue();
        commitBlocks(12);
        loseObjects(listSegmentKeys());
        commitBlocks(1);
        first.process.kill();
        long deadlineNanos = environment.nanoTime() + Duration.ofMinutes(1).toNanos();

        while (environment.nanoTime() < deadlineNanos) {
            assertThat(pollVersions(0).getHistoryPage().getManifestsList()).isEmpty();
        }

        assertThat(pollVersions(0).getFailure().getCode()).isEqualTo(FailureCode.CORRUPT_DATA);
    }

    private Response pollVersions(long afterVersion) {
        return environment.await(reader.shards
                .get(0)
                .readFromStore(newRequest()
                        .setWatch(
                                Watch.newBuilder().setAfterVersion(afterVersion).setWaitMs(1000))
                        .build()));
    }

    @Test
    void readerListsOnlyTheTailOfLongStream() {
        commitAndKillLeader(LONG_LOG_COMMIT_COUNT);
        awaitVersion(reader.startStoreRead(0));
        addBacklogKeys(30_000, StreamLayout.FIRST_SLOT);
        Duration latency = Duration.ofMillis(50);
        reader.connection.setFixedLatency(latency);

        CompletableFuture<Response> read = reader.startStoreRead(0);
        environment.runFor(latency.multipliedBy(3));

        assertThat(read)
                .isCompletedWithValueMatching(response -> response.getSnapshot().getVersion() == LONG_LOG_COMMIT_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"false, 12, 0", "true, 1, 0", "true, 12, 0", "true, 12, 2"})
    void readerOfLongStreamFindsLaterLoss(boolean isRecordHeld, int lostCount, int delaySeconds) {
        readLongStream(isRecordHeld);
        commitBlocks(lostCount);
        loseObjects(listUnreplicatedKeys());
        commitBlocks(1);
        loseLateCopies();
        runSeconds(delaySeconds);

        assertReadIsRefused();
    }

    @ParameterizedTest
    @CsvSource({"false, 12, 0", "true, 1, 0", "true, 12, 0", "true, 12, 2"})
    void readerOfLongStreamFindsLossAfterTheLastCommit(boolean isRecordHeld, int lostSlotCount, int delaySeconds) {
        loseSlotsAfterReadOfLongStream(isRecordHeld, lostSlotCount);
        runSeconds(delaySeconds);

        assertReadIsRefused();
    }

    void loseSlotsAfterReadOfLongStream(boolean isRecordHeld, int lostSlotCount) {
        readLongStream(isRecordHeld);
        commitBlocks(lostSlotCount + 1);
        ToLongFunction<String> parseSlot =
                key -> StreamLayout.parseSlotKey(key).orElseThrow().slot();
        long gapSlot =
                listUnreplicatedKeys().stream().mapToLong(parseSlot).min().orElseThrow();
        loseObjects(listUnreplicatedKeys().stream()
                .filter(key -> parseSlot.applyAsLong(key) < gapSlot + lostSlotCount)
                .toList());
    }

    @Test
    void failoverCompletesIfItsListingOutlastsOneAttempt() {
        commitAndKillLeader(3);
        addBacklogKeys(60_000, StreamLayout.FIRST_SLOT);
        second.connection.setFixedLatency(Duration.ofMillis(400));

        for (int attempt = 0; attempt < 5; attempt++) {
            second.startTakeover(0);
            runSeconds(21);
        }

        assertThat(second.commitBlock(0)).isEqualTo(4);
    }

    @Test
    void failedListingHidesNoLoss() {
        loseSlotsOfLongStream(40, 2);
        Cancellable outage = failListings();

        CompletableFuture<Leadership> takeover = second.shards.get(0).takeOver(1);
        runSeconds(30);
        assertThat(takeover).isCompletedExceptionally();
        assertThat(environment.await(reader.startStoreRead(0)).hasFailure()).isTrue();

        outage.cancel();
        assertRefusedUntilRestored(second.shards.get(0).takeOver(1), LONG_LOG_COMMIT_COUNT + 43L);
    }

    @Test
    void standbyFindsIsolatedSegmentsInLongStream() {
        verifyLossInLongStream(40, 2);
    }

    void commitAndKillLeader(int commitCount) {
        first.holdCheckpoints();
        commitBlocks(commitCount);
        runSeconds(1);
        first.process.kill();
    }

    Cancellable failListings() {
        return cluster.getStore()
                .getFaults()
                .addRule(
                        FaultKind.INTERNAL_ERROR,
                        () -> Duration.ZERO,
                        request -> request.operation() == Operation.LIST);
    }

    /** Adds keys that a listing of the stream returns, in the directory of {@code slot}. */
    void addBacklogKeys(int keyCount, long slot) {
        String prefix = StreamLayout.getSlotKey(readExtent().getStreamId(), slot);
        IntStream.range(0, keyCount)
                .forEach(index -> objects.putIfAbsent(prefix + "-backlog-" + index, ByteBuffer.allocate(1))
                        .join());
    }

    @Test
    void standbyFindsAdjacentSegmentInLongStream() {
        verifyLossInLongStream(13, 2);
    }

    @Test
    void standbyFindsDistantSegmentInLongStream() {
        verifyLossInLongStream(40, 50);
    }

    @Test
    void standbyFindsSegmentInLaterDirectory() {
        verifyLossInLongStream(200, 2);
    }

    @Test
    void fsckFindsIsolatedSegmentsInLongStream() {
        loseSlotsOfLongStream(40, 2);

        assertFsckReportsLoss();
    }

    @Test
    void damagedSegmentAfterTheEndIsDeleted() {
        first.holdCheckpoints();
        commitBlocks(3);
        first.process.kill();
        String key = StreamLayout.getSlotKey(readExtent().getStreamId(), StreamLayout.FIRST_SLOT + 1_000);
        second.takeOver(0);

        objects.putIfAbsent(key, ByteBuffer.allocate(1_000)).join();
        runSeconds(120);

        assertThat(listSegmentKeys()).doesNotContain(key);
    }

    private void verifyLossInLongStream(int lostCount, int laterCount) {
        loseSlotsOfLongStream(lostCount, laterCount);

        assertRefusedUntilRestored(
                second.shards.get(0).takeOver(1), LONG_LOG_COMMIT_COUNT + 1L + lostCount + laterCount);
    }

    void loseSlotsOfLongStream(int lostCount, int laterCount) {
        first.holdCheckpoints();
        commitBlocks(LONG_LOG_COMMIT_COUNT);
        replicateCommit();
        commitBlocks(lostCount);
        loseObjects(listUnreplicatedKeys());
        commitBlocks(laterCount);
        first.process.kill();
    }

    @Test
    void hungListingDoesNotStallReaders() {
        reader.connection.holdRequests("list log/.*");
        CompletableFuture<Response> read = reader.startStoreRead(0);
        environment.runFor(Duration.ofMillis(100));
        reader.connection.releaseRequests("none");
        runSeconds(3);

        assertThat(read).isCompletedWithValueMatching(Response::hasSnapshot);
    }

    /** Makes {@code second} a standby that has version 1 and gets no further update. The stream record stays behind. */
    private void replicateCommit() {
        first.connection.holdRequests(CHECKPOINT_AND_RECORD_WRITES);
        commitBlocks(1);
        runSeconds(1);
        environment.await(first.shards.get(0).encodeLogTail()).forEachRemaining(second.shards.get(0)::applyUpdate);
        replicatedKeys.addAll(listSegmentKeys());
    }

    private void readLongStream(boolean isRecordHeld) {
        first.holdCheckpoints();
        commitBlocks(LONG_LOG_COMMIT_COUNT);
        runSeconds(1);
        replicatedKeys.addAll(listSegmentKeys());
        awaitVersion(reader.startStoreRead(0));
        if (isRecordHeld) {
            first.connection.holdRequests(CHECKPOINT_AND_RECORD_WRITES);
        }
    }

    List<String> listUnreplicatedKeys() {
        return listSegmentKeys().stream()
                .filter(key -> !replicatedKeys.contains(key))
                .toList();
    }

    private LogExtent readExtent() {
        return environment
                .await(new ShardLog(reader.store, 0).readRoot())
                .extents()
                .get(0);
    }

    /** Also waits for the late copies of the last segment. */
    private void commitBlocks(int commitCount) {
        for (int index = 0; index < commitCount; index++) {
            first.commitBlock(0);
        }
        environment.runFor(Duration.ofMillis(50));
    }

    private void loseObjects(List<String> keys) {
        keys.forEach(key -> lostObjects.put(
                key, objects.get(key, ByteRange.all()).join().orElseThrow().bytes()));
        objects.delete(keys).join();
    }

    /** A copy that was still in flight would undo the loss of its segment. */
    private void loseLateCopies() {
        List<Optional<StreamLayout.SlotId>> lostSlots =
                lostObjects.keySet().stream().map(StreamLayout::parseSlotKey).toList();
        loseObjects(listSegmentKeys().stream()
                .filter(key -> lostSlots.contains(StreamLayout.parseSlotKey(key)))
                .toList());
    }

    private String getFirstLostKey() {
        StreamLayout.SlotId id = lostObjects.keySet().stream()
                .map(key -> StreamLayout.parseSlotKey(key).orElseThrow())
                .min(Comparator.comparingLong(StreamLayout.SlotId::slot))
                .orElseThrow();
        return StreamLayout.getSlotKey(id.streamId(), id.slot());
    }

    private void assertReadIsRefused() {
        Failure failure = environment.await(reader.startStoreRead(0)).getFailure();
        assertThat(failure.getCode()).isEqualTo(FailureCode.CORRUPT_DATA);
        assertThat(failure.getMessage()).contains("'" + getFirstLostKey() + "'");
    }

    private void assertRefusedUntilRestored(CompletableFuture<Leadership> takeover, long acknowledgedVersion) {
        runSeconds(30);
        assertThat(takeover)
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .withMessageContaining("'" + getFirstLostKey() + "'");
        assertReadIsRefused();
        assertFsckReportsLoss();

        objects.delete(List.copyOf(lostObjects.keySet())).join();
        lostObjects.forEach((key, bytes) -> objects.putIfAbsent(key, bytes).join());
        second.takeOver(0);
        assertThat(second.commitBlock(0)).isEqualTo(acknowledgedVersion + 1);
    }

    void assertFsckReportsLoss() {
        assertThat(environment.await(Fsck.checkStore(objects, environment)).findings())
                .extracting(FsckReport.Finding::key)
                .containsExactly(getFirstLostKey());
    }
}
