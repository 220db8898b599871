package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.varve.client.RequestIdentity;
import io.varve.client.Transaction;
import io.varve.client.TransactionOptions;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VersionConflictException;
import io.varve.protocol.RequestId;
import org.junit.jupiter.api.Test;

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
}
