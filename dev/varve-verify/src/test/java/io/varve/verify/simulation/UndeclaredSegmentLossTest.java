package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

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
