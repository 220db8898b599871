package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.simulator.FaultKind;
import io.varve.simulator.KeyClass;
import io.varve.testkit.StoreRequest;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of three nodes, one refuses connections while the only witness does not answer. In virtual time. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3, 4})
class ExitCheckTest {
    private static final Duration TAKEOVER_TIMEOUT = Duration.ofMillis(1500);

    private final VirtualCluster cluster;
    private final VirtualProcess leader;

    ExitCheckTest(long seed) {
        cluster = VirtualCluster.startBalanced(seed, 3, 12);
        cluster.runSeconds(20);
        leader = cluster.getProcess(0);
    }

    @Test
    void lateRecordWriteOfKilledLeaderDoesNotPreventTakeover() {
        AtomicBoolean isWriting = new AtomicBoolean();
        Predicate<StoreRequest> isRecordWrite =
                request -> request.sender().equals(leader) && request.isWriteOf(KeyClass.NODES);
        cluster.testbed
                .store()
                .getFaults()
                .addObserver(request -> isWriting.compareAndSet(false, isRecordWrite.test(request)));
        cluster.testbed.store().getFaults().addRule(FaultKind.HANG, () -> Duration.ofMillis(150), isRecordWrite);
        while (!isWriting.get()) {
            cluster.environment.runFor(Duration.ofMillis(1));
        }

        verifyTakeoverAfterKill();
    }

    @Test
    void failedRecordReadDoesNotPreventTakeover() {
        failRecordReads(Duration.ofMillis(600));

        verifyTakeoverAfterKill();
    }

    /** The leader's record changes only every 2 s once the retry period is over. */
    @ParameterizedTest
    @ValueSource(longs = {0, 600, 1000, 1500, 2000})
    void cutOffNodeTakesNoShardAfterFailedRecordReads(long failureMillis) {
        long expectedTakeoverCount = cluster.countTakeovers() + cluster.countLedShards(1);
        failRecordReads(Duration.ofMillis(failureMillis));
        cluster.resetsMessage = selectLink(0, 1);
        cluster.dropsMessage = selectLink(1, 2);

        cluster.runSeconds(10);

        assertThat(cluster.countLedShards(1)).isZero();
        assertThat(cluster.countTakeovers()).isEqualTo(expectedTakeoverCount);
    }

    private BiPredicate<String, String> selectLink(int firstIndex, int secondIndex) {
        Set<String> addresses = Set.of(cluster.getProcess(firstIndex).address, cluster.getProcess(secondIndex).address);
        return (from, to) -> addresses.contains(from) && addresses.contains(to) && !from.equals(to);
    }

    private void failRecordReads(Duration duration) {
        String key = "nodes/" + leader.node.getId();
        long endNanos = cluster.environment.nanoTime() + duration.toNanos();
        cluster.testbed
                .store()
                .getFaults()
                .addRule(
                        FaultKind.INTERNAL_ERROR,
                        request -> 0,
                        request -> !request.sender().equals(leader)
                                && request.key().equals(key)
                                && cluster.environment.nanoTime() - endNanos < 0);
    }

    private void verifyTakeoverAfterKill() {
        int initialShardCount = cluster.countLedShards(1);
        cluster.getProcess(2).pause();
        leader.kill();

        cluster.environment.runFor(TAKEOVER_TIMEOUT);

        assertThat(cluster.countLedShards(1)).isGreaterThan(initialShardCount);
    }
}
