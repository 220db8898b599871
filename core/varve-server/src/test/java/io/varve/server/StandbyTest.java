package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.engine.stream.StreamLayout;
import io.varve.protocol.v1.PeerRequest;
import io.varve.protocol.v1.ShardLeader;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How standbys and new nodes become ready for a shard under load. */
class StandbyTest {
    @Test
    void newStandbyIsReadyForSecondFailure() {
        VirtualCluster cluster = startEstablished(3);
        VirtualLoad load = new VirtualLoad(cluster);
        load.runFor(Duration.ofSeconds(3));
        cluster.getProcess(0).kill();
        load.runFor(Duration.ofMillis(500));
        cluster.getProcess(1).kill();
        load.runFor(Duration.ofMillis(500));

        assertThat(load.awaitMaxCommitMillis()).isLessThan(250);
    }

    @Test
    void newNodeAcceptsBusyShardsOnlyAfterItsWarmUp() {
        VirtualCluster cluster = startEstablished(1);
        VirtualLoad load = new VirtualLoad(cluster);
        CompletableFuture<Void> warmUp = startColdNode(cluster, 1);
        load.runFor(Duration.ofSeconds(3));
        assertThat(cluster.countLedShards(1)).isZero();

        warmUp.complete(null);
        load.runFor(Duration.ofSeconds(2));
        assertThat(cluster.countLedShards(1)).isEqualTo(3);
        assertThat(load.awaitMaxCommitMillis()).isLessThan(300);
    }

    @Test
    void restartedNodesReceiveLoadWhileTheRollingRestartContinues() {
        VirtualCluster cluster = VirtualCluster.startBalanced(1, 5, 20);
        VirtualLoad load = new VirtualLoad(cluster);
        for (int index = 0; index < 4; index++) {
            cluster.terminateNode(index);
            load.runFor(Duration.ofSeconds(1));
            cluster.startNode(index);
            load.runFor(Duration.ofSeconds(3));
        }

        assertThat(cluster.countLedShards(4)).isLessThan(cluster.shardCount / 2);
    }

    @Test
    void newNodeAcceptsIdleShardsWithoutWarmUp() {
        VirtualCluster cluster = startEstablished(1);
        startColdNode(cluster, 1);
        cluster.runSeconds(2);

        assertThat(cluster.countLedShards(1)).isEqualTo(3);
    }

    @Test
    void leaderOfIdleClusterWarmsUpAfterADelay() {
        VirtualCluster cluster = VirtualCluster.startBalanced(1, 1, 2);
        assertThat(cluster.getProcess(0).hasStartedWarmUp).isFalse();

        cluster.runSeconds(21);

        assertThat(cluster.getProcess(0).hasStartedWarmUp).isTrue();
    }

    @Test
    void formerStandbyTakesOverWhileTheNewNodeIsCold() {
        VirtualCluster cluster = startEstablished(2);
        VirtualLoad load = new VirtualLoad(cluster);
        startColdNode(cluster, 2);
        load.runFor(Duration.ofSeconds(1));
        cluster.getProcess(0).kill();
        load.runFor(Duration.ofSeconds(1));

        assertThat(cluster.countLedShards(1)).isEqualTo(cluster.shardCount);
        assertThat(load.awaitMaxCommitMillis()).isLessThan(350);
    }

    @Test
    void connectionThatClosesAfterSilenceEndsTheFailureTimeout() {
        VirtualCluster cluster = startEstablished(3);
        long takeoverCount = cluster.countTakeovers();
        cluster.getProcess(0).pause();
        cluster.environment.runFor(Duration.ofMillis(305));
        cluster.processes.values().forEach(process -> process.storeSlowdown = 0.1);
        cluster.getProcess(0).kill();
        cluster.environment.runFor(Duration.ofMillis(90));

        assertThat(cluster.countTakeovers()).isEqualTo(takeoverCount + 2);
    }

    @Test
    void slowWitnessDoesNotDelayTakeoverFromKilledLeader() {
        VirtualCluster cluster = startEstablished(3);
        long standbyCount = cluster.getProcess(1).node.getStatus().getShardsList().stream()
                .filter(shard -> shard.getLeaderAddress().equals(cluster.getProcess(0).address)
                        && shard.getStandbyAddress().equals(cluster.getProcess(1).address))
                .count();
        assertThat(standbyCount).isPositive();
        cluster.getProcess(2).pause();
        cluster.getProcess(1).storeSlowdown = 0.1;
        cluster.getProcess(0).kill();

        cluster.environment.runFor(Duration.ofMillis(100));

        // It led two, and is the standby of one or both of the killed node's.
        assertThat(cluster.countLedShards(1)).isEqualTo(2 + standbyCount);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void standbyWithSlowSealsUsesTheEndThatAnotherPublishes(long seed) {
        VirtualCluster cluster = VirtualCluster.startBalanced(seed, 3, 6);
        Set<Long> ownStreamIds = new HashSet<>();
        cluster.getProcess(2).isSlowKey = key -> StreamLayout.parseSlotKey(key)
                .filter(slot -> cluster.getProcess(0).isAlive()
                        ? ownStreamIds.add(slot.streamId())
                        : !ownStreamIds.contains(slot.streamId()))
                .isPresent();
        VirtualLoad load = new VirtualLoad(cluster);
        load.runFor(Duration.ofSeconds(3));
        load.clearLatencies();
        cluster.getProcess(0).kill();
        load.runFor(Duration.ofSeconds(1));

        assertThat(cluster.countLedShards(2)).isEqualTo(3);
        assertThat(load.awaitMaxCommitMillis()).isLessThan(400);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void standbyKeepsItsTurnDespiteLateProbeAnswers(long seed) {
        VirtualCluster cluster = VirtualCluster.startBalanced(seed, 3, 6);
        VirtualLoad load = new VirtualLoad(cluster);
        load.runFor(Duration.ofSeconds(3));
        VirtualProcess standby = cluster.getProcess(2);
        // A new process gets no updates, which would show that the standby is alive.
        cluster.extraDelayNanos = message -> {
            PeerRequest request = message.request().getPeer();
            long delayMillis = request.hasStandbyUpdate()
                    ? 2000
                    : request.hasProbe()
                                    && message.isResponse()
                                    && cluster.getProcess(0).isKilled()
                            ? 200
                            : 0;
            return message.source().equals(standby.address)
                    ? Duration.ofMillis(delayMillis).toNanos()
                    : 0;
        };
        load.runFor(Duration.ofMillis(500));
        standby.storeSlowdown = 3;
        cluster.getProcess(0).kill();
        load.runFor(Duration.ofSeconds(1));
        assertThat(cluster.countLedShards(2)).isEqualTo(3);
    }

    @Test
    void readsDoNotWaitTwiceForPausedLeader() {
        VirtualCluster cluster = startEstablished(3);
        VirtualLoad load = new VirtualLoad(cluster);
        cluster.getProcess(0).pause();
        load.runFor(Duration.ofSeconds(2));

        assertThat(load.awaitMaxReadMillis()).isLessThan(400);
    }

    @Test
    void standbyChangesOnlyToANodeThatHasTheLog() {
        VirtualCluster cluster = VirtualCluster.startBalanced(1, 2, 24);
        VirtualLoad load = new VirtualLoad(cluster);
        cluster.startNode(2);
        VirtualProcess leader = cluster.getProcess(0);
        String newAddress = cluster.getProcess(2).address;
        Set<Integer> fedShards = new HashSet<>();
        cluster.testbed.network().getFaults().addObserver(message -> {
            PeerRequest request = message.request().getPeer();
            if (message.isResponse() && message.source().equals(newAddress) && request.hasStandbyUpdate()) {
                fedShards.add(request.getStandbyUpdate().getShard());
            }
        });
        Set<Integer> movedShards = new HashSet<>();
        cluster.testbed.network().getFaults().addObserver(message -> {
            for (ShardLeader entry : message.request().getPeer().getGossip().getLeadersList()) {
                if (entry.getNode().getAddress().equals(leader.address)
                        && !entry.getStandbyId()
                                .equals(cluster.getProcess(1).node.getId())
                        && movedShards.add(entry.getShard())) {
                    assertThat(fedShards).contains(entry.getShard());
                }
            }
        });
        load.runFor(Duration.ofSeconds(10));

        assertThat(movedShards).isNotEmpty();
    }

    @Test
    void handoverTargetStartsItsClaimedEpochsAsSoonAsTheLeaderHasExited() {
        VirtualCluster cluster = startEstablished(2);
        VirtualLoad load = new VirtualLoad(cluster);
        cluster.testbed.network().getFaults().addObserver(message -> {
            if (message.isResponse() && message.request().getPeer().hasClaimShards()) {
                cluster.processes.get(message.destination()).kill();
            }
        });
        cluster.startNode(2);
        while (cluster.getProcess(0).isAlive() && cluster.getProcess(1).isAlive()) {
            load.runFor(Duration.ofMillis(50));
        }
        load.runFor(Duration.ofSeconds(1));

        assertThat(load.awaitMaxCommitMillis()).isLessThan(250);
    }

    @Test
    void backlogOfPausedLeaderArrivesDuringTheTakeover() {
        VirtualCluster cluster = startEstablished(3);
        VirtualLoad load = new VirtualLoad(cluster);
        long takeoverCount = cluster.countTakeovers();
        Set<String> sentIds = new HashSet<>();
        Set<String> resentIds = new HashSet<>();
        cluster.testbed.network().getFaults().addObserver(message -> {
            String id = message.request().getRequestId();
            if (!message.isResponse() && message.request().hasCommit() && !sentIds.add(id)) {
                resentIds.add(id);
            }
        });
        cluster.processes.values().forEach(process -> process.isHangingKey = key -> key.endsWith("/root"));
        cluster.getProcess(0).pause();
        load.runFor(Duration.ofMillis(600));

        assertThat(cluster.countTakeovers()).isEqualTo(takeoverCount);
        assertThat(resentIds).hasSizeGreaterThan(10);
    }

    private static VirtualCluster startEstablished(int nodeCount) {
        VirtualCluster cluster = VirtualCluster.startBalanced(1, nodeCount, 6);
        cluster.runSeconds(10);
        return cluster;
    }

    private static CompletableFuture<Void> startColdNode(VirtualCluster cluster, int index) {
        cluster.startNode(index);
        cluster.getProcess(index).warmUp = new CompletableFuture<>();
        return cluster.getProcess(index).warmUp;
    }
}
