package io.varve.bench.run;

import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.load.WorkerGroup;
import io.varve.bench.report.Report;
import io.varve.client.ClusterStatus;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.LogZone;
import io.varve.localcluster.ServerProcess;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** What the cluster consumed during the measured window. A figure that the deployment cannot measure is NaN. */
final class Usage {
    private record Totals(double nodeCpuSeconds, double simulatorCpuSeconds, double workerCpuSeconds, long epochSum) {}

    private final Totals start;
    private final Totals end;
    private final StoreUsage store;

    /** Blocks until the end of {@code window}. */
    Usage(Deployment deployment, WorkerGroup workers, RunClock clock, Window window) {
        CompletableFuture<StoreUsage> storeUsage = LoadRun.runInThread(() -> new StoreUsage(deployment, clock, window));
        clock.waitUntil(window.startMicros());
        start = readTotals(deployment, workers);
        clock.waitUntil(window.endMicros());
        end = readTotals(deployment, workers);
        store = storeUsage.join();
    }

    StoreUsage getStoreUsage() {
        return store;
    }

    Report toReport(long commitCount, Window window) {
        double nodeCpuSeconds = end.nodeCpuSeconds - start.nodeCpuSeconds;
        return new Report()
                .put("takeover_count", end.epochSum - start.epochSum)
                .put("commits_per_node_cpu_second", commitCount / nodeCpuSeconds)
                .put("node_cpu_us_per_commit", 1e6 * nodeCpuSeconds / commitCount)
                .put("node_cpu_cores", nodeCpuSeconds / window.getSeconds())
                .put("worker_cpu_cores", (end.workerCpuSeconds - start.workerCpuSeconds) / window.getSeconds())
                .put(
                        "simulator_cpu_cores",
                        (end.simulatorCpuSeconds - start.simulatorCpuSeconds) / window.getSeconds());
    }

    private static Totals readTotals(Deployment deployment, WorkerGroup workers) {
        Optional<LocalCluster> cluster = deployment.findLocalCluster();
        return new Totals(
                cluster.map(local -> sumCpuSeconds(local.getNodes())).orElse(Double.NaN),
                cluster.map(local -> sumCpuSeconds(Stream.concat(
                                        Stream.of(local.getSimulator()),
                                        local.getLogZones().stream().map(LogZone::server))
                                .toList()))
                        .orElse(Double.NaN),
                workers.getCpuTime().toMillis() / 1e3,
                deployment.getClient().getClusterStatus().shards().stream()
                        .mapToLong(ClusterStatus.ShardInfo::epoch)
                        .sum());
    }

    private static double sumCpuSeconds(List<ServerProcess> processes) {
        return processes.stream()
                .mapToDouble(process -> process.getCpuTime().toMillis() / 1e3)
                .sum();
    }
}
