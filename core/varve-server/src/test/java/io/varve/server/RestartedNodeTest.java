package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.BlockCodec;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node restarts on an overloaded host, so that it pauses often and its first probes fail. In virtual time. */
class RestartedNodeTest {
    private static final int SHARD_COUNT = 12;

    /** Of 12 nodes, some lead a shard without being the restarted node's neighbors, which it probes every second anyway. */
    @ParameterizedTest
    @CsvSource({"3, 1, 100", "12, 1, 100", "12, 2, 100", "12, 3, 75", "12, 4, 75"})
    void reachesEveryLeaderOnceItsHostHasRecovered(int nodeCount, long seed, int lossPercent) {
        VirtualCluster cluster = VirtualCluster.startBalanced(seed, nodeCount, SHARD_COUNT);
        List<String> databases = IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> cluster.createDatabase(0, cluster.findDatabaseName(other -> other == shard)))
                .toList();
        cluster.getProcess(0).kill();
        cluster.runSeconds(2);
        Random random = new Random(seed);
        cluster.dropsMessage =
                (from, to) -> (from.startsWith("node0") || to.startsWith("node0")) && random.nextInt(100) < lossPercent;

        cluster.startNode(0);
        for (int count = 0; count < 12; count++) {
            cluster.environment.runFor(Duration.ofMillis(random.nextInt(500)));
            cluster.getProcess(0).pause();
            cluster.environment.runFor(Duration.ofMillis(200));
            cluster.getProcess(0).resume();
        }
        cluster.healNetwork();
        cluster.runSeconds(5);

        assertThat(databases)
                .map(database ->
                        cluster.callNode(0, cluster.newCommit(database, BlockCodec.compressBlock(new byte[1]))))
                .allMatch(Response::hasReceipt);
    }
}
