package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.BlockCodec;
import io.varve.protocol.runtime.ThreadPressure;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.placement.PlacementOptions;
import io.varve.testkit.VirtualCpu;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults that meet a handover, a second fault or a node with a special role. In virtual time. */
class CompoundFaultTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void slowPlannerIsEvictedAlthoughAnotherNodeIsSlower(long seed) {
        VirtualCluster cluster = VirtualCluster.startBalanced(seed, 8, 16);
        VirtualLoad load = new VirtualLoad(cluster);
        load.runFor(Duration.ofSeconds(3));
        String plannerId = VirtualCluster.getLeaderIds(cluster.getProcess(0)).get(0);
        List<VirtualProcess> processes = cluster.processes.values().stream()
                .sorted(Comparator.comparing(
                        process -> process.node.getId().equals(plannerId) ? "" : process.node.getId()))
                .toList();

        processes.get(0).storeSlowdown = 8;
        processes.get(7).storeSlowdown = 16;
        load.runFor(Duration.ofSeconds(10));

        assertThat(VirtualCluster.getLeaderIds(processes.get(3)))
                .doesNotContain(plannerId, processes.get(7).node.getId());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void nodeWhoseHeartbeatHangsKeepsItsShardsWhileItsLogWorks(long seed) {
        VirtualCluster cluster = VirtualCluster.startBalanced(seed, 3, 6);
        VirtualLoad load = new VirtualLoad(cluster);
        long takeoverCount = cluster.countTakeovers();
        cluster.getProcess(0).isHangingKey = key -> key.startsWith("nodes/");
        load.runFor(Duration.ofSeconds(8));

        assertThat(cluster.countTakeovers()).isEqualTo(takeoverCount);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void shardWhoseRootHangsIsNotMoved(long seed) {
        VirtualCluster cluster = VirtualCluster.startBalanced(seed, 1, 6);
        VirtualLoad load = new VirtualLoad(cluster);
        load.runFor(Duration.ofSeconds(2));
        cluster.startNode(1);
        cluster.getProcess(1).isHangingKey = key -> key.endsWith("/root");
        load.runFor(Duration.ofSeconds(6));

        assertThat(load.awaitMaxCommitMillis()).isLessThan(300);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void nodeWhoseReleasesCannotBeWrittenIsEvicted(long seed) {
        VirtualCluster cluster = VirtualCluster.startBalanced(seed, 3, 6);
        VirtualLoad load = new VirtualLoad(cluster);
        load.runFor(Duration.ofSeconds(2));
        load.clearLatencies();

        cluster.getProcess(0).isLogFailing = true;
        load.runFor(Duration.ofMillis(100));
        cluster.terminateNode(0);
        load.runFor(Duration.ofSeconds(4));

        assertThat(load.awaitMaxCommitMillis()).isLessThan(3000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void leadersUnderPressureAnswerReadsWhileNoLogCanBeWritten(long seed) {
        verifyReadsDuringLogOutage(seed, 2, 3000);
    }

    @Test
    @ExpectedToFail("With four busy loops a simulated shard gets about 80 turns a second, so it sheds reads")
    void saturatedLeadersAnswerReadsWhileNoLogCanBeWritten() {
        verifyReadsDuringLogOutage(1, 4, 4000);
    }

    @Test
    void leaderUnderHighPressureAnswersReadWhileNoLogCanBeWritten() {
        VirtualCluster cluster = VirtualCluster.startBalanced(1, 1, 1);
        String database = cluster.createDatabaseOn(0);
        VirtualProcess leader = cluster.getProcess(0);
        leader.isLogFailing = true;
        CompletableFuture<Response> commit =
                leader.node.handle(cluster.newCommit(database, BlockCodec.compressBlock(new byte[1])));
        CompletableFuture<Response> read = leader.node.handle(Request.newBuilder()
                .setDatabase(database)
                .setGetSnapshot(GetSnapshot.getDefaultInstance())
                .build());
        for (int step = 0; step < 300; step++) {
            leader.getEnvironment()
                    .getThreadPressure()
                    .recordWait(ThreadPressure.Source.STORE, 6 * ThreadPressure.HIGH_NANOS);
            cluster.environment.runFor(Duration.ofMillis(10));
        }

        assertThat(leader.getEnvironment().getThreadPressure().getLevel()).isOne();
        assertThat(commit).isNotDone();
        assertThat(read).isCompletedWithValueMatching(Response::hasSnapshot);
    }

    private static void verifyReadsDuringLogOutage(long seed, int busyLoopCount, long maxReadMillis) {
        VirtualCluster cluster = VirtualCluster.startBalanced(seed, 3, 6);
        VirtualLoad load = new VirtualLoad(cluster);
        for (VirtualProcess process : cluster.processes.values()) {
            startBusyLoops(cluster, process, busyLoopCount);
        }
        load.runFor(Duration.ofSeconds(3));
        load.clearLatencies();

        cluster.processes.values().forEach(process -> process.isLogFailing = true);
        load.runFor(Duration.ofSeconds(10));
        cluster.processes.values().forEach(process -> process.isLogFailing = false);
        load.runFor(Duration.ofSeconds(3));

        assertThat(load.awaitMaxReadMillis()).isLessThan(maxReadMillis);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void busyNodeWithoutItsLogIsEvictedAlthoughAnotherIsBusyToo(long seed) {
        VirtualCluster cluster = VirtualCluster.startBalanced(seed, 4, 8);
        VirtualLoad load = new VirtualLoad(cluster);
        startBusyLoops(cluster, cluster.getProcess(0), 8);
        startBusyLoops(cluster, cluster.getProcess(1), 8);
        load.runFor(Duration.ofSeconds(1));

        cluster.getProcess(0).isLogFailing = true;
        load.runFor(Duration.ofSeconds(6));

        assertThat(VirtualCluster.getLeaderIds(cluster.getProcess(3)))
                .doesNotContain(cluster.getProcess(0).node.getId());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void spareReadsThroughTheStandbyIfItsLinkToTheLeaderIsBroken(long seed) {
        VirtualCluster cluster = new VirtualCluster(seed, 32);
        cluster.placementOptions = new PlacementOptions(8, 15_000);
        IntStream.range(0, 16).forEach(cluster::startNode);
        cluster.runSeconds(12);
        List<String> leaderIds = VirtualCluster.getLeaderIds(cluster.getProcess(0));
        List<Integer> indexes = IntStream.range(0, 16).boxed().toList();
        int leader = Collections.max(
                indexes,
                Comparator.comparing(index ->
                        leaderIds.contains(cluster.getProcess(index).node.getId())));
        Request read = Request.newBuilder()
                .setDatabase(cluster.createDatabaseOn(leader))
                .setGetSnapshot(GetSnapshot.getDefaultInstance())
                .build();

        for (int index : indexes) {
            if (index != leader) {
                Set<String> link = Set.of(cluster.getProcess(index).address, cluster.getProcess(leader).address);
                cluster.dropsMessage = (from, to) -> link.contains(from) && link.contains(to);
                long startNanos = cluster.environment.nanoTime();

                assertThat(cluster.callNode(index, read).hasSnapshot()).isTrue();

                assertThat(Duration.ofNanos(cluster.environment.nanoTime() - startNanos))
                        .isLessThan(Duration.ofMillis(1500));
                cluster.healNetwork();
                cluster.runSeconds(1);
            }
        }
    }

    private static void startBusyLoops(VirtualCluster cluster, VirtualProcess process, int loopCount) {
        VirtualCpu cpu = new VirtualCpu(cluster.environment, 1);
        cpu.startBusyLoops(loopCount);
        process.getEnvironment().setCpu(cpu);
        process.taskNanos = 10_000;
    }
}
