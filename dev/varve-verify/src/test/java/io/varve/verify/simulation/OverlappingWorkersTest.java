package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Database;
import io.varve.client.RequestIdentity;
import io.varve.client.SupersededException;
import io.varve.client.Transaction;
import io.varve.client.TransactionOptions;
import io.varve.client.UncertainOutcomeException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two workers run one job, and each run begins before the previous one commits. */
class OverlappingWorkersTest extends ScenarioTestBase {
    private static final TransactionOptions KEYED = TransactionOptions.DEFAULT.withIdempotencyKey("job");

    /** Each worker handles every outcome as its exception prescribes. A resolve would stop the other worker's run. */
    @Test
    void jobCommitsIfWorkersResolveOnlyUncertainOutcomes() {
        List<Database> workers = List.of(connectWorker("other"), database);
        Transaction current = beginRun(database);
        await(database.resolveAsync(RequestIdentity.ofIdempotencyKey("job")));
        int supersededCount = 0;
        for (int index = 0; index < 20; index++) {
            Transaction next = beginRun(workers.get(index % 2));
            try {
                await(current.commitAsync());
                break;
            } catch (SupersededException e) {
                supersededCount++;
            } catch (UncertainOutcomeException e) {
                await(workers.get(1 - index % 2).resolveAsync(e.request()));
            }
            current = next;
        }

        assertThat(supersededCount).isOne();
        assertThat(readTable()).containsExactly("result");
    }

    private Transaction beginRun(Database target) {
        Transaction transaction = await(target.beginTransactionAsync(KEYED));
        await(transaction.stageBlockAsync(TABLE, encodeText("result")));
        return transaction;
    }
}
