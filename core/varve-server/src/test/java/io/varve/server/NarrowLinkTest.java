package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.server.placement.PlacementOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Commits of 64 KiB to nodes whose links are the bottleneck, as in {@code bench links}. In virtual time. */
@Tag("slow")
@Tag("cpu-bound")
@ParameterizedClass
@MethodSource("listSeeds")
class NarrowLinkTest {
    private static final int SHARD_COUNT = 32;
    private static final int BLOCK_BYTES = 64 << 10;
    private static final int LINK_BYTES_PER_SECOND = 10_000_000;

    /** The inline commits a second that fill one link. */
    private static final int NODE_RATE = (int) (LINK_BYTES_PER_SECOND / (2.3 * BLOCK_BYTES));

    private final VirtualCluster cluster;
    private final List<CompletableFuture<Long>> commitMillis = new ArrayList<>();
    private FleetLoad load;
    private StreamObserver streams;

    NarrowLinkTest(int seed) {
        cluster = new VirtualCluster(seed, SHARD_COUNT);
    }

    static IntStream listSeeds() {
        int firstSeed = Integer.getInteger("varve.seed", 1);
        return IntStream.rangeClosed(firstSeed, Integer.getInteger("varve.seeds", firstSeed));
    }

    @Test
    void sparesLeadWithinSecondsOfASaturation() {
        startCluster(8, 3);
        int rate = 8 * NODE_RATE * 6 / 10;

        runLoad(rate, 6);
        assertThat(countLeaders()).isEqualTo(8);

        runLoad(rate, 8);
        long takeoverCount = cluster.countTakeovers();
        FleetLoad.Phase settled = runLoad(rate, 5);
        assertThat(cluster.countTakeovers() - takeoverCount).isLessThanOrEqualTo(2);
        assertThat(load.awaitPercentile(settled.commitMillis(), 99)).isLessThan(1000);
        assertThat(load.awaitPercentile(commitMillis, 100)).isLessThan(10_000);
        assertThat(streams.sealedProcesses).isEmpty();
    }

    @Test
    void saturatedClusterKeepsItsGoodputAndItsShards() {
        startCluster(3, 3);
        int capacity = 3 * NODE_RATE;
        runLoad(3 * capacity, 8);
        long takeoverCount = cluster.countTakeovers();
        long acknowledgedCount = load.acknowledgedCount;

        runLoad(3 * capacity, 12);

        assertThat(load.acknowledgedCount - acknowledgedCount).isGreaterThan(12L * capacity * 9 / 10);
        assertThat(cluster.countTakeovers() - takeoverCount).isLessThanOrEqualTo(2);
        load.awaitPercentile(commitMillis, 100);
        assertThat(load.countUncertainOutcomes()).isZero();
        assertThat(streams.sealedProcesses).isEmpty();
    }

    @Test
    void nodeWhoseLinkBecomesMuchSlowerThanTheOthersLosesItsShards() {
        startCluster(4, 4);
        runLoad(NODE_RATE, 4);

        cluster.getProcess(0).link.bytesPerSecond /= 10;
        runLoad(NODE_RATE, 3);

        assertThat(countLedShards().get(0)).isZero();
    }

    private void startCluster(int nodeCount, int minLeaderCount) {
        cluster.placementOptions = new PlacementOptions(minLeaderCount, 15_000);
        streams = new StreamObserver(cluster);
        IntStream.range(0, nodeCount).forEach(cluster::startNode);
        cluster.runSeconds(8);
        load = new FleetLoad(cluster);
        load.blockBytes = BLOCK_BYTES;
        LinkModel.limitLinks(cluster, LINK_BYTES_PER_SECOND);
        streams.sealedProcesses.clear();
    }

    private FleetLoad.Phase runLoad(int rate, int seconds) {
        FleetLoad.Phase total = new FleetLoad.Phase(new ArrayList<>(), new ArrayList<>());
        for (int second = 0; second < seconds; second++) {
            long acknowledgedCount = load.acknowledgedCount;
            List<Long> sentBytes = listSentBytes();
            total.commitMillis().addAll(load.runFor(rate, 1).commitMillis());
            System.out.printf(
                    "%d of %d commits/s, %d epochs, shards %s, MB/s %s%n",
                    load.acknowledgedCount - acknowledgedCount,
                    rate,
                    cluster.countTakeovers(),
                    countLedShards(),
                    IntStream.range(0, sentBytes.size())
                            .mapToObj(index -> (listSentBytes().get(index) - sentBytes.get(index)) / 1_000_000)
                            .toList());
        }
        commitMillis.addAll(total.commitMillis());
        return total;
    }

    private List<Long> listSentBytes() {
        return cluster.processes.values().stream()
                .map(process -> process.link.egress.byteCount)
                .toList();
    }

    private long countLeaders() {
        return countLedShards().stream().filter(count -> count > 0).count();
    }

    private List<Integer> countLedShards() {
        List<String> leaderIds = VirtualCluster.getLeaderIds(cluster.getProcess(1));
        return cluster.processes.values().stream()
                .map(process -> Collections.frequency(leaderIds, process.node.getId()))
                .toList();
    }
}
