package io.varve.engine.shard;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.stream.StreamLayout;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Commit;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.GetErasure;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.storage.ListPage;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A shard without checkpoints retains more segments than a listing keeps in memory, and another shard drops its database. */
@Tag("slow")
class LongStallTest {
    private static final int HEALTHY_SHARD = 1;
    private static final long POOL_BYTES = 16 << 20;

    /** A listing keeps 4,096 slots with that pool. */
    private static final int COMMIT_COUNT = 4200;

    private final ManyShardFixture fixture = new ManyShardFixture();
    private final ManyShardFixture.TestNode node = fixture.startNode(POOL_BYTES);
    private final Set<String> retainedKeys = new HashSet<>();

    @BeforeEach
    void dropAfterLongStall() {
        node.leadShardsAndCreateDatabases();
        node.connection.holdRequests("put shards/2/index/.*");
        for (int index = 0; index < COMMIT_COUNT; index++) {
            execute(Request.newBuilder().setCommit(Commit.newBuilder().setMessage("erased")));
        }
        retainedKeys.addAll(listLogKeys());
        checkState(retainedKeys.size() >= COMMIT_COUNT, "The log has only %s keys", retainedKeys.size());
        execute(Request.newBuilder().setDropDatabase(DropDatabase.getDefaultInstance()));
        fixture.environment.runFor(Duration.ofMinutes(10));
    }

    @Test
    void erasureWaitsForTheOmittedSegmentsAndEndsAfterTheStall() {
        assertThat(isErasurePending()).isTrue();
        assertThat(listLogKeys()).containsAnyElementsOf(retainedKeys);
        // Neither the stall nor the erasure stops the shard's commits.
        execute(Request.newBuilder().setCreateDatabase(CreateDatabase.getDefaultInstance()));

        node.connection.releaseRequests();
        fixture.environment.runFor(Duration.ofMinutes(10));

        assertThat(isErasurePending()).isFalse();
        assertThat(listLogKeys()).noneMatch(retainedKeys::contains);
    }

    private boolean isErasurePending() {
        return execute(Request.newBuilder().setGetErasure(GetErasure.getDefaultInstance()))
                .getErasure()
                .hasPendingPosition();
    }

    private Set<String> listLogKeys() {
        Set<String> keys = new HashSet<>();
        fixture.environment.await(node.client.listPages(StreamLayout.SLOT_PREFIX, page -> {
            page.entries().stream().map(ListPage.Entry::key).forEach(keys::add);
            return CompletableFuture.completedFuture(null);
        }));
        return keys;
    }

    private Response execute(Request.Builder request) {
        RequestId id = RequestId.generate(fixture.environment.currentTimeMillis(), fixture.environment.getRandom());
        Response response = fixture.environment.await(node.shards
                .get(HEALTHY_SHARD)
                .executeAsLeader(request.setDatabase(ShardFixture.DATABASE)
                        .setRequestId(id.toString())
                        .build()));
        checkState(!response.hasFailure(), "The request failed: %s", response);
        return response;
    }
}
