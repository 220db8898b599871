package io.varve.engine.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeReport;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TransactionDescriptor.State;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Priority requests and leases while a new leader cannot write its revision record (S16). */
class RevisionGateTest {
    private final ShardFixture fixture = new ShardFixture(1, EngineOptions.DEFAULT);
    private final ShardFixture.TestNode leader;
    private final TestTransaction transaction;

    RevisionGateTest() {
        ShardFixture.TestNode predecessor = fixture.startLeaderWithDatabase();
        transaction = new TestTransaction(fixture, predecessor);
        fixture.environment.await(predecessor.shard.stepDown());
        // Before it trims its stream, the predecessor would record the new root too.
        predecessor.connection.holdRequests("put revisions/.*");
        leader = fixture.startNode();
        leader.connection.holdRequests("put revisions/.*");
        fixture.environment.await(leader.startTakeover());
    }

    @Test
    void resolveAndAbortWaitForTheRecordWithoutDelayingRenewals() {
        CompletableFuture<Response> resolve =
                leader.shard.executeAsLeader(newResolve().build());
        CompletableFuture<Response> abort =
                leader.shard.executeAsLeader(transaction.newAbort().build());
        fixture.environment.runFor(Duration.ofSeconds(8));

        assertThat(leader.execute(transaction.newRenewal()).getTransaction().getState())
                .isEqualTo(State.OPEN);
        assertThat(resolve).isNotDone();
        leader.connection.releaseRequests();
        assertThat(fixture.environment.await(resolve).getOutcome().getState()).isEqualTo(OutcomeReport.State.CANCELLED);
        assertThat(fixture.environment.await(abort).getTransaction().getState()).isEqualTo(State.ABORTED);
    }

    @Test
    void waitingResolveEndsAtItsTimeout() {
        CompletableFuture<Response> resolve =
                leader.shard.executeAsLeader(newResolve().setTimeoutMs(3000).build());
        fixture.environment.runFor(Duration.ofMillis(3500));

        assertThat(resolve).isDone();
        assertThat(resolve.join().getFailure().getMessage()).contains("timeout_ms");
    }

    @Test
    void waitingResolveEndsWithTheEpoch() {
        CompletableFuture<Response> resolve =
                leader.shard.executeAsLeader(newResolve().build());
        fixture.environment.runFor(Duration.ofSeconds(2));
        fixture.startLeader();
        leader.execute(transaction.newRenewal());
        fixture.environment.runFor(Duration.ofSeconds(1));

        assertThat(resolve).isDone();
        assertThat(resolve.join().getFailure().getCode()).isEqualTo(FailureCode.OVERLOADED);
    }

    @Test
    void leaseTimeStopsWhileBatchesAreShed() {
        for (int second = 0; second < 30; second++) {
            assertThat(leader.execute(transaction.newStage(0, "a")).getFailure().getCode())
                    .isEqualTo(FailureCode.OVERLOADED);
            fixture.environment.runFor(Duration.ofSeconds(1));
        }
        leader.connection.releaseRequests();
        fixture.environment.runFor(Duration.ofSeconds(5));
        assertThat(transaction.readState(fixture.startNode())).isEqualTo(State.OPEN);

        fixture.environment.runFor(Duration.ofMillis(TestTransaction.LEASE_MILLIS));
        assertThat(transaction.readState(fixture.startNode())).isEqualTo(State.EXPIRED);
    }

    private Request.Builder newResolve() {
        return fixture.newRequest().setResolve(Resolve.getDefaultInstance());
    }
}
