package io.varve.engine.shard;

import static io.varve.engine.transaction.OpenTransactionLimit.MAX_OPEN_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.flow.MemoryPool;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.BeginTransaction;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class OpenTransactionLimitTest {
    private static final int BATCH_SIZE = 1000;

    private final ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);
    private final ShardFixture.TestNode leader;

    /** The node has the limits of a heap of 1 GiB. */
    OpenTransactionLimitTest() {
        fixture.indexCacheBytes = 128 << 20;
        leader = fixture.startNode(new MemoryPool(512 << 20));
    }

    @Test
    void beginIsShedAtTheLimitUntilATransactionEnds() {
        fixture.environment.await(leader.startTakeover());
        Request.Builder creation = fixture.newRequest();
        creation.getCreateDatabaseBuilder();
        leader.execute(creation);
        List<Response> responses = beginTransactions(1);
        long openCount = 1;
        for (int index = 0; index < MAX_OPEN_COUNT / BATCH_SIZE + 3; index++) {
            openCount += beginTransactions(BATCH_SIZE).stream()
                    .filter(Response::hasTransaction)
                    .count();
            fixture.environment.runFor(Duration.ofSeconds(1));
        }
        assertThat(openCount).isEqualTo(MAX_OPEN_COUNT);
        assertThat(beginTransactions(1).get(0).getFailure().getCode()).isEqualTo(FailureCode.OVERLOADED);

        Request.Builder abort = fixture.newRequest();
        abort.getAbortTransactionBuilder()
                .getTransactionBuilder()
                .setId(responses.get(0).getTransaction().getId());
        leader.execute(abort);
        fixture.environment.runFor(Duration.ofSeconds(1));
        assertThat(beginTransactions(2)).filteredOn(Response::hasTransaction).hasSize(1);

        Request.Builder drop = fixture.newRequest();
        drop.getDropDatabaseBuilder().setForce(true);
        assertThat(leader.execute(drop).getFailure().getMessage()).isEmpty();
    }

    private List<Response> beginTransactions(int count) {
        return fixture.environment.await(Futures.collectResults(IntStream.range(0, count)
                .mapToObj(index -> leader.shard.executeAsLeader(fixture.newRequest()
                        .setBeginTransaction(BeginTransaction.newBuilder().setLeaseMs(600_000))
                        .build()))
                .toList()));
    }
}
