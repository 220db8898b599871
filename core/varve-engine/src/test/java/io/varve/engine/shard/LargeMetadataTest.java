package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.ExpireVersions;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TableChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Blocks with the largest metadata, whose index entries together exceed the memory pool. */
@Tag("slow")
class LargeMetadataTest {
    private static final long POOL_BYTES = 48 << 20;
    private static final int BLOCK_COUNT = 6000;
    private static final ByteString METADATA = ByteString.copyFrom(new byte[16 << 10]);

    private final ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);
    private MemoryPool pool;
    private ShardFixture.TestNode leader;
    private long maxPinnedBytes;

    private void startLeader(long poolBytes) {
        pool = new MemoryPool(poolBytes);
        fixture.indexCacheBytes = poolBytes / 4;
        leader = fixture.startNode(pool);
        fixture.environment.await(leader.startTakeover());
        execute(fixture.newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()));
        leader.connection.observeReads(
                (key, object) -> maxPinnedBytes = Math.max(maxPinnedBytes, pool.getUsedBytes(Stage.INDEX_READS)));
    }

    @AfterEach
    void verifyReleasedMemory() {
        fixture.environment.runFor(Duration.ofMinutes(3));
        assertThat(pool.getUsedBytes(Stage.INDEX_READS)).isZero();
    }

    @Test
    void removalDoesNotWaitForTheStoreInEachStep() {
        startLeader(512 << 20);
        addBlocks();
        long startNanos = fixture.environment.nanoTime();
        removeBlocks();

        // The pauses between its steps take 7.5 s.
        assertThat(Duration.ofNanos(fixture.environment.nanoTime() - startNanos))
                .isLessThan(Duration.ofSeconds(12));
    }

    @Test
    void listingDoesNotKeepThePagesOfRemovedBlocks() {
        startLeader(POOL_BYTES);
        addBlocks();
        long version = removeBlocks();
        maxPinnedBytes = 0;

        assertThat(leader.listHashes(version)).hasSize(1);
        assertThat(maxPinnedBytes).isBetween(1L << 20, POOL_BYTES);
    }

    @Test
    void releaseDoesNotKeepThePagesOfRemovedBlocks() {
        startLeader(POOL_BYTES);
        addBlocks();
        long storedBytes = leader.getUsage().getStoredBytes();
        removeBlocks();
        maxPinnedBytes = 0;
        execute(leader.observeTarget(fixture.newRequest()
                .setExpireVersions(ExpireVersions.newBuilder().setKeptVersionCount(1))));
        fixture.environment.runFor(Duration.ofMinutes(5));

        assertThat(leader.getUsage().getStoredBytes()).isEqualTo(storedBytes / BLOCK_COUNT);
        assertThat(maxPinnedBytes).isBetween(1L << 20, POOL_BYTES);
    }

    /** Each batch needs the overdraft of {@link Stage#INDEX_READS}, which a commit that waits for another must not keep. */
    @Test
    void commitsOfOneDatabaseDoNotDeadlockOverMemory() {
        startLeader(POOL_BYTES);
        int batchBlockCount = 900;
        List<TestTransaction> transactions = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            TestTransaction transaction = new TestTransaction(fixture, leader);
            transactions.add(transaction);
            startRenewals(transaction);
        }
        for (TestTransaction transaction : transactions) {
            for (int index = 0; index < 4; index++) {
                Request.Builder stage = transaction.newStage(index, newBlocks(batchBlockCount));
                addMetadata(stage.getStageBatchBuilder().getBatchBuilder().getChangesBuilder(0));
                assertThat(execute(leader.uploadBlocks(stage))).matches(Response::hasTransaction);
            }
        }
        fixture.environment.runFor(Duration.ofSeconds(3));
        CompletableFuture<List<Response>> commits = Futures.collectResults(transactions.stream()
                .map(transaction -> startRequest(
                        transaction.newCommit(4, newBlocks(4 * batchBlockCount)).build()))
                .toList());
        fixture.environment.runFor(Duration.ofSeconds(50));

        assertThat(commits).isCompleted();
        assertThat(commits.join()).allMatch(Response::hasReceipt);
    }

    private void startRenewals(TestTransaction transaction) {
        leader.shard.executeAsLeader(transaction.newRenewal().build());
        fixture.environment.newEventLoop().schedule(Duration.ofSeconds(3).toNanos(), () -> startRenewals(transaction));
    }

    private void addBlocks() {
        for (int count = 0; count < BLOCK_COUNT; count += 200) {
            Request.Builder commit = fixture.newCommit(newBlocks(200));
            addMetadata(commit.getCommitBuilder().getChangesBuilder(0));
            assertThat(execute(leader.uploadBlocks(commit)).hasReceipt()).isTrue();
        }
        fixture.environment.runFor(Duration.ofMinutes(1));
    }

    /** Removes all blocks but the last, and returns the new version. */
    private long removeBlocks() {
        Request.Builder removal = fixture.newCommit();
        LongStream.range(1, BLOCK_COUNT).forEach(removal.getCommitBuilder().getChangesBuilder(0)::addRemovedBlockIds);
        Response response = execute(removal);
        assertThat(response.hasReceipt()).isTrue();
        return response.getReceipt().getVersion();
    }

    private Response execute(Request.Builder request) {
        return fixture.environment.await(startRequest(request.build()));
    }

    /** Re-sends {@code request} while it is shed, as a client does. */
    private CompletableFuture<Response> startRequest(Request request) {
        return leader.shard
                .executeAsLeader(request)
                .thenCompose(response -> Failures.hasCode(response, FailureCode.OVERLOADED)
                        ? CompletableFuture.completedFuture(request)
                                .thenComposeAsync(
                                        this::startRequest,
                                        task -> fixture.environment
                                                .newEventLoop()
                                                .schedule(Duration.ofMillis(200).toNanos(), task))
                        : CompletableFuture.completedFuture(response));
    }

    private static String[] newBlocks(int count) {
        return Collections.nCopies(count, "a").toArray(String[]::new);
    }

    private static void addMetadata(TableChange.Builder change) {
        change.getAddedBlocksBuilderList().forEach(block -> block.setMetadata(METADATA));
    }
}
