package io.varve.verify.fault;

import io.varve.client.VarveClient;
import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.ProxyNetwork;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.simulator.LatencyProfile;
import io.varve.storage.ObjectStore;
import io.varve.verify.history.FinalRead;
import io.varve.verify.history.History;
import io.varve.verify.history.HistoryFile;
import io.varve.verify.history.Marker;
import io.varve.verify.history.Recorder;
import io.varve.verify.history.StoreAuditor;
import io.varve.verify.workload.Workload;
import io.varve.verify.workload.WorkloadOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs workers against a local cluster of real processes under faults, and records the history. */
public final class FaultTestRun {
    private static final int SHARD_COUNT = 6;
    // Processes live for seconds, so the optimizing compiler would only compete with them for CPU time.
    private static final List<String> JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1");

    private final FaultTestOptions options;
    private final Consumer<String> progress;
    private final ProxyNetwork network;
    private final Recorder recorder;

    private FaultTestRun(FaultTestOptions options, Consumer<String> progress, ProxyNetwork network, Recorder recorder) {
        this.options = options;
        this.progress = progress;
        this.network = network;
        this.recorder = recorder;
    }

    /** Returns the history of all processes, which ends with a final read. {@code progress} must be thread-safe. */
    public static History recordHistory(FaultTestOptions options, Consumer<String> progress) {
        History history = new History();
        history.addEvent(options.scenario().getCheckOptions());
        try (ProxyNetwork network = new ProxyNetwork()) {
            new FaultTestRun(options, progress, network, new Recorder("harness", System::nanoTime, history))
                    .runPhases()
                    .forEach(file -> HistoryFile.readEvents(file, history));
        }
        return history;
    }

    /** Returns the workers' history files. */
    private List<Path> runPhases() {
        ClusterConfig config = new ClusterConfig(options.directory())
                .shardCount(SHARD_COUNT)
                .profile(options.profile())
                .logZoneCount(options.logZoneCount())
                .simulatorArguments(List.of("--seed", Long.toString(options.seed())))
                .nodeArguments(options.scenario().getNodeArguments())
                .nodeJvmOptionsByName(this::getJvmOptions);
        try (LocalCluster cluster = LocalCluster.start(config);
                VarveClient client = VarveClient.connect(cluster.getConnectionString())) {
            if (usesProxies()) {
                network.addNodes(cluster.getNodes());
            }
            WorkerPool workers = new WorkerPool(cluster, options, recorder, this::getJvmOptions);
            injectFaults(cluster, workers, client);
            progress.accept("Stopping the workers and reading all data back");
            workers.stopWorkers();
            cluster.getSimulatorControl().setProfile(LatencyProfile.NONE);
            cluster.waitUntilSettled();
            readFinalState(cluster, client);
            cluster.getNodes().forEach(node -> node.getProcess().checkAlive());
            return workers.getHistoryFiles();
        }
    }

    /** Without cuts, processes connect directly, so that a killed node refuses connections as it does in production. */
    private boolean usesProxies() {
        return options.scenario().cutsLinks();
    }

    private List<String> getJvmOptions(String process) {
        return usesProxies()
                ? Stream.concat(JVM_OPTIONS.stream(), network.startProxy(process).stream())
                        .toList()
                : JVM_OPTIONS;
    }

    private void injectFaults(LocalCluster cluster, WorkerPool workers, VarveClient client) {
        long deadlineNanos = System.nanoTime() + options.duration().toNanos();
        Random seeds = new Random(options.seed());
        List<Callable<Boolean>> tasks = new ArrayList<>();
        List<List<FaultRunner.FaultStep>> groups =
                new ArrayList<>(options.scenario().getFaultGroups());
        if (options.logZoneCount() > 0) {
            groups.add(ZoneFaults.STEPS);
        }
        for (List<FaultRunner.FaultStep> group : groups) {
            FaultRunner runner = new FaultRunner(
                    cluster, workers, network, client, recorder, progress, new Random(seeds.nextLong()));
            tasks.add(() -> {
                runner.injectFaults(group, groups.size(), deadlineNanos);
                return true;
            });
        }
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            for (Future<Boolean> task : threads.invokeAll(tasks)) {
                task.get();
            }
        } catch (ExecutionException e) {
            throw new IllegalStateException("Fault injection failed: " + e.getCause(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted during fault injection", e);
        } finally {
            threads.shutdownNow();
        }
    }

    private void readFinalState(LocalCluster cluster, VarveClient client) {
        WorkloadOptions workloadOptions = options.scenario().getWorkloadOptions(options.concurrency());
        try (SystemEnvironment environment = new SystemEnvironment("harness", 1, 1);
                ObjectStore store = cluster.openStore()) {
            recorder.recordMarker(Marker.Kind.HEALED, "");
            new Workload(workloadOptions, client, environment, recorder, options.seed())
                    .commitToEachDatabase()
                    .join();
            StoreAuditor auditor =
                    new StoreAuditor(client, workloadOptions.getDatabaseNames(), store, environment, recorder);
            auditor.auditReclamation().join();
            FinalRead.readDatabases(client, workloadOptions.getDatabaseNames(), recorder)
                    .join();
            auditor.auditDrop().join();
        }
    }
}
