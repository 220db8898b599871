package io.varve.bench.imports;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.load.WorkerGroup;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.LoadRun;
import io.varve.bench.run.Scenario;
import io.varve.bench.summary.Latencies;
import io.varve.bench.summary.LoadSummary;
import io.varve.localcluster.JavaCommand;
import io.varve.localcluster.JavaProcess;
import io.varve.simulator.LatencyProfile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs imports from the middle of the window, so that the first half shows the other tenants' undisturbed latency. */
public final class ImportScenario implements Scenario {
    private static final long DRAIN_MICROS = 1_000_000;

    /** The importing databases get further commits, at this share of the other tenants' rate. */
    private static final double OWNER_LOAD_SHARE = 0.25;

    /** Includes the checkpoint after the imports in their writes. */
    private static final long CHECKPOINT_MICROS = 6_000_000;

    private final LoadSpec load;
    private final ImportSpec spec;
    private final PrintWriter progress;
    private final List<JavaProcess> workers = new ArrayList<>();
    private final List<ImportWorker.Result> results = new ArrayList<>();
    private final Report checks = new Report();
    private Window importWindow = new Window(0, 0);

    public ImportScenario(LoadSpec load, ImportSpec spec, PrintWriter progress) {
        this.load = load;
        this.spec = spec;
        this.progress = progress;
    }

    @Override
    public long getStoredBytes() {
        return ((long) spec.importCount() * spec.batchCount()
                        + (long) spec.getWorkerCount() * spec.getWarmUpBatchCount())
                * spec.batchBytes();
    }

    @Override
    public void prepareRun(Deployment deployment, Path directory) throws IOException {
        progress.println("Warming up the import path");
        deployment.createDatabases(IntStream.range(0, spec.importCount())
                .mapToObj(spec::getDatabaseName)
                .distinct());
        long heapMib = Math.min(2048, 256 + (getStoredBytes() >> 20));
        for (int index = 0; index < spec.getWorkerCount(); index++) {
            JavaProcess worker = new JavaCommand(
                            ImportWorker.class.getName(), directory.resolve("import-" + index + ".log"))
                    .addJvmOptions(List.of("-Xms" + heapMib + "m", "-Xmx" + heapMib + "m", "-XX:+AlwaysPreTouch"))
                    .addArguments(List.of(deployment.getEndpoints(), Integer.toString(index)))
                    .credentials(deployment.getCredentials())
                    .piped()
                    .start();
            workers.add(worker);
            worker.writeLine(ImportWorker.JSON.writeValueAsString(spec));
        }
        checks.put(
                "concurrent_transaction_count",
                workers.stream()
                        .mapToLong(worker -> Long.parseLong(WorkerGroup.readLine(worker)))
                        .sum());
    }

    @Override
    public void runBesideLoad(Deployment deployment, RunClock clock) {
        CompletableFuture<OwnerCommits> ownerCommits = LoadRun.runInThread(() -> new OwnerCommits(
                deployment.getClient(),
                spec,
                load.traffic().commitsPerSecond() * OWNER_LOAD_SHARE,
                clock,
                load.window().endMicros()));
        try {
            long startMicros =
                    clock.waitUntil((load.window().startMicros() + load.window().endMicros()) / 2);
            progress.println("Running " + spec.importCount() + " import(s) of " + spec.batchCount() + " batches");
            Optional<ImportFaults> faults = deployment
                    .findLocalCluster()
                    .filter(cluster -> spec.hasFaults())
                    .map(cluster -> new ImportFaults(cluster, spec, progress));
            Optional<ImportWrites> writes = deployment
                    .findLocalCluster()
                    .filter(cluster -> !spec.hasFaults())
                    .map(cluster -> new ImportWrites(cluster.getSimulatorControl(), load.window()));
            faults.ifPresent(ImportFaults::delayStoreRequests);
            workers.forEach(worker -> worker.writeLine("start"));
            faults.ifPresent(injector -> injector.killProcesses(workers.remove(0)));
            for (JavaProcess worker : workers) {
                results.addAll(List.of(
                        ImportWorker.JSON.readValue(WorkerGroup.readLine(worker), ImportWorker.Result[].class)));
            }
            importWindow = new Window(startMicros, clock.getMicros());
            faults.ifPresent(injector -> checks.put(
                    "reclamation",
                    injector.awaitReclamation(getCommittedImports().count())));
            clock.waitUntil(
                    Math.max(load.window().endMicros() + DRAIN_MICROS, importWindow.endMicros() + CHECKPOINT_MICROS));
            checks.putAll(describeOwnerCommits(ownerCommits.join()));
            writes.ifPresent(meter -> checks.putAll(meter.createReport(spec)));
            deployment
                    .findLocalCluster()
                    .ifPresent(cluster -> cluster.getSimulatorControl().setProfile(LatencyProfile.NONE));
            checks.put(
                    "import_verification",
                    new ImportVerifier(deployment.getClient(), spec, progress).verifyImports(results));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            workers.forEach(JavaProcess::kill);
        }
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        boolean hasFailures = getCommittedImports().count() < results.size();
        double seconds = hasFailures
                ? Double.NaN
                : getCommittedImports()
                        .mapToDouble(ImportWorker.Result::totalSeconds)
                        .max()
                        .orElseThrow();
        double commitSeconds = computeMean(ImportWorker.Result::commitSeconds);
        double[] decileSeconds = IntStream.range(0, ImportWorker.DECILE_COUNT)
                .mapToDouble(
                        decile -> computeMean(result -> result.decileSeconds().get(decile)))
                .toArray();
        Report deciles = new Report();
        IntStream.range(0, decileSeconds.length)
                .forEach(decile -> deciles.put(Integer.toString(decile + 1), decileSeconds[decile]));
        long commitStartMicros = importWindow.startMicros()
                + (long) (Arrays.stream(decileSeconds).sum() * 1e6);
        Latencies before = summarizeTenants(logs, new Window(load.window().startMicros(), importWindow.startMicros()));
        Latencies during = summarizeTenants(logs, importWindow);
        Latencies committing =
                summarizeTenants(logs, new Window(commitStartMicros, commitStartMicros + (long) (commitSeconds * 1e6)));
        return new Report()
                .put("import_seconds", seconds)
                .put(
                        "import_stored_mb_per_second",
                        (double) results.size() * spec.batchCount() * spec.batchBytes() / 1e6 / seconds)
                .put("import_batches_per_second", (double) results.size() * spec.batchCount() / seconds)
                .put("import_commit_ms", commitSeconds * 1e3)
                .put("last_to_first_decile_ratio", decileSeconds[decileSeconds.length - 1] / decileSeconds[0])
                // The first tenth also fills the pipeline, which lowers its ratio.
                .put("last_to_second_decile_ratio", decileSeconds[decileSeconds.length - 1] / decileSeconds[1])
                .put("decile_seconds", deciles)
                .put("tenant_p99_before_import_ms", before.getMillis(99))
                .put("tenant_p99_during_import_ms", during.getMillis(99))
                .put("tenant_p99_ratio", during.getMillis(99) / before.getMillis(99))
                .put("tenant_max_during_import_commit_ms", committing.getMillis(100))
                .putAll(checks);
    }

    private Report describeOwnerCommits(OwnerCommits commits) {
        Latencies before = commits.summarizeWindow(new Window(load.window().startMicros(), importWindow.startMicros()));
        Latencies during = commits.summarizeWindow(importWindow);
        return new Report()
                .put("owner_p99_before_import_ms", before.getMillis(99))
                .put("owner_p99_during_import_ms", during.getMillis(99))
                .put("owner_p99_ratio", during.getMillis(99) / before.getMillis(99))
                .put("owner_failed_count", commits.countFailures());
    }

    private Stream<ImportWorker.Result> getCommittedImports() {
        return results.stream().filter(result -> result.error().isEmpty());
    }

    private double computeMean(ToDoubleFunction<ImportWorker.Result> figure) {
        return getCommittedImports().mapToDouble(figure).average().orElse(Double.NaN);
    }

    private Latencies summarizeTenants(List<OperationLog> logs, Window window) {
        return new LoadSummary(load, window, logs).getCommitLatencies();
    }
}
