package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.fsck.Fsck;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class UndeclaredSegmentLossTest {
    @Test
    @ExpectedToFail(value = "The store is as it was before the commit (S14)", withExceptions = AssertionError.class)
    void refusesShardThatLostItsLastSegmentWithItsLeader() {
        LostSegmentTest scenario = new LostSegmentTest();
        scenario.first.connection.holdRequests("put .*/index/.*|put streams/.*");

        assertLossIsRefused(scenario, 0);
    }

    @Test
    @ExpectedToFail(
            value = "Release 0.3.0 cannot end a stream whose record declares it (S14)",
            withExceptions = AssertionError.class)
    void refusesShardThatLostItsLastSegmentBesideAnOldNode() {
        LostSegmentTest scenario = new LostSegmentTest();
        scenario.first.streams.setLegacyPeerCheck(() -> true);
        scenario.first.holdCheckpoints();

        assertLossIsRefused(scenario, 3);
    }

    @Test
    @ExpectedToFail(value = "A failover does not wait for a long listing (S15)", withExceptions = AssertionError.class)
    void refusesShardWhoseOnlyEvidenceIsBetweenTheSamples() {
        LostSegmentTest scenario = new LostSegmentTest();
        scenario.loseSlotsOfLongStream(40, 2);

        CompletableFuture<?> takeover = scenario.second.shards.get(0).takeOver(1);
        scenario.runSeconds(30);

        assertThat(takeover).isCompletedExceptionally();
    }

    @Test
    @ExpectedToFail(value = "No reply waits for the record (S14)", withExceptions = AssertionError.class)
    void refusesShardThatLostItsLastSegmentWhileItsRecordWasStalled() {
        LostSegmentTest scenario = new LostSegmentTest();
        scenario.first.connection.holdRequests("put .*/index/.*|put streams/.*");

        assertLossIsRefused(scenario, 3);
    }

    /** The failover seals an acknowledged slot, so the scenario's invariants do not hold. */
    @Test
    void segmentThatDisprovesThePublishedEndIsKeptAndReported() {
        LostSegmentTest scenario = new LostSegmentTest();
        scenario.loseSlotsOfLongStream(40, 2);
        List<String> allKeys = scenario.listSegmentKeys();
        List<String> laterKeys = scenario.listUnreplicatedKeys();

        scenario.second.shards.get(0).takeOver(1);
        scenario.runSeconds(120);

        assertThat(scenario.listSegmentKeys()).containsAll(laterKeys);
        scenario.assertFsckReportsLoss();

        scenario.objects.delete(laterKeys).join();
        scenario.runSeconds(120);
        assertThat(scenario.listSegmentKeys()).noneMatch(allKeys::contains);
        assertThat(scenario.environment
                        .await(Fsck.checkStore(scenario.objects, scenario.environment))
                        .findings())
                .isEmpty();
    }

    private static void assertLossIsRefused(LostSegmentTest scenario, int segmentAgeSeconds) {
        List<String> earlierKeys = scenario.listSegmentKeys();
        scenario.first.commitBlock(0);
        scenario.runSeconds(segmentAgeSeconds);
        scenario.first.process.kill();
        scenario.objects
                .delete(scenario.listSegmentKeys().stream()
                        .filter(key -> !earlierKeys.contains(key))
                        .toList())
                .join();

        CompletableFuture<?> takeover = scenario.second.startTakeover(0);
        scenario.runSeconds(10);

        assertThat(takeover).isCompletedExceptionally();
    }
}
