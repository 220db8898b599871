package io.varve.bench.run;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.varve.bench.load.BlockSizes;
import io.varve.bench.load.ClientDriver;
import io.varve.bench.load.Driver;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.StoreDriver;
import io.varve.bench.load.Traffic;
import io.varve.bench.load.WorkerGroup;
import io.varve.bench.report.Report;
import io.varve.bench.summary.Latencies;
import io.varve.bench.summary.LoadSummary;
import io.varve.bench.summary.TimeSeries;
import io.varve.bench.verify.Verification;
import io.varve.localcluster.JavaCommand;
import io.varve.localcluster.LocalCluster;
import io.varve.protocol.security.Credentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run from start to finish: cluster, databases, warm-up, measurement, peer and verification. */
public final class LoadRun {
    public static final Duration START_DELAY = Duration.ofMillis(200);

    /** A run of 20 s then has 400 samples above the 99th percentile. A small machine cannot spare the CPU. */
    public static final int REFERENCE_WRITES_PER_SECOND =
            Math.min(2000, 125 * Runtime.getRuntime().availableProcessors());

    private final BenchOptions options;
    private final LoadSpec spec;
    private final Scenario scenario;
    private final Traffic referenceTraffic;
    private final PrintWriter progress;
    private final Path directory;

    private record Measurement(List<OperationLog> logs, List<OperationLog> referenceLogs, Usage usage) {}

    private LoadRun(BenchOptions options, LoadSpec spec, Scenario scenario, PrintWriter progress) throws IOException {
        this.options = options;
        this.spec = spec;
        this.scenario = scenario;
        int referenceRate = Math.min(REFERENCE_WRITES_PER_SECOND, scenario.getMaxReferenceRate());
        this.referenceTraffic = createReferenceTraffic(referenceRate);
        this.progress = progress;
        this.directory = options.directory == null
                ? Files.createTempDirectory("varve-bench-")
                : Files.createTempDirectory(Files.createDirectories(options.directory), "run-");
    }

    /** Keeps the processes' logs if the run fails or finds a violation. */
    public static Report runLoad(BenchOptions options, LoadSpec spec, Scenario scenario, PrintWriter progress)
            throws IOException {
        Optional<PeerRun> peer = options.peer == null
                ? Optional.empty()
                : Optional.of(new PeerRun(options.peer, options.peerSettings, spec));
        LoadRun run = new LoadRun(options, spec, scenario, progress);
        Report report = run.runPhases(peer);
        if (options.directory == null && !report.hasViolations()) {
            MoreFiles.deleteRecursively(run.directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        return report;
    }

    /** Returns the single store requests whose latency is called "one write" and "one read". */
    public static Traffic createReferenceTraffic(double writesPerSecond) {
        return new Traffic(writesPerSecond, 0.5, 1, BlockSizes.ofFixed(4096), 0, 0, false);
    }

    public static <T> CompletableFuture<T> runInThread(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, runnable -> {
            Thread thread = new Thread(runnable, "bench-task");
            thread.setDaemon(true);
            thread.start();
        });
    }

    private Report runPhases(Optional<PeerRun> peer) throws IOException {
        progress.println((options.hasEndpoints() ? "Connecting" : "Starting a cluster") + "; logs are in " + directory);
        try (Deployment deployment = new Deployment(options, spec, scenario, directory)) {
            progress.println("Creating " + spec.traffic().databaseCount() + " databases");
            deployment.createDatabases(
                    IntStream.range(0, spec.traffic().databaseCount()).mapToObj(spec::getDatabaseName));
            scenario.prepareRun(deployment, directory);
            Measurement measurement = measureLoad(deployment);
            deployment.getSimulators().forEach(StoreUsage::checkNotFull);
            scenario.runAfterLoad(deployment);
            Report memory = NodeMemory.measureNodes(scenario.selectMeasuredNodes(
                    deployment.findLocalCluster().map(LocalCluster::getNodes).orElse(List.of())));
            deployment.killLocalNodes();
            Report peerReport = new Report();
            if (peer.isPresent()) {
                progress.println("Offering the same load to " + options.peer);
                peerReport.put("peer", peer.get().runLoad(deployment, directory));
            }
            progress.println("Verifying the store");
            Verification verification = deployment.verifyStore(spec, measurement.logs(), scenario);
            verification.getMessages().forEach(progress::println);
            return createReport(measurement, verification)
                    .putAll(memory)
                    .put("settings", describeSettings())
                    .putAll(peerReport);
        }
    }

    private Measurement measureLoad(Deployment deployment) throws IOException {
        try (WorkerGroup workers = startWorkers(
                        Scenario.WORKER_GROUP,
                        ClientDriver.class,
                        deployment.getEndpoints(),
                        deployment.getCredentials(),
                        spec);
                WorkerGroup reference = startReference(deployment)) {
            List<WorkerGroup> groups = reference == null ? List.of(workers) : List.of(workers, reference);
            groups.forEach(WorkerGroup::waitUntilReady);
            Instant now = Instant.now();
            Instant startTime = Objects.requireNonNullElse(options.startTime, now.plus(START_DELAY));
            checkState(
                    startTime.isAfter(now), "--start-at is %s, but the workers were ready only at %s", startTime, now);
            groups.forEach(group -> group.startLoad(startTime));
            progress.printf(
                    Locale.ROOT,
                    "Offering %.0f commits/s from %d workers: %.0f s of warm-up, then %.0f s measured%n",
                    spec.traffic().commitsPerSecond(),
                    spec.workerCount(),
                    spec.window().startMicros() / 1e6,
                    spec.window().getSeconds());
            RunClock clock = new RunClock(startTime);
            CompletableFuture<Usage> usage = runInThread(() -> new Usage(deployment, workers, clock, spec.window()));
            clock.waitUntil(0);
            scenario.runBesideLoad(deployment, clock);
            return new Measurement(
                    workers.waitForResults().logs(),
                    reference == null ? List.of() : reference.waitForResults().logs(),
                    usage.join());
        }
    }

    private @Nullable WorkerGroup startReference(Deployment deployment) throws IOException {
        if (deployment.getSimulators().isEmpty()) {
            return null;
        }
        String storeUri = "s3://reference?region=us-east-1&endpoint=" + deployment.getSimulatorEndpoints();
        return startWorkers(
                "reference", StoreDriver.class, storeUri, Credentials.NONE, spec.withOneWorker(referenceTraffic));
    }

    private WorkerGroup startWorkers(
            String name, Class<? extends Driver> driver, String address, Credentials credentials, LoadSpec load)
            throws IOException {
        List<String> jvmOptions = name.equals(Scenario.WORKER_GROUP) ? scenario.createJvmOptions(name) : List.of();
        return new WorkerGroup(
                logFile -> new JavaCommand(driver.getName(), logFile)
                        .addJvmOptions(jvmOptions)
                        .credentials(credentials),
                address,
                load,
                directory.resolve(name));
    }

    private Report createReport(Measurement measurement, Verification verification) throws IOException {
        LoadSummary load = new LoadSummary(spec, measurement.logs());
        LoadSummary reference = new LoadSummary(spec.withOneWorker(referenceTraffic), measurement.referenceLogs());
        if (options.timeSeriesFile != null) {
            TimeSeries.writeFile(options.timeSeriesFile, spec.window(), measurement.logs());
        }
        if (options.histogramFile != null) {
            load.getCommitLatencies().writeFile(options.histogramFile);
        }
        long commitCount = load.getAcknowledgedCount();
        double payloadBytes = load.getAcknowledgedNominalBytes() * verification.getStoredToNominalRatio();
        Latencies puts = reference.getCommitLatencies();
        return load.toReport()
                .putAll(scenario.createReport(measurement.logs()))
                .putAll(verification.toReport())
                .putAll(puts.toReport("store_put"))
                .putAll(reference.getReadLatencies().toReport("store_get"))
                .put("store_put_sample_count", puts.getCount())
                .put("commit_to_put_p50_ratio", load.getCommitLatencies().getMillis(50) / puts.getMillis(50))
                .put("commit_to_put_p99_ratio", load.getCommitLatencies().getMillis(99) / puts.getMillis(99))
                .putAll(measurement.usage().getStoreUsage().toReport(commitCount, payloadBytes))
                .putAll(measurement.usage().toReport(commitCount, spec.window()));
    }

    private Report describeSettings() {
        Traffic traffic = spec.traffic();
        return new Report()
                .put("scale", traffic.blockSizes().lowBytes() >= 64 << 10 ? "real-size" : "scaled")
                .put("offered_commits_per_second", traffic.commitsPerSecond())
                .put("database_count", traffic.databaseCount())
                .put("mean_stored_block_bytes", Math.round(traffic.blockSizes().getMeanBytes()))
                .put("content", traffic.payload().format().name().toLowerCase(Locale.ROOT))
                .put("precompressed", traffic.payload().usesPrecompression())
                .put("store_discards_bodies", traffic.payload().discardsBodies())
                .put("warmup_seconds", spec.window().startMicros() / 1e6)
                .put("duration_seconds", spec.window().getSeconds())
                .put("worker_count", spec.workerCount())
                .put("client_count", (long) spec.workerCount() * spec.clientsPerWorker())
                .put("prefix", spec.namePrefix())
                .put("seed", spec.seed())
                .put("core_count", Runtime.getRuntime().availableProcessors())
                .put("java_version", System.getProperty("java.version"))
                .putAll(options.hasEndpoints() ? new Report() : options.cluster.toReport());
    }
}
