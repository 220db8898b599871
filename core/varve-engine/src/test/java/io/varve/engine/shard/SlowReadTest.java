package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.shard.ShardFixture.TestNode;
import io.varve.protocol.v1.ListBlocks;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlowReadTest {
    /** More than one turn of a listing skips. */
    private static final int REMOVED_BLOCK_COUNT = 9000;

    private final ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);

    @Test
    void listingThatOutlastsTheIdleTimeoutOfItsReplicaFindsItsVersion() {
        TestNode leader = fixture.startLeaderWithDatabase();
        leader.execute(leader.uploadBlocks(fixture.newCommit(
                Collections.nCopies(REMOVED_BLOCK_COUNT, "old").toArray(String[]::new))));
        fixture.environment.runFor(Duration.ofMinutes(1));
        leader.connection.holdRequests("put .*/root");
        Request.Builder replacement = fixture.newCommit("new");
        replacement
                .getCommitBuilder()
                .getChangesBuilder(0)
                .addAllRemovedBlockIds(
                        LongStream.rangeClosed(1, REMOVED_BLOCK_COUNT).boxed().toList());
        assertThat(leader.execute(replacement).getReceipt().getVersion()).isEqualTo(2);

        TestNode reader = fixture.startNode();
        reader.connection.holdRequests("get .*/index/.*");
        CompletableFuture<Response> listing = reader.shard.readFromStore(fixture.newRequest()
                .setTimeoutMs(600_000)
                .setListBlocks(
                        ListBlocks.newBuilder().setTable(ShardFixture.TABLE).setVersion(2))
                .build());
        fixture.environment.runFor(Duration.ofSeconds(100));
        assertThat(listing).isNotDone();
        reader.connection.releaseRequests();

        Response response = fixture.environment.await(listing);
        assertThat(response.getBlockPage().getBlocksList()).as("%s", response).hasSize(1);
    }
}
