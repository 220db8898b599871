package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import io.varve.client.CommitResult;
import io.varve.client.ExpiryRule;
import io.varve.client.Job;
import io.varve.client.RequestIdReusedException;
import io.varve.client.RequestIdentity;
import io.varve.client.Savepoint;
import io.varve.client.Transaction;
import io.varve.client.TransactionOptions;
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
            RequestId id = generateId();
            assertThat(commitBlock(id, isFirstStaged, "first").replayed()).isFalse();
            assertThat(commitBlock(id, !isFirstStaged, "first").replayed()).isTrue();
            assertThrows(RequestIdReusedException.class, () -> commitBlock(id, !isFirstStaged, "second"));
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
