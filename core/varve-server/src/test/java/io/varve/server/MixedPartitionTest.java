package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.shard.Shard;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One peer of a node resets its connections, and the other drops its messages. In virtual time. */
class MixedPartitionTest {
    @Test
    @ExpectedToFail(
            value = "The silent peer counts as a late witness of an exit",
            withExceptions = AssertionError.class)
    void isolatedNodeTakesNoShard() {
        VirtualCluster cluster = VirtualCluster.startBalanced(1, 3, 15);
        VirtualProcess isolated = cluster.getProcess(0);
        Set<Shard> initialShards = FailureDetectionTest.findLedShards(isolated);
        Set<String> resetLink = Set.of(isolated.address, cluster.getProcess(1).address);
        Set<String> droppedLink = Set.of(isolated.address, cluster.getProcess(2).address);

        cluster.resetsMessage = (from, to) -> resetLink.contains(from) && resetLink.contains(to);
        cluster.dropsMessage = (from, to) -> droppedLink.contains(from) && droppedLink.contains(to);

        for (int step = 0; step < 1500; step++) {
            cluster.environment.runFor(Duration.ofMillis(10));
            assertThat(FailureDetectionTest.findLedShards(isolated))
                    .as("shards of the isolated node at step %d", step)
                    .isSubsetOf(initialShards);
        }
    }
}
