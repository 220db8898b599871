package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.server.placement.PlacementOptions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Many small hosts of unequal speed, on which one shard is a large part of a leader's load. In virtual time. */
@Tag("slow")
@Tag("cpu-bound")
@ParameterizedClass
@MethodSource("listSeeds")
class UnevenHostsTest {
    private static final int NODE_COUNT = 48;
    private static final int SHARD_COUNT = 32;
    private static final int RATE = 1600;

    /** The fastest host has this multiple of the costs of {@link CpuModel}, and the slowest has twice as much. */
    private static final double MIN_SLOWDOWN = 4;

    private final VirtualCluster cluster;
    private final StreamObserver streams;
    private FleetLoad load;

    UnevenHostsTest(int seed) {
        cluster = new VirtualCluster(seed, SHARD_COUNT);
        streams = new StreamObserver(cluster);
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(Integer.getInteger("varve.seed", 1), Integer.getInteger("varve.seeds", 1));
    }

    @Test
    void sparesRelieveTheSlowLeaders() {
        startCluster(8, RATE / 5);
        runLoad("ramp", RATE / 2, 4);
        runLoad("full", RATE, 15);

        FleetLoad.Phase settled = runLoad("settled", RATE, 5);

        assertThat(load.awaitPercentile(settled.commitMillis(), 99)).isLessThan(250);
        assertThat(streams.sealedProcesses).isEmpty();
    }

    @Test
    void shardThatOverloadsEveryHostStaysOnOne() {
        startCluster(NODE_COUNT, RATE / 5);
        load.hotCommitInterval = 4;
        runLoad("ramp", RATE / 2, 4);
        long takeoverCount = cluster.countTakeovers();

        runLoad("full", RATE, 20);

        assertThat(streams.sealedProcesses).isEmpty();
        assertThat(cluster.countTakeovers() - takeoverCount).isLessThanOrEqualTo(2);
    }

    @Test
    void crashOfOneOfManyLeadersOverloadsNoOther() {
        startCluster(12, RATE / 9);
        runLoad("ramp", RATE / 2, 4);
        runLoad("full", RATE, 10);
        VirtualProcess killed = listLeaders().get(0);

        killed.kill();
        FleetLoad.Phase crash = runLoad("crash", RATE, 5);

        assertThat(load.awaitPercentile(crash.commitMillis(), 100)).isLessThan(1500);
        assertThat(streams.sealedProcesses).containsExactly(killed);
    }

    @Test
    void hostsThatGetTheirCpuTimeTakeOverFromThoseThatLoseIt() {
        startCluster(12, RATE / 9);
        List<VirtualProcess> starved = new ArrayList<>(listLeaders().subList(0, 3));
        cluster.processes.values().stream()
                .filter(process -> !listLeaders().contains(process))
                .limit(18)
                .forEach(starved::add);
        starved.forEach(process -> process.getEnvironment().setStealShare(0.5));

        runLoad("steal", RATE / 4, 30);

        assertThat(listLeaders()).hasSizeGreaterThanOrEqualTo(12).doesNotContainAnyElementsOf(starved);
        assertThat(streams.sealedProcesses).isEmpty();
    }

    @Test
    void stealOnAllHostsMovesNoShard() {
        startCluster(12, RATE / 9);
        cluster.processes.values().forEach(process -> process.getEnvironment().setStealShare(0.5));
        runLoad("start", RATE / 4, 15);
        List<VirtualProcess> leaders = listLeaders();

        runLoad("steal", RATE / 4, 15);

        assertThat(listLeaders()).containsExactlyInAnyOrderElementsOf(leaders);
    }

    private void startCluster(int minLeaderCount, int targetLoad) {
        cluster.placementOptions = new PlacementOptions(minLeaderCount, targetLoad);
        IntStream.range(0, NODE_COUNT).forEach(cluster::startNode);
        cluster.runSeconds(8);
        load = new FleetLoad(cluster);
        for (VirtualProcess process : cluster.processes.values()) {
            CpuModel cpu = new CpuModel(cluster, process, /* coldSlowdown= */ 1, /* hasCheapControl= */ true);
            cpu.slowdown = MIN_SLOWDOWN * (1 + cluster.environment.getRandom().nextDouble());
        }
        streams.sealedProcesses.clear();
    }

    private FleetLoad.Phase runLoad(String description, int rate, int seconds) {
        long acknowledgedCount = load.acknowledgedCount;
        long requestCount = cluster.storeRequestCount;
        FleetLoad.Phase phase = load.runFor(rate, seconds);
        System.out.printf(
                "%-7s %2d s: %d commits/s, %d store requests/s, %d leaders, %d epochs, %d sealed, waits in ms %s%n",
                description,
                seconds,
                (load.acknowledgedCount - acknowledgedCount) / seconds,
                (cluster.storeRequestCount - requestCount) / seconds,
                listLeaders().size(),
                cluster.countTakeovers(),
                streams.sealedProcesses.size(),
                listLeaders().stream()
                        .map(process ->
                                process.getEnvironment().getThreadPressure().getWaitNanos() / 1_000_000)
                        .toList());
        return phase;
    }

    /** Returns the leaders with the most shards first. */
    private List<VirtualProcess> listLeaders() {
        List<VirtualProcess> processes = cluster.processes.values().stream()
                .filter(VirtualProcess::isAlive)
                .toList();
        List<String> leaderIds = VirtualCluster.getLeaderIds(processes.get(0));
        return processes.stream()
                .filter(process -> leaderIds.contains(process.node.getId()))
                .sorted(Comparator.comparingInt(process -> -Collections.frequency(leaderIds, process.node.getId())))
                .toList();
    }
}
