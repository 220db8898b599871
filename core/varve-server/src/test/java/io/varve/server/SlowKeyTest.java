package io.varve.server;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import io.varve.engine.store.ObjectFormat;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.Request;
import io.varve.simulator.FaultKind;
import io.varve.simulator.KeyClass;
import io.varve.testkit.FaultRules;
import io.varve.testkit.StoreRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commits on a store that is slow for some keys or for all. All times are virtual. */
class SlowKeyTest {
    /** Each node then writes segments as often as it can. */
    private static final int RATE = 1000;

    private final VirtualCluster cluster = VirtualCluster.startBalanced(1, 1, 1);
    private final VirtualProcess process = cluster.getProcess(0);
    private final String database = cluster.createDatabaseOn(0);
    private int blockBytes = 10;

    @Test
    void hedgesAvoidSlowStorePartition() {
        process.isSlowKey = key -> Requests.getShard(key, 10) == 0;
        measureCommitMillis(600);

        List<Long> latencies = measureCommitMillis(500);

        assertThat(Quantiles.percentiles().index(80).compute(latencies)).isLessThan(100);
    }

    @Test
    @Tag("slow")
    void sixthOfTheKeysHangingStopsNoLog() {
        VirtualCluster fleet = VirtualCluster.startBalanced(1, 8, 256);
        FleetLoad load = new FleetLoad(fleet);
        load.runFor(RATE, 5);
        AtomicInteger sealCount = new AtomicInteger();
        FaultRules<StoreRequest, FaultKind> faults = fleet.testbed.store().getFaults();
        faults.clear();
        faults.addObserver(request -> sealCount.addAndGet(
                request.isWriteOf(KeyClass.LOG) && request.body().remaining() == ObjectFormat.TRAILER_BYTES ? 1 : 0));
        Cancellable fault = faults.addRule(
                FaultKind.HANG,
                () -> Duration.ofSeconds(10),
                request -> new SplittableRandom(request.key().hashCode()).nextDouble() < 1.0 / 6);

        FleetLoad.Phase phase = load.runFor(RATE, 15);
        fault.cancel();

        assertThat(load.awaitPercentile(phase.commitMillis(), 99)).isLessThan(1000);
        // A request that needs an index page or a block in a slow key waits for it.
        assertThat(load.awaitPercentile(phase.commitMillis(), 100)).isLessThan(Integer.MAX_VALUE);
        assertThat(load.awaitPercentile(phase.readMillis(), 100)).isLessThan(Integer.MAX_VALUE);
        assertThat(sealCount).hasValue(0);
    }

    /** The late replies of large writes resemble those of a saturated link, on which further copies would be harmful. */
    @Test
    @Tag("slow")
    void lateRepliesOfSlowKeysAreNoCongestion() {
        FaultRules<StoreRequest, FaultKind> faults = cluster.testbed.store().getFaults();
        faults.clear();
        faults.addRule(
                FaultKind.HANG,
                () -> Duration.ofSeconds(10),
                request -> request.keyClass() == KeyClass.LOG
                        && new SplittableRandom(request.key().hashCode()).nextDouble() < 0.3);
        blockBytes = 20 << 10;

        List<Long> latencies = measureCommitMillis(3000);

        assertThat(latencies).hasSizeGreaterThan(2800);
        assertThat(Collections.max(latencies)).isLessThan(2000);
    }

    @Test
    @Tag("slow")
    void logContinuesWhileAllCallersWaitForOneSlot() {
        FaultRules<StoreRequest, FaultKind> faults = cluster.testbed.store().getFaults();
        faults.clear();
        faults.addRule(
                FaultKind.HANG,
                () -> Duration.ofSeconds(10),
                request -> request.keyClass() == KeyClass.LOG
                        && new SplittableRandom(request.key().hashCode()).nextDouble() < 1.0 / 6);
        blockBytes = 20 << 10;
        long maxMillis = 0;

        for (int index = 0; index < 1500; index++) {
            long startNanos = cluster.environment.nanoTime();
            assertThat(cluster.callNode(0, newCommit()).hasReceipt()).isTrue();
            maxMillis = Math.max(maxMillis, TimeUnit.NANOSECONDS.toMillis(cluster.environment.nanoTime() - startNanos));
        }

        assertThat(maxMillis).isLessThan(5000);
    }

    @Test
    @Tag("slow")
    @ExpectedToFail(
            value = "No checkpoint can pass the pack, so the memory table fills",
            withExceptions = AssertionError.class)
    void hangingPackRefusesNoCommit() {
        VirtualCluster fleet = new VirtualCluster(1, 1);
        fleet.optionsCustomizer = options -> options.pendingRequestBytes(4 << 20);
        fleet.startNode(0);
        fleet.runSeconds(5);
        FleetLoad load = new FleetLoad(fleet, 10);
        checkState(
                load.awaitPercentile(load.runFor(RATE, 20).commitMillis(), 100) < 1000,
                "Commits are slow without a fault");
        List<String> packKeys = new ArrayList<>();
        FaultRules<StoreRequest, FaultKind> faults = fleet.testbed.store().getFaults();
        faults.clear();
        faults.addObserver(request -> {
            if (packKeys.isEmpty() && request.isWriteOf(KeyClass.PACK)) {
                packKeys.add(request.key());
            }
        });
        faults.addRule(FaultKind.HANG, () -> Duration.ofSeconds(15), request -> packKeys.contains(request.key()));

        FleetLoad.Phase phase = load.runFor(RATE, 20);

        assertThat(load.awaitPercentile(phase.commitMillis(), 100)).isLessThan(1000);
    }

    private Request newCommit() {
        byte[] block = new byte[blockBytes];
        cluster.environment.getRandom().nextBytes(block);
        return cluster.newCommit(database, BlockCodec.compressBlock(block));
    }

    /** Sends a commit every 10 ms, and returns the latencies of those that have completed by the end. */
    private List<Long> measureCommitMillis(int commitCount) {
        List<Long> latencies = new ArrayList<>();
        for (int index = 0; index < commitCount; index++) {
            long startNanos = cluster.environment.nanoTime();
            process.node
                    .handle(newCommit())
                    .thenAccept(response -> latencies.add(
                            response.hasReceipt()
                                    ? TimeUnit.NANOSECONDS.toMillis(cluster.environment.nanoTime() - startNanos)
                                    : Long.MAX_VALUE));
            cluster.environment.runFor(Duration.ofMillis(10));
        }
        return latencies;
    }
}
