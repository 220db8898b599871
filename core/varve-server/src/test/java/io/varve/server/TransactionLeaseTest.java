package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Transaction;
import io.varve.client.TransactionInfo;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leases of the default 30 seconds, under pauses and outages that are shorter, as long, and several times as long. */
class TransactionLeaseTest {
    @Nested
    class WithoutTakeover extends Scenarios {
        WithoutTakeover() {
            super(1);
        }
    }

    @Nested
    class WithTakeover extends Scenarios {
        WithTakeover() {
            super(2);
        }
    }

    abstract static class Scenarios extends TransactionFixture {
        private final Transaction live;
        private final Transaction dead;

        Scenarios(int nodeCount) {
            super(nodeCount);
            live = beginWithBatches("live");
            VirtualProcess worker = newWorker();
            dead = await(connect(worker).beginTransactionAsync());
            stageBatches(dead, "dead");
            worker.kill();
        }

        @ParameterizedTest
        @ValueSource(ints = {10, 30, 150})
        void leaderPauseExpiresOnlyTheDeadOwner(int seconds) {
            long takeoverCount = cluster.countTakeovers();
            cluster.getProcess(0).pause();
            cluster.runSeconds(seconds);
            cluster.getProcess(0).resume();
            assertThat(cluster.countTakeovers() > takeoverCount).isEqualTo(cluster.processes.size() > 1);
            // Lease time runs on the new leader.
            assertOnlyDeadOwnerExpires(cluster.processes.size() > 1 ? seconds : 0);
        }

        @ParameterizedTest
        @ValueSource(ints = {10, 30, 150})
        void storeOutageExpiresOnlyTheDeadOwner(int seconds) {
            cluster.processes.values().forEach(process -> process.isStoreReachable = false);
            cluster.runSeconds(seconds);
            cluster.processes.values().forEach(process -> process.isStoreReachable = true);
            assertOnlyDeadOwnerExpires(0);
        }

        private void assertOnlyDeadOwnerExpires(int elapsedLeaseSeconds) {
            cluster.runSeconds(15);
            assertThat(getState(dead))
                    .isEqualTo(
                            elapsedLeaseSeconds + 15 < 30 ? TransactionInfo.State.OPEN : TransactionInfo.State.EXPIRED);
            cluster.runSeconds(45);
            assertThat(getState(dead)).isEqualTo(TransactionInfo.State.EXPIRED);
            await(live.commitAsync());
            cluster.runSeconds(90);
            assertThat(listDataObjects()).hasSize(1);
            assertThat(readTable(TABLE)).containsExactly("live");
        }
    }
}
