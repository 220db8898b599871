package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private static final long NODE_BUDGET_BYTES = 3 << 20;

    @Test
    void floodIsRefusedWithinTheNodeBudgetAndLeavesRoomForOthers() {
        ShardFixture fixture = new ShardFixture(5, EngineOptions.DEFAULT);
        ShardFixture.TestNode leader = fixture.startLeaderWithDatabase();
        leader.freeRequestBytes.set(NODE_BUDGET_BYTES);

        List<CompletableFuture<Response>> flood = Stream.generate(() ->
                        leader.shard.executeAsLeader(fixture.newCommit("a").build()))
                .limit(5000)
                .toList();
        Response neighbor = leader.execute(
                fixture.newRequest().setDatabase("neighbor").setCreateDatabase(CreateDatabase.getDefaultInstance()));

        List<Response> responses = fixture.environment.await(Futures.collectResults(flood));
        long refusedCount = responses.stream()
                .filter(response -> Failures.hasCode(response, FailureCode.OVERLOADED))
                .count();
        assertThat(neighbor.hasReceipt()).isTrue();
        assertThat(refusedCount).isBetween(4000L, 4900L);
        assertThat(leader.readLatestVersion()).isEqualTo(responses.size() - refusedCount);
        assertThat(leader.freeRequestBytes).hasValue(NODE_BUDGET_BYTES);
    }
}
