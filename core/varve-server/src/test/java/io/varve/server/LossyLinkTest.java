package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One leader's link loses packets, which TCP turns into delays. In virtual time. */
@Tag("slow")
@Tag("cpu-bound")
class LossyLinkTest {
    private static final int NODE_COUNT = 5;

    /** About one seed in ten evicts a healthy node, and the test ends at the first. */
    private static final int SEED_COUNT = 150;

    private static final double LOSS_PROBABILITY = 0.15;
    private static final long RETRANSMISSION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    @Test
    @ExpectedToFail(
            value = "The lossy link can get a healthy node evicted (journal/failover-tail.md)",
            withExceptions = AssertionError.class)
    void noHealthyNodeIsEvicted() {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            VirtualCluster cluster = new VirtualCluster(seed, 2 * NODE_COUNT);
            StreamObserver streams = new StreamObserver(cluster);
            IntStream.range(0, NODE_COUNT).forEach(cluster::startNode);
            cluster.awaitBalance(Duration.ofSeconds(15));
            FleetLoad load = new FleetLoad(cluster, 30);
            load.runFor(50, 2);
            streams.sealedProcesses.clear();
            String lossyAddress = cluster.getProcess(seed % NODE_COUNT).address;

            cluster.extraDelayNanos = message -> message.source().equals(lossyAddress)
                            || message.destination().equals(lossyAddress)
                    ? sampleDelayNanos(cluster)
                    : 0;
            load.runFor(20, 15);

            assertThat(streams.sealedProcesses)
                    .as("the evicted nodes with seed %d", seed)
                    .map(SimulatedProcess::getAddress)
                    .isSubsetOf(lossyAddress);
        }
    }

    /** Each loss doubles the time until the next retransmission. */
    private static long sampleDelayNanos(VirtualCluster cluster) {
        long delayNanos = 0;
        while (cluster.environment.getRandom().nextDouble() < LOSS_PROBABILITY) {
            delayNanos = 2 * delayNanos + RETRANSMISSION_NANOS;
        }
        return delayNanos;
    }
}
