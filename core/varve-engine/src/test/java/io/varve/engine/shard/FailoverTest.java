package io.varve.engine.shard;

import static io.varve.engine.shard.LedgerTest.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.varve.engine.stream.StreamLayout;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.storage.ByteRange;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
    private final ShardFixture fixture =
            new ShardFixture(2, EngineOptions.DEFAULT.withCheckpointInterval(Duration.ofSeconds(2)));
    private final VirtualEnvironment environment = fixture.environment;
    private final ShardFixture.TestNode leader = fixture.startLeaderWithDatabase();

    @Test
    void appliedWriteThatIsAnsweredAsFailedSucceeds() {
        leader.connection.mapWriteReplies(reply -> new WriteResult.ConditionFailed());

        assertThat(leader.execute(fixture.newCommit("a")).getReceipt().getVersion())
                .isEqualTo(1);
        environment.runFor(Duration.ofMinutes(1));
        assertThat(leader.shard.getStatus().isLeader()).isTrue();
    }

    @Test
    void segmentBeyondGapIsNeitherAcknowledgedNorKept() {
        environment.runFor(Duration.ofMinutes(2));
        leader.execute(
                fixture.newRequest().setDatabase("other").setCreateDatabase(CreateDatabase.getDefaultInstance()));

        StreamLayout.SlotId last = fixture.listSlotKeys().stream()
                .flatMap(key -> StreamLayout.parseSlotKey(key).stream())
                .max(Comparator.comparingLong(StreamLayout.SlotId::slot))
                .orElseThrow();
        String keyBeyondGap = StreamLayout.getSlotKey(last.streamId(), last.slot() + 2);
        leader.connection.holdRequests("put " + StreamLayout.getSlotKey(last.streamId(), last.slot() + 1) + "(-.)?");
        leader.shard.executeAsLeader(fixture.newCommit("held").build());
        environment.runFor(Duration.ofMillis(100));
        CompletableFuture<Response> beyondGap =
                leader.shard.executeAsLeader(fixture.newCommit("beyond").build());
        environment.runFor(Duration.ofMillis(200));
        assertThat(fixture.listSlotKeys()).contains(keyBeyondGap);
        assertThat(beyondGap).isNotDone();

        fixture.startLeader().execute(fixture.newCommit("a"));
        leader.connection.releaseRequests();

        assertFailure(environment.await(beyondGap), FailureCode.LEADERSHIP_LOST);
        environment.runFor(Duration.ofMinutes(3));
        assertThat(fixture.listSlotKeys()).doesNotContain(keyBeyondGap);
        assertThat(leader.readTable(leader.readLatestVersion())).containsExactly("a");
    }

    @Test
    void leaderThatMissesTakeoverAndTrimAcknowledgesNothing() {
        environment.runFor(Duration.ofMinutes(1));
        leader.connection.holdRequests(".*");
        CompletableFuture<Response> staleCommit =
                leader.shard.executeAsLeader(fixture.newCommit("stale").build());
        ShardFixture.TestNode successor = fixture.startLeader();
        IntStream.range(0, 50).forEach(index -> successor.execute(fixture.newCommit()));
        environment.runFor(Duration.ofMinutes(3));
        assertThat(fixture.listSlotKeys()).hasSizeLessThan(10);

        leader.connection.releaseRequests();

        assertFailure(environment.await(staleCommit), FailureCode.LEADERSHIP_LOST);
        assertThat(leader.readLatestVersion()).isEqualTo(50);
    }

    @Test
    void deposedLeaderDoesNotReportItsLatestVersion() {
        // A maintenance write would meet the seal before the read meets the stream record.
        leader.connection.holdRequests("put .*");
        fixture.startLeader().execute(fixture.newCommit("a"));

        assertFailure(
                leader.execute(fixture.newRequest().setGetSnapshot(GetSnapshot.getDefaultInstance())),
                FailureCode.LEADERSHIP_LOST);
    }

    @Test
    void candidateWhoseSealLandsInTrimmedSlotLosesNoCommit() {
        ShardFixture.TestNode candidate = fixture.startNode();
        candidate.connection.holdRequests("put .*");
        CompletableFuture<Leadership> takeover = candidate.startTakeover();
        environment.runFor(Duration.ofSeconds(1));
        IntStream.range(0, 50).forEach(index -> leader.execute(fixture.newCommit()));
        List<String> trimmedKeys = new ArrayList<>(fixture.listSlotKeys());
        // The takeover times out after 20 s.
        environment.runUntil(() -> fixture.listSlotKeys().size() < 40, Duration.ofSeconds(17));
        assertThat(fixture.listSlotKeys()).hasSizeLessThan(40);
        trimmedKeys.removeAll(fixture.listSlotKeys());
        assertThat(takeover).isNotDone();

        candidate.connection.releaseRequests();
        environment.await(takeover);

        assertThat(fixture.listSlotKeys()).containsAnyElementsOf(trimmedKeys);
        assertThat(candidate.execute(fixture.newCommit("a")).getReceipt().getVersion())
                .isEqualTo(51);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takeoverStopsLeaderThatIsStillWriting(boolean isWarm) {
        ShardFixture.TestNode candidate = fixture.startNode();
        leader.standby = isWarm ? candidate : null;
        List<Request> commits = new ArrayList<>();
        List<CompletableFuture<Response>> replies = new ArrayList<>();
        for (int index = 0; index < 600; index++) {
            commits.add(fixture.newCommit("block-" + index).build());
            replies.add(leader.shard.executeAsLeader(commits.get(index)));
            environment.runFor(Duration.ofMillis(5));
            if (index == 200) {
                candidate.startTakeover();
            }
        }
        assertThat(leader.shard.getStatus().isLeader()).isFalse();

        for (int index = 0; index < commits.size(); index++) {
            Response first = replies.get(index).join();
            Response second = candidate.execute(commits.get(index).toBuilder());
            assertThat(second.hasReceipt()).isTrue();
            if (first.hasReceipt()) {
                assertThat(second.getReceipt()).isEqualTo(first.getReceipt());
            }
        }
        assertThat(candidate.readLatestVersion()).isEqualTo(commits.size());
    }

    @Test
    void competingCandidatesProduceOneNewEpoch() {
        List<ShardFixture.TestNode> candidates =
                Stream.generate(fixture::startNode).limit(5).toList();

        List<Leadership> results = environment.await(Futures.collectResults(
                candidates.stream().map(node -> node.shard.takeOver(1)).toList()));

        assertThat(results).extracting(Leadership::epoch).containsOnly(2L);
        assertThat(candidates)
                .filteredOn(node -> node.shard.getStatus().isLeader())
                .hasSize(1);
    }

    @Test
    void corruptSegmentIsAnErrorAndNotTheEndOfTheLog() {
        leader.execute(fixture.newCommit("a"));
        environment.runFor(Duration.ofMillis(200));
        String key = fixture.listSlotKeys().stream()
                .filter(candidate -> candidate.endsWith("/" + (StreamLayout.FIRST_SLOT + 1)))
                .findAny()
                .orElseThrow();
        StoredObject object = fixture.store.get(key, ByteRange.all()).join().orElseThrow();
        fixture.store.delete(List.of(key + "-1", key + "-2")).join();
        fixture.store.compareAndSwap(
                key, object.token(), object.bytes().slice(0, object.bytes().remaining() - 1));

        Response response = fixture.startNode()
                .readFromStore(fixture.newRequest().setGetSnapshot(GetSnapshot.getDefaultInstance()));

        assertFailure(response, FailureCode.CORRUPT_DATA);
        assertThat(response.getFailure().getMessage()).contains(key);
        assertThatThrownBy(() -> environment.await(fixture.startNode().startTakeover()))
                .hasMessageContaining(key);
    }

    @Test
    void exceptionOnTheEventLoopEndsTheEpoch() {
        leader.execute(fixture.newCommit("a"));
        leader.shard.applyUpdate(ByteString.copyFromUtf8("malformed"));
        environment.runFor(Duration.ofSeconds(1));
        assertThat(leader.shard.getStatus().isLeader()).isFalse();

        environment.await(leader.startTakeover());
        assertThat(leader.execute(fixture.newCommit("b")).getReceipt().getVersion())
                .isEqualTo(2);
    }

    @Test
    void storeRequestsOfIdleShardDecay() {
        environment.runFor(Duration.ofHours(5));
        int earlierRequestCount = leader.connection.getRequestCount();
        environment.runFor(Duration.ofHours(1));

        assertThat(leader.connection.getRequestCount() - earlierRequestCount).isLessThan(10);
    }
}
