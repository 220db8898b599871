package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.ExpiryRule;
import io.varve.client.Job;
import io.varve.client.Outcome;
import io.varve.client.RejectedException;
import io.varve.client.RequestIdReusedException;
import io.varve.client.RequestIdentity;
import io.varve.client.Savepoint;
import io.varve.client.Transaction;
import io.varve.client.TransactionOptions;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VersionConflictException;
import io.varve.protocol.RequestId;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.GetOutcome;
import io.varve.protocol.v1.Request;
import io.varve.testkit.MessageFault;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a repeated or late attempt gets, and whether it reports the commit as undone. */
class ReplayScenarioTest extends ScenarioTestBase {
    private static final RequestIdentity JOB = RequestIdentity.ofIdempotencyKey("job");

    @Test
    void onlyDropUndoesCreationOfEmptyTable() {
        await(newCommit(database, "a")
                .setTableMetadata("rejects", encodeText("1"))
                .idempotencyKey("job")
                .commitAsync());
        await(database.newCommit().setTableMetadata("rejects", encodeText("2")).commitAsync());
        assertThat(isUndone(JOB)).isFalse();
        await(database.newCommit().addBlock("rejects", encodeText("b")).commitAsync());
        long version = await(database.newCommit().truncateTable("rejects").commitAsync())
                .version();
        assertThat(isUndone(JOB)).isFalse();
        await(database.newCommit().dropTable("rejects").commitAsync());
        await(database.newCommit().createTableIfAbsent("rejects").commitAsync());
        assertThat(isUndone(JOB)).isTrue();
        await(database.newRestore(version).commitAsync());
        assertThat(isUndone(JOB)).isFalse();
    }

    @Test
    void recreationUndoesMetadataChange() {
        await(database.newCommit()
                .setTableMetadata(TABLE, encodeText("1"))
                .idempotencyKey("job")
                .commitAsync());
        await(database.newCommit().dropTable(TABLE).commitAsync());
        await(database.newCommit().createTableIfAbsent(TABLE).commitAsync());
        assertThat(isUndone(JOB)).isTrue();
    }

    @Test
    void truncationUndoesCommitWithoutBlocks() {
        await(database.newCommit().truncateTable(TABLE).idempotencyKey("job").commitAsync());
        await(newCommit(database, "a").commitAsync());
        assertThat(isUndone(JOB)).isFalse();
        await(database.newCommit().truncateTable(TABLE).commitAsync());
        assertThat(isUndone(JOB)).isTrue();
    }

    @Test
    void idOfRefusedRunReportsUndone() {
        RequestId refusedId = generateId();
        assertThrows(
                VersionConflictException.class,
                () -> await(newCommit(database, "a")
                        .idempotencyKey("job")
                        .requestId(refusedId)
                        .expectVersion(9)
                        .commitAsync()));
        Request.Builder commit = Request.newBuilder().setIdempotencyKey("job");
        commit.setLogPosition(await(sendRequest(commit.clone().setGetOutcome(GetOutcome.getDefaultInstance())))
                .getOutcome()
                .getLogPosition());
        commit.getCommitBuilder()
                .addChangesBuilder()
                .setTable(TABLE)
                .addAddedBlocksBuilder()
                .setUncompressedData(ByteString.copyFromUtf8("a"));
        await(sendRequest(commit));
        truncateAndExpire();
        assertThat(isUndone(RequestIdentity.ofRequestId(refusedId))).isTrue();
    }

    @Test
    void transactionReportsUndoneAfterItsLedgerEntryIsTrimmed() {
        RequestId commitId = generateId();
        environment.runFor(LEDGER_RETENTION.minusSeconds(5));
        Transaction transaction = stageBlock(database, "a");
        await(transaction.newCommit().requestId(commitId).commitAsync());
        truncateAndExpire();
        runSeconds(30);
        advanceAndTrimLog(database);
        assertThat(isUndone(RequestIdentity.ofRequestId(RequestId.parse(transaction.getId()))))
                .isTrue();
    }

    @Test
    void savedIdComparesBlocksWhetherOrNotStaged() {
        for (boolean isFirstStaged : List.of(false, true)) {
            for (String metadata : List.of("", "first")) {
                RequestId id = generateId();
                assertThat(commitBlock(id, isFirstStaged, metadata).replayed()).isFalse();
                assertThat(commitBlock(id, !isFirstStaged, metadata).replayed()).isTrue();
                assertThrows(RequestIdReusedException.class, () -> commitBlock(id, !isFirstStaged, "second"));
            }
        }
    }

    @Test
    void lateCopyOfConflictingCommitDoesNotFailJob() {
        for (boolean rollsBack : List.of(true, false)) {
            Job job = database.newJob(null, null);
            job.setArguments(List.of("load"));
            job.enableConflictRetries();
            Transaction transaction = stageBlock(job.getDatabase(), "a");
            Savepoint savepoint = await(transaction.createSavepointAsync());
            Cancellable fault =
                    messageFaults.addRule(MessageFault.DELAY, () -> Duration.ofSeconds(20), this::isCommitFromWorker);
            CompletableFuture<CommitResult> first =
                    transaction.newCommit().expectVersion(9).commitAsync();
            environment.runFor(Duration.ofMillis(100));
            fault.cancel();
            assertThrows(VersionConflictException.class, () -> await(first));
            if (rollsBack) {
                await(transaction.rollbackToAsync(savepoint));
            }
            await(transaction.stageBlockAsync(TABLE, encodeText("b")));
            await(transaction.createSavepointAsync());
            runSeconds(25);
            assertThat(await(transaction.commitAsync()).addedBlockCount()).isEqualTo(2);
        }
    }

    @Test
    void resumedTransactionKeepsItsIdentity() {
        for (TransactionOptions options : List.of(
                TransactionOptions.DEFAULT.withIdempotencyKey("job"),
                TransactionOptions.DEFAULT.withRequestId(generateId()))) {
            Transaction first = await(database.beginTransactionAsync(options));
            Transaction resumed =
                    await(connectWorker("successor").resumeTransactionAsync(first.getId(), first.getOwner()));
            long version = await(resumed.commitAsync()).version();
            assertThat(await(await(database.beginTransactionAsync(options)).commitAsync())
                            .version())
                    .isEqualTo(version);
        }
    }

    @Test
    void keyedTransactionCannotCommitAsJobWithoutKey() {
        Transaction first = await(database.beginTransactionAsync(TransactionOptions.DEFAULT.withIdempotencyKey("job")));
        Transaction resumed = await(
                database.newJob(null, null).getDatabase().resumeTransactionAsync(first.getId(), first.getOwner()));
        assertThrows(RejectedException.class, () -> await(resumed.commitAsync()));
    }

    @Test
    void failedBatchLeavesSavedIdOnlyToItsTransaction() {
        RequestId id = generateId();
        Transaction transaction = beginAndFailBatch(id);
        assertThat(await(database.getOutcomeAsync(RequestIdentity.ofRequestId(id)))
                        .state())
                .isEqualTo(Outcome.State.NOT_FOUND);
        assertThrows(
                UncertainOutcomeException.class,
                () -> await(newCommit(database, "a").requestId(id).commitAsync()));
        assertThat(await(transaction.commitAsync()).requestId()).isEqualTo(id.toString());
    }

    @Test
    void resolveEndsExemptionOfSavedId() {
        RequestId id = generateId();
        Transaction transaction = beginAndFailBatch(id);
        assertThat(await(database.resolveAsync(RequestIdentity.ofRequestId(id))).state())
                .isEqualTo(Outcome.State.CANCELLED);
        assertThrows(RejectedException.class, () -> await(transaction.commitAsync()));
    }

    @Test
    void replacedOwnerDoesNotCancelSavedId() {
        TransactionOptions options = TransactionOptions.DEFAULT.withRequestId(generateId());
        Transaction first = await(database.beginTransactionAsync(options));
        Transaction resumed = await(database.resumeTransactionAsync(first.getId(), first.getOwner(), options));
        await(first.stageBlockAsync(TABLE, encodeText("a")));
        assertThrows(UncertainOutcomeException.class, () -> await(first.createSavepointAsync()));
        assertThat(await(resumed.commitAsync()).replayed()).isFalse();
    }

    /** The ledger outlives the erasure of a database. */
    @Test
    void recordedOffsetConflictHasNoValues() {
        await(database.newCommit().advanceOffset("cursor", 0, 4915112345678L).commitAsync());
        RequestId id = generateId();
        assertThat(assertThrows(
                        RejectedException.class,
                        () -> await(database.newCommit()
                                .advanceOffset("cursor", 77777, 88888)
                                .requestId(id)
                                .commitAsync())))
                .hasMessageContaining("4915112345678");
        assertThat(await(database.getOutcomeAsync(RequestIdentity.ofRequestId(id)))
                        .explanation())
                .contains("OFFSET_CONFLICT")
                .doesNotContain("4915112345678", "77777");
    }

    @Test
    void resumeWithKeyKeepsSavedId() {
        RequestId id = generateId();
        TransactionOptions keyed = TransactionOptions.DEFAULT.withIdempotencyKey("job");
        Transaction first = await(database.beginTransactionAsync(keyed.withRequestId(id)));
        Transaction resumed = await(database.resumeTransactionAsync(first.getId(), first.getOwner(), keyed));
        assertThat(await(resumed.commitAsync()).requestId()).isEqualTo(id.toString());
    }

    private Transaction beginAndFailBatch(RequestId id) {
        Database target = cluster.newClient(worker, 0)
                .timeout(Duration.ofSeconds(2))
                .build()
                .getDatabase(DATABASE);
        Transaction transaction = await(target.beginTransactionAsync(TransactionOptions.DEFAULT.withRequestId(id)));
        Savepoint savepoint = await(transaction.createSavepointAsync());
        Cancellable fault = dropMessages(message -> message.request().hasStageBatch());
        await(transaction.stageBlockAsync(TABLE, encodeText("lost")));
        assertThrows(RejectedException.class, () -> await(transaction.createSavepointAsync()));
        fault.cancel();
        await(transaction.rollbackToAsync(savepoint));
        return transaction;
    }

    private CommitResult commitBlock(RequestId id, boolean isStaged, String metadata) {
        if (!isStaged) {
            return await(database.newCommit()
                    .addBlock(TABLE, encodeText("a"), encodeText(metadata))
                    .requestId(id)
                    .commitAsync());
        }
        Transaction transaction = await(database.beginTransactionAsync(TransactionOptions.DEFAULT.withRequestId(id)));
        await(transaction.stageBlockAsync(TABLE, encodeText("a"), encodeText(metadata)));
        return await(transaction.commitAsync());
    }

    /** Afterwards, no manifest names the tables of the earlier commits. */
    private void truncateAndExpire() {
        await(database.newCommit().truncateTable(TABLE).commitAsync());
        await(database.expireVersionsAsync(ExpiryRule.keepVersions(1)));
        runSeconds(5);
    }

    private boolean isUndone(RequestIdentity identity) {
        return await(database.getOutcomeAsync(identity)).commit().orElseThrow().undone();
    }
}
