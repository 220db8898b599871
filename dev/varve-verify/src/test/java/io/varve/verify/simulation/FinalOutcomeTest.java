package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.varve.client.AlreadyCommittedException;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.InvalidRequestException;
import io.varve.client.Job;
import io.varve.client.Outcome;
import io.varve.client.RequestIdentity;
import io.varve.client.SupersededException;
import io.varve.client.Transaction;
import io.varve.client.TransactionInfo;
import io.varve.client.TransactionOptions;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VersionConflictException;
import io.varve.protocol.RequestId;
import io.varve.protocol.Transport;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.BeginTransaction;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RunStart;
import io.varve.testkit.MessageFault;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Nothing commits after a plain error or the outcome "cancelled", and a call that begins afterwards can. */
class FinalOutcomeTest extends ScenarioTestBase {
    private static final String KEY = "job";
    private static final RequestIdentity JOB = RequestIdentity.ofIdempotencyKey(KEY);
    private static final TransactionOptions KEYED =
            TransactionOptions.DEFAULT.withIdempotencyKey(KEY).withLease(Duration.ofHours(1));

    @Test
    void resolveStopsStepsThatHaveSentNothing() {
        Job job = database.newJob(KEY, null);
        CompletableFuture<String> input = new CompletableFuture<>();
        CompletableFuture<CommitResult> call = job.runStepsAsync(() -> input.thenCompose(
                content -> newCommit(job.getDatabase(), content).commitAsync()));
        assertCancelled(database.resolveAsync(JOB));
        input.complete("a");
        assertSuperseded(call);
    }

    @Test
    void resolveStopsCommitThatWaitsForItsBatch() {
        Transaction transaction = await(database.beginTransactionAsync());
        Cancellable fault = dropMessages(message -> message.request().hasStageBatch());
        await(transaction.stageBlockAsync(TABLE, encodeText("a")));
        CompletableFuture<CommitResult> call =
                transaction.newCommit().idempotencyKey(KEY).commitAsync();
        assertCancelled(database.resolveAsync(JOB));
        fault.cancel();
        assertSuperseded(call);
    }

    @Test
    void resolveStopsCallsOfIsolatedProcess() {
        Cancellable fault = isolateProcess(worker);
        CompletableFuture<CommitResult> call =
                newCommit(database, "a").idempotencyKey(KEY).commitAsync();
        CompletableFuture<CommitResult> transaction =
                database.beginTransactionAsync(KEYED).thenCompose(Transaction::commitAsync);
        assertCancelled(connectWorker("supervisor").resolveAsync(JOB));
        runSeconds(1);
        fault.cancel();
        assertSuperseded(call);
        assertSuperseded(transaction);
    }

    @Test
    void resolveStopsCallOfIsolatedProcessAcrossRestart() {
        Cancellable fault = isolateProcess(worker);
        CompletableFuture<CommitResult> call =
                newCommit(database, "a").idempotencyKey(KEY).commitAsync();
        assertCancelled(connectWorker("supervisor").resolveAsync(JOB));
        restartCluster();
        fault.cancel();
        assertSuperseded(call);
    }

    @Test
    void otherProcessCommitsImmediatelyAfterResolve() {
        Database supervisor = connectWorker("supervisor");
        assertCancelled(supervisor.resolveAsync(JOB));
        await(await(database.beginTransactionAsync(KEYED)).commitAsync());
        assertCancelled(supervisor.resolveAsync(RequestIdentity.ofIdempotencyKey("single")));
        await(newCommit(database, "a").idempotencyKey("single").commitAsync());
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void slowCallCommitsAfterResolveOfItsOwnClient() {
        assertCancelled(database.resolveAsync(JOB));
        messageFaults.addRule(
                MessageFault.DELAY,
                () -> Duration.ofMillis(500),
                message -> message.request().hasGetLogPosition());
        await(newCommit(database, "a").idempotencyKey(KEY).commitAsync());
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void invalidCommitAfterUncertainOneIsUncertain() {
        Transaction transaction = await(database.beginTransactionAsync(KEYED));
        abandonDelayedCommit(transaction.newCommit().addBlock(TABLE, encodeText("a")));
        assertThrows(
                UncertainOutcomeException.class,
                () -> await(transaction.newCommit().message("x".repeat(5000)).commitAsync()));
        assertThat(await(database.getOutcomeAsync(JOB)).state()).isEqualTo(Outcome.State.NOT_FOUND);
        runSeconds(10);
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void replayedRefusalDoesNotCoverLaterUncertainCommit() {
        Transaction transaction = stageBlock(database, "a");
        RequestId id = generateId();
        Supplier<CommitResult> commitStale = () ->
                await(transaction.newCommit().requestId(id).expectVersion(9).commitAsync());
        assertThrows(VersionConflictException.class, commitStale::get);
        abandonDelayedCommit(transaction.newCommit());
        runSeconds(10);
        assertThrows(UncertainOutcomeException.class, commitStale::get);
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void refusalOfAnotherRequestIdDoesNotCoverUncertainCommit() {
        Database job = database.newJob(null, null).getDatabase();
        abandonDelayedCommit(newCommit(job, "a"));
        assertThrows(
                UncertainOutcomeException.class,
                () -> await(
                        job.newCommit().requestId(generateId()).expectVersion(9).commitAsync()));
        runSeconds(10);
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void keyIsNotCancelledWhileItsTransactionCanCommit() {
        Transaction transaction = await(database.beginTransactionAsync(KEYED));
        assertThrows(
                VersionConflictException.class,
                () -> await(transaction.newCommit().expectVersion(9).commitAsync()));
        assertThat(await(database.getOutcomeAsync(JOB)).state()).isEqualTo(Outcome.State.NOT_FOUND);
        await(transaction.abortAsync());
        assertCancelled(database.getOutcomeAsync(JOB));
    }

    @Test
    void resolveAbortsTransactionWithUpperCaseId() {
        RequestId id = generateId();
        String upperCaseId = id.toString().toUpperCase(Locale.ROOT);
        await(sendRequest(Request.newBuilder()
                .setRequestId(upperCaseId)
                .setBeginTransaction(BeginTransaction.getDefaultInstance())));
        assertCancelled(database.resolveAsync(RequestIdentity.ofRequestId(id)));
        for (String spelling : List.of(id.toString(), upperCaseId)) {
            assertThat(await(database.getTransactionAsync(spelling)).state()).isEqualTo(TransactionInfo.State.ABORTED);
        }
    }

    @Test
    void illegalArgumentInRerunReportsCommit() {
        await(newCommit(database, "a").idempotencyKey(KEY).commitAsync());
        assertThat(assertThrows(AlreadyCommittedException.class, () -> runFailingJob(database)))
                .hasCauseInstanceOf(NumberFormatException.class);
    }

    @Test
    void illegalArgumentInRerunStopsDelayedRun() {
        abandonDelayedCommit(newCommit(database, "a").idempotencyKey(KEY));
        assertThrows(NumberFormatException.class, () -> runFailingJob(connectWorker("successor")));
        runSeconds(10);
        assertThat(readTable()).isEmpty();
    }

    @Test
    void commitCannotDropTableOfItsStagedBlocks() {
        await(newCommit(database, "a").commitAsync());
        Transaction transaction = stageBlock(database, "b");
        assertThrows(
                InvalidRequestException.class,
                () -> await(transaction.newCommit().dropTable(TABLE).commitAsync()));
        await(transaction.commitAsync());
        assertThat(readTable()).containsExactly("a", "b");
    }

    @Test
    void commitCannotReplaceResolvedKeyOfItsTransaction() {
        Transaction transaction = await(database.beginTransactionAsync(KEYED));
        assertCancelled(database.resolveAsync(JOB));
        assertThrows(
                IllegalArgumentException.class,
                () -> await(transaction.newCommit().idempotencyKey("other").commitAsync()));
        assertSuperseded(transaction.commitAsync());
    }

    @Test
    void resolveStopsJobWhoseProcessHadStarted() {
        assertCancelled(database.resolveAsync(JOB));
        runSeconds(1);
        assertSuperseded(
                newCommit(database.newJob(KEY, null, Duration.ofSeconds(2)).getDatabase(), "a")
                        .commitAsync());
    }

    @Test
    void pauseOfClusterDoesNotSupersedeLaterRun() {
        assertCancelled(connectWorker("supervisor").resolveAsync(JOB));
        runSeconds(2);
        cluster.getNodes().forEach(node -> node.getEnvironment().pause());
        Job job = database.newJob(KEY, null);
        runSeconds(15);
        cluster.getNodes().forEach(node -> node.getEnvironment().resume());
        runSeconds(1);
        await(newCommit(job.getDatabase(), "a").commitAsync());
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void savedIdStaysUsableAfterRunWithLatePosition() {
        RequestId id = generateId();
        Job job = database.newJob(KEY, id);
        assertCancelled(database.resolveAsync(JOB));
        assertSuperseded(newCommit(job.getDatabase(), "a").commitAsync());
        await(newCommit(database.newJob(KEY, id).getDatabase(), "a").commitAsync());
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void supersededCommitDoesNotHideEarlierAttemptWithoutKey() {
        Transaction transaction = await(database.beginTransactionAsync());
        await(transaction.stageBlockAsync(TABLE, encodeText("a")));
        abandonDelayedCommit(transaction.newCommit());
        runSeconds(6);
        Cancellable fault = dropMessages(this::isCommitFromWorker);
        CompletableFuture<CommitResult> call =
                transaction.newCommit().idempotencyKey(KEY).commitAsync();
        runSeconds(1);
        assertCancelled(connectWorker("supervisor").resolveAsync(JOB));
        fault.cancel();

        assertThat(assertThrows(UncertainOutcomeException.class, () -> await(call))
                        .getCode())
                .isEqualTo(FailureCode.SUPERSEDED);
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void supersededRunOfAnotherJobDoesNotHideCommit() {
        Job other = database.newJob(KEY, null);
        assertCancelled(database.resolveAsync(JOB));
        Job job = database.newJob(null, null);

        assertThrows(
                UncertainOutcomeException.class,
                () -> await(job.runStepsAsync(() -> newCommit(job.getDatabase(), "a")
                        .commitAsync()
                        .thenCompose(
                                unused -> newCommit(other.getDatabase(), "b").commitAsync()))));
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void exemptionOfItsOwnerRevivesNoSupersededCommit() {
        Transaction transaction = await(database.beginTransactionAsync());
        Request.Builder resolve = Request.newBuilder().setIdempotencyKey(KEY).setResolve(Resolve.getDefaultInstance());
        long fencePosition = await(sendRequest(resolve)).getOutcome().getLogPosition();
        Request.Builder commit = Request.newBuilder()
                .setRequestId(generateId().toString())
                .setIdempotencyKey(KEY)
                .setLogPosition(fencePosition)
                .setRunStart(RunStart.getDefaultInstance());
        commit.getCommitBuilder().addChangesBuilder().setTable(TABLE);
        commit.getCommitBuilder()
                .getTransactionBuilder()
                .setId(transaction.getId())
                .setOwner(transaction.getOwner());
        assertThat(await(sendRequest(commit)).getFailure().getCode()).isEqualTo(FailureCode.SUPERSEDED);

        resolve.setLogPosition(fencePosition).getResolveBuilder().setExemptOwner(transaction.getOwner());
        await(sendRequest(resolve));

        assertThat(await(sendRequest(commit)).getFailure().getCode()).isEqualTo(FailureCode.TRANSACTION_FENCED);
    }

    @Test
    void illegalArgumentUnderSavedIdIsUncertain() {
        RequestId id = generateId();
        abandonDelayedCommit(newCommit(database, "a").requestId(id));
        assertThrows(
                UncertainOutcomeException.class,
                () -> await(database.newJob(null, id)
                        .runStepsAsync(() -> CompletableFuture.failedFuture(new IllegalArgumentException()))));
        runSeconds(10);
        assertThat(readTable()).containsExactly("a");
    }

    @Test
    void resolveStopsOwnCallAndOpenTransactionWithoutShardTime() {
        Database target = connectWithoutShardTime();
        Transaction transaction = await(target.beginTransactionAsync(KEYED));
        Cancellable fault = dropMessages(message -> message.request().hasGetLogPosition());
        CompletableFuture<CommitResult> call =
                newCommit(target, "a").idempotencyKey(KEY).commitAsync();
        assertCancelled(target.resolveAsync(JOB));
        fault.cancel();
        assertSuperseded(call);
        assertSuperseded(transaction.commitAsync());
    }

    /** A leader of release 0.3.0 reports only its log position. */
    private Database connectWithoutShardTime() {
        Transport network = cluster.getNetwork().connect(worker);
        Transport transport = new Transport() {
            @Override
            public CompletableFuture<Response> send(String address, Request request, long timeoutNanos) {
                return network.send(address, request, timeoutNanos)
                        .thenApply(response -> response.hasLogStatus()
                                ? response.toBuilder()
                                        .setLogStatus(response.getLogStatus().toBuilder()
                                                .clearShardTimeUs())
                                        .build()
                                : response);
            }

            @Override
            public void close() {
                network.close();
            }
        };
        return cluster.newClient(worker, 0).transport(transport).build().getDatabase(DATABASE);
    }

    private void runFailingJob(Database target) {
        await(target.newJob(KEY, null)
                .runStepsAsync(() -> CompletableFuture.failedFuture(new NumberFormatException())));
    }

    /** Leaves an uncertain attempt of {@code commit}, which reaches the leader 5 s later. */
    private void abandonDelayedCommit(CommitBuilder commit) {
        Cancellable fault =
                messageFaults.addRule(MessageFault.DELAY, () -> Duration.ofSeconds(5), this::isCommitFromWorker);
        CompletableFuture<CommitResult> call = commit.commitAsync();
        environment.runFor(Duration.ofMillis(200));
        call.cancel(true);
        assertThrows(UncertainOutcomeException.class, () -> await(call));
        fault.cancel();
    }

    private void assertCancelled(CompletableFuture<Outcome> lookup) {
        assertThat(await(lookup).state()).isEqualTo(Outcome.State.CANCELLED);
    }

    private void assertSuperseded(CompletableFuture<CommitResult> call) {
        assertThat(assertThrows(SupersededException.class, () -> await(call)).getCode())
                .isEqualTo(FailureCode.SUPERSEDED);
        assertCancelled(database.getOutcomeAsync(JOB));
    }
}
