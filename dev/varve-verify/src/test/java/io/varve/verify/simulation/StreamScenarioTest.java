package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.shard.Leadership;
import io.varve.engine.store.MissingObjectException;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetErasure;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.simulator.FaultKind;
import io.varve.simulator.KeyClass;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The interleavings that the stream rules exist for. {@link StreamInvariants} checks each write and deletion. */
final class StreamScenarioTest extends StreamTestBase {
    /** S1. */
    @Test
    void shardsOfOneProcessShareSegments() {
        first.createDatabase(1);
        runSeconds(40);
        long segmentCount = cluster.getTrace().getCount("engine.shared_segments");

        environment.await(CompletableFuture.allOf(first.startCommit(0), first.startCommit(1)));

        assertThat(cluster.getTrace().getCount("engine.shared_segments")).isGreaterThan(segmentCount);
        assertStoreIsIntact(2);
    }

    /** S1. */
    @Test
    void segmentInExtraKeySurvivesSealInFirstKey() {
        second.connection.holdRequests("put log/.*");
        CompletableFuture<Leadership> takeover = second.startTakeover(0);
        runSeconds(1);
        first.connection.holdRequests("put log/.*/\\d+|put .*/index/.*");
        first.commitBlock(0);
        second.connection.releaseRequests();
        environment.await(takeover);

        assertThat(second.commitBlock(0)).isEqualTo(2);
        assertThat(cluster.getTrace().getCount("engine.partly_sealed_segments")).isPositive();
        assertStoreIsIntact(2);
    }

    /** S2. */
    @Test
    void extentStartsBeforeSegmentsInFlight() {
        second.createDatabase(1);
        second.connection.holdRequests("put log/.*");
        second.startCommit(1);
        first.commitBlock(0);
        first.stepDown(0);
        second.takeOver(0);

        assertThat(awaitVersion(reader.startStoreRead(0))).isOne();
    }

    /** S2. */
    @Test
    void candidateAcknowledgesNothingBeforeItsRootSwap() {
        second.connection.holdRequests("put .*/root");
        second.startTakeover(0);
        runSeconds(1);
        CompletableFuture<Response> commit = second.startCommit(0);
        environment.runFor(Duration.ofMillis(300));
        assertThat(commit).isNotDone();

        second.connection.releaseRequests();
        assertThat(awaitVersion(commit)).isOne();
    }

    /** S3. */
    @Test
    void handoverLeavesOtherShardsOfTheStreamRunning() {
        first.createDatabase(1);
        first.stepDown(0);
        second.takeOver(0);

        assertThat(first.commitBlock(1)).isOne();
    }

    /** S12. */
    @Test
    void handoverWithoutReleaseSealsNothing() {
        first.createDatabase(1);
        environment.await(second.shards.get(0).takeOverReleased(1, 1));

        assertThat(second.shards.get(0).getStatus().isLeader()).isFalse();
        assertThat(first.commitBlock(0)).isOne();
        assertThat(first.commitBlock(1)).isOne();
    }

    /** S12. */
    @Test
    void handoverWaitsForSlowRelease() {
        first.createDatabase(1);
        first.connection.holdRequests("put log/.*");
        CompletableFuture<OptionalLong> release = first.shards.get(0).stepDown();
        runSeconds(3);
        assertThat(release).isNotDone();

        first.connection.releaseRequests();
        environment.await(second.shards
                .get(0)
                .takeOverReleased(1, environment.await(release).orElseThrow()));

        assertThat(second.commitBlock(0)).isOne();
        assertThat(first.commitBlock(1)).isOne();
    }

    /** S3. */
    @Test
    void sealEndsEveryEpochOfItsStream() {
        first.createDatabase(1);
        second.takeOver(0);
        assertThat(environment.await(first.startCommit(1)).hasFailure()).isTrue();

        first.takeOver(1);
        assertThat(first.commitBlock(1)).isOne();
    }

    /** S3. */
    @Test
    void releaseDoesNotEndLaterEpochInTheSameStream() {
        first.holdCheckpoints();
        first.stepDown(0);
        first.takeOver(0);
        first.commitBlock(0);
        second.takeOver(0);

        assertThat(environment.await(first.startCommit(0)).hasFailure()).isTrue();
        assertThat(second.commitBlock(0)).isEqualTo(2);
    }

    /** S4. */
    @Test
    void readerWhoseRootPrecedesTheTrimReadsItAgain() {
        first.commitBlock(0);
        assertDelayedReadFindsVersionOne("get streams/.*");
    }

    /** S4. */
    @Test
    void readerDoesNotTakeTrimmedSlotForTheTail() {
        awaitVersion(reader.startStoreRead(0));
        first.commitBlock(0);
        assertDelayedReadFindsVersionOne("get log/.*");
    }

    /** A listing that precedes the trim would reveal the slot. */
    @Test
    void readerWithDelayedListingDoesNotTakeTrimmedSlotForTheTail() {
        awaitVersion(reader.startStoreRead(0));
        first.commitBlock(0);
        assertDelayedReadFindsVersionOne("(get|list) log/.*");
    }

    /** S4. */
    @Test
    void readerOfCollectedExtentStartsAgain() {
        first.holdCheckpoints();
        first.commitBlock(0);
        second.takeOver(0);
        assertDelayedReadFindsVersionOne("get log/.*");
    }

    /** S4. */
    @Test
    void lostSegmentIsNotSkipped() {
        first.holdCheckpoints();
        first.commitBlock(0);
        runSeconds(1);
        objects.delete(listSegmentKeys()).join();
        first.commitBlock(0);

        assertThat(environment.await(reader.startStoreRead(0)).getFailure().getCode())
                .isEqualTo(FailureCode.CORRUPT_DATA);
    }

    @Test
    void takeoverAfterEarlierReadDetectsSeveralLostSegments() {
        awaitVersion(second.startStoreRead(0));
        first.holdCheckpoints();
        for (int index = 0; index < 15; index++) {
            first.commitBlock(0);
        }
        runSeconds(1);
        objects.delete(listSegmentKeys()).join();
        first.commitBlock(0);
        first.process.kill();

        CompletableFuture<Leadership> takeover = second.startTakeover(0);
        runSeconds(30);

        assertThat(takeover)
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .withRootCauseInstanceOf(MissingObjectException.class);
    }

    /** S4. */
    @Test
    void sealInTrimmedSlotDoesNotEndTheStream() {
        second.connection.holdRequests("put log/.*");
        CompletableFuture<Leadership> takeover = second.startTakeover(0);
        runSeconds(1);
        first.commitBlock(0);
        runSeconds(3);
        first.commitBlock(0);
        second.connection.releaseRequests();
        environment.await(takeover);

        assertThat(second.commitBlock(0)).isEqualTo(3);
    }

    /** S5. */
    @Test
    void sectionsOfReleasedEpochStayUntilSuccessorCoversThem() {
        first.commitBlock(0);
        first.stepDown(0);
        assertSegmentsStayUntil(() -> second.takeOver(0));
    }

    /** S5. */
    @Test
    void sectionsStayUntilTheRootSwapIsConfirmed() {
        first.connection.holdRequests("put .*/root");
        first.commitBlock(0);
        assertSegmentsStayUntil(first.connection::releaseRequests);
    }

    /** S5. */
    @Test
    void sectionsStayUntilTheirPackIsStored() {
        first.connection.holdRequests("put .*/pack/.*");
        first.commitBlock(0);
        assertSegmentsStayUntil(first.connection::releaseRequests);
    }

    /** S5. */
    @Test
    void sectionsStayUntilTheTrimIsConfirmed() {
        first.connection.holdRequests("put streams/.*");
        first.commitBlock(0);
        assertSegmentsStayUntil(first.connection::releaseRequests);
    }

    /** S5, S7. */
    @Test
    void successorFlushesTheBlocksOfFailedLeader() {
        first.commitBlock(0);
        first.process.kill();
        assertSegmentsStayUntil(() -> second.takeOver(0));
    }

    /** S5. */
    @Test
    void packOfUnconfirmedBlocksIsNotWritten() {
        first.connection.holdRequests("put log/.*");
        first.startCommit(0);
        runSeconds(3);

        assertThat(objects.list("shards/0/pack/", null).join().entries()).isEmpty();
    }

    /** S6. */
    @Test
    void leaderAnswersNoReadAfterItsRelease() {
        first.stepDown(0);
        environment.runFor(Duration.ofMillis(50));
        second.takeOver(0);
        second.commitBlock(0);

        assertThat(environment.await(first.startLeaderRead()).hasFailure()).isTrue();
    }

    /** S6. The rounds vary the order in which the paused threads resume. */
    @Test
    void readIsNotConfirmedByEarlierCheck() {
        for (int round = 0; round < 8; round++) {
            first.takeOver(0);
            first.startLeaderRead();
            environment.runFor(Duration.ofMillis(100));
            first.startLeaderRead();
            environment.runFor(Duration.ofMillis(1));
            first.process.getEnvironment().pause();
            second.takeOver(0);
            second.commitBlock(0);
            CompletableFuture<Response> read = first.startLeaderRead();
            environment.runFor(Duration.ofMillis(1));
            first.process.getEnvironment().resume();

            assertThat(environment.await(read).hasFailure()).isTrue();
            second.stepDown(0);
            runSeconds(1);
        }
    }

    /** S7. */
    @Test
    void streamWithoutWriterOrEpochIsSealedAndDeleted() {
        first.commitBlock(0);
        first.stepDown(0);
        first.process.kill();
        assertSegmentsStayUntil(() -> second.takeOver(0));
    }

    /** S7. */
    @Test
    void collectorSeesEpochThatBeganDuringItsPass() {
        first.connection.holdRequests("delete .*|put .*/index/.*");
        first.stepDown(0);
        second.takeOver(0);
        second.connection.holdRequests("list log/.*");
        runSeconds(2);
        second.connection.releaseRequests();
        second.connection.holdRequests("get streams/.*");
        runSeconds(1);
        first.createDatabase(1);
        first.commitBlock(1);
        reader.holdCheckpoints();
        reader.takeOver(1);
        second.connection.releaseRequests();
        runSeconds(3);

        assertStoreIsIntact(1);
    }

    /** R16. */
    @Test
    void erasureWaitsForTheStreamOfAnEarlierLeader() {
        first.createDatabase(1);
        first.holdCheckpoints();
        first.commitBlock(1);
        first.commitBlock(0);
        first.stepDown(0);
        second.takeOver(0);
        environment.await(second.sendRequest(0, newRequest().setDropDatabase(DropDatabase.getDefaultInstance())));
        Request.Builder status = newRequest().setGetErasure(GetErasure.getDefaultInstance());
        runSeconds(60);
        assertThat(environment.await(second.sendRequest(0, status)).getErasure().hasPendingPosition())
                .isTrue();

        first.connection.releaseRequests();
        runSeconds(60);
        assertThat(environment.await(second.sendRequest(0, status)).getErasure().hasPendingPosition())
                .isFalse();
    }

    /** R14. */
    @Test
    void deposedLeaderDeletesNoPackOfItsSuccessor() {
        first.commitBlock(0);
        first.connection.holdRequests("list .*/pack/.*");
        environment.await(first.sendRequest(0, newRequest().setDropDatabase(DropDatabase.getDefaultInstance())));
        runSeconds(30);
        cluster.getStore()
                .getFaults()
                .addRule(
                        FaultKind.REQUEST_LOST,
                        () -> Duration.ZERO,
                        request -> request.sender() == first.process && request.keyClass() == KeyClass.STREAMS);
        second.createDatabase(0);
        second.commitBlock(0);
        runSeconds(3);
        first.connection.releaseRequests();
        runSeconds(3);

        assertStoreIsIntact(1);
    }

    private void assertDelayedReadFindsVersionOne(String heldRequests) {
        reader.connection.holdRequests(heldRequests);
        CompletableFuture<Response> read = reader.startStoreRead(0);
        runSeconds(3);
        reader.connection.releaseRequests();

        assertThat(awaitVersion(read)).isOne();
    }

    private void assertSegmentsStayUntil(Runnable action) {
        List<String> keys = listSegmentKeys();
        runSeconds(3);
        assertThat(listSegmentKeys()).isNotEmpty().containsAll(keys);
        assertStoreIsIntact(1);

        action.run();
        runSeconds(10);
        assertThat(listSegmentKeys()).doesNotContainAnyElementsOf(keys);
        assertStoreIsIntact(1);
    }
}
