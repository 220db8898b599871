package io.varve.server;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.ClaimShards;
import io.varve.protocol.v1.ShardDescriptor;
import io.varve.server.placement.PlacementOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** The invariants I1 to I5 of {@link io.varve.server.placement}, on 8 nodes with 256 shards and limited CPUs. In virtual time. */
@Tag("slow")
@Tag("cpu-bound")
@ParameterizedClass
@MethodSource("listSeeds")
class StabilityTest {
    private static final int NODE_COUNT = 8;
    private static final int SHARD_COUNT = 256;

    /** Keeps the CPUs about 60% busy. */
    private static final int RATE = 4000;

    /** Above 1.5 times the rate that saturates the CPUs. */
    private static final int OVERLOAD_RATE = 3 * RATE;

    private static final int RECOVERY_SECONDS = 15;
    private static final double MAX_WORK_RATIO = 1.3;
    private static final double COLD_SLOWDOWN = 5;

    /** The totals of all nodes so far. */
    private record Work(long commitCount, long requestCount, long byteCount, long cpuNanos) {
        Work minus(Work other) {
            return new Work(
                    commitCount - other.commitCount,
                    requestCount - other.requestCount,
                    byteCount - other.byteCount,
                    cpuNanos - other.cpuNanos);
        }
    }

    private final VirtualCluster cluster;
    private final StreamObserver streams;
    private final List<VirtualProcess> allProcesses = new ArrayList<>();
    private final List<CpuModel> cpus = new ArrayList<>();
    private final List<FleetLoad.Phase> phases = new ArrayList<>();
    private final SetMultimap<String, ClaimShards.LedShard> claimsByAddress = HashMultimap.create();
    private final SoftAssertions softly = new SoftAssertions();
    /** See {@link CpuModel}. */
    boolean hasCheapControl = true;

    private FleetLoad load;

    private Work calmWork;
    private long calmP99Millis;
    private long calmEpochCount;

    StabilityTest(int seed) {
        cluster = new VirtualCluster(seed, SHARD_COUNT);
        cluster.placementOptions = new PlacementOptions(NODE_COUNT, RATE / 6);
        streams = new StreamObserver(cluster);
        cluster.testbed.network().getFaults().addObserver(message -> {
            if (!message.isResponse()) {
                claimsByAddress.putAll(
                        message.destination(),
                        message.request().getPeer().getClaimShards().getShardsList());
            }
        });
    }

    static IntStream listSeeds() {
        return IntStream.rangeClosed(Integer.getInteger("varve.seed", 1), Integer.getInteger("varve.seeds", 2));
    }

    @BeforeEach
    void measureCalmCluster() {
        IntStream.range(0, NODE_COUNT).forEach(cluster::startNode);
        cluster.awaitBalance(Duration.ofSeconds(15));
        load = new FleetLoad(cluster);
        IntStream.range(0, NODE_COUNT).forEach(index -> limitCpu(index, 1));
        runLoad("warm-up", RATE / 4, 5);
        runLoad("warm-up", RATE, 8);
        Work initialWork = measureWork();
        FleetLoad.Phase calm = runLoad("calm", RATE, 4);
        calmWork = measureWork().minus(initialWork);
        runLoad("calm", RATE, 1);
        calmP99Millis = load.awaitPercentile(calm.commitMillis(), 99);
        calmEpochCount = cluster.countTakeovers();
        streams.sealedProcesses.clear();
        streams.clearSlotReads();
        allProcesses.forEach(streams::observeReads);
    }

    @AfterEach
    void assertNoRequestFailed() {
        for (FleetLoad.Phase phase : phases) {
            softly.assertThat(load.awaitPercentile(phase.commitMillis(), 100))
                    .as("slowest commit")
                    .isLessThan(Integer.MAX_VALUE);
            softly.assertThat(load.awaitPercentile(phase.readMillis(), 100))
                    .as("slowest read")
                    .isLessThan(Integer.MAX_VALUE);
        }
        softly.assertAll();
    }

    @Test
    void starvationOfHalfOfTheNodesCreatesNoWork() {
        Work initialWork = measureWork();
        List<Integer> initialCounts = countLedOrClaimedShards();
        List<Cancellable> faults =
                IntStream.range(0, NODE_COUNT / 2).mapToObj(this::starveNode).toList();
        runLoad("starved", RATE, 5);
        faults.forEach(Cancellable::cancel);
        for (int index = 0; index < NODE_COUNT / 2; index++) {
            softly.assertThat(countLedShards().get(index))
                    .as("I3: shards of a starved node")
                    .isLessThanOrEqualTo(initialCounts.get(index));
        }
        runLoad("draining", RATE, 5);

        checkWork(measureWork().minus(initialWork));
        checkRecovery(RECOVERY_SECONDS - 5);
        checkSealed();
        checkEpochs(0);
    }

    @Test
    void overloadWithCrashCreatesNoWork() {
        Work initialWork = measureWork();
        runLoad("overload", OVERLOAD_RATE, 3);
        VirtualProcess killed = cluster.getProcess(0);
        int lostCount = countLedShards().get(0);
        killed.kill();
        runLoad("overload", OVERLOAD_RATE, 3);
        checkWork(measureWork().minus(initialWork));
        restartNode(0);

        // The backlog needs about as long as the overload lasted.
        checkRecovery(6 + RECOVERY_SECONDS);
        checkSealed(killed);
        checkEpochs(2 * lostCount);
    }

    @Test
    void crashCostsOneReadOfTheStream() {
        VirtualProcess killed = cluster.getProcess(0);
        int lostCount = countLedShards().get(0);
        killed.kill();
        FleetLoad.Phase crash = runLoad("crash", RATE, 3);
        // Without shared reads it is 14. Later, the ranges of blocks add whole segments to the divisor.
        softly.assertThat(streams.computeMaxReadRatio(killed))
                .as("I4: bytes read by the takeover")
                .isLessThan(6);
        restartNode(0);

        checkRecovery(RECOVERY_SECONDS);

        // One request for the records, one for the blocks, and the clients' own reads of blocks.
        softly.assertThat(streams.computeReadsPerSlot(killed))
                .as("I4: reads of a slot")
                .isLessThan(2);
        softly.assertThat(streams.computeMaxReadRatio(killed))
                .as("I4: bytes read of the stream")
                .isLessThan(2);
        softly.assertThat(load.awaitPercentile(crash.commitMillis(), 100))
                .as("slowest commit")
                .isLessThan(1000);
        softly.assertThat(load.awaitPercentile(crash.readMillis(), 100))
                .as("slowest read")
                .isLessThan(1000);
        checkSealed(killed);
        checkEpochs(2 * lostCount);
    }

    @Test
    void starvedNodeLosesItsShardsAndAttractsNone() {
        int lostCount = countLedShards().get(0);
        Cancellable fault = starveNode(0);
        runLoad("starved", RATE, 3);
        for (int second = 0; second < 8; second++) {
            softly.assertThat(countLedShards().get(0))
                    .as("I3: shards of the starved node")
                    .isZero();
            runLoad("evicted", RATE, 1);
        }
        fault.cancel();

        checkRecovery(RECOVERY_SECONDS);
        softly.assertThat(streams.sealedProcesses).as("I2").isSubsetOf(cluster.getProcess(0));
        checkEpochs(2 * lostCount);
    }

    @Test
    void starvedNodeIsEvictedBesideSaturatedOne() {
        cpus.get(1).slowdown = 1.8;
        runLoad("saturated", RATE, 1);
        starveNode(0);
        runLoad("starved", RATE, 3);

        checkSealed(cluster.getProcess(0));

        // The saturated node is among the standbys.
        runLoad("evicted", RATE, 2);
        softly.assertThat(countLedShards().get(0))
                .as("shards of the starved node")
                .isZero();
        checkSealed(cluster.getProcess(0));
    }

    @Test
    void slowNodeKeepsOnlyTheLoadThatItCanServe() {
        cpus.get(0).slowdown = 2.5;

        checkRecovery(RECOVERY_SECONDS);
        softly.assertThat(streams.sealedProcesses).as("I2").isSubsetOf(cluster.getProcess(0));
        checkEpochs(SHARD_COUNT / NODE_COUNT);
    }

    private Cancellable starveNode(int index) {
        CpuModel model = cpus.get(index);
        model.slowdown = 6;
        Cancellable busyLoops = model.cpu.startBusyLoops(4);
        return () -> {
            busyLoops.cancel();
            model.slowdown = 1;
        };
    }

    private void restartNode(int index) {
        cluster.startNode(index);
        limitCpu(index, COLD_SLOWDOWN);
        VirtualProcess process = cluster.getProcess(index);
        process.warmUp = new CompletableFuture<>();
        process.schedule(Duration.ofSeconds(2).toNanos(), () -> process.warmUp.complete(null));
    }

    private void limitCpu(int index, double coldSlowdown) {
        allProcesses.add(cluster.getProcess(index));
        cpus.add(new CpuModel(cluster, cluster.getProcess(index), coldSlowdown, hasCheapControl));
    }

    private FleetLoad.Phase runLoad(String description, int rate, int seconds) {
        Work initialWork = measureWork();
        FleetLoad.Phase phase = load.runFor(rate, seconds);
        phases.add(phase);
        Work work = measureWork().minus(initialWork);
        System.out.printf(
                "%-9s %2d s: %5d commits/s, %5d store requests/s, %5d KB/s, %.2f cores, %d epochs, shards %s%n",
                description,
                seconds,
                work.commitCount() / seconds,
                work.requestCount() / seconds,
                work.byteCount() / seconds / 1000,
                (double) work.cpuNanos() / 1e9 / seconds,
                cluster.countTakeovers(),
                countLedShards());
        return phase;
    }

    /** Uses the view of a node that is never slow. */
    private List<Integer> countLedShards() {
        List<String> leaderIds = VirtualCluster.getLeaderIds(cluster.getProcess(NODE_COUNT - 1));
        return IntStream.range(0, NODE_COUNT)
                .mapToObj(index -> Collections.frequency(
                        leaderIds, cluster.getProcess(index).node.getId()))
                .toList();
    }

    /** A claim cannot be withdrawn (S19), so its shard arrives even if the claimant is starved a moment later. */
    private List<Integer> countLedOrClaimedShards() {
        List<ShardDescriptor> shards =
                cluster.getProcess(NODE_COUNT - 1).node.getStatus().getShardsList();
        List<Integer> counts = new ArrayList<>(countLedShards());
        for (int index = 0; index < NODE_COUNT; index++) {
            long claimCount = claimsByAddress.get(cluster.getProcess(index).address).stream()
                    .filter(claim -> shards.get(claim.getShard()).getEpoch() == claim.getEpoch())
                    .count();
            counts.set(index, counts.get(index) + (int) claimCount);
        }
        return counts;
    }

    private Work measureWork() {
        return new Work(
                load.acknowledgedCount,
                allProcesses.stream()
                        .mapToLong(process -> process.store.getRequestCount())
                        .sum(),
                allProcesses.stream()
                        .mapToLong(process -> process.store.getByteCount())
                        .sum(),
                cpus.stream().mapToLong(CpuModel::getWorkNanos).sum());
    }

    private void checkWork(Work work) {
        double limit = MAX_WORK_RATIO * (double) work.commitCount() / (double) calmWork.commitCount();
        softly.assertThat((double) work.requestCount() / (double) calmWork.requestCount())
                .as("I1: store requests")
                .isLessThan(limit);
        softly.assertThat((double) work.byteCount() / (double) calmWork.byteCount())
                .as("I1: store bytes")
                .isLessThan(limit);
        softly.assertThat((double) work.cpuNanos() / (double) calmWork.cpuNanos())
                .as("I1: CPU time")
                .isLessThan(limit);
    }

    private void checkSealed(VirtualProcess... failedProcesses) {
        softly.assertThat(streams.sealedProcesses).as("I2").containsExactly(failedProcesses);
    }

    /** Besides {@code forcedCount}, each node may have moved an eighth of its shards. */
    private void checkEpochs(int forcedCount) {
        softly.assertThat(cluster.countTakeovers() - calmEpochCount)
                .as("I3: epochs")
                .isLessThanOrEqualTo(forcedCount + SHARD_COUNT / 8);
    }

    private void checkRecovery(int seconds) {
        runLoad("recovery", RATE, seconds);
        FleetLoad.Phase recovered = runLoad("recovered", RATE, 3);
        runLoad("recovered", RATE, 1);
        long p99Millis = load.awaitPercentile(recovered.commitMillis(), 99);
        System.out.printf("p99: %d ms, and %d ms when calm%n", p99Millis, calmP99Millis);
        softly.assertThat(p99Millis).as("I5: p99").isLessThan(2 * calmP99Millis);
    }
}
