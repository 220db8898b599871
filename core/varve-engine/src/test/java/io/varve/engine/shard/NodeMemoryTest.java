package io.varve.engine.shard;

import static io.varve.engine.shard.ManyShardFixture.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.engine.shard.ManyShardFixture.TestNode;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TableChange;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory that grows with the number of shards stays within the pool of their node. */
class NodeMemoryTest {
    private static final long POOL_BYTES = 16 << 20;
    private static final int METADATA_BYTES = 16 << 10;
    private static final int COMMIT_BYTES = 4 * METADATA_BYTES;
    private static final String INDEX_WRITES = "put .*/index/.*";
    private static final Request GET_SNAPSHOT = Request.newBuilder()
            .setDatabase(ShardFixture.DATABASE)
            .setGetSnapshot(GetSnapshot.getDefaultInstance())
            .build();

    private final ManyShardFixture fixture = new ManyShardFixture();

    @Test
    void leaderWithoutCheckpointsCountsEveryCopyOfItsRecords() {
        TestNode leader = fixture.startNode(POOL_BYTES);
        leader.leadShardsAndCreateDatabases();

        // The memory table, the log tail, the encoded pages and the file.
        assertThat(4L * COMMIT_BYTES * commitWithoutCheckpoints(leader, 20)).isLessThan(POOL_BYTES);

        leader.connection.releaseRequests();
        fixture.environment.runFor(Duration.ofSeconds(5));
        assertThat(leader.mutateEachShard(newCommit())).allMatch(Response::hasReceipt);
    }

    @Test
    void standbyDropsUpdatesBeyondItsBudgetAndReadsThemFromTheStore() {
        TestNode leader = fixture.startNode(Long.MAX_VALUE);
        TestNode standby = fixture.startNode(POOL_BYTES);
        leader.standby = standby;
        leader.leadShardsAndCreateDatabases();
        commitWithoutCheckpoints(leader, 20);

        assertThat(standby.shards).noneMatch(shard -> fixture.environment.await(shard.warmUp()));
        assertThat(standby.pool.getUsedBytes(Stage.REPLICAS)).isBetween(POOL_BYTES / 8, POOL_BYTES / 2);
        assertReadableFromStore(standby, 20);
    }

    /** With the smaller pool, the log of a single shard exceeds all of it. */
    @ParameterizedTest
    @ValueSource(longs = {POOL_BYTES, 1 << 20})
    void logsThatExceedThePoolAreOpenedAFewAtATime(long poolBytes) {
        TestNode leader = fixture.startNode(Long.MAX_VALUE);
        leader.leadShardsAndCreateDatabases();
        assertThat(commitWithoutCheckpoints(leader, 32)).isEqualTo(32L * SHARD_COUNT);
        leader.client.close();

        TestNode successor = fixture.startNode(poolBytes);
        assertReadableFromStore(successor, 32);
        successor.connection.holdRequests(INDEX_WRITES);
        successor.shards.forEach(NodeMemoryTest::repeatTakeover);
        fixture.environment.runFor(Duration.ofSeconds(60));
        assertThat(countLeaders(successor)).isBetween(1L, 2L);
        assertThat(successor.pool.getUsedBytes(Stage.REPLICAS)).isLessThan(POOL_BYTES);

        successor.connection.releaseRequests();
        assertThat(fixture.environment.runUntil(() -> countLeaders(successor) == SHARD_COUNT, Duration.ofSeconds(90)))
                .isTrue();
        fixture.environment.runFor(Duration.ofSeconds(5));
        Request.Builder commit = Request.newBuilder();
        commit.getCommitBuilder().addChangesBuilder().setTable("other");
        assertThat(successor.mutateEachShard(commit))
                .allMatch(response -> response.getReceipt().getVersion() == 33);
        assertThat(successor.pool.getUsedBytes(Stage.REPLICAS)).isZero();
    }

    @Test
    void repackingOfAllShardsSharesOneBudget() {
        TestNode leader = fixture.startNode(POOL_BYTES);
        leader.leadShardsAndCreateDatabases();
        byte[] content = new byte[900 << 10];
        fixture.environment.getRandom().nextBytes(content);
        Request.Builder commit = Request.newBuilder();
        TableChange.Builder change =
                commit.getCommitBuilder().addChangesBuilder().setTable(ShardFixture.TABLE);
        change.addAddedBlocks(BlockCodec.compressBlock(content)).addAddedBlocks(BlockCodec.compressBlock(new byte[1]));
        commit.setIdempotencyKey("addition");
        while (!leader.mutateEachShard(commit).stream().allMatch(Response::hasReceipt)) {
            fixture.environment.runFor(Duration.ofSeconds(2));
        }
        fixture.environment.runFor(Duration.ofSeconds(60));
        change.clearAddedBlocks().addRemovedBlockIds(2);
        leader.mutateEachShard(commit.clearIdempotencyKey());

        Set<String> sourceKeys = new HashSet<>();
        leader.connection.observeReads((key, object) -> {
            if (key.contains("/pack/")) {
                sourceKeys.add(key);
            }
        });
        leader.connection.holdRequests("put .*/data/.*");
        leader.mutateEachShard(Request.newBuilder()
                .setExpireVersions(
                        ExpireVersions.newBuilder().setBeforeVersion(2).setObservedVersion(2)));
        // Every shard has begun its round, and no upload has timed out.
        fixture.environment.runFor(Duration.ofSeconds(20));
        assertThat(2L * content.length * sourceKeys.size()).isBetween(1L, POOL_BYTES);

        leader.connection.releaseRequests();
        fixture.environment.runFor(Duration.ofSeconds(60));
        assertThat(sourceKeys).hasSize(SHARD_COUNT);
        assertThat(leader.pool.getUsedBytes(Stage.MAINTENANCE)).isZero();
    }

    private void assertReadableFromStore(TestNode node, long version) {
        for (Shard shard : node.shards) {
            assertThat(fixture.environment
                            .await(shard.readFromStore(GET_SNAPSHOT))
                            .getSnapshot()
                            .getVersion())
                    .isEqualTo(version);
        }
    }

    private static void repeatTakeover(Shard shard) {
        shard.takeOver(Long.MAX_VALUE).whenComplete((leadership, error) -> {
            if (error != null) {
                repeatTakeover(shard);
            }
        });
    }

    private static long countLeaders(TestNode node) {
        return node.shards.stream()
                .filter(shard -> shard.getStatus().isLeader())
                .count();
    }

    /** Returns the number of commits that succeeded. */
    private static long commitWithoutCheckpoints(TestNode leader, int roundCount) {
        leader.connection.holdRequests(INDEX_WRITES);
        long commitCount = 0;
        for (int round = 0; round < roundCount; round++) {
            commitCount += leader.mutateEachShard(newCommit()).stream()
                    .filter(Response::hasReceipt)
                    .count();
        }
        return commitCount;
    }

    private static Request.Builder newCommit() {
        Request.Builder request = Request.newBuilder();
        TableChange.Builder change =
                request.getCommitBuilder().addChangesBuilder().setTable(ShardFixture.TABLE);
        for (int index = 0; index < COMMIT_BYTES / METADATA_BYTES; index++) {
            change.addAddedBlocks(
                    BlockCodec.compressBlock(new byte[1]).setMetadata(ByteString.copyFrom(new byte[METADATA_BYTES])));
        }
        return request;
    }
}
