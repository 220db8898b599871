package io.varve.verify.fault;

import io.varve.client.VarveClient;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.ProxyNetwork;
import io.varve.localcluster.ServerProcess;
import io.varve.verify.history.Marker;
import io.varve.verify.history.Recorder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Injects the faults of one group, one at a time, on the calling thread. */
record FaultRunner(
        LocalCluster cluster,
        WorkerPool workers,
        ProxyNetwork network,
        VarveClient client,
        Recorder recorder,
        Consumer<String> progress,
        Random random) {
    private static final int MIN_FAULT_MILLIS = 300;
    private static final int MAX_FAULT_MILLIS = 5000;

    /** Injects a fault and returns when it has ended. */
    interface FaultStep {
        void injectFault(FaultRunner runner) throws InterruptedException;
    }

    /** Runs at least one step. Each step runs once before any runs again, so that a short test meets several kinds. */
    void injectFaults(List<FaultStep> steps, int groupCount, long deadlineNanos) throws InterruptedException {
        List<FaultStep> remaining = new ArrayList<>();
        Thread.sleep(random.nextInt(500, 2500));
        do {
            if (remaining.isEmpty()) {
                remaining.addAll(steps);
            }
            remaining.remove(random.nextInt(remaining.size())).injectFault(this);
            // Without longer gaps, some one of several groups would nearly always prevent commits.
            long remainingMillis = TimeUnit.NANOSECONDS.toMillis(Math.max(0, deadlineNanos - System.nanoTime()));
            Thread.sleep(Math.min(remainingMillis + 1, groupCount * random.nextLong(300, 1500)));
        } while (System.nanoTime() < deadlineNanos);
    }

    void recordFault(String description) {
        recorder.recordMarker(Marker.Kind.FAULT, description);
        progress.accept(description);
    }

    /** Returns a log-uniform duration, which spans the failure timeout, the lease and the ledger retention. */
    long selectDurationMillis() {
        return Math.round(
                MIN_FAULT_MILLIS * Math.pow((double) MAX_FAULT_MILLIS / MIN_FAULT_MILLIS, random.nextDouble()));
    }

    ServerProcess selectNode() {
        return selectFrom(cluster.getNodes());
    }

    /** Spares the first worker, which shows that a live owner keeps its leases. */
    String selectWorker() {
        return selectFrom(WorkerPool.NAMES.subList(1, WorkerPool.NAMES.size()));
    }

    <T> T selectFrom(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
