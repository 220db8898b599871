package io.varve.tools.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Transaction;
import io.varve.client.TransactionInfo;
import io.varve.client.TransactionOptions;
import io.varve.localcluster.Polling;
import io.varve.localcluster.ServerProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** TransactionLeaseTest checks the same in virtual time. */
@Tag("slow")
class PausedLeaseTest extends ClusterFixture {
    private static final Duration LEASE = Duration.ofSeconds(2);
    private static final String TABLE = "events";

    /** With one node there is no takeover. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void pausesOfTheLeaderExpireOnlyDeadOwners(int nodeCount) throws InterruptedException {
        startCluster(createConfig().nodeCount(nodeCount));
        Transaction live = beginImport();
        List<Transaction> dead = new ArrayList<>();
        for (Duration pause : List.of(LEASE.dividedBy(2), LEASE, LEASE.multipliedBy(4))) {
            ServerProcess leader = findLeader();
            dead.add(beginImport());
            dead.forEach(Transaction::detach);
            long epoch = client.getClusterStatus().getShard(DATABASE).epoch();
            leader.getProcess().pause();
            Thread.sleep(pause.toMillis());
            if (nodeCount > 1) {
                Polling.waitUntil(
                        "a takeover",
                        TIMEOUT,
                        () -> client.getClusterStatus().getShard(DATABASE).epoch() > epoch);
            }
            leader.getProcess().resume();
            live.stageBlock(TABLE, new byte[] {2});
        }
        Polling.waitUntil(
                "the expiry of dead owners",
                TIMEOUT,
                () -> database.listTransactions().toList().size() <= 1);

        assertThat(live.commit().addedBlockCount()).isEqualTo(4);
        assertThat(dead)
                .map(transaction -> database.getTransaction(transaction.getId()).state())
                .containsOnly(TransactionInfo.State.EXPIRED);
        assertThat(database.getSnapshot().listBlocks(TABLE).toList()).hasSize(4);
    }

    private Transaction beginImport() {
        Transaction transaction = database.beginTransaction(TransactionOptions.DEFAULT.withLease(LEASE));
        transaction.stageBlock(TABLE, new byte[] {1});
        transaction.createSavepoint();
        return transaction;
    }
}
