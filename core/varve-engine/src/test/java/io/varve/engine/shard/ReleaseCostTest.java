package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.index.IndexOptions;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.Request;
import java.time.Duration;
import java.util.Collections;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Counts the decisions and the index bytes read and written that follow the expiry of one block. A decision scans 64 entries here. */
@Tag("slow")
class ReleaseCostTest {
    private static final int BLOCKS_PER_VERSION = 20;

    /** What the retained versions have done with their blocks. */
    enum History {
        APPENDED,
        REMOVED,
        RESTORED
    }

    private record Cost(long decisionCount, long indexBytes) {}

    @ParameterizedTest
    @EnumSource
    void releaseOfOneBlockCostsAboutTheSameInATenfoldDatabase(History history) {
        Cost small = measureRelease(history, 500);
        Cost large = measureRelease(history, 5000);
        assertThat(large.decisionCount()).isLessThanOrEqualTo(small.decisionCount() + 5);
        // The runs, of which a purge reads a few sections each, and the probes below a restore grow logarithmically.
        assertThat(large.indexBytes()).isLessThan(5 * small.indexBytes());
    }

    private static Cost measureRelease(History history, int versionCount) {
        ShardFixture fixture =
                new ShardFixture(1, EngineOptions.DEFAULT.withIndex(new IndexOptions(1024, 16 << 10, 4)));
        fixture.indexCacheBytes = 64 << 10;
        ShardFixture.TestNode leader = fixture.startLeaderWithDatabase();
        leader.execute(fixture.newCommit("first", "second"));
        removeBlocks(fixture, leader, 1, 1);
        removeBlocks(fixture, leader, 2, 1);
        long version = 0;
        for (int count = 0; count < versionCount; count++) {
            version = leader.execute(fixture.newCommit(
                            Collections.nCopies(BLOCKS_PER_VERSION, "kept").toArray(String[]::new)))
                    .getReceipt()
                    .getVersion();
        }
        for (int count = 0; history == History.REMOVED && count < versionCount; count++) {
            removeBlocks(fixture, leader, 3 + (long) count * BLOCKS_PER_VERSION, BLOCKS_PER_VERSION);
        }
        if (history == History.RESTORED) {
            Request.Builder restore = fixture.newRequest();
            restore.getRestoreBuilder().setVersion(version - 1);
            assertThat(leader.execute(restore).hasReceipt()).isTrue();
        }
        // The first erasure also purges the tombstones of the history.
        expireVersions(fixture, leader, 2);
        long storedBytes = leader.getUsage().getStoredBytes();
        long startPosition = leader.shard.getStatus().durablePosition();
        long startBytes = leader.connection.getIndexByteCount();

        expireVersions(fixture, leader, 3);

        assertThat(leader.getUsage().getStoredBytes()).isLessThan(storedBytes);
        return new Cost(
                leader.shard.getStatus().durablePosition() - startPosition,
                leader.connection.getIndexByteCount() - startBytes);
    }

    private static void expireVersions(ShardFixture fixture, ShardFixture.TestNode leader, long beforeVersion) {
        leader.execute(fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setBeforeVersion(beforeVersion)));
        fixture.environment.runFor(Duration.ofMinutes(10));
    }

    private static void removeBlocks(ShardFixture fixture, ShardFixture.TestNode leader, long firstId, int blockCount) {
        Request.Builder removal = fixture.newCommit();
        LongStream.range(firstId, firstId + blockCount)
                .forEach(removal.getCommitBuilder().getChangesBuilder(0)::addRemovedBlockIds);
        assertThat(leader.execute(removal).hasReceipt()).isTrue();
    }
}
