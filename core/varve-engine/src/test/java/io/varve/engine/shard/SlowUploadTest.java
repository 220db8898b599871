package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.flow.MemoryPool;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A short sweep interval does not retire the upload generation of a commit that makes progress. */
class SlowUploadTest {
    private final ShardFixture fixture =
            new ShardFixture(1, EngineOptions.DEFAULT.withSweepInterval(Duration.ofSeconds(1)));
    private final ShardFixture.TestNode leader = fixture.startNode(new MemoryPool(32 << 20));

    SlowUploadTest() {
        fixture.startLeaderWithDatabase();
        fixture.environment.await(leader.startTakeover());
    }

    @Test
    void commitWhoseStepsOutlastTheGenerationSucceeds() {
        Request.Builder commit =
                fixture.newCommit(Collections.nCopies(1500, "a").toArray(String[]::new));
        commit.getCommitBuilder()
                .getChangesBuilder(0)
                .getAddedBlocksBuilderList()
                .forEach(block -> block.setMetadata(ByteString.copyFrom(new byte[16 << 10])));
        Request uploaded = leader.uploadBlocks(commit).build();
        // Its steps wait for several checkpoints.
        CompletableFuture<Response> response = leader.shard.executeAsLeader(uploaded);

        fixture.environment.runFor(Duration.ofSeconds(6));
        assertThat(response).isNotDone();
        assertThat(fixture.environment.await(response).getReceipt().getAddedBlockCount())
                .isEqualTo(1500);
    }

    @Test
    void uploadThatOutlastsTheGenerationSucceedsWhenItIsRepeated() {
        assertThat(Stream.generate(this::commitSlowly).limit(2).map(Response::hasReceipt))
                .containsExactly(false, true);
    }

    private Response commitSlowly() {
        Request.Builder uploaded = leader.uploadBlocks(fixture.newCommit("a"));
        fixture.environment.runFor(Duration.ofSeconds(7));
        return leader.execute(uploaded);
    }
}
