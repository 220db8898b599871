package io.varve.client;

import static io.varve.client.ScriptedCluster.newFailure;
import static io.varve.client.ScriptedCluster.newLogStatus;
import static io.varve.client.ScriptedCluster.newReceipt;
import static io.varve.protocol.v1.Request.OperationCase.COMMIT;
import static io.varve.protocol.v1.Request.OperationCase.GET_LOG_POSITION;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.Failures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** When a large commit asks for a credit, and what the answers to that prove (R11). All times are virtual. */
class CreditTest {
    private static final Response SHED = Failures.newOverloadResponse("Overloaded");

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Database database =
            cluster.connect(cluster.newClientBuilder()).getDatabase("acme");

    @Test
    void shedCommitIsResentOnlyWithCredit() {
        cluster.respond(COMMIT, SHED, newReceipt(1));
        cluster.respond(GET_LOG_POSITION, SHED, SHED, newLogStatus(0));

        assertThat(cluster.environment.await(startCommit()).version()).isEqualTo(1);

        assertThat(cluster.getAttempts(COMMIT)).hasSize(2);
        assertThat(cluster.getAttempts(GET_LOG_POSITION))
                .hasSize(3)
                .allMatch(attempt -> attempt.request()
                        .getGetLogPosition()
                        .getCredit()
                        .getRequestId()
                        .equals(cluster.getAttempts(COMMIT).get(0).request().getRequestId()));
    }

    @Test
    void firstAttemptAsksOnlyWhileTheNodeRequiresIt() {
        cluster.respond(
                COMMIT, newReceipt(1).toBuilder().setRequiresCredit(true).build(), newReceipt(2));
        cluster.respond(GET_LOG_POSITION, newLogStatus(0));

        for (int count = 0; count < 2; count++) {
            cluster.environment.await(startCommit());
        }
        assertThat(cluster.getAttempts(GET_LOG_POSITION)).hasSize(1);

        cluster.environment.runFor(Duration.ofSeconds(6));
        cluster.environment.await(startCommit());
        assertThat(cluster.getAttempts(GET_LOG_POSITION)).hasSize(1);
    }

    @Test
    void lostCreditRequestsLeaveTheOutcomeCertain() {
        cluster.respond(COMMIT, SHED);
        cluster.respond(GET_LOG_POSITION, newFailure(FailureCode.CONNECTION_LOST));

        assertThat(cluster.awaitFailure(startCommit())).isInstanceOf(UnavailableException.class);
        assertThat(cluster.getAttempts(COMMIT)).hasSize(1);
    }

    @Test
    void refusedCreditsDoNotDisproveAnEarlierAttempt() {
        cluster.respond(COMMIT, newFailure(FailureCode.CONNECTION_LOST));
        cluster.respond(GET_LOG_POSITION, SHED);

        assertThat(cluster.awaitFailure(startCommit())).isInstanceOf(UncertainOutcomeException.class);
    }

    @Test
    void onlyTheAnswerToTheCommitEndsTheCall() {
        cluster.respond(COMMIT, newFailure(FailureCode.CONNECTION_LOST), newReceipt(1));
        cluster.respond(GET_LOG_POSITION, newFailure(FailureCode.INVALID_ARGUMENT));

        assertThat(cluster.environment.await(startCommit()).version()).isEqualTo(1);
    }

    private CompletableFuture<CommitResult> startCommit() {
        byte[] block = new byte[32 << 10];
        cluster.environment.getRandom().nextBytes(block);
        return database.newCommit().addBlock("events", block).commitAsync();
    }
}
