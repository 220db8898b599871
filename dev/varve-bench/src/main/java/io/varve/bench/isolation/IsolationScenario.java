package io.varve.bench.isolation;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.LoadRun;
import io.varve.bench.run.Scenario;
import io.varve.bench.summary.Latencies;
import io.varve.bench.summary.LoadSummary;
import io.varve.simulator.LatencyProfile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Divides the window into equal phases: one undisturbed, and one for each flood. */
public final class IsolationScenario implements Scenario {
    /** A flood ends before its phase, so that its backlog does not reach the next one. */
    private static final double FLOOD_SHARE = 0.75;

    private static final double WARM_UP_SHARE = 0.25;
    private static final long MIN_PHASE_MICROS = 2_000_000;

    private record Phase(String name, Window window, Flooder flooder, Report flooderReport, Report healthReport) {}

    private final LoadSpec load;
    private final Window baseline;
    private final List<Phase> phases = new ArrayList<>();
    private final PrintWriter progress;

    public IsolationScenario(LoadSpec load, List<Flood> floods, double scale, PrintWriter progress) {
        this.load = load;
        this.progress = progress;
        long startMicros = load.window().startMicros();
        long phaseMicros = (load.window().endMicros() - startMicros) / (floods.size() + 1);
        checkArgument(
                phaseMicros >= MIN_PHASE_MICROS,
                "--duration is %s s; %s floods need at least %s s",
                load.window().getSeconds(),
                floods.size(),
                (floods.size() + 1) * MIN_PHASE_MICROS / 1_000_000);
        baseline = new Window(startMicros, startMicros + phaseMicros);
        Window floodWindow = new Window((long) (WARM_UP_SHARE * phaseMicros), (long) (FLOOD_SHARE * phaseMicros));
        for (Flood flood : floods) {
            startMicros += phaseMicros;
            phases.add(new Phase(
                    flood.getName(),
                    new Window(startMicros, startMicros + floodWindow.endMicros()),
                    flood.newFlooder(load, floodWindow, scale),
                    new Report(),
                    new Report()));
        }
    }

    @Override
    public long getStoredBytes() {
        return phases.stream()
                .mapToLong(phase -> phase.flooder().getStoredBytes())
                .sum();
    }

    @Override
    public void prepareRun(Deployment deployment, Path directory) throws IOException {
        for (Phase phase : phases) {
            phase.flooder().prepareFlood(deployment, directory.resolve(phase.name()));
        }
    }

    @Override
    public void runBesideLoad(Deployment deployment, RunClock clock) {
        try {
            HealthProbe probe = new HealthProbe(deployment);
            probe.probeUntil(clock, baseline.endMicros() - MIN_PHASE_MICROS / 2);
            List<CompletableFuture<Report>> floods = new ArrayList<>();
            for (Phase phase : phases) {
                clock.waitUntil(phase.window().startMicros());
                progress.println("Flooding with " + phase.name());
                floods.add(phase.flooder().startFlood().thenApply(phase.flooderReport()::putAll));
                floods.add(LoadRun.runInThread(() -> phase.healthReport()
                        .putAll(probe.probeUntil(clock, phase.window().endMicros()))));
            }
            floods.forEach(CompletableFuture::join);
        } finally {
            phases.forEach(phase -> phase.flooder().close());
        }
    }

    @Override
    public void runAfterLoad(Deployment deployment) {
        progress.println("Verifying the flooding databases");
        deployment
                .findLocalCluster()
                .ifPresent(cluster -> cluster.getSimulatorControl().setProfile(LatencyProfile.NONE));
        phases.forEach(phase ->
                phase.flooderReport().putAll(phase.flooder().verifyDatabase(deployment.getClient(), progress)));
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        Latencies undisturbed = new LoadSummary(load, baseline, logs).getCommitLatencies();
        Report report = undisturbed.toReport("undisturbed");
        for (Phase phase : phases) {
            Latencies neighbors = new LoadSummary(load, phase.window(), logs).getCommitLatencies();
            report.put(
                    phase.name(),
                    neighbors
                            .toReport("neighbor")
                            .put("neighbor_p99_ratio", neighbors.getMillis(99) / undisturbed.getMillis(99))
                            .putAll(phase.healthReport())
                            .put("flooder", phase.flooderReport()));
        }
        return report;
    }
}
