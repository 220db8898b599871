package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.AlreadyCommittedException;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.InvalidRequestException;
import io.varve.client.RejectedException;
import io.varve.client.RequestIdReusedException;
import io.varve.client.Savepoint;
import io.varve.client.Transaction;
import io.varve.client.TransactionInfo;
import io.varve.client.TransactionOptions;
import io.varve.client.UnavailableException;
import io.varve.client.UncertainOutcomeException;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Limits;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Batch;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TransactionClientTest extends TransactionFixture {
    private static final TransactionOptions KEYED = TransactionOptions.DEFAULT.withIdempotencyKey("job");

    TransactionClientTest() {
        super(2);
    }

    @Test
    void commitsStagedBlocksWithTheChangesOfTheBuilder() {
        long oldId = await(
                        database.newCommit().addBlock(TABLE, encodeText("old")).commitAsync())
                .firstBlockId();
        Transaction transaction = beginWithBatches("a");
        await(transaction.stageBlockAsync("users", encodeText("u"), encodeText("rows=1")));
        stageBatches(transaction, "b");
        assertThat(readTable(TABLE)).containsExactly("old");

        CommitResult result = await(transaction
                .newCommit()
                .addBlock(TABLE, encodeText("c"))
                .removeBlock(TABLE, oldId)
                .expectVersion(transaction.getBaseVersion())
                .message("import")
                .commitAsync());
        cluster.runSeconds(120);

        assertThat(result.version()).isEqualTo(2);
        assertThat(result.addedBlockCount()).isEqualTo(4);
        assertThat(readTable(TABLE)).containsExactly("a", "b", "c");
        assertThat(readTable("users")).containsExactly("u");
        assertThat(await(await(database.getSnapshotAsync()).listBlocks("users").toListAsync())
                        .get(0)
                        .getMetadata())
                .isEqualTo(encodeText("rows=1"));
        assertThatThrownBy(() -> await(database.abortTransactionAsync(transaction.getId())))
                .isInstanceOfSatisfying(
                        AlreadyCommittedException.class,
                        e -> assertThat(e.getExistingCommit().version()).isEqualTo(2));
    }

    @Test
    void refusedCommitLeavesTheTransactionOpen() {
        Transaction transaction = beginWithBatches("a");
        assertRejected(transaction.newCommit().expectVersion(9).commitAsync(), FailureCode.VERSION_CONFLICT);
        stageBatches(transaction, "b");
        await(transaction.commitAsync());
        assertThat(readTable(TABLE)).containsExactly("a", "b");
    }

    @Test
    void rollbackAndAbortReclaimOnlyTheirOwnCopiesOfEqualBytes() {
        Transaction transaction = await(database.beginTransactionAsync());
        Savepoint first = stageBatches(transaction, "same");
        Savepoint second = stageBatches(transaction, "same", "other");
        await(transaction.stageBlockAsync(TABLE, encodeText("in flight")));
        await(transaction.endBatchAsync());
        await(transaction.rollbackToAsync(first));
        assertThatThrownBy(() -> transaction.rollbackToAsync(second)).isInstanceOf(IllegalArgumentException.class);
        stageBatches(transaction, "last");
        await(transaction.commitAsync());
        await(beginWithBatches("same").abortAsync());
        assertThat(listDataObjects()).hasSize(6);

        cluster.runSeconds(120);
        assertThat(listDataObjects()).hasSize(2);
        assertThat(readTable(TABLE)).containsExactly("same", "last");
    }

    @Test
    void resumeKeepsTheBatchesBeforeAGapAndFencesTheOwner() {
        Transaction first = beginWithBatches("a", "b");

        Request.Builder stray =
                cluster.newCommit(name, BlockCodec.compressBlock(encodeText("after the gap"))).toBuilder();
        Batch.Builder batch =
                Batch.newBuilder().setIndex(3).addAllChanges(stray.getCommit().getChangesList());
        stray.getStageBatchBuilder()
                .setBatch(batch)
                .getTransactionBuilder()
                .setId(first.getId())
                .setOwner(first.getOwner());
        assertThat(cluster.callNode(1, stray.build()).getTransaction().getBatchCount())
                .isEqualTo(3);

        Transaction second = await(connect(newWorker()).resumeTransactionAsync(first.getId(), first.getOwner()));
        assertThat(await(second.createSavepointAsync()).getBlockCount()).isEqualTo(2);
        assertRejected(first.commitAsync(), FailureCode.TRANSACTION_FENCED);
        assertRejected(first.renewAsync(), FailureCode.TRANSACTION_FENCED);
        assertRejected(first.abortAsync(), FailureCode.TRANSACTION_FENCED);
        assertRejected(
                database.resumeTransactionAsync(first.getId(), first.getOwner()), FailureCode.TRANSACTION_FENCED);
        stageBatches(second, "c");
        await(second.commitAsync());
        assertThat(readTable(TABLE)).containsExactly("a", "b", "c");
    }

    @Test
    void failedBatchRefusesTheCommitUntilARollback() {
        Transaction transaction = await(database.beginTransactionAsync());
        Savepoint savepoint = stageBatches(transaction, "a");
        transaction.stageBlockAsync(TABLE, encodeText("b"), new byte[Limits.MAX_BLOCK_METADATA_BYTES + 1]);
        assertThatThrownBy(() -> await(transaction.commitAsync()))
                .isInstanceOf(InvalidRequestException.class)
                .hasMessageContaining("16385; the limit is 16384");
        await(transaction.rollbackToAsync(savepoint));
        await(transaction.commitAsync());
        assertThat(readTable(TABLE)).containsExactly("a");
    }

    @Test
    void batchThatWasReportedAsFailedIsNotCommittedAlthoughItArrived() {
        Transaction transaction = await(database.beginTransactionAsync());
        cluster.dropsMessage = (from, to) -> to.startsWith("worker");
        assertThatThrownBy(() -> stageBatches(transaction, "a")).isInstanceOf(UnavailableException.class);
        cluster.healNetwork();
        assertThat(await(transaction.renewAsync()).batchCount()).isEqualTo(1);
        assertRejected(transaction.commitAsync(), FailureCode.TIMEOUT);
        assertThat(await(database.getSnapshotAsync()).getVersion()).isZero();
    }

    @Test
    void stagingWaitsForMemoryAndRenewalDoesNot() {
        VirtualProcess worker = newWorker();
        Database limited = newClientBuilder(worker).maxPendingBytes(1).build().getDatabase(name);
        Transaction transaction = await(limited.beginTransactionAsync());
        await(transaction.stageBlockAsync(TABLE, encodeText("a")));
        await(transaction.endBatchAsync());
        // A smaller batch may wait in the background, so that later ones can join it.
        await(transaction.stageBlockAsync(TABLE, new byte[512 << 10]));
        limited.newCommit().commitAsync();
        assertRejected(limited.newCommit().commitAsync(), FailureCode.OVERLOADED);
        CompletableFuture<TransactionInfo> renewal = transaction.renewAsync();

        await(transaction.endBatchAsync());
        assertThat(listDataObjects()).hasSize(1);
        assertThat(await(renewal).batchCount()).isZero();
        assertThat(await(transaction.commitAsync()).addedBlockCount()).isEqualTo(2);
    }

    @Test
    void rerunOfACommittedJobComparesContentWithoutUploading() {
        await(database.newCommit()
                .addBlock(TABLE, encodeText("a"))
                .addBlock(TABLE, encodeText("b"))
                .idempotencyKey("job")
                .commitAsync());

        Transaction same = beginWithBatches(KEYED, "a", "b");
        assertThat(same.getExistingCommit().orElseThrow().version()).isEqualTo(1);
        assertThat(await(same.commitAsync())).isEqualTo(same.getExistingCommit().orElseThrow());
        assertThatThrownBy(() -> await(beginWithBatches(KEYED, "b", "a").commitAsync()))
                .isInstanceOf(AlreadyCommittedException.class);
        assertThat(listDataObjects()).isEmpty();
    }

    @Test
    void rerunWithTheCallersRequestIdReplaysTheCommit() {
        TransactionOptions options = TransactionOptions.DEFAULT.withRequestId(
                RequestId.generate(cluster.environment.currentTimeMillis(), cluster.environment.getRandom()));
        await(beginWithBatches(options, "a").commitAsync());
        assertThat(await(beginWithBatches(options, "a").commitAsync()).replayed())
                .isTrue();
        assertThatThrownBy(() -> await(beginWithBatches(options, "b").commitAsync()))
                .isInstanceOf(RequestIdReusedException.class);
        assertThat(readTable(TABLE)).containsExactly("a");
    }

    @Test
    void stagingFailureOfAKeyedImportFencesOtherWorkers() {
        Transaction transaction = beginWithBatches(KEYED, "a");
        await(database.abortTransactionAsync(transaction.getId()));
        assertThatThrownBy(() -> stageBatches(transaction, "b")).isInstanceOf(RejectedException.class);

        Request delayed = cluster.newCommit(name, BlockCodec.compressBlock(encodeText("a"))).toBuilder()
                .setIdempotencyKey("job")
                .build();
        assertThat(cluster.callNode(0, delayed).getFailure().getCode()).isEqualTo(FailureCode.SUPERSEDED);
    }

    @Test
    void stagingFailureIsNotReportedIfAnotherWorkerCommittedTheJob() {
        Transaction transaction = beginWithBatches(KEYED, "a");
        await(database.abortTransactionAsync(transaction.getId()));
        await(beginWithBatches(KEYED, "a", "b").commitAsync());

        stageBatches(transaction, "b");
        assertThat(await(transaction.commitAsync()).replayed()).isTrue();
    }

    @Test
    void stagingFailureIsUncertainIfTheKeyCannotBeResolved() {
        Transaction transaction = beginWithBatches(KEYED, "a");
        cluster.dropsMessage = (from, to) -> from.startsWith("worker");
        assertThatThrownBy(() -> stageBatches(transaction, "b"))
                .isInstanceOfSatisfying(
                        UncertainOutcomeException.class,
                        e -> assertThat(e.request().idempotencyKey()).isEqualTo("job"));
    }

    @Test
    void repeatingAnUncertainCommitReturnsItsVersion() {
        Transaction transaction = beginWithBatches("a");
        cluster.dropsMessage = (from, to) -> to.startsWith("worker");
        assertThatThrownBy(() -> await(transaction.commitAsync())).isInstanceOf(UncertainOutcomeException.class);
        cluster.healNetwork();
        CommitResult result = await(transaction.commitAsync());
        assertThat(result.replayed()).isTrue();
        assertThat(result.version()).isEqualTo(1);
        assertThat(readTable(TABLE)).containsExactly("a");
    }

    @Test
    void commitThatIsCancelledWhileBatchesAreInFlightIsNotSent() {
        Transaction transaction = await(database.beginTransactionAsync());
        await(transaction.stageBlockAsync(TABLE, encodeText("a")));
        CompletableFuture<CommitResult> commit = transaction.commitAsync();
        commit.cancel(true);
        assertRejected(commit, FailureCode.ABORTED);
        cluster.runSeconds(2);
        assertThat(getState(transaction)).isEqualTo(TransactionInfo.State.OPEN);
    }
}
