package io.varve.client;

import static io.varve.client.ScriptedCluster.LEADER;
import static io.varve.client.ScriptedCluster.markReplayed;
import static io.varve.client.ScriptedCluster.newFailure;
import static io.varve.client.ScriptedCluster.newLogStatus;
import static io.varve.client.ScriptedCluster.newReceipt;
import static io.varve.protocol.v1.Request.OperationCase.COMMIT;
import static io.varve.protocol.v1.Request.OperationCase.GET_LOG_POSITION;
import static io.varve.protocol.v1.Request.OperationCase.GET_OUTCOME;
import static io.varve.protocol.v1.Request.OperationCase.RESOLVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.ScriptedCluster.Attempt;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeReport;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule R11, through the public API. */
class OutcomeTest {
    private static final Response FENCING_CONFLICT =
            Failures.newResponse(Failures.newFailure(FailureCode.VERSION_CONFLICT, "Stale version")
                    .setCurrentVersion(9)
                    .setLogPosition(18));

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final VarveClient client = cluster.connect(cluster.newClientBuilder());
    private final Database database = client.getDatabase("acme");
    private final CommitBuilder commit = database.newCommit().addBlock("events", new byte[10]);

    @Test
    void resendsIdenticalRequestAfterLostReply() {
        cluster.respond(GET_LOG_POSITION, newLogStatus(3), newLogStatus(4));
        cluster.respond(
                COMMIT,
                newFailure(FailureCode.CONNECTION_LOST),
                newFailure(FailureCode.LEADERSHIP_LOST),
                markReplayed(newReceipt(5)));

        CommitResult result =
                cluster.environment.await(commit.idempotencyKey("job").commitAsync());

        assertThat(result.version()).isEqualTo(5);
        assertThat(result.replayed()).isTrue();
        Request first = cluster.getAttempts(COMMIT).get(0).request();
        assertThat(first.getLogPosition()).isEqualTo(3);
        assertThat(cluster.getAttempts(COMMIT)).extracting(Attempt::request).containsExactly(first, first, first);
        assertThat(client.getCounters()).isEqualTo(new ClientCounters(2, 2, 1, 0));
    }

    @Test
    void rejectsRecordedRefusalAfterUncertainAttempt() {
        cluster.respond(COMMIT, newFailure(FailureCode.CONNECTION_LOST), FENCING_CONFLICT);

        assertThat(cluster.awaitFailure(commit.commitAsync()))
                .isInstanceOfSatisfying(
                        VersionConflictException.class,
                        e -> assertThat(e.getCurrentVersion()).isEqualTo(9));
    }

    @ParameterizedTest
    @EnumSource(
            names = {"NOT_LEADER", "OVERLOADED", "UNREACHABLE", "STORE_UNAVAILABLE", "UNAUTHENTICATED", "CORRUPT_DATA"})
    void rejectsNonAdmissionOnlyWithoutDoubt(FailureCode code) {
        cluster.respond(COMMIT, newFailure(code));
        assertThat(cluster.awaitFailure(commit.commitAsync()))
                .isInstanceOfSatisfying(
                        RejectedException.class, e -> assertThat(e.getCode()).isEqualTo(code));
        assertUncertain(database.newCommit().requestId(RequestId.generate()).commitAsync());
        assertUncertain(database.newCommit().idempotencyKey("job").commitAsync());

        cluster.respond(COMMIT, newFailure(FailureCode.CONNECTION_LOST), newFailure(code));
        assertUncertain(database.newCommit().commitAsync());
        assertThat(client.getCounters().uncertainCount()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resolvesIdentityOfCommitThatWasOnlyShed(boolean hasKey) {
        RequestId savedId = RequestId.generate();
        cluster.respond(COMMIT, Failures.newOverloadResponse("Over quota"));
        cluster.respond(RESOLVE, newOutcome(OutcomeReport.State.CANCELLED, Response.getDefaultInstance()));

        Throwable error = cluster.awaitFailure((hasKey ? commit.idempotencyKey("job") : commit)
                .requestId(savedId)
                .commitAsync());

        assertThat(error).isInstanceOf(UnavailableException.class).hasMessageContaining("Over quota");
        assertThat(cluster.getTimeMillis()).isBetween(52_000L, 53_000L);
        Request resolve = cluster.getAttempts(RESOLVE).get(0).request();
        assertThat(resolve.getIdempotencyKey()).isEqualTo(hasKey ? "job" : "");
        assertThat(resolve.getRequestId().equals(savedId.toString())).isEqualTo(!hasKey);
    }

    @Test
    void shedCommitReturnsTheCommitOfAnEarlierRun() {
        cluster.respond(COMMIT, Failures.newOverloadResponse("Over quota"));
        cluster.script(RESOLVE, attempt -> {
            cluster.reply(attempt, newOutcome(OutcomeReport.State.COMMITTED, newReceipt(7)));
            cluster.respond(COMMIT, Failures.newOverloadResponse("Over quota"), markReplayed(newReceipt(7)));
        });

        assertThat(cluster.environment
                        .await(commit.idempotencyKey("job").commitAsync())
                        .version())
                .isEqualTo(7);
    }

    @Test
    void keyedCommitBeyondMemoryLimitIsResolved() {
        cluster.respond(RESOLVE, newOutcome(OutcomeReport.State.CANCELLED, Response.getDefaultInstance()));

        assertThat(cluster.awaitFailure(commitBeyondMemoryLimit()))
                .isInstanceOf(UnavailableException.class)
                .hasMessageContaining("maxPendingBytes");
        assertThat(cluster.getAttempts(RESOLVE)).hasSize(1);
    }

    @Test
    void keyedCommitBeyondMemoryLimitReportsTheCommitOfAnEarlierRun() {
        cluster.respond(RESOLVE, newOutcome(OutcomeReport.State.COMMITTED, newReceipt(7)));

        assertThat(cluster.awaitFailure(commitBeyondMemoryLimit()))
                .isInstanceOfSatisfying(
                        AlreadyCommittedException.class,
                        error -> assertThat(error.getExistingCommit().version()).isEqualTo(7));
        assertThat(cluster.getAttempts(COMMIT))
                .allMatch(attempt -> attempt.request().getIdempotencyKey().isEmpty());
    }

    private CompletableFuture<CommitResult> commitBeyondMemoryLimit() {
        Database limited =
                cluster.connect(cluster.newClientBuilder().maxPendingBytes(1)).getDatabase("acme");
        limited.newCommit().commitAsync();
        return limited.newCommit()
                .addBlock("events", new byte[10])
                .idempotencyKey("job")
                .commitAsync();
    }

    @Test
    void resolvesManyShedCommitsAFewAtATime() {
        cluster.respond(COMMIT, Failures.newOverloadResponse("Over quota"));
        List<CompletableFuture<CommitResult>> commits = IntStream.range(0, 2000)
                .mapToObj(index ->
                        database.newCommit().idempotencyKey("job" + index).commitAsync())
                .toList();
        cluster.environment.runFor(Duration.ofSeconds(53));
        assertThat(cluster.getAttempts(RESOLVE)).hasSize(128);

        cluster.respond(RESOLVE, newOutcome(OutcomeReport.State.CANCELLED, Response.getDefaultInstance()));

        assertThat(commits).allMatch(result -> cluster.awaitFailure(result) instanceof UnavailableException);
    }

    @Test
    void treatsUnansweredAttemptAsUncertain() {
        cluster.unresponsiveNodes.add(LEADER);
        cluster.respond(COMMIT, newFailure(FailureCode.PERMISSION_DENIED));

        assertUncertain(commit.commitAsync());
    }

    @Test
    void reportsIdAndKeyAfterTimeout() {
        UncertainOutcomeException error =
                assertUncertain(commit.idempotencyKey("job").commitAsync());

        String sentId = cluster.getAttempts(COMMIT).get(0).request().getRequestId();
        assertThat(error.request()).isEqualTo(new RequestIdentity(RequestId.parse(sentId), "job"));
        assertThat(error).hasMessageContainingAll(sentId, "job", "acme");
        assertThat(cluster.getTimeMillis()).isBetween(60_000L, 60_100L);
    }

    @ParameterizedTest
    @EnumSource(names = {"LEDGER_EXPIRED", "REQUEST_ID_IN_USE"})
    void stopsAtFinalUncertainty(FailureCode code) {
        cluster.respond(COMMIT, newFailure(code), newReceipt(1));

        assertThat(assertUncertain(commit.idempotencyKey("job").commitAsync()).getCode())
                .isEqualTo(code);
        assertThat(cluster.getAttempts(COMMIT)).hasSize(1);
    }

    @Test
    void treatsUnrecognizedResponsesAndTransportExceptionsAsUncertain() {
        cluster.respond(
                COMMIT,
                Failures.newResponse(Failure.newBuilder().setCodeValue(900).setOutcomeClassValue(9)));
        assertUncertain(commit.commitAsync());
        cluster.respond(COMMIT, Response.getDefaultInstance());
        assertUncertain(database.newCommit().commitAsync());
        cluster.script(COMMIT, attempt -> {
            throw new IllegalStateException("Transport defect");
        });
        assertThat(assertUncertain(database.newCommit().commitAsync())).hasMessageContaining("Transport defect");
    }

    @Test
    void skipsResolveIfRefusalFencedKey() {
        cluster.respond(COMMIT, FENCING_CONFLICT);

        assertThat(cluster.awaitFailure(commit.idempotencyKey("job").commitAsync()))
                .isInstanceOf(VersionConflictException.class);
        assertThat(cluster.getAttempts(RESOLVE)).isEmpty();
    }

    @Test
    void resolvesKeyIfFenceMayPrecedeCall() {
        cluster.respond(COMMIT, markReplayed(FENCING_CONFLICT));
        cluster.respond(RESOLVE, newOutcome(OutcomeReport.State.CANCELLED, Response.getDefaultInstance()));

        Throwable error = cluster.awaitFailure(
                commit.idempotencyKey("job").requestId(RequestId.generate()).commitAsync());

        assertThat(error).isInstanceOf(VersionConflictException.class);
        assertThat(cluster.getAttempts(RESOLVE))
                .extracting(attempt -> attempt.request().getIdempotencyKey())
                .containsExactly("job");
    }

    @Test
    void returnsCommitThatResolveFindsAfterUnfencedRefusal() {
        cluster.respond(COMMIT, newFailure(FailureCode.REQUEST_CANCELLED), markReplayed(newReceipt(7)));
        cluster.respond(RESOLVE, newOutcome(OutcomeReport.State.COMMITTED, newReceipt(7)));

        assertThat(cluster.environment
                        .await(commit.idempotencyKey("job").commitAsync())
                        .version())
                .isEqualTo(7);
    }

    @Test
    void rejectsInvalidRequestWithoutSendingIt() {
        Throwable error = cluster.awaitFailure(commit.message("x".repeat(5000)).commitAsync());

        assertThat(error).isInstanceOf(InvalidRequestException.class).hasMessageContainingAll("5000", "4096");
        assertThat(cluster.awaitFailure(
                        client.getDatabase("").newCommit().idempotencyKey("job").commitAsync()))
                .isInstanceOf(InvalidRequestException.class);
        assertThat(cluster.attempts).allMatch(attempt -> attempt.request().hasGetClusterStatus());
    }

    @Test
    void resolvesKeyOfInvalidRequest() {
        Supplier<CompletableFuture<CommitResult>> invalidCommit = () ->
                database.newCommit().expectVersion(-1).idempotencyKey("job").commitAsync();
        cluster.respond(
                RESOLVE,
                newOutcome(OutcomeReport.State.CANCELLED, Response.getDefaultInstance()),
                newOutcome(OutcomeReport.State.COMMITTED, newReceipt(7)),
                newFailure(FailureCode.NOT_LEADER));

        assertThat(cluster.awaitFailure(invalidCommit.get())).isInstanceOf(InvalidRequestException.class);
        assertThat(cluster.awaitFailure(invalidCommit.get()))
                .isInstanceOfSatisfying(
                        AlreadyCommittedException.class,
                        e -> assertThat(e.getExistingCommit().version()).isEqualTo(7));
        assertUncertain(invalidCommit.get());
    }

    @Test
    void reportsReusedIdentities() {
        cluster.respond(COMMIT, newFailure(FailureCode.ALREADY_COMMITTED), newFailure(FailureCode.REQUEST_ID_REUSED));

        assertThat(cluster.awaitFailure(commit.idempotencyKey("job").commitAsync()))
                .isInstanceOf(AlreadyCommittedException.class);
        assertThat(cluster.awaitFailure(
                        database.newCommit().requestId(RequestId.generate()).commitAsync()))
                .isInstanceOf(RequestIdReusedException.class);
    }

    @Test
    void reportsUncertainIfLookupCannotDecide() {
        RequestIdentity request = RequestIdentity.ofRequestId(RequestId.generate());
        cluster.respond(GET_OUTCOME, newFailure(FailureCode.LEDGER_EXPIRED));
        cluster.respond(RESOLVE, newFailure(FailureCode.UNREACHABLE));

        assertThat(assertUncertain(database.getOutcomeAsync(request)).request()).isEqualTo(request);
        assertThat(assertUncertain(database.resolveAsync(request)).request()).isEqualTo(request);
    }

    @Test
    void closeMakesSentCallUncertainAndRejectsNewCall() {
        CompletableFuture<CommitResult> sent = commit.commitAsync();
        client.close();

        assertUncertain(sent);
        assertThat(cluster.awaitFailure(database.newCommit().commitAsync()))
                .isInstanceOf(RejectedException.class)
                .hasMessageContaining("closed");
        assertUncertain(database.newCommit().idempotencyKey("job").commitAsync());
        assertThat(cluster.getAttempts(COMMIT)).hasSize(1);
    }

    @Test
    void cancelReportsUncertainAndStopsSending() {
        CompletableFuture<CommitResult> sent = commit.commitAsync();
        CompletableFuture<CommitResult> awaitingPosition =
                database.newCommit().idempotencyKey("job").commitAsync();

        assertThat(sent.cancel(true)).isFalse();
        assertThat(awaitingPosition.cancel(true)).isFalse();

        assertUncertain(sent);
        assertUncertain(awaitingPosition);
        cluster.environment.runFor(Duration.ofSeconds(30));
        assertThat(cluster.getAttempts(COMMIT)).hasSize(1);
    }

    @Test
    void interruptReportsUncertainAndKeepsFlag() {
        Thread.currentThread().interrupt();
        try {
            assertThatThrownBy(commit::commit).isInstanceOf(UncertainOutcomeException.class);
        } finally {
            assertThat(Thread.interrupted()).isTrue();
        }
    }

    @Test
    void sharesOnlyLogPositionRequestsThatStartAfterCall() {
        cluster.respond(GET_LOG_POSITION, newLogStatus(3), newLogStatus(4), newLogStatus(5));
        List.of("a", "b", "c")
                .forEach(key -> database.newCommit().idempotencyKey(key).commitAsync());
        cluster.environment.runFor(Duration.ofMillis(20));

        assertThat(cluster.getAttempts(COMMIT))
                .extracting(attempt -> attempt.request().getLogPosition())
                .containsExactly(3L, 4L, 4L);
    }

    @Test
    void timesOutWhileQueuedForLogPosition() {
        cluster.script(GET_LOG_POSITION, unanswered -> {});
        commit.idempotencyKey("first").commitAsync();
        cluster.environment.runFor(Duration.ofSeconds(5));

        assertUncertain(database.newCommit().idempotencyKey("second").commitAsync());
        assertThat(cluster.getTimeMillis()).isBetween(65_000L, 65_100L);
    }

    @Test
    void resolveStopsCallsThatStillWaitForTheirLogPosition() {
        List<Attempt> delayedReads = new ArrayList<>();
        cluster.script(GET_LOG_POSITION, delayedReads::add);
        cluster.script(Request.OperationCase.GET_OUTCOME, delayedReads::add);
        cluster.respond(COMMIT, newReceipt(5));
        Response cancelled = Response.newBuilder()
                .setOutcome(OutcomeReport.newBuilder()
                        .setState(OutcomeReport.State.CANCELLED)
                        .setLogPosition(18))
                .build();
        cluster.respond(RESOLVE, cancelled);
        CompletableFuture<CommitResult> call = commit.idempotencyKey("job").commitAsync();
        CompletableFuture<Transaction> run =
                database.beginTransactionAsync(TransactionOptions.DEFAULT.withIdempotencyKey("job"));
        CompletableFuture<CommitResult> otherCall =
                database.newCommit().idempotencyKey("other").commitAsync();

        cluster.environment.await(database.resolveAsync(RequestIdentity.ofIdempotencyKey("job")));
        cluster.respond(GET_LOG_POSITION, newLogStatus(18));
        delayedReads.forEach(
                read -> cluster.reply(read, read.request().hasGetOutcome() ? cancelled : newLogStatus(18)));

        assertThat(cluster.awaitFailure(call)).isInstanceOf(SupersededException.class);
        assertThat(cluster.awaitFailure(run)).isInstanceOf(SupersededException.class);
        assertThat(cluster.getAttempts(RESOLVE)).hasSize(1);
        assertThat(cluster.getAttempts(Request.OperationCase.BEGIN_TRANSACTION)).isEmpty();
        assertThat(cluster.environment.await(otherCall).version()).isEqualTo(5);
        assertThat(cluster.getAttempts(COMMIT)).hasSize(1);
    }

    private UncertainOutcomeException assertUncertain(CompletableFuture<?> future) {
        Throwable error = cluster.awaitFailure(future);
        assertThat(error).isInstanceOf(UncertainOutcomeException.class);
        return (UncertainOutcomeException) error;
    }

    private static Response newOutcome(OutcomeReport.State state, Response recorded) {
        return Response.newBuilder()
                .setOutcome(OutcomeReport.newBuilder().setState(state).setResponse(recorded))
                .build();
    }
}
