package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.ListBatches;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RollbackTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Work on many large journals at once stays within the memory pool. */
class JournalMemoryTest {
    private static final long POOL_BYTES = 48 << 20;
    private static final int TRANSACTION_COUNT = 60;

    /** With their metadata, they are a journal entry of 1 MiB. */
    private static final String[] BLOCKS = Collections.nCopies(64, "a").toArray(String[]::new);

    private final ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);
    private final MemoryPool pool = new MemoryPool(POOL_BYTES);
    private final ShardFixture.TestNode leader = fixture.startNode(pool);
    private final List<TestTransaction> transactions = new ArrayList<>();
    private long maxPinnedBytes;

    JournalMemoryTest() {
        fixture.environment.await(leader.startTakeover());
        Request.Builder creation = fixture.newRequest();
        creation.getCreateDatabaseBuilder();
        leader.execute(creation);
        for (int index = 0; index < TRANSACTION_COUNT; index++) {
            TestTransaction transaction = new TestTransaction(fixture, leader);
            transactions.add(transaction);
            Request.Builder stage = transaction.newStage(0, BLOCKS);
            stage.getStageBatchBuilder()
                    .getBatchBuilder()
                    .getChangesBuilder(0)
                    .getAddedBlocksBuilderList()
                    .forEach(block -> block.setMetadata(ByteString.copyFrom(new byte[16 << 10])));
            while (Failures.hasCode(leader.execute(leader.uploadBlocks(stage)), FailureCode.OVERLOADED)) {
                executeForAll(TestTransaction::newRenewal);
            }
            assertThat(executeForAll(TestTransaction::newRenewal))
                    .allMatch(response -> response.getTransaction().getBatchCount() == 1);
        }
        leader.connection.observeReads(
                (key, object) -> maxPinnedBytes = Math.max(maxPinnedBytes, pool.getUsedBytes(Stage.INDEX_READS)));
    }

    @AfterEach
    void verifyReleasedMemory() {
        fixture.environment.runFor(Duration.ofMinutes(2));
        assertThat(List.of(Stage.RESPONSES, Stage.INDEX_READS, Stage.MAINTENANCE))
                .allMatch(stage -> pool.getUsedBytes(stage) == 0);
    }

    @Test
    void transactionsThatExpireTogetherAreCleanedUpInBoundedSteps() {
        fixture.environment.runFor(Duration.ofMinutes(4));

        assertThat(maxPinnedBytes).isBetween(1L << 20, POOL_BYTES);
        assertThat(fixture.listKeys("data/")).isEmpty();
    }

    @Test
    void concurrentRollbacksWaitForMemory() {
        assertThat(executeForAll(this::newRollback))
                .allMatch(response ->
                        response.hasTransaction() && response.getTransaction().getBatchCount() == 0);
        assertThat(maxPinnedBytes).isBetween(1L << 20, POOL_BYTES);
    }

    @Test
    void readsThatTimeOutReleaseTheirPages() {
        assertThat(executeForAll(transaction -> newRollback(transaction).setTimeoutMs(150)))
                .anyMatch(response -> Failures.hasCode(response, FailureCode.OVERLOADED));
    }

    @Test
    void pagesThatWaitForTheLogAreReservedOrShed() {
        leader.connection.holdRequests("put log/.*");
        leader.shard.executeAsLeader(transactions.get(0).newRenewal().build());
        CompletableFuture<List<Response>> pages = startForAll(transaction -> fixture.newRequest()
                .setListBatches(ListBatches.newBuilder().setTransactionId(transaction.handle.getId())));
        fixture.environment.runFor(Duration.ofSeconds(8));
        leader.connection.releaseRequests();

        assertThat(fixture.environment.await(pages))
                .allMatch(response -> response.hasBatchPage() || Failures.hasCode(response, FailureCode.OVERLOADED));
        assertThat(pages.join().stream().mapToLong(Response::getSerializedSize).sum())
                .isBetween(1L << 20, POOL_BYTES);
    }

    private Request.Builder newRollback(TestTransaction transaction) {
        return fixture.newRequest()
                .setRollbackTransaction(RollbackTransaction.newBuilder().setTransaction(transaction.handle));
    }

    private List<Response> executeForAll(Function<TestTransaction, Request.Builder> requestFactory) {
        return fixture.environment.await(startForAll(requestFactory));
    }

    private CompletableFuture<List<Response>> startForAll(Function<TestTransaction, Request.Builder> requestFactory) {
        return Futures.collectResults(transactions.stream()
                .map(transaction -> leader.shard.executeAsLeader(
                        requestFactory.apply(transaction).build()))
                .toList());
    }
}
