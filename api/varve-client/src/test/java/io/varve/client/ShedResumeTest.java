package io.varve.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.BatchPage;
import io.varve.protocol.v1.Request.OperationCase;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TransactionDescriptor;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ShedResumeTest {
    /** The owner has been replaced by then, so an early end cannot be a plain error. */
    @Test
    void shedRollbackIsResentUntilTheTimeout() {
        ScriptedCluster cluster = new ScriptedCluster();
        Duration timeout = Duration.ofSeconds(8);
        String id = RequestId.generate(cluster.environment.currentTimeMillis(), cluster.environment.getRandom())
                .toString();
        cluster.respond(
                OperationCase.RESUME_TRANSACTION,
                Response.newBuilder()
                        .setTransaction(TransactionDescriptor.newBuilder()
                                .setId(id)
                                .setOwner(id)
                                .setLeaseMs(600_000))
                        .build());
        cluster.respond(
                OperationCase.LIST_BATCHES,
                Response.newBuilder()
                        .setBatchPage(BatchPage.getDefaultInstance())
                        .build());
        cluster.respond(OperationCase.ROLLBACK_TRANSACTION, Failures.newOverloadResponse("Overloaded"));
        Database database =
                cluster.connect(cluster.newClientBuilder().timeout(timeout)).getDatabase("acme");

        assertThat(cluster.awaitFailure(database.resumeTransactionAsync(id, id, TransactionOptions.DEFAULT)))
                .isInstanceOf(UncertainOutcomeException.class);
        assertThat(cluster.getTimeMillis()).isGreaterThanOrEqualTo(timeout.toMillis());
    }
}
