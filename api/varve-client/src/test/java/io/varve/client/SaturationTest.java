package io.varve.client;

import static io.varve.client.ScriptedCluster.LEADER;
import static io.varve.client.ScriptedCluster.STANDBY;
import static io.varve.client.ScriptedCluster.newFailure;
import static io.varve.client.ScriptedCluster.newReceipt;
import static io.varve.protocol.v1.Request.OperationCase.BEGIN_TRANSACTION;
import static io.varve.protocol.v1.Request.OperationCase.COMMIT;
import static io.varve.protocol.v1.Request.OperationCase.GET_CLUSTER_STATUS;
import static io.varve.protocol.v1.Request.OperationCase.RESOLVE;
import static io.varve.protocol.v1.Request.OperationCase.RESTORE;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.ScriptedCluster.Attempt;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeReport;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The number of times that a client sends blocks over a busy or broken link. All times are virtual. */
class SaturationTest {
    private static final int COMMIT_COUNT = 400;
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final VirtualEnvironment environment = cluster.environment;
    private final Database database =
            cluster.connect(cluster.newClientBuilder()).getDatabase("acme");
    private long linkIdleMillis;

    @Test
    void sendsBlocksOnceWhileLeaderLinkHasBacklog() {
        cluster.script(COMMIT, attempt -> {
            linkIdleMillis = Math.max(linkIdleMillis, cluster.getTimeMillis()) + 50;
            cluster.runAfter(linkIdleMillis - cluster.getTimeMillis(), () -> cluster.reply(attempt, newReceipt(1)));
        });

        environment.await(startCommits());

        assertThat(cluster.getAttempts(COMMIT)).hasSize(COMMIT_COUNT);
    }

    @Test
    void refusalsOfOneDatabaseDoNotDelayItsNeighbor() {
        VarveClient client = cluster.connect(cluster.newClientBuilder());
        cluster.script(
                COMMIT,
                attempt -> cluster.reply(
                        attempt,
                        attempt.request().getDatabase().equals("flood")
                                ? Failures.newOverloadResponse("Flood")
                                : newReceipt(1)));
        IntStream.range(0, COMMIT_COUNT)
                .forEach(index -> client.getDatabase("flood").newCommit().commitAsync());
        environment.runFor(Duration.ofSeconds(1));

        CompletableFuture<?> commit = client.getDatabase("neighbor").newCommit().commitAsync();
        environment.runFor(Duration.ofMillis(2));

        assertThat(commit).isCompleted();
    }

    @Test
    void twoShedDatabasesDoNotDelayAThird() {
        VarveClient client = cluster.connect(cluster.newClientBuilder());
        cluster.script(
                COMMIT,
                attempt -> cluster.reply(
                        attempt,
                        attempt.request().getDatabase().startsWith("busy")
                                ? Failures.newOverloadResponse("Over quota")
                                : newReceipt(1)));
        IntStream.range(0, COMMIT_COUNT)
                .forEach(index ->
                        client.getDatabase("busy" + index % 2).newCommit().commitAsync());
        environment.runFor(Duration.ofSeconds(1));

        CompletableFuture<?> commit = client.getDatabase("neighbor").newCommit().commitAsync();
        environment.runFor(Duration.ofMillis(2));

        assertThat(commit).isCompleted();
    }

    @Test
    void failingDatabaseDoesNotTakeTheWholeRetryBudget() {
        VarveClient client = cluster.connect(cluster.newClientBuilder());
        cluster.script(
                COMMIT,
                attempt -> cluster.reply(
                        attempt,
                        attempt.request().getDatabase().equals("neighbor")
                                        && attempt.address().equals(STANDBY)
                                ? newReceipt(1)
                                : newFailure(FailureCode.NOT_LEADER)));
        IntStream.range(0, 2000)
                .forEach(index -> client.getDatabase("failing").newCommit().commitAsync());
        environment.runFor(Duration.ofSeconds(1));

        CompletableFuture<?> commit = client.getDatabase("neighbor").newCommit().commitAsync();
        environment.runFor(Duration.ofMillis(1100));

        assertThat(commit).isCompleted();
    }

    @Test
    void throttledCallWithKeyWaitsForItsWholeTimeout() {
        Database throttled = cluster.connect(cluster.newClientBuilder().timeout(Duration.ofSeconds(8)))
                .getDatabase("acme");
        cluster.script(COMMIT, attempt -> cluster.runAfter(100, () -> cluster.reply(attempt, newReceipt(1))));
        for (int index = 0; index < 100; index++) {
            environment.await(throttled.newCommit().commitAsync());
        }
        cluster.respond(COMMIT, Failures.newOverloadResponse("Flood"));

        CompletableFuture<?> commit =
                throttled.newCommit().idempotencyKey("job").commitAsync();
        environment.runFor(Duration.ofMillis(7900));
        assertThat(commit).isNotDone();
        environment.runFor(Duration.ofMillis(200));
        assertThat(commit).isCompletedExceptionally();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shedRestoreWithIdentityIsResentUntilItsTimeout(boolean hasKey) {
        cluster.respond(RESTORE, Failures.newOverloadResponse("Overloaded"));
        RestoreBuilder restore = hasKey
                ? database.newRestore(1).idempotencyKey("job")
                : database.newRestore(1)
                        .requestId(RequestId.generate(environment.currentTimeMillis(), environment.getRandom()));

        assertSucceedsIfOverloadEndsBeforeTimeout(restore.commitAsync(), RESTORE);
    }

    @Test
    void shedComparisonWithExistingCommitIsResentUntilItsTimeout() {
        cluster.respond(COMMIT, newFailure(FailureCode.VERSION_CONFLICT), Failures.newOverloadResponse("Overloaded"));
        cluster.respond(
                RESOLVE,
                Response.newBuilder()
                        .setOutcome(OutcomeReport.newBuilder().setResponse(newReceipt(1)))
                        .build());

        assertSucceedsIfOverloadEndsBeforeTimeout(
                database.newCommit().idempotencyKey("job").commitAsync(), COMMIT);
    }

    @Test
    void shedCommitAfterUncertainAttemptIsResentUntilItsTimeout() {
        cluster.script(BEGIN_TRANSACTION, attempt -> {
            Response.Builder response = Response.newBuilder();
            response.getTransactionBuilder()
                    .setId(attempt.request().getRequestId())
                    .setOwner(attempt.request().getRequestId())
                    .setLeaseMs(3_600_000);
            cluster.reply(attempt, response.build());
        });
        Transaction transaction = environment.await(database.beginTransactionAsync());
        assertThat(cluster.awaitFailure(transaction.commitAsync())).isInstanceOf(UncertainOutcomeException.class);
        cluster.respond(COMMIT, Failures.newOverloadResponse("Overloaded"));

        assertSucceedsIfOverloadEndsBeforeTimeout(transaction.commitAsync(), COMMIT);
    }

    @Test
    void limitRecoversWithinFewRoundTripsOfLastRefusal() {
        cluster.respond(COMMIT, Failures.newOverloadResponse("Overloaded"));
        CompletableFuture<?> commits = startCommits();
        environment.runFor(Duration.ofMillis(200));

        cluster.script(COMMIT, attempt -> cluster.runAfter(50, () -> cluster.reply(attempt, newReceipt(1))));
        environment.runFor(Duration.ofMillis(1500));

        assertThat(commits).isCompleted();
    }

    @Test
    void keepsBlocksOnLeaderThatIsUnresponsiveForTwoRetransmissionTimeouts() {
        cluster.unresponsiveNodes.add(LEADER);
        CompletableFuture<?> earlyCommits = startCommits();
        environment.runFor(Duration.ofMillis(300));
        CompletableFuture<?> lateCommits = startCommits();
        environment.runFor(Duration.ofMillis(320));

        cluster.getAttempts(COMMIT).forEach(attempt -> cluster.reply(attempt, newReceipt(1)));
        environment.await(CompletableFuture.allOf(earlyCommits, lateCommits));

        assertThat(cluster.getAttempts(COMMIT))
                .extracting(Attempt::address)
                .hasSize(2 * COMMIT_COUNT)
                .containsOnly(LEADER);
    }

    @Test
    void resendsAllBlocksAsSoonAsUnresponsiveLeaderIsReplaced() {
        cluster.unresponsiveNodes.add(LEADER);
        cluster.script(COMMIT, attempt -> {
            if (cluster.isLeader(attempt.address())) {
                cluster.reply(attempt, newReceipt(1));
            }
        });
        cluster.runAfter(550, cluster::promoteStandby);

        environment.await(startCommits());

        assertThat(cluster.getTimeMillis()).isLessThan(600);
        assertThat(cluster.getAttempts(COMMIT)).hasSize(2 * COMMIT_COUNT);
        assertThat(cluster.cancelledCalls).hasSize(COMMIT_COUNT);
    }

    @Test
    void drainsBacklogThroughStandbyIfOnlyLinkToLeaderIsBroken() {
        cluster.unresponsiveNodes.add(LEADER);
        cluster.script(COMMIT, attempt -> cluster.runAfter(45, () -> cluster.reply(attempt, newReceipt(1))));

        environment.await(startCommits());

        assertThat(cluster.getTimeMillis()).isLessThan(1000);
        assertThat(cluster.getAttempts(COMMIT)).extracting(Attempt::address).containsOnly(LEADER, STANDBY);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void limitsResentBlocksDuringOutageAndRecoversAfterIt(boolean areAttemptsRefused) {
        if (areAttemptsRefused) {
            cluster.respond(COMMIT, newFailure(FailureCode.NOT_LEADER));
        }
        CompletableFuture<?> commits = startCommits();
        environment.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getAttempts(COMMIT).size()).isLessThanOrEqualTo(COMMIT_COUNT * 11 / 10);

        cluster.respond(COMMIT, newReceipt(1));
        cluster.attempts.clear();
        environment.runFor(Duration.ofMillis(700));

        assertThat(cluster.getAttempts(COMMIT).size()).isGreaterThan(COMMIT_COUNT * 9 / 10);
        environment.await(commits);
    }

    @Test
    void probesAskOnlyForShardsWithPendingRequests() {
        cluster.script(COMMIT, attempt -> cluster.runAfter(1000, () -> cluster.reply(attempt, newReceipt(1))));
        cluster.attempts.clear();

        environment.await(database.newCommit().commitAsync());

        assertThat(cluster.getAttempts(GET_CLUSTER_STATUS))
                .extracting(
                        attempt -> attempt.request().toBuilder().clearReceiver().build())
                .containsOnly(Requests.newProbe(List.of(0)));
    }

    private CompletableFuture<List<CommitResult>> startCommits() {
        byte[] content = new byte[64 << 10];
        environment.getRandom().nextBytes(content);
        return Futures.collectResults(IntStream.range(0, COMMIT_COUNT)
                .mapToObj(index ->
                        database.newCommit().addBlock("events", content).commitAsync())
                .toList());
    }

    private void assertSucceedsIfOverloadEndsBeforeTimeout(
            CompletableFuture<CommitResult> call, Request.OperationCase operation) {
        environment.runFor(DEFAULT_TIMEOUT.minusSeconds(2));
        cluster.respond(operation, newReceipt(1));

        assertThat(environment.await(call).version()).isOne();
    }
}
