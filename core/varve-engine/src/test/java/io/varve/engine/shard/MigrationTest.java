package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.flow.MemoryPool;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.engine.identity.StoreMigration;
import io.varve.engine.index.IndexOptions;
import io.varve.engine.stream.WritePolicy;
import io.varve.protocol.v1.EstimateRelease;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Opens a store that release 0.1.0 left in a crash. It has the keyed commits {@code job-0} to {@code job-41}, the fenced key
 * {@code fenced} and an open transaction. Its log has two epochs after the checkpoint, and its last segments are only in
 * the second keys of their slots.
 */
class MigrationTest {
    private static final int COMMIT_COUNT = 42;

    @Test
    @Tag("slow")
    void survivesCrashAfterEachStoreRequest() throws IOException {
        Map<String, byte[]> objects = ShardFixture.readArchive("crashed-0.1.0.zip");
        boolean isMigrated = false;
        for (int requestCount = 0; !isMigrated; ) {
            ShardFixture fixture =
                    new ShardFixture(2, EngineOptions.DEFAULT.withCheckpointInterval(Duration.ofMillis(100)), objects);
            ShardFixture.TestNode crashed = fixture.startNode();
            startMigration(crashed).thenCompose(ignored -> crashed.startTakeover());
            int minRequestCount = requestCount;
            fixture.environment.runUntil(
                    () -> crashed.connection.getRequestCount() > minRequestCount, Duration.ofMinutes(1));
            crashed.connection.holdRequests(".*");
            requestCount = crashed.connection.getRequestCount();
            isMigrated = fixture.readRoot().legacyCheckpoint() == null;

            assertThat(fixture.startNode().readLatestVersion()).isEqualTo(COMMIT_COUNT);
            fixture.environment.await(startMigration(fixture.startNode()));
            verifyState(fixture, fixture.startLeader());
        }
    }

    /** The segments of format version 1 declare nothing, and a crash with pipelined writes leaves the same objects. */
    @Test
    void endsLogAtSegmentThatWasLostBeforeItsMigration() throws IOException {
        Map<String, byte[]> objects = new HashMap<>(ShardFixture.readArchive("crashed-0.1.0.zip"));
        Objects.requireNonNull(objects.remove("shards/0/log/2-5b49c60fe8ae749a/0/34-1"));
        ShardFixture fixture = new ShardFixture(2, EngineOptions.DEFAULT, objects);
        fixture.environment.await(startMigration(fixture.startNode()));

        ShardFixture.TestNode leader = fixture.startLeader();

        long version = leader.readLatestVersion();
        assertThat(version).isBetween(1L, COMMIT_COUNT - 1L);
        assertThat(leader.readTable(version))
                .isEqualTo(IntStream.range(0, (int) version)
                        .mapToObj(index -> "block-" + index)
                        .toList());
    }

    @Test
    void chargesSegmentsWhileItReadsThem() throws IOException {
        ShardFixture fixture =
                new ShardFixture(2, EngineOptions.DEFAULT, ShardFixture.readArchive("crashed-0.1.0.zip"));
        MemoryPool pool = new MemoryPool(16 << 20);
        ShardFixture.TestNode node = fixture.startNode(pool);
        node.connection.holdRequests("get shards/0/log/2-5b49c60fe8ae749a/0/34.*");

        CompletableFuture<?> takeover = node.startTakeover();
        fixture.environment.runFor(Duration.ofSeconds(5));

        assertThat(takeover).isNotDone();
        assertThat(pool.getUsedBytes(MemoryPool.Stage.REPLICAS)).isPositive();
    }

    @Test
    void keepsBlocksAndSealsInPlace() throws IOException {
        ShardFixture fixture =
                new ShardFixture(2, EngineOptions.DEFAULT, ShardFixture.readArchive("crashed-0.1.0.zip"));
        int initialKeyCount = fixture.listKeys("log/").size();
        ShardFixture.TestNode leader = fixture.startLeader();
        fixture.environment.runFor(Duration.ofMinutes(10));

        assertThat(leader.locateFirstBlock()).startsWith("shards/0/log/");
        assertThat(leader.readTable(COMMIT_COUNT))
                .isEqualTo(IntStream.range(0, COMMIT_COUNT)
                        .mapToObj(index -> "block-" + index)
                        .toList());
        // One copy of each segment with a block, two seals with one key and one with three.
        assertThat(fixture.listKeys("log/")).hasSize(COMMIT_COUNT + 5).hasSizeLessThan(initialKeyCount);
    }

    @Test
    void countsOldBlocksWhileOthersAreAddedAndReleased() throws IOException {
        EngineOptions options = new EngineOptions(
                Duration.ofDays(1),
                Duration.ofSeconds(5),
                Duration.ofMillis(300),
                1 << 20,
                new IndexOptions(32, 2048, 2),
                WritePolicy.HEDGED,
                EngineOptions.DEFAULT.segmentBytes(),
                List.of());
        ShardFixture fixture = new ShardFixture(2, options, ShardFixture.readArchive("crashed-0.1.0.zip"));
        ShardFixture.TestNode leader = fixture.startLeader();
        assertThat(leader.getUsage().hasStoredBytes()).isFalse();
        for (int index = 0; index < 30; index++) {
            Request.Builder replacement = fixture.newCommit("replacement-" + index);
            replacement.getCommitBuilder().getChangesBuilder(0).addRemovedBlockIds(1 + index * 19L % COMMIT_COUNT);
            assertThat(leader.execute(replacement).hasReceipt()).isTrue();
            leader.execute(fixture.newRequest()
                    .setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(5)));
        }
        fixture.environment.runFor(Duration.ofMinutes(1));

        Response scan = leader.execute(fixture.newRequest()
                .setEstimateRelease(EstimateRelease.newBuilder().setDrop(true)));
        assertThat(leader.getUsage().getStoredBytes())
                .isPositive()
                .isEqualTo(scan.getReleaseEstimate().getStoredBytes());
    }

    private static CompletableFuture<Void> startMigration(ShardFixture.TestNode node) {
        return StoreMigration.migrateStore(node.client, node.streams, 1);
    }

    private static void verifyState(ShardFixture fixture, ShardFixture.TestNode leader) {
        assertThat(leader.execute(fixture.newCommit("block-41").setIdempotencyKey("job-41"))
                        .getReplayed())
                .isTrue();
        assertThat(leader.execute(fixture.newCommit("late").setIdempotencyKey("fenced"))
                        .getFailure()
                        .getCode())
                .isEqualTo(FailureCode.SUPERSEDED);
        assertThat(leader.execute(fixture.newCommit("new")).getReceipt().getVersion())
                .isEqualTo(COMMIT_COUNT + 1);
        fixture.environment.runFor(Duration.ofSeconds(3));

        FsckReport report = fixture.environment.await(Fsck.checkStore(fixture.store, fixture.environment));
        assertThat(report.findings()).isEmpty();
        assertThat(report.blockCount()).as("blocks, including the staged one").isEqualTo(COMMIT_COUNT + 2);
    }
}
