package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.varve.client.CommitResult;
import io.varve.client.Outcome;
import io.varve.client.RejectedException;
import io.varve.client.RequestIdentity;
import io.varve.client.Transaction;
import io.varve.client.TransactionOptions;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VersionConflictException;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Request;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionIdentityTest extends ScenarioTestBase {
    @Test
    void anotherRequestIdDoesNotEscapeAResolve() {
        RequestId id = generateId();
        Transaction transaction = await(database.beginTransactionAsync(TransactionOptions.DEFAULT.withRequestId(id)));
        await(connectWorker("supervisor").resolveAsync(RequestIdentity.ofRequestId(id)));

        assertThrows(
                IllegalArgumentException.class,
                () -> await(transaction.newCommit().requestId(generateId()).commitAsync()));
        assertThat(await(database.getSnapshotAsync()).getVersion()).isZero();
    }

    @Test
    void anotherRequestIdCommitsAfterARefusal() {
        Transaction transaction =
                await(database.beginTransactionAsync(TransactionOptions.DEFAULT.withRequestId(generateId())));
        assertThrows(
                VersionConflictException.class,
                () -> await(transaction.newCommit().expectVersion(7).commitAsync()));

        assertThat(await(transaction.newCommit().requestId(generateId()).commitAsync())
                        .version())
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resolveOfSavedIdStopsTheCommitAfterARefusal(boolean isResolvedFirst) {
        RequestId id = generateId();
        Transaction transaction = await(database.beginTransactionAsync(TransactionOptions.DEFAULT.withRequestId(id)));
        if (isResolvedFirst) {
            resolveId(id);
        }
        assertThrows(
                RejectedException.class,
                () -> await(transaction.newCommit().expectVersion(7).commitAsync()));
        if (!isResolvedFirst) {
            assertThat(resolveId(id).state()).isEqualTo(Outcome.State.REFUSED);
        }

        assertThrows(
                RejectedException.class,
                () -> await(transaction.newCommit().requestId(generateId()).commitAsync()));
        assertThat(await(database.getSnapshotAsync()).getVersion()).isZero();
    }

    @Test
    void savedIdReportsTheCommitAfterARefusalAndAdmitsNoSecondOne() {
        RequestId id = generateId();
        List<Transaction> runs = Stream.of(database, connectWorker("second"))
                .map(target -> await(target.beginTransactionAsync(TransactionOptions.DEFAULT.withRequestId(id))))
                .toList();
        assertThrows(
                VersionConflictException.class,
                () -> await(runs.get(0).newCommit().expectVersion(7).commitAsync()));

        await(runs.get(0).newCommit().requestId(generateId()).commitAsync());

        assertThat(resolveId(id).commit().map(CommitResult::version)).contains(1L);
        Request.Builder other = Request.newBuilder().setRequestId(generateId().toString());
        other.getCommitBuilder()
                .getTransactionBuilder()
                .setId(runs.get(1).getId().toString())
                .setOwner(runs.get(1).getOwner().toString());
        assertThat(await(sendRequest(other)).getFailure().getExistingCommit().getVersion())
                .isEqualTo(1);
    }

    @Test
    void keyedResumeOfForgottenCommitIsUncertain() {
        Transaction transaction = stageBlock(database, "a");
        await(transaction.commitAsync());
        environment.runFor(LEDGER_RETENTION.multipliedBy(3));

        assertThrows(
                UncertainOutcomeException.class,
                () -> await(database.resumeTransactionAsync(
                        transaction.getId(),
                        transaction.getOwner(),
                        TransactionOptions.DEFAULT.withIdempotencyKey("job"))));
    }

    private Outcome resolveId(RequestId id) {
        return await(connectWorker("supervisor").resolveAsync(RequestIdentity.ofRequestId(id)));
    }
}
