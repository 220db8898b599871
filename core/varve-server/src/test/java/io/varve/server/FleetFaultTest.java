package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.PeerRequest;
import io.varve.protocol.v1.ShardDescriptor;
import io.varve.server.placement.PlacementOptions;
import io.varve.simulator.FaultKind;
import io.varve.testkit.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A cluster with the default placement that is large enough to have spares as standbys. In virtual time. The system properties {@code
 * varve.nodes}, {@code varve.shards}, {@code varve.databases} and {@code varve.rate} change its size.
 */
@Tag("slow")
@Tag("cpu-bound")
@ParameterizedClass
@MethodSource("listSeeds")
class FleetFaultTest {
    private static final int NODE_COUNT = Integer.getInteger("varve.nodes", 60);
    private static final int SHARD_COUNT = Integer.getInteger("varve.shards", 64);
    private static final int DATABASE_COUNT = Integer.getInteger("varve.databases", 1000);
    private static final int RATE = Integer.getInteger("varve.rate", 400);

    private static final long PATH_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long MAX_FIRST_PACKET_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Path(long lastUseNanos, long openNanos) {}

    private final VirtualCluster cluster;
    private final StreamObserver streams;
    private final Multiset<String> controlRequestSenders = HashMultiset.create();
    private final Map<Set<String>, Path> paths = new HashMap<>();
    private FleetLoad load;

    FleetFaultTest(int seed) {
        cluster = new VirtualCluster(seed, SHARD_COUNT);
        cluster.placementOptions = new PlacementOptions(8, /* growsWithCluster= */ true, 15_000);
        streams = new StreamObserver(cluster);
        cluster.testbed.network().getFaults().addObserver(this::recordMessage);
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(Integer.getInteger("varve.seed", 1), Integer.getInteger("varve.seeds", 1));
    }

    @BeforeEach
    void startCluster() {
        IntStream.range(0, NODE_COUNT).forEach(cluster::startNode);
        cluster.runSeconds(10);
        load = new FleetLoad(cluster, DATABASE_COUNT);
        runLoad("warm-up", 8);
        assertThat(listLeaders()).hasSize(Math.min(NODE_COUNT, SHARD_COUNT) / 4);
        streams.sealedProcesses.clear();
    }

    @Test
    void lateFirstPacketsAndBriefPausesFailNoNode() {
        cluster.extraDelayNanos = this::sampleFirstPacketDelayNanos;
        cluster.processes.values().forEach(this::schedulePause);
        runLoad("paused", 10);
        controlRequestSenders.clear();

        VirtualProcess killed = listLeaders().get(1);
        killed.kill();
        FleetLoad.Phase phase = runLoad("crash", 10);

        assertThat(streams.sealedProcesses).containsExactly(killed);
        assertThat(controlRequestSenders.size() / 10 / NODE_COUNT)
                .as("requests of a node in a second")
                .isLessThan(80);
        assertThat(load.awaitPercentile(phase.commitMillis(), 100)).isLessThan(2000);
    }

    @Test
    void thirdOfTheNodesWithAllLeadersIsReplacedInThreeSeconds() {
        List<VirtualProcess> victims = new ArrayList<>(listLeaders());
        cluster.processes.values().stream()
                .filter(process -> !victims.contains(process))
                .limit(NODE_COUNT / 3 - victims.size())
                .toList()
                .forEach(victims::add);

        victims.forEach(VirtualProcess::kill);
        FleetLoad.Phase phase = runLoad("third", 6);

        assertThat(load.awaitPercentile(phase.commitMillis(), 100)).isLessThan(3000);
        assertThat(streams.sealedProcesses).isSubsetOf(victims);
    }

    @Test
    void slowLeaderHandsItsShardsToASpare() {
        runLoad("calm", 8);
        VirtualProcess slow = listLeaders().get(1);
        cluster.extraDelayNanos = message -> message.source().equals(slow.address) ? 150_000_000 : 0;

        runLoad("slow", 3);

        assertThat(VirtualCluster.getLeaderIds(getObserver())).doesNotContain("", slow.node.getId());
        assertThat(streams.sealedProcesses).isEmpty();
    }

    @Test
    void overloadedPartOfTheStoreFailsNoNode() {
        // A tenth of the keys fails for most leaders, whose connections to that part are exhausted, but not for the
        // planner.
        List<VirtualProcess> affected = listLeaders().stream()
                .filter(process -> !process.node
                        .getId()
                        .equals(VirtualCluster.getLeaderIds(getObserver()).get(0)))
                .skip(2)
                .toList();
        Cancellable fault = cluster.testbed
                .store()
                .getFaults()
                .addRule(
                        FaultKind.OUTAGE,
                        () -> Duration.ZERO,
                        request -> new SplittableRandom(request.key().hashCode()).nextDouble() < 0.1
                                && affected.contains(request.sender()));
        runLoad("failing", 45);
        fault.cancel();

        assertThat(streams.sealedProcesses).isEmpty();
    }

    private void recordMessage(Message message) {
        PeerRequest request = message.request().getPeer();
        if (!message.isResponse() && message.request().hasPeer() && !request.hasStandbyUpdate()) {
            controlRequestSenders.add(message.source());
        }
        if (message.source().startsWith("node") && message.destination().startsWith("node")) {
            paths.compute(getEnds(message), (ends, path) -> usePath(path));
        }
    }

    private Path usePath(Path path) {
        long nowNanos = cluster.environment.nanoTime();
        boolean isExpired = path == null || nowNanos - path.lastUseNanos() > PATH_EXPIRY_NANOS;
        return new Path(
                nowNanos,
                isExpired
                        ? nowNanos + cluster.environment.getRandom().nextLong(MAX_FIRST_PACKET_NANOS)
                        : path.openNanos());
    }

    /** A path that two nodes have not used for a while needs up to seconds to open, as on some overlay networks. */
    private long sampleFirstPacketDelayNanos(Message message) {
        Path path = paths.get(getEnds(message));
        return path == null ? 0 : Math.max(0, path.openNanos() - cluster.environment.nanoTime());
    }

    private static Set<String> getEnds(Message message) {
        return Set.copyOf(List.of(message.source(), message.destination()));
    }

    /** Withholds about a quarter of the time, in pauses of up to 200 ms. */
    private void schedulePause(VirtualProcess process) {
        long pauseNanos = cluster.environment.getRandom().nextLong(200_000_000);
        cluster.environment.schedule(cluster.environment.getRandom().nextLong(600_000_000), () -> {
            process.pause();
            cluster.environment.schedule(pauseNanos, () -> {
                process.resume();
                schedulePause(process);
            });
        });
    }

    private FleetLoad.Phase runLoad(String description, int seconds) {
        long messageCount = controlRequestSenders.size();
        long storeRequestCount = cluster.storeRequestCount;
        FleetLoad.Phase phase = load.runFor(RATE, seconds);
        System.out.printf(
                "%-9s %2d s: %d leaders, %d epochs, %d sealed; %d control and %d store requests a node and second%n",
                description,
                seconds,
                listLeaders().size(),
                sumEpochs(),
                streams.sealedProcesses.size(),
                (controlRequestSenders.size() - messageCount) / seconds / NODE_COUNT,
                (cluster.storeRequestCount - storeRequestCount) / seconds / NODE_COUNT);
        return phase;
    }

    private VirtualProcess getObserver() {
        return cluster.processes.values().stream()
                .filter(VirtualProcess::isAlive)
                .findFirst()
                .orElseThrow();
    }

    private long sumEpochs() {
        return getObserver().node.getStatus().getShardsList().stream()
                .mapToLong(ShardDescriptor::getEpoch)
                .sum();
    }

    private List<VirtualProcess> listLeaders() {
        Set<String> leaderIds = Set.copyOf(VirtualCluster.getLeaderIds(getObserver()));
        return cluster.processes.values().stream()
                .filter(process -> leaderIds.contains(process.node.getId()))
                .toList();
    }
}
