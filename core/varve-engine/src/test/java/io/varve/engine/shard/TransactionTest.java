package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.BeginTransaction;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.ListBatches;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RollbackTransaction;
import io.varve.testkit.StoreConnection;
import io.varve.testkit.VirtualEnvironment;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionTest {
    private final ShardFixture fixture = new ShardFixture(
            3,
            EngineOptions.DEFAULT
                    .withCheckpointInterval(Duration.ofSeconds(1))
                    .withLedgerRetention(Duration.ofMinutes(10)));
    private final VirtualEnvironment environment = fixture.environment;
    private final ShardFixture.TestNode leader = fixture.startLeaderWithDatabase();
    private final TestTransaction transaction = new TestTransaction(fixture, leader);

    @Test
    void commitMustNameExactlyTheJournal() {
        transaction.stageBatch(leader, 2, "c");
        transaction.stageBatch(leader, 0, "a");
        assertMismatch(2, "a", "c");
        assertMismatch(3, "a", "b", "c");
        assertFailure(transaction.stageBatch(leader, 0, "b"), FailureCode.JOURNAL_MISMATCH);
        transaction.stageBatch(leader, 1, "b");
        assertMismatch(2, "a", "b");
        assertMismatch(3, "a", "b");
        assertMismatch(3, "a", "c", "b");

        leader.execute(transaction.newCommit(3, "a", "b", "c"));
        assertThat(leader.readTable(1)).containsExactly("a", "b", "c");
    }

    @Test
    void rollbackKeepsOnlyTheNamedWritersAndFencesAll() {
        stageAsWriter(-1, 0, "d");
        stageAsWriter(7, 1, "c");
        stageAsWriter(5, 0, "discarded");
        stageAsWriter(7, 0, "b");
        transaction.stageBatch(leader, 0, "a");
        Request.Builder delayed = leader.uploadBlocks(newWriterStage(7, 2, "delayed"));
        assertFailure(stageAsWriter(7, 0, "repeated"), FailureCode.JOURNAL_MISMATCH);
        assertThat(leader.execute(fixture.newRequest()
                                .setListBatches(ListBatches.newBuilder().setTransactionId(transaction.handle.getId())))
                        .getBatchPage()
                        .getBatchesCount())
                .isEqualTo(1);

        leader.execute(fixture.newRequest()
                .setRollbackTransaction(RollbackTransaction.newBuilder()
                        .setTransaction(transaction.handle)
                        .setBatchCount(1)
                        .addAllKeptWriterIds(List.of(7L, -1L))));
        assertFailure(leader.execute(delayed), FailureCode.TRANSACTION_FENCED);
        transaction.handle.setSequence(1);
        leader.execute(transaction.newCommit(4, "a", "b", "c", "d"));

        assertThat(leader.readTable(1)).containsExactly("a", "b", "c", "d");
        environment.runFor(Duration.ofMinutes(4));
        assertThat(fixture.listKeys("data/")).hasSize(4);
        assertThat(environment
                        .await(Fsck.checkStore(fixture.store, environment))
                        .findings())
                .isEmpty();
    }

    @Test
    void commitRefusesAGapOrASurplusOfAnotherWriter() {
        stageAsWriter(1, 0, "a");
        stageAsWriter(2, 1, "c");
        assertMismatch(1, "a");
        assertMismatch(2, "a", "c");
    }

    @Test
    void commitOfManyWritersContinuesInTheNextStep() {
        for (int batch = 0; batch < 12; batch++) {
            stageAsWriter(1 + batch / 3, batch % 3, createBlocks(1000 * batch, 1000 * (batch + 1)));
        }
        leader.execute(transaction.newCommit(12, createBlocks(0, 12_000)));
        assertThat(leader.listHashes(1))
                .isEqualTo(Stream.of(createBlocks(0, 12_000))
                        .map(block -> BlockCodec.hashContent(block.getBytes(StandardCharsets.UTF_8)))
                        .toList());
    }

    private Request.Builder newWriterStage(long writerId, int index, String... blocks) {
        Request.Builder request = transaction.newStage(index, blocks);
        request.getStageBatchBuilder().getBatchBuilder().setWriterId(writerId);
        return request;
    }

    private Response stageAsWriter(long writerId, int index, String... blocks) {
        return leader.execute(leader.uploadBlocks(newWriterStage(writerId, index, blocks)));
    }

    @Test
    void refusedCommitFencesEarlierAttempts() {
        transaction.stageBatch(leader, 0, "a");
        Request.Builder delayed = transaction.newCommit(1, "a");
        transaction.handle.setSequence(1);
        assertMismatch(1, "b");
        assertFailure(leader.execute(delayed), FailureCode.TRANSACTION_FENCED);
        assertThat(leader.execute(transaction.newCommit(1, "a")).hasReceipt()).isTrue();
    }

    @Test
    void rollbackFencesDelayedBatches() {
        Request.Builder delayed = leader.uploadBlocks(transaction.newStage(0, "a"));
        leader.execute(fixture.newRequest()
                .setRollbackTransaction(RollbackTransaction.newBuilder().setTransaction(transaction.handle)));
        assertFailure(leader.execute(delayed), FailureCode.TRANSACTION_FENCED);
    }

    @Test
    void committedTransactionReportsItsVersionUntilItIsForgotten() {
        transaction.stageBatch(leader, 0, "a");
        leader.execute(transaction.newCommit(1, "a"));
        environment.runFor(Duration.ofMinutes(9));
        assertThat(List.of(
                        leader.execute(transaction.newAbort()),
                        leader.execute(transaction.newRenewal()),
                        transaction.stageBatch(leader, 1, "b")))
                .map(response -> response.getFailure().getExistingCommit().getVersion())
                .containsOnly(1L);

        environment.runFor(Duration.ofMinutes(15));
        assertFailure(leader.execute(transaction.newCommit(1, "a")), FailureCode.LEDGER_EXPIRED);
        Request.Builder begin = fixture.newRequest()
                .setRequestId(transaction.handle.getId())
                .setBeginTransaction(BeginTransaction.getDefaultInstance());
        assertFailure(leader.execute(begin), FailureCode.LEDGER_EXPIRED);
        assertThat(leader.readTable(1)).containsExactly("a");
    }

    @Test
    void droppingTheDatabaseAbortsItsTransactions() {
        transaction.stageBatch(leader, 0, "a");
        leader.execute(
                fixture.newRequest().setDropDatabase(DropDatabase.newBuilder().setForce(true)));
        leader.execute(fixture.newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()));
        assertFailure(leader.execute(transaction.newCommit(1, "a")), FailureCode.TRANSACTION_CLOSED);
        environment.runFor(Duration.ofMinutes(2));
        assertThat(fixture.listKeys("data/")).isEmpty();
    }

    @Test
    void storeRequestsAndBytesOfABatchDoNotGrow() {
        // With a fixed latency, hedges and read-backs are constant after the first fifth.
        leader.connection.setFixedLatency(Duration.ofMillis(35));
        List<StoreCost> fifths = IntStream.range(0, 5)
                .mapToObj(fifth -> measureThousandBatches(1000 * fifth))
                .toList();

        // A cost linear in the journal's length would give 3 here.
        assertThat(fifths.get(4).requestCount())
                .isBetween(2000.0, 1.03 * fifths.get(1).requestCount());
        assertThat(fifths.get(4).logAndDataBytes())
                .isBetween(1e5, 1.03 * fifths.get(1).logAndDataBytes());
        // Merges are rare and large, so this needs longer periods. A linear cost would give 4 here.
        assertThat(fifths.get(3).indexBytes() + fifths.get(4).indexBytes())
                .isBetween(
                        1e5, 2.1 * (fifths.get(0).indexBytes() + fifths.get(1).indexBytes()));
    }

    @Test
    void largeCommitUsesSmallSegmentsAndDelaysOnlyItsOwnDatabase() {
        leader.execute(
                fixture.newRequest().setDatabase("other").setCreateDatabase(CreateDatabase.getDefaultInstance()));
        Request commit = stageThousands(Limits.MAX_BLOCKS_PER_COMMIT / 1000).build();
        assertFailure(transaction.stageBatch(leader, 100, "surplus"), FailureCode.TRANSACTION_TOO_LARGE);

        List<String> oldSegments = fixture.listSlotKeys();
        CompletableFuture<Response> large = leader.shard.executeAsLeader(commit);
        environment.runUntil(() -> !oldSegments.containsAll(fixture.listSlotKeys()), Duration.ofMillis(250));
        assertThat(fixture.listSlotKeys())
                .as("The first steps are written")
                .anyMatch(key -> !oldSegments.contains(key));
        CompletableFuture<Response> resent = leader.shard.executeAsLeader(commit);
        CompletableFuture<Response> sameDatabase =
                leader.shard.executeAsLeader(fixture.newCommit("a").build());
        assertThat(leader.execute(fixture.newCommit("a").setDatabase("other")).hasReceipt())
                .isTrue();
        assertThat(large).isNotDone();

        assertThat(environment.await(large).getReceipt().getAddedBlockCount()).isEqualTo(100_000);
        assertThat(environment.await(resent).getReceipt())
                .isEqualTo(large.join().getReceipt());
        assertThat(environment.await(sameDatabase).getReceipt().getFirstBlockId())
                .isEqualTo(100_001);
        assertThat(fixture.store.list("log/", null).join().entries())
                .isNotEmpty()
                .allMatch(entry -> entry.size() < 1 << 20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void largeCommitThatLosesItsLeaderIsInvisibleUntilItIsSentAgain(boolean hasOtherCommit) {
        leader.execute(fixture.newCommit("first"));
        Request.Builder commit = stageThousands(30);
        leader.shard.executeAsLeader(commit.build());
        environment.runFor(Duration.ofMillis(50));
        leader.connection.holdRequests(".*");
        ShardFixture.TestNode successor = fixture.startLeader();

        assertThat(successor.readTable(successor.readLatestVersion())).containsExactly("first");
        Request.Builder removal = fixture.newCommit();
        removal.getCommitBuilder().getChangesBuilder(0).addRemovedBlockIds(2);
        assertFailure(successor.execute(removal), FailureCode.BLOCK_NOT_FOUND);
        if (hasOtherCommit) {
            assertThat(successor
                            .execute(fixture.newCommit("second"))
                            .getReceipt()
                            .getFirstBlockId())
                    .isEqualTo(30_002);
            assertThat(successor.readTable(2)).containsExactly("first", "second");
        }
        long version = successor.execute(commit).getReceipt().getVersion();
        assertThat(version).isEqualTo(hasOtherCommit ? 3 : 2);
        assertThat(successor.listHashes(version).stream().skip(version - 1).toList())
                .isEqualTo(Stream.of(createBlocks(0, 30_000))
                        .map(block -> BlockCodec.hashContent(block.getBytes(StandardCharsets.UTF_8)))
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropDuringLargeCommitFreesEveryBlockOnce(boolean isCreatedAgain) {
        leader.execute(fixture.newCommit("first"));
        CompletableFuture<Response> large =
                leader.shard.executeAsLeader(stageThousands(30).build());
        environment.runFor(Duration.ofMillis(50));
        leader.shard.executeAsLeader(fixture.newRequest()
                .setDropDatabase(DropDatabase.newBuilder().setForce(true))
                .build());
        if (isCreatedAgain) {
            leader.execute(fixture.newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance()));
        }
        assertFailure(environment.await(large), FailureCode.TRANSACTION_CLOSED);

        environment.runFor(Duration.ofMinutes(4));

        FsckReport report = environment.await(Fsck.checkStore(fixture.store, environment));
        assertThat(report.findings()).isEmpty();
        assertThat(report.blockCount()).isZero();
        assertThat(fixture.listKeys("data/")).isEmpty();
    }

    private record StoreCost(double requestCount, double logAndDataBytes, double indexBytes) {}

    private StoreCost measureThousandBatches(int firstIndex) {
        StoreConnection store = leader.connection;
        long startRequestCount = store.getRequestCount();
        long startBytes = store.getByteCount();
        long startIndexBytes = store.getIndexByteCount();
        for (int index = firstIndex; index < firstIndex + 1000; index++) {
            assertThat(transaction
                            .stageBatch(leader, index, "block")
                            .getTransaction()
                            .getBatchCount())
                    .isEqualTo(index + 1);
        }
        double indexBytes = (double) store.getIndexByteCount() - startIndexBytes;
        return new StoreCost(
                (double) store.getRequestCount() - startRequestCount,
                store.getByteCount() - indexBytes - startBytes,
                indexBytes);
    }

    private Request.Builder stageThousands(int batchCount) {
        for (int index = 0; index < batchCount; index++) {
            transaction.stageBatch(leader, index, createBlocks(1000 * index, 1000 * (index + 1)));
        }
        return transaction.newCommit(batchCount, createBlocks(0, 1000 * batchCount));
    }

    private static String[] createBlocks(int fromIndex, int toIndex) {
        return IntStream.range(fromIndex, toIndex).mapToObj(Integer::toString).toArray(String[]::new);
    }

    private void assertMismatch(int batchCount, String... blocks) {
        assertFailure(leader.execute(transaction.newCommit(batchCount, blocks)), FailureCode.JOURNAL_MISMATCH);
        transaction.handle.setSequence(transaction.handle.getSequence() + 1);
    }

    private static void assertFailure(Response response, FailureCode code) {
        assertThat(response.getFailure().getCode()).as("%s", response).isEqualTo(code);
    }
}
