package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.testkit.ProcessEnvironment;
import io.varve.testkit.ProcessEnvironment.TaskKind;
import io.varve.testkit.VirtualCpu;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Failovers in a cluster that has little spare CPU, and whose new processes start ten times slower. In virtual time. */
@Tag("slow")
@Tag("cpu-bound")
@ParameterizedClass
@MethodSource("listSeeds")
class ColdRestartTest {
    static final double FAILOVER_UTILIZATION = 0.75;

    private static final int NODE_COUNT = 3;
    private static final int SHARD_COUNT = 24;
    private static final long WARM_UP_NANOS = 2_000_000_000;

    /** The cost of a task after the warm-up, relative to a process that has served for long. */
    private static final double COLD_SLOWDOWN = 10;

    /** The CPU time in which the extra cost of a new process falls by a factor of e. */
    private static final double COMPILATION_NANOS = 3e9;

    private final VirtualCluster cluster;
    private final VirtualLoad load;
    private double taskNanos = 10_000;
    private double tasksPerNodeSecond;

    ColdRestartTest(int seed) {
        cluster = VirtualCluster.startBalanced(seed, NODE_COUNT, SHARD_COUNT);
        load = new VirtualLoad(cluster);
    }

    static IntStream listSeeds() {
        int firstSeed = Integer.getInteger("varve.seed", 1);
        return IntStream.rangeClosed(firstSeed, Integer.getInteger("varve.seeds", firstSeed));
    }

    @BeforeEach
    void measureTaskRate() {
        cluster.processes.values().forEach(process -> limitCpu(process, 1));
        load.runFor(Duration.ofSeconds(4));
        tasksPerNodeSecond = cluster.processes.values().stream()
                .mapToDouble(process -> (double) process.getEnvironment().getUsedCpuNanos() / taskNanos / 4)
                .average()
                .orElseThrow();
    }

    @Test
    void restartedNodeTakesShardsOnlyAsFastAsItCanServeThem() {
        setUtilization(0.5);
        crashAndRestart(0);
        load.runFor(Duration.ofSeconds(25));

        assertThat(printMaxCommitMillis("cold restart")).isLessThan(1000);
        assertThat(cluster.countLedShards(0)).isEqualTo(SHARD_COUNT / NODE_COUNT);
    }

    @Test
    void clusterRecoversFromFailoversThatOverloadTheSurvivors() {
        runFailovers(FAILOVER_UTILIZATION);
        assertCommitsWereTimely();

        load.clearLatencies();
        long takeoverCount = cluster.countTakeovers();
        load.runFor(Duration.ofSeconds(5));
        assertThat(printMaxCommitMillis("recovered")).isLessThan(300);
        assertThat(cluster.countTakeovers()).isEqualTo(takeoverCount);
    }

    /** Returns 30 s after the second of two restarts. */
    void runFailovers(double utilization) {
        setUtilization(utilization);
        crashAndRestart(0);
        load.runFor(Duration.ofSeconds(15));
        crashAndRestart(1);
        load.runFor(Duration.ofSeconds(30));
    }

    void assertCommitsWereTimely() {
        assertThat(printMaxCommitMillis("overloaded survivors")).isLessThan(10_000);
    }

    void assertShardsHaveSettled() {
        long takeoverCount = cluster.countTakeovers();
        load.runFor(Duration.ofSeconds(5));
        assertThat(cluster.countTakeovers()).isEqualTo(takeoverCount);
    }

    private long printMaxCommitMillis(String description) {
        long millis = load.awaitMaxCommitMillis();
        System.out.printf(
                "%s: slowest commit %d ms, %d takeovers%n",
                description, millis, cluster.countTakeovers() - SHARD_COUNT);
        return millis;
    }

    private void setUtilization(double utilization) {
        taskNanos = utilization * 1e9 / tasksPerNodeSecond;
    }

    private void crashAndRestart(int index) {
        cluster.getProcess(index).kill();
        load.runFor(Duration.ofSeconds(3));
        cluster.startNode(index);
        VirtualProcess process = cluster.getProcess(index);
        limitCpu(process, COLD_SLOWDOWN);
        process.warmUp = new CompletableFuture<>();
        process.schedule(WARM_UP_NANOS, () -> process.warmUp.complete(null));
    }

    private void limitCpu(VirtualProcess process, double initialSlowdown) {
        ProcessEnvironment environment = process.getEnvironment();
        environment.setCpu(new VirtualCpu(cluster.environment, 1));
        environment.setTaskCpuNanos(kind -> kind == TaskKind.EVENT_LOOP
                ? (long) (taskNanos
                        * (1
                                + (initialSlowdown - 1)
                                        * Math.exp((double) -environment.getUsedCpuNanos() / COMPILATION_NANOS)))
                : 0);
    }
}
