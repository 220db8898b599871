package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.BlockCodec;
import io.varve.protocol.v1.Request;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cuts a minority of the nodes off while workers use every shard. All nodes still reach the store. */
class PartitionTest {
    private static final int SEED_COUNT = Integer.getInteger("varve.seeds", 1);
    private static final int SHARD_COUNT = 20;

    enum Cut {
        /** Workers reach all nodes. */
        BETWEEN_NODES,
        /** Workers reach only the majority. */
        FROM_ALL,
        /** Everything that the minority sends is lost. */
        OUTGOING,
        /** The minority can call other nodes, and no process can call it. */
        INCOMING_REQUESTS,
        PAUSE
    }

    @ParameterizedTest
    @CsvSource({"BETWEEN_NODES, 3, 10", "FROM_ALL, 4, 10", "OUTGOING, 3, 10", "INCOMING_REQUESTS, 1, 3", "PAUSE, 3, 10"
    })
    void majorityKeepsItsShardsAndCommitsResumeWithinOneSecond(Cut cut, int minorityCount, int nodeCount) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            VirtualCluster cluster = VirtualCluster.startBalanced(seed, nodeCount, SHARD_COUNT);
            long lostCount = IntStream.range(0, minorityCount)
                    .map(cluster::countLedShards)
                    .sum();
            VirtualLoad load = runThroughCut(cluster, cut, minorityCount);

            assertThat(cluster.countTakeovers() - SHARD_COUNT).isBetween(lostCount, lostCount * 3 / 2);
            verifyLatency(load, cut + " of " + minorityCount + " nodes, seed " + seed);
        }
    }

    @Test
    void workersFindTheLeadersOnBothOfTwoEqualSides() {
        VirtualCluster cluster = VirtualCluster.startBalanced(0, 4, SHARD_COUNT);

        verifyLatency(runThroughCut(cluster, Cut.BETWEEN_NODES, 2), "Equal sides");
    }

    /** The leader's log still reaches the forwarding node, so that node sees it as active although its probes fail. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void nodeForwardsAgainAfterItsLinkToTheLeaderRecovers(long seed) {
        VirtualCluster cluster = VirtualCluster.startBalanced(seed, 3, 3);
        VirtualLoad load = new VirtualLoad(cluster);
        cluster.dropsRequest =
                (from, to) -> from.equals(cluster.getProcess(1).address) && to.equals(cluster.getProcess(0).address);
        load.runFor(Duration.ofMillis(1500));
        cluster.healNetwork();
        load.runFor(Duration.ofSeconds(3));

        for (int shard : List.of(0, 1, 2)) {
            String database = cluster.findDatabaseName(candidate -> candidate == shard);
            Request commit = cluster.newCommit(database, BlockCodec.compressBlock(new byte[1]));
            assertThat(cluster.callNode(1, commit).getFailure().getMessage()).isEmpty();
        }
    }

    private static VirtualLoad runThroughCut(VirtualCluster cluster, Cut cut, int minorityCount) {
        VirtualLoad load = new VirtualLoad(cluster);
        cutNodes(
                cluster,
                cut,
                IntStream.range(0, minorityCount).mapToObj(cluster::getProcess).toList());
        load.runFor(Duration.ofSeconds(2));
        return load;
    }

    private static void verifyLatency(VirtualLoad load, String description) {
        long commitMillis = load.awaitMaxCommitMillis();
        long readMillis = load.awaitMaxReadMillis();
        System.out.printf("%s: slowest commit %d ms, slowest read %d ms%n", description, commitMillis, readMillis);
        assertThat(commitMillis).as(description).isLessThan(1000);
        assertThat(readMillis).as(description).isLessThan(1000);
    }

    private static void cutNodes(VirtualCluster cluster, Cut cut, List<VirtualProcess> minority) {
        List<String> addresses =
                minority.stream().map(process -> process.address).toList();
        BiPredicate<String, String> crossesCut = (from, to) -> addresses.contains(from) != addresses.contains(to);
        switch (cut) {
            case BETWEEN_NODES ->
                cluster.dropsMessage = crossesCut.and((from, to) -> from.startsWith("node") && to.startsWith("node"));
            case FROM_ALL -> cluster.dropsMessage = crossesCut;
            case OUTGOING -> cluster.dropsMessage = crossesCut.and((from, to) -> addresses.contains(from));
            case INCOMING_REQUESTS -> cluster.dropsRequest = crossesCut.and((from, to) -> addresses.contains(to));
            case PAUSE -> minority.forEach(VirtualProcess::pause);
        }
    }
}
