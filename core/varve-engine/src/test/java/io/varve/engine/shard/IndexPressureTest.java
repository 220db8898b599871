package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IndexPressureTest {
    private static final long NODE_BYTES = 4 << 20;

    private static final List<String> DATABASES =
            List.of(ShardFixture.DATABASE, "neighbor", "c", "d", "e", "f", "g", "h", "i", "j");

    private final ShardFixture fixture =
            new ShardFixture(6, EngineOptions.DEFAULT.withCheckpointInterval(Duration.ofMillis(100)));
    private final VirtualEnvironment environment = fixture.environment;
    private final MemoryPool pool = new MemoryPool(NODE_BYTES * 8 / 5);
    private final ShardFixture.TestNode leader = fixture.startNode(pool);

    IndexPressureTest() {

        environment.await(leader.startTakeover());
        for (String name : DATABASES) {
            leader.execute(
                    fixture.newRequest().setDatabase(name).setCreateDatabase(CreateDatabase.getDefaultInstance()));
        }
    }

    @Test
    void hangingCheckpointShedsTheDominantDatabaseFirstAndLeavesHalfOfTheNodeBudget() {
        leader.connection.holdRequests("put .*/index/.*");

        commitUntilOverloaded(List.of(ShardFixture.DATABASE), 100);
        assertThat(leader.execute(fixture.newCommit("a").setDatabase("neighbor"))
                        .hasReceipt())
                .isTrue();
        environment.runFor(Duration.ofSeconds(6));
        commitUntilOverloaded(DATABASES, 100);
        assertThat(pool.getFreeBytes(Stage.MEMORY_TABLES)).isBetween(NODE_BYTES * 9 / 20, NODE_BYTES * 11 / 20);

        leader.connection.releaseRequests();
        environment.runFor(Duration.ofSeconds(2));
        assertThat(pool.getFreeBytes(Stage.MEMORY_TABLES)).isGreaterThan(NODE_BYTES * 9 / 10);
        assertThat(leader.execute(fixture.newCommit("a")).hasReceipt()).isTrue();
    }

    @Test
    void largeCommitWaitsForTheCheckpointAndAnEndedEpochReturnsItsBytes() {
        Request.Builder commit = leader.uploadBlocks(fixture.newCommit(
                IntStream.range(0, 30_000).mapToObj(Integer::toString).toArray(String[]::new)));
        leader.connection.holdRequests("put .*/index/.*");

        CompletableFuture<Response> response = leader.shard.executeAsLeader(commit.build());
        environment.runFor(Duration.ofSeconds(3));
        assertThat(response).isNotDone();
        assertThat(pool.getFreeBytes(Stage.MEMORY_TABLES)).isGreaterThan(NODE_BYTES * 2 / 5);

        environment.await(leader.shard.stepDown());
        assertThat(environment.await(response).getFailure().getCode()).isEqualTo(FailureCode.LEADERSHIP_LOST);
        assertThat(pool.getUsedBytes(Stage.MEMORY_TABLES)).isZero();
    }

    @Test
    void hangingMergesRefuseCommitsUntilTheyCatchUp() {
        leader.connection.holdRequests("get .*/index/.*");

        commitUntilOverloaded(List.of(ShardFixture.DATABASE), 1);
        assertThat(pool.getFreeBytes(Stage.MEMORY_TABLES)).isGreaterThan(NODE_BYTES * 9 / 10);

        leader.connection.releaseRequests();
        environment.runFor(Duration.ofSeconds(15));
        assertThat(leader.execute(fixture.newCommit("a")).hasReceipt()).isTrue();
    }

    private void commitUntilOverloaded(List<String> databases, int concurrency) {
        for (int round = 0; round < 2000 / concurrency + 100; round++) {
            List<Response> responses = environment.await(Futures.collectResults(Stream.generate(() ->
                            leader.shard.executeAsLeader(fixture.newCommit("a")
                                    .setDatabase(databases.get(
                                            environment.getRandom().nextInt(databases.size())))
                                    .build()))
                    .limit(concurrency)
                    .toList()));
            assertThat(responses)
                    .allMatch(response -> response.hasReceipt() || Failures.hasCode(response, FailureCode.OVERLOADED));
            if (responses.stream().noneMatch(Response::hasReceipt)) {
                return;
            }
        }
        throw new AssertionError("No commit to " + databases + " was shed");
    }
}
