package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.Scenario;
import io.varve.bench.summary.LoadSummary;
import io.varve.bench.summary.WriteStalls;
import io.varve.client.ClusterStatus;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.ServerProcess;
import io.varve.protocol.Requests;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Stops the busiest database's leader once in each phase of the window, and then brings that node back. */
class FailoverScenario implements Scenario {
    private static final long SIGNAL_DELAY_MICROS = 500_000;
    private static final long MAX_OUTAGE_MICROS = 3_000_000;
    private static final int MIN_DURATION_SECONDS = 9;

    private record Trial(String name, Window down, Window phase) {}

    private final LoadSpec spec;
    private final PrintWriter progress;
    private final int[] shards;
    private final List<Trial> trials = new ArrayList<>();

    FailoverScenario(LoadSpec spec, PrintWriter progress) {
        checkArgument(
                spec.window().getSeconds() >= MIN_DURATION_SECONDS,
                "--duration is %s s; failover needs at least " + MIN_DURATION_SECONDS + " s",
                spec.window().getSeconds());
        this.spec = spec;
        this.progress = progress;
        this.shards = new int[spec.traffic().databaseCount()];
    }

    List<Outage> planOutages(LocalCluster cluster) {
        return List.of(Signal.values());
    }

    @Override
    public void runBesideLoad(Deployment deployment, RunClock clock) {
        LocalCluster cluster = deployment.findLocalCluster().orElseThrow();
        ClusterStatus status = deployment.getClient().getClusterStatus();
        Arrays.setAll(
                shards,
                index -> Requests.getShard(
                        spec.getDatabaseName(index), status.shards().size()));
        List<Outage> outages = planOutages(cluster);
        long phaseMicros = (spec.window().endMicros() - spec.window().startMicros()) / outages.size();
        for (Outage outage : outages) {
            long phaseStart = spec.window().startMicros() + trials.size() * phaseMicros;
            Window phase = new Window(phaseStart, phaseStart + phaseMicros);
            clock.waitUntil(phaseStart + SIGNAL_DELAY_MICROS);
            ServerProcess leader = cluster.findLeader(shards[0]);
            progress.println("Applying " + outage.name() + " to " + leader.getName());
            Window down =
                    new Window(clock.getMicros(), clock.getMicros() + Math.min(MAX_OUTAGE_MICROS, phaseMicros / 2));
            checkState(
                    down.endMicros() <= phase.endMicros(),
                    "The previous node came back too late for %s; use a longer --duration",
                    outage.name());
            outage.stopNode(leader, () -> clock.waitUntil(down.endMicros()));
            trials.add(new Trial(outage.name().toLowerCase(Locale.ROOT), down, phase));
        }
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        Report stalls = new Report();
        Report details = new Report();
        for (Trial trial : trials) {
            String name = trial.name();
            Window down = trial.down();
            // Commits that were in flight at the signal are the first to stall.
            Window affected = new Window(down.startMicros() - SIGNAL_DELAY_MICROS, down.endMicros());
            stalls.put(name, WriteStalls.findLongestMillis(logs, shards, affected));
            details.put(
                    name,
                    new Report()
                            .put(
                                    "signal_time_seconds",
                                    (down.startMicros() - spec.window().startMicros()) / 1e6)
                            .put("outage_seconds", down.getSeconds())
                            .putAll(new LoadSummary(spec.withWindow(affected), logs)
                                    .toReport()
                                    .selectFields("commit_p99_ms", "commit_max_ms", "read_p99_ms", "read_max_ms"))
                            .put(
                                    "rejoin_write_stall_ms",
                                    WriteStalls.findLongestMillis(
                                            logs,
                                            shards,
                                            new Window(
                                                    down.endMicros(),
                                                    trial.phase().endMicros()))));
        }
        return new Report().put("write_stall_ms", stalls).put("outages", details);
    }
}
