package io.varve.verify.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.varve.client.AlreadyCommittedException;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.NotFoundException;
import io.varve.client.Outcome;
import io.varve.client.RejectedException;
import io.varve.client.RequestIdentity;
import io.varve.client.Savepoint;
import io.varve.client.SupersededException;
import io.varve.client.Transaction;
import io.varve.client.TransactionOptions;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.client.VersionConflictException;
import io.varve.protocol.RequestId;
import io.varve.protocol.runtime.Cancellable;
import io.varve.testkit.MessageFault;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** What lookups, resolves and replays report about jobs that take several requests. */
class JobOutcomeTest extends ScenarioTestBase {
    private static final RequestIdentity JOB = RequestIdentity.ofIdempotencyKey("job");
    private static final TransactionOptions KEYED =
            TransactionOptions.DEFAULT.withIdempotencyKey("job").withLease(Duration.ofHours(1));

    private final Database shortTimeoutDatabase =
            cluster.newClient(worker, 0).timeout(Duration.ofSeconds(2)).build().getDatabase(DATABASE);

    @Test
    void resolveOfRepeatedCommitFindsEarlierAttempt() {
        for (boolean hasCallerIds : List.of(false, true)) {
            Transaction transaction = stageBlock(shortTimeoutDatabase, "a");
            Supplier<CompletableFuture<?>> commit =
                    () -> (hasCallerIds ? transaction.newCommit().requestId(generateId()) : transaction.newCommit())
                            .commitAsync();
            Cancellable fault = dropMessages(this::isCommitResponseToWorker);
            RequestIdentity first = awaitUncertain(commit.get());
            fault.cancel();
            fault = dropMessages(this::isCommitFromWorker);
            RequestIdentity second = awaitUncertain(commit.get());
            fault.cancel();
            long version = await(database.getSnapshotAsync()).getVersion();
            for (RequestIdentity identity :
                    List.of(second, first, RequestIdentity.ofRequestId(requireNonNull(second.requestId())))) {
                assertThat(await(database.resolveAsync(identity)).commit().map(CommitResult::version))
                        .contains(version);
            }
        }
    }

    @Test
    void resolveOfRepeatedCommitStopsDelayedEarlierAttempt() {
        Transaction transaction = stageBlock(shortTimeoutDatabase, "a");
        messageFaults.addRule(MessageFault.DELAY, () -> Duration.ofSeconds(10), this::isCommitFromWorker);
        awaitUncertain(transaction.commitAsync());
        assertThat(resolveState(awaitUncertain(transaction.commitAsync()))).isEqualTo(Outcome.State.CANCELLED);
        runSeconds(15);
        assertThat(readTable()).isEmpty();
    }

    @Test
    void stagingFailureAfterUncertainCommitIsUncertain() {
        Transaction transaction = stageBlock(shortTimeoutDatabase, "a");
        dropMessages(message ->
                isCommitResponseToWorker(message) || message.request().hasStageBatch());
        awaitUncertain(transaction.commitAsync());
        await(transaction.stageBlockAsync(TABLE, encodeText("b")));
        assertThat(resolveState(awaitUncertain(transaction.createSavepointAsync())))
                .isEqualTo(Outcome.State.COMMITTED);
    }

    @Test
    void resolveOfKeyStopsOpenTransactionButNotNewRun() {
        Transaction paused = beginKeyed(database, "a");
        assertThat(resolveState(JOB)).isEqualTo(Outcome.State.CANCELLED);
        assertSuperseded(paused.commitAsync());
        assertSuperseded(paused.commitAsync());
        assertThat(readTable()).isEmpty();
        await(beginKeyed(database, "b").commitAsync());
        assertThat(readTable()).containsExactly("b");
    }

    @Test
    void keyedTransactionCommitsAfterItsOwnFailures() {
        Transaction transaction = beginKeyed(shortTimeoutDatabase, "a");
        failAndRollBackBatch(transaction);
        assertThatThrownBy(() -> await(transaction.newCommit().expectVersion(9).commitAsync()))
                .isInstanceOf(VersionConflictException.class);
        await(transaction.commitAsync());
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void ownFailureDoesNotReplaceAnotherCallersFence() {
        Transaction transaction = beginKeyed(shortTimeoutDatabase, "a");
        resolveState(JOB);
        failAndRollBackBatch(transaction);
        assertSuperseded(transaction.commitAsync());
        assertThat(readTable()).isEmpty();
    }

    @Test
    void transactionIdReportsCommitAndNotBegin() {
        Transaction aborted = stageBlock(database, "a");
        await(aborted.abortAsync());
        assertThat(resolveState(toIdentity(aborted.getId()))).isEqualTo(Outcome.State.CANCELLED);

        Transaction first = stageBlock(database, "b");
        Transaction open = await(database.resumeTransactionAsync(first.getId(), first.getOwner()));
        assertThat(lookUpState(toIdentity(open.getId()))).isEqualTo(Outcome.State.NOT_FOUND);
        assertThat(resolveState(toIdentity(open.getOwner()))).isEqualTo(Outcome.State.CANCELLED);
        assertThatThrownBy(() -> await(open.commitAsync())).isInstanceOf(RejectedException.class);

        Transaction committed = stageBlock(database, "c");
        await(committed.commitAsync());
        assertThat(await(database.resolveAsync(toIdentity(committed.getId())))
                        .commit()
                        .map(CommitResult::version))
                .contains(1L);
    }

    @Test
    void identityOfUncertainRenewalReportsTransaction() {
        Transaction transaction = stageBlock(shortTimeoutDatabase, "a");
        dropMessages(message ->
                message.request().hasRenewTransaction() && message.destination().equals(worker.getAddress()));
        assertThat(resolveState(awaitUncertain(transaction.renewAsync()))).isEqualTo(Outcome.State.CANCELLED);
    }

    @Test
    void lookupReportsResolvedKeyAsCancelledUnlessItNamesNewRequest() {
        assertThat(lookUpState(JOB)).isEqualTo(Outcome.State.NOT_FOUND);
        assertThat(resolveState(JOB)).isEqualTo(Outcome.State.CANCELLED);
        assertThat(lookUpState(JOB)).isEqualTo(Outcome.State.CANCELLED);
        assertThat(lookUpState(new RequestIdentity(generateId(), "job"))).isEqualTo(Outcome.State.NOT_FOUND);
    }

    @Test
    void resolveInMissingDatabaseSaysSoAndFences() {
        VarveClient client = cluster.newClient(worker, 0).build();
        Database missing = client.getDatabase("missing");
        messageFaults.addRule(MessageFault.DELAY, () -> Duration.ofSeconds(5), this::isCommitFromWorker);
        CompletableFuture<?> delayed =
                newCommit(missing, "a").idempotencyKey("job").commitAsync();
        runSeconds(1);
        assertThatThrownBy(() -> await(missing.getOutcomeAsync(JOB))).isInstanceOf(NotFoundException.class);
        assertThatThrownBy(() -> await(missing.resolveAsync(JOB))).isInstanceOf(NotFoundException.class);
        Outcome creation = await(missing.resolveAsync(RequestIdentity.ofRequestId(generateId())));
        assertThat(creation.state()).isEqualTo(Outcome.State.CANCELLED);
        assertThat(creation.refusal()).containsInstanceOf(NotFoundException.class);
        await(client.createDatabaseAsync("missing"));
        assertSuperseded(delayed);
        assertThat(await(missing.getSnapshotAsync()).getVersion()).isZero();
    }

    @Test
    void keyComparesBlockMetadataWhetherOrNotStaged() {
        Function<String, CommitResult> commitDirectly = metadata -> await(database.newCommit()
                .addBlock(TABLE, encodeText("a"), encodeText(metadata))
                .idempotencyKey("job")
                .commitAsync());
        Function<String, CommitResult> commitStaged = metadata -> {
            Transaction transaction = await(database.beginTransactionAsync(KEYED));
            await(transaction.stageBlockAsync(TABLE, encodeText("a"), encodeText(metadata)));
            return await(transaction.commitAsync());
        };
        assertThat(commitDirectly.apply("first").replayed()).isFalse();
        for (Function<String, CommitResult> commit : List.of(commitDirectly, commitStaged)) {
            assertThat(commit.apply("first").replayed()).isTrue();
            assertThatThrownBy(() -> commit.apply("second")).isInstanceOf(AlreadyCommittedException.class);
            assertThatThrownBy(() -> commit.apply("")).isInstanceOf(AlreadyCommittedException.class);
        }
    }

    @Test
    void resolveOfKeyStopsOwnCallThatHasNoLogPosition() {
        Cancellable fault = dropMessages(message -> message.request().hasGetLogPosition());
        CompletableFuture<?> call =
                newCommit(database, "a").idempotencyKey("job").commitAsync();
        assertThat(await(database.resolveAsync(JOB)).state()).isEqualTo(Outcome.State.CANCELLED);
        fault.cancel();
        assertSuperseded(call);
        assertThat(readTable()).isEmpty();
    }

    private void assertSuperseded(CompletableFuture<?> call) {
        assertThrows(SupersededException.class, () -> await(call));
    }

    private Transaction beginKeyed(Database target, String content) {
        Transaction transaction = await(target.beginTransactionAsync(KEYED));
        await(transaction.stageBlockAsync(TABLE, encodeText(content)));
        return transaction;
    }

    private void failAndRollBackBatch(Transaction transaction) {
        Savepoint savepoint = await(transaction.createSavepointAsync());
        Cancellable fault = dropMessages(message -> message.request().hasStageBatch());
        await(transaction.stageBlockAsync(TABLE, encodeText("lost")));
        assertThatThrownBy(() -> await(transaction.createSavepointAsync())).isInstanceOf(RejectedException.class);
        fault.cancel();
        await(transaction.rollbackToAsync(savepoint));
    }

    private RequestIdentity awaitUncertain(CompletableFuture<?> call) {
        return assertThrows(UncertainOutcomeException.class, () -> await(call)).request();
    }

    private Outcome.State resolveState(RequestIdentity identity) {
        return await(database.resolveAsync(identity)).state();
    }

    private Outcome.State lookUpState(RequestIdentity identity) {
        return await(database.getOutcomeAsync(identity)).state();
    }

    private static RequestIdentity toIdentity(String id) {
        return RequestIdentity.ofRequestId(RequestId.parse(id));
    }
}
