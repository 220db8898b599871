package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.Member;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.PeerRequest;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.ViewEntries;
import io.varve.server.placement.NodeHealth;
import io.varve.testkit.VirtualCpu;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Nodes that answer probes but serve commits badly, in virtual time. */
class DegradedNodeTest {
    private static final int SHARD_COUNT = 6;
    private static final long NETWORK_DELAY_NANOS = 150_000_000;
    private static final long RETRANSMISSION_TIMEOUT_NANOS = 200_000_000;

    enum Fault {
        NETWORK_DELAY,
        BUSY_CPU,
        SLOW_STORE,
        FAILING_LOG
    }

    private final VirtualCluster cluster = VirtualCluster.startBalanced(Long.getLong("varve.seed", 1), 3, SHARD_COUNT);
    private final VirtualLoad load = new VirtualLoad(cluster);
    private final Set<String> faultyAddresses = new HashSet<>();

    @ParameterizedTest
    @EnumSource
    void outlierLosesItsShardsOnceAndRegainsThemAfterTheFault(Fault fault) {
        Cancellable activeFault = injectFault(fault, cluster.getProcess(0));
        long elapsedMillis = 0;
        for (; elapsedMillis < 3000 && cluster.countLedShards(0) > 0; elapsedMillis += 100) {
            load.runFor(Duration.ofMillis(100));
        }
        assertThat(cluster.countLedShards(0)).isZero();
        assertThat(List.of(0, 1, 2))
                .map(index -> readHealth(index).isDegraded())
                .containsExactly(true, false, false);
        load.runFor(Duration.ofSeconds(1));
        System.out.printf(
                "%s: no shard after %d ms, slowest commit %d ms%n", fault, elapsedMillis, load.awaitMaxCommitMillis());

        load.clearLatencies();
        load.runFor(Duration.ofSeconds(1));
        assertThat(load.awaitMaxCommitMillis()).isLessThan(150);
        cluster.runSeconds(10);
        assertThat(cluster.countLedShards(0)).isZero();

        activeFault.cancel();
        cluster.awaitBalance(Duration.ofSeconds(10));
    }

    /** TCP turns each loss into a retransmission timeout, which doubles from 200 ms. */
    @Test
    void leaderThatLosesAThirdOfItsPacketsLosesItsShardsInThreeSeconds() {
        String address = cluster.getProcess(2).address;
        cluster.extraDelayNanos = message -> {
            long delayNanos = 0;
            while (message.involves(address) && cluster.environment.getRandom().nextInt(3) == 0) {
                delayNanos += delayNanos + RETRANSMISSION_TIMEOUT_NANOS;
            }
            return delayNanos;
        };
        load.runFor(Duration.ofSeconds(3));

        assertThat(cluster.countLedShards(0) + cluster.countLedShards(1)).isEqualTo(SHARD_COUNT);
        assertThat(load.awaitMaxCommitMillis()).isLessThan(3000);
    }

    /** On a saturated link, some probes time out while the log still arrives. */
    @Test
    void outlierIsEvictedAlthoughItIsSuspectedRepeatedly() {
        VirtualProcess outlier = cluster.getProcess(0);
        outlier.storeSlowdown = 15;
        for (int round = 1; round <= 7 && cluster.countLedShards(0) > 0; round++) {
            ViewEntries suspicion = ViewEntries.newBuilder()
                    .addMembers(Member.newBuilder()
                            .setNode(NodeDescriptor.newBuilder()
                                    .setId(outlier.node.getId())
                                    .setAddress(outlier.address))
                            .setIncarnation(100L * round)
                            .setState(Member.State.UNREACHABLE))
                    .build();
            for (int index : List.of(1, 2)) {
                PeerRequest.Builder gossip = PeerRequest.newBuilder()
                        .setReceiverId(cluster.getProcess(index).node.getId())
                        .setSenderId(cluster.getProcess(3 - index).node.getId())
                        .setGossip(suspicion);
                cluster.callNode(index, Request.newBuilder().setPeer(gossip).build());
            }
            load.runFor(Duration.ofMillis(500));
        }

        assertThat(cluster.countLedShards(0)).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void nothingMovesWhenAllNodesAreSlow(Fault fault) {
        cluster.processes.values().forEach(process -> injectFault(fault, process));
        load.runFor(Duration.ofSeconds(5));

        assertThat(cluster.countTakeovers()).isEqualTo(SHARD_COUNT);
    }

    private NodeHealth readHealth(int index) {
        return cluster.environment.await(cluster.getProcess(index).node.readHealth());
    }

    private Cancellable injectFault(Fault fault, VirtualProcess process) {
        faultyAddresses.add(process.address);
        VirtualCpu cpu = new VirtualCpu(cluster.environment, 1);
        Cancellable busyLoops = cpu.startBusyLoops(fault == Fault.BUSY_CPU ? 16 : 0);
        switch (fault) {
            case NETWORK_DELAY ->
                cluster.extraDelayNanos =
                        message -> faultyAddresses.contains(message.source()) ? NETWORK_DELAY_NANOS : 0;
            case BUSY_CPU -> {
                process.getEnvironment().setCpu(cpu);
                process.taskNanos = 10_000;
            }
            case SLOW_STORE -> process.storeSlowdown = 15;
            case FAILING_LOG -> process.isLogFailing = true;
        }
        return () -> {
            faultyAddresses.remove(process.address);
            busyLoops.cancel();
            process.storeSlowdown = 1;
            process.isLogFailing = false;
        };
    }
}
