package io.varve.bench.imports;

import com.google.common.math.LongMath;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.WorkerGroup;
import io.varve.bench.report.Report;
import io.varve.localcluster.JavaProcess;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.ServerProcess;
import io.varve.simulator.Fault;
import io.varve.simulator.FaultKind;
import io.varve.simulator.KeyClass;
import io.varve.simulator.Operation;
import io.varve.simulator.SimulatorControl;
import io.varve.storage.ObjectStore;
import java.io.PrintWriter;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Kills owners and leaders during imports, and then checks by reading the store that only committed blocks remain. */
final class ImportFaults {
    private static final Duration RECLAMATION_TIMEOUT = Duration.ofMinutes(5);
    private static final long LIST_INTERVAL_MICROS = 1_000_000;
    private static final double LATE_WRITE_PROBABILITY = 0.05;
    private static final double LATE_DELETE_PROBABILITY = 0.2;

    private final LocalCluster cluster;
    private final SimulatorControl simulator;
    private final ImportSpec spec;
    private final PrintWriter progress;
    private final Duration maxDelay;

    ImportFaults(LocalCluster cluster, ImportSpec spec, PrintWriter progress) {
        this.cluster = cluster;
        this.simulator = cluster.getSimulatorControl();
        this.spec = spec;
        this.progress = progress;
        this.maxDelay = Duration.ofMillis(3 * spec.leaseMillis());
    }

    void delayStoreRequests() {
        delayRequests(Operation.PUT, LATE_WRITE_PROBABILITY);
        delayRequests(Operation.DELETE, LATE_DELETE_PROBABILITY);
    }

    /** Kills {@code owner} when a fifth of its batches are durable, and then kills and restarts each node. */
    void killProcesses(JavaProcess owner) {
        WorkerGroup.readLine(owner);
        owner.kill();
        for (ServerProcess node : cluster.getNodes()) {
            progress.println("Sending SIGKILL to " + node.getName());
            node.getProcess().kill();
            node.restart();
        }
    }

    /**
     * If the store has one copy for each committed block, and each is readable, there is no orphan. The report counts surplus
     * copies in batches, which are objects if they were uploaded.
     */
    Report awaitReclamation(long committedImportCount) {
        progress.println("Waiting for reclamation");
        long earlierFaultCount = countInjectedFaults();
        simulator.clearFaults();
        delayRequests(Operation.DELETE, LATE_DELETE_PROBABILITY);
        RunClock clock = new RunClock(Instant.now());
        long expectedCount = committedImportCount * spec.batchCount() * spec.blocksPerBatch();
        try (ObjectStore store = cluster.openStore()) {
            BlockCensus census = new BlockCensus(store, spec);
            long initialOrphanCount = countOrphanBatches(census, expectedCount);
            // Until then, a late write can bring back a deleted object.
            clock.waitUntil(TimeUnit.MICROSECONDS.convert(maxDelay));
            long orphanCount;
            do {
                clock.waitUntil(clock.getMicros() + LIST_INTERVAL_MICROS);
                orphanCount = countOrphanBatches(census, expectedCount);
            } while (orphanCount != 0 && clock.getMicros() < TimeUnit.MICROSECONDS.convert(RECLAMATION_TIMEOUT));
            return new Report()
                    .put("late_request_count", earlierFaultCount + countInjectedFaults())
                    .put("initial_orphan_object_count", initialOrphanCount)
                    .put("orphan_object_count", orphanCount)
                    .put("seconds", clock.getMicros() / 1e6)
                    .put("violation_count", Math.abs(orphanCount));
        }
    }

    private void delayRequests(Operation operation, double probability) {
        for (KeyClass keyClass : List.of(KeyClass.DATA, KeyClass.LOG, KeyClass.INDEX, KeyClass.ROOT)) {
            simulator.addFault(new Fault(FaultKind.APPLIED_LATE)
                    .operations(operation)
                    .keyClass(keyClass)
                    .probability(probability)
                    .delay(Duration.ofMillis(1), maxDelay));
        }
    }

    private long countInjectedFaults() {
        return simulator.getCounters().injectedCounts().values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private long countOrphanBatches(BlockCensus census, long expectedBlockCount) {
        return LongMath.divide(census.countBlocks() - expectedBlockCount, spec.blocksPerBatch(), RoundingMode.UP);
    }
}
