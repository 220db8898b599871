package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Database;
import io.varve.client.RequestIdentity;
import io.varve.client.Transaction;
import io.varve.client.TransactionOptions;
import io.varve.client.UncertainOutcomeException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two workers run one job, and each run begins before the previous one commits. */
class OverlappingWorkersTest extends ScenarioTestBase {
    private static final TransactionOptions KEYED = TransactionOptions.DEFAULT.withIdempotencyKey("job");

    @Test
    void jobCommitsIfSupersededRunsAreOnlyRepeated() {
        assertThat(runWorkers(/* resolves= */ false)).isTrue();
    }

    @Test
    @ExpectedToFail("Each resolve is final, so it stops the other worker's run")
    void jobCommitsIfSupersededRunsAreResolved() {
        assertThat(runWorkers(/* resolves= */ true)).isTrue();
    }

    /** Returns whether one of twenty runs commits, after a resolve has stopped the first. */
    private boolean runWorkers(boolean resolves) {
        List<Database> workers = List.of(connectWorker("other"), database);
        Transaction current = await(database.beginTransactionAsync(KEYED));
        await(database.resolveAsync(RequestIdentity.ofIdempotencyKey("job")));
        for (int index = 0; index < 20; index++) {
            Transaction next = await(workers.get(index % 2).beginTransactionAsync(KEYED));
            try {
                await(current.commitAsync());
                return true;
            } catch (UncertainOutcomeException e) {
                if (resolves) {
                    await(workers.get(1 - index % 2).resolveAsync(e.request()));
                }
            }
            current = next;
        }
        return false;
    }
}
