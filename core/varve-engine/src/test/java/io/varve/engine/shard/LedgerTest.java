package io.varve.engine.shard;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.index.Family;
import io.varve.engine.index.Index;
import io.varve.engine.ledger.RequestLedger;
import io.varve.engine.log.Root;
import io.varve.engine.state.Keys;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.CommitReceipt;
import io.varve.protocol.v1.DropDatabase;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.GetOutcome;
import io.varve.protocol.v1.OutcomeReport;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LedgerTest {
    private final ShardFixture fixture =
            new ShardFixture(1, EngineOptions.DEFAULT.withLedgerRetention(Duration.ofMinutes(5)));
    private final ShardFixture.TestNode leader = fixture.startLeaderWithDatabase();

    @Test
    void resendAfterCheckpointAndFailoverReturnsOriginalResult() {
        Request.Builder commit = fixture.newCommit("a");
        Response original = leader.execute(commit);
        fixture.environment.runFor(Duration.ofMinutes(1));
        assertThat(fixture.listKeys("index/")).isNotEmpty();

        ShardFixture.TestNode successor = fixture.startLeader();
        long sendNanos = fixture.environment.nanoTime();
        Response first =
                successor.execute(commit).toBuilder().clearEpochPosition().build();
        long elapsedMillis =
                Duration.ofNanos(fixture.environment.nanoTime() - sendNanos).toMillis();

        // Only the first re-send waits for the revision record, which the leader reports as a queue delay.
        Response.Builder expected = original.toBuilder().setReplayed(true).clearEpochPosition();
        assertThat(successor.execute(commit).toBuilder().clearEpochPosition().build())
                .isEqualTo(expected.build());
        assertThat((long) first.getQueueDelayMs()).isLessThanOrEqualTo(elapsedMillis);
        assertThat(first)
                .isEqualTo(expected.setQueueDelayMs(first.getQueueDelayMs()).build());
        assertThat(leader.readLatestVersion()).isEqualTo(1);
    }

    @Test
    void keyDoesNotReplayMetadataThatIsNowRequired() {
        Request.Builder commit = fixture.newCommit("a").clearRequestId().setIdempotencyKey("job");
        commit.getCommitBuilder().getChangesBuilder(0).setMetadata(ByteString.copyFromUtf8("schema"));
        leader.execute(commit);
        assertThat(leader.execute(commit).getReplayed()).isTrue();

        commit.getCommitBuilder().getChangesBuilder(0).setMetadataRequired(true);
        assertThat(leader.execute(commit).getFailure().getCode()).isEqualTo(FailureCode.ALREADY_COMMITTED);
    }

    @Test
    void checkpointKeepsTheEntriesThatItsHorizonCovers() {
        RequestId id = RequestId.parse(
                leader.execute(fixture.newCommit("a")).getReceipt().getRequestId());
        fixture.environment.runFor(Duration.ofMinutes(1));
        leader.connection.holdRequests("put .*/index/.*");
        leader.execute(fixture.newCommit("b"));
        fixture.environment.runFor(Duration.ofMinutes(8));
        long checkpoint = fixture.readRoot().getCheckpoint();
        leader.connection.releaseRequests();
        Root root = fixture.readRoot();
        for (int readCount = 0; readCount < 1000 && root.getCheckpoint() == checkpoint; readCount++) {
            fixture.environment.runFor(Duration.ofMillis(10));
            root = fixture.readRoot();
        }
        assertThat(root.getCheckpoint()).isGreaterThan(checkpoint);

        Index index = fixture.openIndex(root);
        boolean deniesCommit = fixture.environment.await(index.read(view -> RequestLedger.isCovered(view, id)
                && !view.scan(Family.LEDGER, new byte[0], Keys.getNamesEnd()).next()));
        assertThat(deniesCommit).isFalse();
    }

    @Test
    void concurrentDuplicatesExecuteOnce() {
        Request commit = fixture.newCommit("a").build();
        List<Response> responses = fixture.environment.await(Futures.collectResults(
                List.of(leader.shard.executeAsLeader(commit), leader.shard.executeAsLeader(commit))));

        assertThat(responses).extracting(Response::getReplayed).containsExactly(false, true);
        assertThat(leader.readLatestVersion()).isEqualTo(1);
    }

    @Test
    void refusalStandsAfterItsPreconditionBecomesTrue() {
        Request.Builder commit = newConditionalCommit(1);
        assertFailure(leader.execute(commit), FailureCode.VERSION_CONFLICT);
        leader.execute(fixture.newCommit("b"));

        assertFailure(leader.execute(commit), FailureCode.VERSION_CONFLICT);
    }

    @Test
    void requestIdWithOtherArgumentsIsReported() {
        Request.Builder commit = fixture.newCommit("a");
        leader.execute(commit);

        assertFailure(
                leader.execute(fixture.newCommit("b").setRequestId(commit.getRequestId())),
                FailureCode.REQUEST_ID_REUSED);
    }

    @Test
    void requestBelowHorizonIsUncertainAndOneAboveItExecutes() {
        Request.Builder trimmed = fixture.newCommit("a");
        leader.execute(trimmed);
        Request.Builder neverSent = fixture.newCommit("b");
        fixture.environment.runFor(Duration.ofMinutes(8));

        assertFailure(leader.execute(trimmed), FailureCode.LEDGER_EXPIRED);
        assertFailure(
                leader.execute(trimmed.clone().setResolve(Resolve.getDefaultInstance())), FailureCode.LEDGER_EXPIRED);
        assertFailure(
                leader.execute(trimmed.clone().setGetOutcome(GetOutcome.getDefaultInstance())),
                FailureCode.LEDGER_EXPIRED);
        assertThat(leader.execute(neverSent).getReceipt().getVersion()).isEqualTo(2);
    }

    @Test
    void keyOutlivesLedgerAndDatabase() {
        CommitReceipt receipt =
                leader.execute(fixture.newCommit("a").setIdempotencyKey("job")).getReceipt();
        fixture.environment.runFor(Duration.ofMinutes(8));

        assertThat(leader.execute(fixture.newCommit("a").setIdempotencyKey("job"))
                        .getReceipt())
                .isEqualTo(receipt);
        assertFailure(leader.execute(fixture.newCommit("b").setIdempotencyKey("job")), FailureCode.ALREADY_COMMITTED);
        leader.execute(fixture.newRequest().setDropDatabase(DropDatabase.getDefaultInstance()));
        assertFailure(leader.execute(fixture.newCommit("a").setIdempotencyKey("job")), FailureCode.ALREADY_COMMITTED);
    }

    @Test
    void refusalFencesEarlierCallsButNotNewOnes() {
        Request.Builder refused = newConditionalCommit(7).setIdempotencyKey("job");
        long fencePosition = leader.execute(refused).getFailure().getLogPosition();

        assertFailure(
                leader.execute(fixture.newCommit("a").setIdempotencyKey("job").setLogPosition(fencePosition - 1)),
                FailureCode.SUPERSEDED);
        long position = leader.execute(fixture.newRequest().setGetLogPosition(GetLogPosition.getDefaultInstance()))
                .getLogStatus()
                .getLogPosition();
        Response rerun =
                leader.execute(fixture.newCommit("a").setIdempotencyKey("job").setLogPosition(position));
        assertThat(rerun.getReceipt().getVersion()).isEqualTo(1);
        assertThat(leader.execute(refused).getReceipt()).isEqualTo(rerun.getReceipt());
        Response resolvedById = leader.execute(refused.clearIdempotencyKey().setResolve(Resolve.getDefaultInstance()));
        assertThat(resolvedById.getOutcome().getResponse().getReceipt()).isEqualTo(rerun.getReceipt());
    }

    @Test
    void resolveCancelsRequestThatArrivesLater() {
        Request.Builder commit = fixture.newCommit("a");
        Response resolved = leader.execute(commit.clone().setResolve(Resolve.getDefaultInstance()));

        assertThat(resolved.getOutcome().getState()).isEqualTo(OutcomeReport.State.CANCELLED);
        assertFailure(fixture.startLeader().execute(commit), FailureCode.REQUEST_CANCELLED);
    }

    @Test
    @ExpectedToFail(
            value = "A resolve call records the cancelled request id without its idempotency key",
            withExceptions = AssertionError.class)
    void idThatWasResolvedWithItsKeyReportsTheCommitOfALaterRun() {
        Request.Builder resolve =
                fixture.newRequest().setIdempotencyKey("job").setResolve(Resolve.getDefaultInstance());
        long fencePosition = leader.execute(resolve).getOutcome().getLogPosition();
        Response rerun =
                leader.execute(fixture.newCommit("a").setIdempotencyKey("job").setLogPosition(fencePosition));
        checkState(rerun.hasReceipt(), "The later run has failed: %s", rerun);

        OutcomeReport outcome = leader.execute(resolve.clearIdempotencyKey()).getOutcome();

        assertThat(outcome.getState()).isEqualTo(OutcomeReport.State.COMMITTED);
        assertThat(outcome.getResponse().getReceipt()).isEqualTo(rerun.getReceipt());
    }

    private Request.Builder newConditionalCommit(long expectedVersion) {
        Request.Builder commit = fixture.newCommit("a");
        commit.getCommitBuilder().setExpectedVersion(expectedVersion);
        return commit;
    }

    static void assertFailure(Response response, FailureCode expectedCode) {
        assertThat(Failures.hasCode(response, expectedCode))
                .as("%s has code %s", response, expectedCode)
                .isTrue();
    }
}
