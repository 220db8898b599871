package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.BlockSizes;
import io.varve.bench.load.ContentFormat;
import io.varve.bench.load.Lifecycle;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.Payload;
import io.varve.bench.load.Traffic;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.bench.run.LoadRun;
import io.varve.bench.steady.SteadyScenario;
import io.varve.bench.steady.SteadySummary;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "steady",
        description =
                "Commits of 64 KiB to 4 MB on a cluster that deletes and reads as much as it writes, and a control run that does neither.")
final class SteadyWorkload extends Workload {
    private static final int COMMITS_PER_SECOND = 2000;
    private static final int CLIENT_COUNT = 2400;
    private static final int MAX_KEY_COUNT = 1_000_000_000;

    /** Deletion reaches its rate only after a block's lifetime, the retention and the release. */
    private static final Duration WARM_UP = Duration.ofSeconds(60);

    /** The control keeps all its data, so it cannot run for as long. */
    private static final long MAX_CONTROL_MICROS = 60_000_000;

    /** A larger append has several blocks. */
    private static final int MAX_TYPED_BYTES = 2 << 20;

    /** Workers read blocks of the last 2 s at the versions that added them. */
    private static final Duration MIN_RETENTION = Duration.ofSeconds(4);

    @Option(names = "--rows", description = "Appends rows to typed tables, which the nodes compact automatically.")
    private boolean appendsRows;

    @Option(
            names = "--retain",
            paramLabel = "TIME",
            description = "How long a block stays in its table, and then in a retained version. Default: 10s.")
    private Duration retention = Duration.ofSeconds(10);

    @Option(
            names = "--keys",
            paramLabel = "N",
            description = "Idempotency keys to commit before the load. Default: ${DEFAULT-VALUE}.")
    private int keyCount = 4_000_000;

    @Option(
            names = "--filter-cache-ratio",
            paramLabel = "X",
            description =
                    "Shrinks the index caches until the keys' filters are X times their share. 0 keeps the caches. Default: 10.")
    private double filterToCacheRatio = 10;

    @Option(names = "--no-control", description = "Omits the control run.")
    private boolean omitsControl;

    @Override
    Duration getDefaultDuration() {
        return Duration.ofSeconds(60);
    }

    @Override
    Report createReport(BenchOptions options) throws IOException {
        checkOptions(options);
        if (!hasOption("--warmup")) {
            options.setWarmUp(WARM_UP);
        }
        if (!hasOption("--clients-per-worker")) {
            options.setClientsPerWorker(
                    (int) Math.ceil((double) CLIENT_COUNT / options.getWorkerCount(getDefaultWorkerCount())));
        }
        Traffic traffic = options.overrideTraffic(createTraffic());
        Report report = runPart(
                options,
                createSpec(options, traffic.withLifecycle(new Lifecycle(keyCount, retention.toMillis() / 1e3, 1))));
        if (omitsControl) {
            return report;
        }
        LoadSpec spec = createSpec(options, traffic.withLifecycle(new Lifecycle(keyCount, 0, 0)));
        long startMicros = spec.window().startMicros();
        Window window = new Window(startMicros, Math.min(spec.window().endMicros(), startMicros + MAX_CONTROL_MICROS));
        Report control = runPart(options, spec.withWindow(window));
        return report.putAll(SteadySummary.compareRuns(report, control)).put("control", control);
    }

    private void checkOptions(BenchOptions options) {
        checkArgument(!options.hasEndpoints(), "steady restarts its own nodes, and excludes --endpoints");
        checkArgument(
                retention.compareTo(MIN_RETENTION) >= 0,
                "--retain is %s ms; expected at least %s ms",
                retention.toMillis(),
                MIN_RETENTION.toMillis());
        checkArgument(
                keyCount >= 0 && keyCount <= MAX_KEY_COUNT, "--keys is %s; expected 0 to %s", keyCount, MAX_KEY_COUNT);
        checkArgument(
                filterToCacheRatio == 0 || (filterToCacheRatio > 0 && keyCount > 0),
                "--filter-cache-ratio is %s; expected 0, or a positive number and --keys above 0",
                filterToCacheRatio);
        if (!omitsControl) {
            options.checkRepeatable("--no-control");
        }
    }

    private Traffic createTraffic() {
        Traffic fleet = FleetWorkload.TRAFFIC;
        return new Traffic(
                COMMITS_PER_SECOND,
                /* readsPerCommit= */ 0,
                fleet.databaseCount(),
                new BlockSizes(BlockSizes.Shape.MIXED, 64 << 10, appendsRows ? MAX_TYPED_BYTES : BlockSizes.MAX_BYTES),
                fleet.keyedShare(),
                /* replacingShare= */ 0,
                fleet.expectsVersions(),
                new Traffic.Stress(0, 0, appendsRows),
                appendsRows
                        ? Payload.DEFAULT
                        : new Payload(ContentFormat.JSON, /* usesPrecompression= */ true, /* discardsBodies= */ false),
                Lifecycle.NONE);
    }

    private Report runPart(BenchOptions options, LoadSpec spec) throws IOException {
        return LoadRun.runLoad(
                options, spec, new SteadyScenario(spec, filterToCacheRatio, getProgressWriter()), getProgressWriter());
    }
}
