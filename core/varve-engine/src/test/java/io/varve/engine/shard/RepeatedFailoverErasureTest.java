package io.varve.engine.shard;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.GetErasure;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.storage.ByteRange;
import io.varve.storage.ListPage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader of two shards crashes again and again, while one of them erases a database and commits to another. */
class RepeatedFailoverErasureTest {
    private static final int ERASING_SHARD = 1;
    private static final int OTHER_SHARD = 2;
    private static final String LIVE_DATABASE = "live";
    private static final String ERASED_DATABASE = "erased";
    private static final String ERASED_VALUE = "erased-value";
    private static final String OTHER_INDEX_WRITES = "put shards/" + OTHER_SHARD + "/index/.*";
    private static final Duration COMMIT_INTERVAL = Duration.ofSeconds(5);
    private static final Duration MAX_ERASURE_DURATION = Duration.ofMinutes(10);

    private final ManyShardFixture fixture = new ManyShardFixture();
    private final List<String> heldRequests = new ArrayList<>();
    private ManyShardFixture.TestNode node = startLeader();

    RepeatedFailoverErasureTest() {
        createDatabase(ERASING_SHARD, LIVE_DATABASE);
        createDatabase(OTHER_SHARD, LIVE_DATABASE);
    }

    @Test
    void erasureEndsWithAFailoverEachMinute() {
        commitAndDrop(ERASED_DATABASE);

        assertErasureEnds(Duration.ofMinutes(1), ERASED_DATABASE);
    }

    @Test
    void erasureEndsWithAFailoverEachMinuteWhileAnotherShardCannotCheckpoint() {
        holdRequests(OTHER_INDEX_WRITES);
        commitAndDrop(ERASED_DATABASE);

        assertErasureEnds(Duration.ofMinutes(1), ERASED_DATABASE);
    }

    @ParameterizedTest
    @ValueSource(ints = {25, 10, 5})
    void erasureEndsAlthoughNoLeaderStaysForTwoSweepIntervals(int epochSeconds) {
        commitAndDrop(ERASED_DATABASE);

        assertErasureEnds(Duration.ofSeconds(epochSeconds), ERASED_DATABASE);
    }

    @Test
    void finishedWaitOfAnEarlierErasureDoesNotEndALaterOne() {
        holdRequests(OTHER_INDEX_WRITES);
        commitAndDrop("earlier");
        assertErasureEnds(Duration.ofMinutes(1), "earlier");
        commitAndDrop(ERASED_DATABASE);
        List<String> segmentKeys = findKeysWithErasedValue();
        segmentKeys.forEach(key -> holdRequests("put " + key));

        runFailovers(Duration.ofMinutes(1), ERASED_DATABASE);

        assertThat(findKeysWithErasedValue()).containsAnyElementsOf(segmentKeys);
        assertThat(isErasurePending(ERASED_DATABASE)).isTrue();
    }

    private void assertErasureEnds(Duration epochDuration, String database) {
        runFailovers(epochDuration, database);

        assertThat(isErasurePending(database)).isFalse();
        assertThat(findKeysWithErasedValue()).isEmpty();
    }

    /** Returns once the erasure of {@code database} has ended, or after {@link #MAX_ERASURE_DURATION}. */
    private void runFailovers(Duration epochDuration, String database) {
        long commitCount = MAX_ERASURE_DURATION.dividedBy(COMMIT_INTERVAL);
        for (long index = 1; index <= commitCount && isErasurePending(database); index++) {
            fixture.environment.runFor(COMMIT_INTERVAL);
            commitMessage(ERASING_SHARD, LIVE_DATABASE, "retained");
            if (index % epochDuration.dividedBy(COMMIT_INTERVAL) == 0) {
                node.connection.holdRequests(".*");
                node = startLeader();
            }
        }
    }

    private ManyShardFixture.TestNode startLeader() {
        ManyShardFixture.TestNode leader = fixture.startNode(Long.MAX_VALUE);
        leader.connection.holdRequests(String.join("|", heldRequests));
        fixture.environment.await(leader.shards.get(ERASING_SHARD).takeOver(Long.MAX_VALUE));
        fixture.environment.await(leader.shards.get(OTHER_SHARD).takeOver(Long.MAX_VALUE));
        return leader;
    }

    private void holdRequests(String pattern) {
        heldRequests.add(pattern);
        node.connection.holdRequests(String.join("|", heldRequests));
    }

    /** The commit of the other shard comes first, so that a stall of that shard retains the erased segment. */
    private void commitAndDrop(String database) {
        commitMessage(OTHER_SHARD, LIVE_DATABASE, "retained");
        createDatabase(ERASING_SHARD, database);
        commitMessage(ERASING_SHARD, database, ERASED_VALUE);
        execute(ERASING_SHARD, database, Request.newBuilder().setDropDatabase(DropDatabase.getDefaultInstance()));
        checkState(!findKeysWithErasedValue().isEmpty(), "No object has '%s'", ERASED_VALUE);
    }

    private List<String> findKeysWithErasedValue() {
        List<String> keys = new ArrayList<>();
        fixture.environment.await(node.client.listPages("", page -> {
            page.entries().stream().map(ListPage.Entry::key).forEach(keys::add);
            return CompletableFuture.completedFuture(null);
        }));
        return keys.stream()
                .filter(key -> fixture.environment
                        .await(node.connection.get(key, ByteRange.all()))
                        .filter(object -> ISO_8859_1
                                .decode(object.bytes().duplicate())
                                .toString()
                                .contains(ERASED_VALUE))
                        .isPresent())
                .toList();
    }

    private boolean isErasurePending(String database) {
        return execute(ERASING_SHARD, database, Request.newBuilder().setGetErasure(GetErasure.getDefaultInstance()))
                .getErasure()
                .hasPendingPosition();
    }

    private void createDatabase(int shard, String database) {
        execute(shard, database, Request.newBuilder().setCreateDatabase(CreateDatabase.getDefaultInstance()));
    }

    private void commitMessage(int shard, String database, String message) {
        execute(
                shard,
                database,
                Request.newBuilder().setCommit(Commit.newBuilder().setMessage(message)));
    }

    private Response execute(int shard, String database, Request.Builder request) {
        RequestId id = RequestId.generate(fixture.environment.currentTimeMillis(), fixture.environment.getRandom());
        Response response = fixture.environment.await(node.shards
                .get(shard)
                .executeAsLeader(request.setDatabase(database)
                        .setRequestId(id.toString())
                        .build()));
        checkState(!response.hasFailure(), "The request failed: %s", response);
        return response;
    }
}
