package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A release that waited for the log after each step would reach 7,400 versions a second of virtual time. */
@Tag("slow")
class BusyReleaseTest {
    private static final int VERSION_COUNT = 300_000;
    private static final int BATCH_COMMIT_COUNT = 500;
    private static final int MIN_VERSIONS_PER_SECOND = 15_000;

    private final ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);

    @Test
    void releaseOfManyVersionsIsNotBoundByTheLogLatency() {
        fixture.indexCacheBytes = 64 << 20;
        TestNode leader = fixture.startLeaderWithDatabase();
        for (int version = 1; version <= VERSION_COUNT; ) {
            List<CompletableFuture<Response>> replies = new ArrayList<>();
            for (int count = 0; count < BATCH_COMMIT_COUNT; count++, version++) {
                Request.Builder commit = fixture.newCommit("block");
                if (version > BATCH_COMMIT_COUNT) {
                    commit.getCommitBuilder().getChangesBuilder(0).addRemovedBlockIds(version - BATCH_COMMIT_COUNT);
                }
                replies.add(leader.shard.executeAsLeader(commit.build()));
            }
            assertThat(replies)
                    .allMatch(reply -> fixture.environment.await(reply).hasReceipt());
        }
        long storedBytes = leader.getUsage().getStoredBytes();

        leader.execute(fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setBeforeVersion(VERSION_COUNT)));
        while (leader.getUsage().getStoredBytes() == storedBytes) {
            fixture.environment.runFor(Duration.ofMillis(100));
        }
        long startNanos = fixture.environment.nanoTime();
        while (fixture.environment
                        .await(leader.shard.readStatistics())
                        .orElseThrow()
                        .pendingReleaseCount()
                > 0) {
            fixture.environment.runFor(Duration.ofMillis(100));
        }

        double seconds = (fixture.environment.nanoTime() - startNanos) / 1e9;
        assertThat(VERSION_COUNT / seconds).isGreaterThan(MIN_VERSIONS_PER_SECOND);
    }
}
