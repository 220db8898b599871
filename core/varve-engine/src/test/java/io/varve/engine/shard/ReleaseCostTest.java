package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.index.IndexOptions;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.Request;
import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Counts the decisions of a release, each of which scans 64 entries here. */
class ReleaseCostTest {
    @Test
    void releaseOfOneBlockCostsTheSameInALargeDatabase() {
        long smallCount = countDecisions(2);

        assertThat(countDecisions(500)).isLessThanOrEqualTo(smallCount + 2);
    }

    /** The database has {@code versionCount} retained versions, which add 20 blocks each. */
    private static long countDecisions(int versionCount) {
        ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT.withIndex(new IndexOptions(1024, 1 << 20, 4)));
        ShardFixture.TestNode leader = fixture.startLeaderWithDatabase();
        leader.execute(fixture.newCommit("removed"));
        Request.Builder removal = fixture.newCommit();
        removal.getCommitBuilder().getChangesBuilder(0).addRemovedBlockIds(1);
        leader.execute(removal);
        for (int count = 0; count < versionCount; count++) {
            leader.execute(fixture.newCommit(Collections.nCopies(20, "kept").toArray(String[]::new)));
        }
        fixture.environment.runFor(Duration.ofMinutes(2));
        long storedBytes = leader.getUsage().getStoredBytes();
        long startPosition = leader.shard.getStatus().durablePosition();

        leader.execute(fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setBeforeVersion(2)));
        fixture.environment.runFor(Duration.ofMinutes(10));

        assertThat(leader.getUsage().getStoredBytes()).isLessThan(storedBytes);
        return leader.shard.getStatus().durablePosition() - startPosition;
    }
}
