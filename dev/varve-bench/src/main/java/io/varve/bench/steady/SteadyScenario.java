package io.varve.bench.steady;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.LoadRun;
import io.varve.bench.run.Scenario;
import io.varve.bench.summary.LoadSummary;
import io.varve.bench.verify.BlockSource;
import io.varve.bench.verify.Verification;
import io.varve.client.Policy;
import io.varve.client.VarveClient;
import io.varve.simulator.Counters;
import io.varve.simulator.SimulatorControl;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run of {@code steady} or of its control: the history before the load, the policy, and figures over time. */
public final class SteadyScenario implements Scenario {
    private static final int PERIOD_COUNT = 6;

    /** The reference writes stay in the simulator, so more of them would fill its memory in a long run. */
    private static final int MAX_REFERENCE_RATE = 500;

    /** An estimate of the log records and index entries of a commit without a block. */
    private static final int BYTES_PER_KEY = 500;

    private final LoadSpec spec;
    private final double filterToCacheRatio;
    private final PrintWriter progress;
    private final Duration retention;
    private final @Nullable TableTruncator truncator;
    private final Report history = new Report();

    /** At the start of each period, and at the end of the last. */
    private final List<Counters> counters = new ArrayList<>();

    /** Versions are retained for as long as blocks stay in their tables. */
    public SteadyScenario(LoadSpec spec, double filterToCacheRatio, PrintWriter progress) {
        this.spec = spec;
        this.filterToCacheRatio = filterToCacheRatio;
        this.progress = progress;
        retention =
                Duration.ofMillis(Math.round(1000 * spec.traffic().lifecycle().blockLifetimeSeconds()));
        truncator = spec.traffic().stress().appendsRows() && !retention.isZero() ? new TableTruncator(spec) : null;
    }

    @Override
    public long getStoredBytes() {
        return (long) spec.traffic().lifecycle().keyCount() * BYTES_PER_KEY;
    }

    @Override
    public int getMaxReferenceRate() {
        return MAX_REFERENCE_RATE;
    }

    /** The policy comes first, so that the versions of the history expire before the measured window. */
    @Override
    public void prepareRun(Deployment deployment, Path directory) {
        if (!retention.isZero()) {
            Policy policy = Policy.EMPTY.withRetention(retention).withAutoCompaction(truncator != null);
            deployment.getClient().getPolicies().setPrefixPolicy(spec.namePrefix(), policy);
        }
        progress.println("Committing " + spec.traffic().lifecycle().keyCount() + " idempotency keys");
        history.putAll(KeyHistory.createHistory(deployment, spec, filterToCacheRatio));
    }

    @Override
    public void runBesideLoad(Deployment deployment, RunClock clock) {
        SimulatorControl simulator = deployment.findLocalCluster().orElseThrow().getSimulatorControl();
        CompletableFuture<List<Counters>> samples = LoadRun.runInThread(() -> IntStream.rangeClosed(0, PERIOD_COUNT)
                .mapToObj(index -> {
                    clock.waitUntil(getPeriod(index).startMicros());
                    return simulator.getCounters();
                })
                .toList());
        if (truncator != null) {
            truncator.truncateTables(deployment.getClient(), clock);
        }
        counters.addAll(samples.join());
    }

    @Override
    public Verification verifyDatabases(
            VarveClient reader, LoadSpec load, List<OperationLog> logs, BlockSource blocks) {
        return truncator == null
                ? Scenario.super.verifyDatabases(reader, load, logs, blocks)
                : Verification.verifyCompactedTables(reader, load, logs, truncator.getLastVersions());
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        List<Report> periods = IntStream.range(0, PERIOD_COUNT)
                .mapToObj(index -> new LoadSummary(spec, getPeriod(index), logs)
                        .toReport()
                        .selectFields("commits_per_second", "commit_p50_ms", "commit_p99_ms", "read_p99_ms")
                        .putAll(StoreSummary.describeSizes(counters.get(index + 1))))
                .toList();
        Report first = periods.get(0);
        Report last = periods.get(PERIOD_COUNT - 1);
        double payloadBytes = new LoadSummary(spec, logs).getAcknowledgedNominalBytes();
        return new SteadySummary(spec.window(), logs)
                .toReport()
                .putAll(history)
                .put("periods", periods)
                .put("last_to_first_p99_ratio", last.getNumber("commit_p99_ms") / first.getNumber("commit_p99_ms"))
                .put(
                        "store_growth_per_payload_byte",
                        (StoreSummary.sumClusterBytes(counters.get(PERIOD_COUNT))
                                        - StoreSummary.sumClusterBytes(counters.get(0)))
                                / payloadBytes)
                .put("store_requests", StoreSummary.describeRequests(counters.get(PERIOD_COUNT)));
    }

    private Window getPeriod(int index) {
        long startMicros = spec.window().startMicros();
        long lengthMicros = (spec.window().endMicros() - startMicros) / PERIOD_COUNT;
        return new Window(startMicros + index * lengthMicros, startMicros + (index + 1) * lengthMicros);
    }
}
