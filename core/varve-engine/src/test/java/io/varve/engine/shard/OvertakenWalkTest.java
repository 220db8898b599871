package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OvertakenWalkTest {
    @Test
    void readThatOverlapsTakeoverDoesNotReplayTheOldStream() {
        ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT.withCheckpointInterval(Duration.ofHours(1)));
        ShardFixture.TestNode leader = fixture.startNode();
        ShardFixture.TestNode standby = fixture.startNode();
        leader.standby = standby;
        fixture.environment.await(leader.startTakeover());
        leader.execute(fixture.newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()));
        assertThat(standby.readLatestVersion()).isZero();
        IntStream.range(0, 20).forEach(index -> leader.execute(fixture.newCommit("early")));
        List<String> replicatedKeys = fixture.listSlotKeys();
        IntStream.range(0, 20).forEach(index -> leader.execute(fixture.newCommit("late")));
        List<String> readKeys = new ArrayList<>();
        standby.connection.observeReads((key, object) -> readKeys.add(key));

        standby.connection.holdRequests("list log/.*");
        CompletableFuture<Response> read = standby.shard.readFromStore(fixture.newRequest()
                .setGetSnapshot(GetSnapshot.getDefaultInstance())
                .build());
        fixture.environment.runFor(Duration.ofMillis(200));
        // Only the listing of that read stays held.
        standby.connection.releaseRequests("");
        fixture.environment.await(standby.startTakeover());
        assertThat(standby.execute(fixture.newCommit("new")).hasReceipt()).isTrue();
        assertThat(read).isNotDone();
        standby.connection.releaseRequests();
        fixture.environment.await(read);

        assertThat(readKeys).doesNotContainAnyElementsOf(replicatedKeys);
    }
}
