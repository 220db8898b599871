package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.shard.Leadership;
import io.varve.engine.stream.StreamLayout;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a complete listing shows that no segment proves a loss (S15). So a failover and a read wait for one, and then complete. */
final class ListingDelayTest {
    private final LostSegmentTest scenario = new LostSegmentTest();

    @ParameterizedTest
    @ValueSource(ints = {3, LostSegmentTest.LONG_LOG_COMMIT_COUNT})
    void failoverAndReadCompleteOnceListingsAnswer(int commitCount) {
        scenario.commitAndKillLeader(commitCount);
        scenario.second.connection.holdRequests("list .*");
        scenario.reader.connection.holdRequests("list .*");

        CompletableFuture<Response> read = scenario.reader.startStoreRead(0);
        CompletableFuture<Leadership> takeover = scenario.second.startTakeover(0);
        scenario.runSeconds(5);
        assertThat(read).isNotDone();
        assertThat(takeover).isNotDone();

        scenario.reader.connection.releaseRequests();
        scenario.runSeconds(3);
        assertThat(read)
                .isCompletedWithValueMatching(response -> response.getSnapshot().getVersion() == commitCount);
        scenario.second.connection.releaseRequests();
        scenario.runSeconds(5);
        assertThat(takeover).isCompleted();
        assertThat(scenario.second.commitBlock(0)).isEqualTo(commitCount + 1);
    }

    @Test
    void waitForSlowTakeoverIsNoOverload() {
        scenario.commitAndKillLeader(3);
        scenario.second.connection.holdRequests("list .*");
        scenario.second.startTakeover(0);
        List<CompletableFuture<Response>> commits = new ArrayList<>();
        for (int second = 0; second < 4; second++) {
            commits.add(scenario.second.startCommit(0));
            scenario.runSeconds(1);
        }

        scenario.second.connection.releaseRequests();

        assertThat(commits).map(scenario::awaitVersion).containsExactlyInAnyOrder(4L, 5L, 6L, 7L);
        assertThat(commits).allMatch(commit -> commit.join().getQueueDelayMs() == 0);
    }

    @Test
    void failoverCompletesOnceListingsSucceed() {
        scenario.commitAndKillLeader(3);
        Cancellable fault = scenario.failListings();
        CompletableFuture<Leadership> takeover = scenario.second.startTakeover(0);
        scenario.runSeconds(10);
        assertThat(takeover).isCompletedExceptionally();

        fault.cancel();
        CompletableFuture<Leadership> retry = scenario.second.startTakeover(0);
        scenario.runSeconds(1);
        assertThat(retry).isCompleted();
        assertThat(scenario.second.commitBlock(0)).isEqualTo(4);
    }

    /** The keys are in the stream's top directory, or in that of its first slots. */
    @ParameterizedTest
    @CsvSource({"3, 0", LostSegmentTest.LONG_LOG_COMMIT_COUNT + ", " + StreamLayout.FIRST_SLOT})
    void failoverDoesNotWaitForLongListing(int commitCount, long backlogSlot) {
        scenario.commitAndKillLeader(commitCount);
        scenario.addBacklogKeys(30_000, backlogSlot);
        scenario.second.connection.setFixedLatency(Duration.ofMillis(50));

        CompletableFuture<Leadership> takeover = scenario.second.startTakeover(0);
        scenario.environment.runFor(Duration.ofMillis(1_400));

        assertThat(takeover).isCompleted();
        assertThat(scenario.second.commitBlock(0)).isEqualTo(commitCount + 1);
    }

    /** Without a standby, the walk and the seal each list the tail. */
    @Test
    void failoverTakesAtMostTwoListingsOfLongTail() {
        int pageCount = 30;
        Duration latency = Duration.ofMillis(50);
        scenario.commitAndKillLeader(3);
        scenario.addBacklogKeys(pageCount * 1_000, StreamLayout.FIRST_SLOT);
        scenario.second.connection.setFixedLatency(latency);

        CompletableFuture<Leadership> takeover = scenario.second.startTakeover(0);
        scenario.environment.runFor(latency.multipliedBy(2L * pageCount).plusMillis(500));

        assertThat(takeover).isCompleted();
        assertThat(scenario.second.commitBlock(0)).isEqualTo(4);
    }
}
