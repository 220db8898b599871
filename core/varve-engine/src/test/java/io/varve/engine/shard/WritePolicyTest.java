package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.storage.WriteResult;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WritePolicyTest {
    private final ShardFixture fixture = new ShardFixture(4, EngineOptions.DEFAULT);
    private final ShardFixture.TestNode leader = fixture.startLeaderWithDatabase();

    @Test
    void loneCommitOnIdleShardWaitsForNoTimer() {
        int earlierRequestCount = leader.connection.getRequestCount();

        leader.shard.executeAsLeader(fixture.newCommit("a").build());
        fixture.environment.runFor(Duration.ZERO);

        assertThat(leader.connection.getRequestCount()).isGreaterThan(earlierRequestCount);
    }

    @Test
    void hangingStoreGetsBoundedNumberOfAttempts() {
        int healthyRequestCount = countRequestsUnderLoad();
        leader.connection.holdRequests(".*");
        countRequestsUnderLoad();

        assertThat(countRequestsUnderLoad()).isLessThan(healthyRequestCount / 10);
    }

    @Test
    void throttlingSuspendsHedging() {
        int healthyRequestCount = countRequestsUnderLoad();
        leader.connection.mapWriteReplies(
                reply -> fixture.environment.getRandom().nextInt(50) == 0
                        ? new WriteResult.Unknown(WriteResult.Reason.THROTTLED, "503")
                        : reply);

        assertThat(countRequestsUnderLoad()).isLessThan(healthyRequestCount / 2);
    }

    private int countRequestsUnderLoad() {
        int earlierRequestCount = leader.connection.getRequestCount();
        for (int index = 0; index < 5000; index++) {
            leader.shard.executeAsLeader(fixture.newCommit().build());
            fixture.environment.runFor(Duration.ofMillis(1));
        }
        return leader.connection.getRequestCount() - earlierRequestCount;
    }
}
