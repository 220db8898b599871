package io.varve.bench.disturbance;

import static com.google.common.base.Preconditions.checkState;

import io.varve.bench.disturbance.EventSchedule.Phase;
import io.varve.bench.load.DatabaseDistribution;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.LoadRun;
import io.varve.bench.run.Scenario;
import io.varve.bench.summary.LoadSummary;
import io.varve.bench.summary.TimeSeries;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.ProxyNetwork;
import io.varve.localcluster.ServerProcess;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.ClusterDescriptor;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Applies each event of a schedule to the node that has the most load at that time, and reports what clients saw. */
public final class DisturbanceScenario implements Scenario {
    /** Requests that are in flight when a fault starts are the first to wait. */
    private static final long IN_FLIGHT_MICROS = 500_000;

    private static final long POLL_INTERVAL_MICROS = 100_000;

    private final EventSchedule schedule;
    private final LoadSpec spec;
    private final CpuAssignment cpus;
    private final ProxyNetwork network;
    private final PrintWriter progress;
    private final boolean needsProxies;
    private final Map<Phase, Report> observations = new HashMap<>();
    private double calmCpuUtilization = Double.NaN;

    public DisturbanceScenario(EventSchedule schedule, CpuAssignment cpus, ProxyNetwork network, PrintWriter progress) {
        this.schedule = schedule;
        this.spec = schedule.spec();
        this.cpus = cpus;
        this.network = network;
        this.progress = progress;
        this.needsProxies = schedule.phases().stream()
                .anyMatch(phase -> phase.event() == Event.NETWORK_DELAY || phase.event() == Event.NARROW_LINK);
    }

    @Override
    public int getMaxReferenceRate() {
        return 200;
    }

    @Override
    public List<String> createJvmOptions(String name) {
        return needsProxies ? network.startProxy(name) : List.of();
    }

    @Override
    public List<String> createNodeLauncher(int nodeIndex) {
        return cpus.createLauncher(nodeIndex);
    }

    @Override
    public void runBesideLoad(Deployment deployment, RunClock clock) {
        LocalCluster cluster = deployment.findLocalCluster().orElseThrow();
        if (needsProxies) {
            network.addNodes(cluster.getNodes());
        }
        calmCpuUtilization = measureCpuUtilization(cluster, clock);
        EventInjector injector = new EventInjector(cluster, network, cpus, clock);
        ServerProcess previousNode = null;
        for (Phase phase : schedule.phases()) {
            previousNode = runPhase(phase, injector, phase.event() == Event.SECOND_CRASH ? previousNode : null);
        }
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        double calmP99Millis = new LoadSummary(spec, shiftEarlier(schedule.calm()), logs)
                .getCommitLatencies()
                .getMillis(99);
        return new Report()
                .put("calm_commit_p99_ms", calmP99Millis)
                .put("calm_cpu_utilization", calmCpuUtilization)
                .put(
                        "events",
                        schedule.phases().stream()
                                .map(phase -> describePhase(phase, calmP99Millis, logs))
                                .toList());
    }

    /** Returns the affected node. */
    private ServerProcess runPhase(Phase phase, EventInjector injector, @Nullable ServerProcess excludedNode) {
        LocalCluster cluster = injector.cluster();
        RunClock clock = injector.clock();
        clock.waitUntil(phase.fault().startMicros() - EventInjector.PREPARATION_MICROS);
        Map<String, Double> loadShares = fetchLoadShares(cluster);
        ServerProcess node = Collections.max(
                getOtherNodes(cluster, excludedNode),
                Comparator.comparing(candidate -> loadShares.getOrDefault(candidate.getAddress(), 0.0)));
        double loadShare = loadShares.getOrDefault(node.getAddress(), 0.0);
        checkState(
                clock.getMicros() < phase.fault().endMicros(),
                "The previous event ended too late for %s; use a longer --recovery",
                phase.event());
        progress.println("Event " + phase.event() + "; the busiest node is " + node.getName());
        CompletableFuture<Double> shardLossMillis = phase.event().degradesNode()
                ? LoadRun.runInThread(() -> measureShardLossMillis(cluster, node, clock, phase.fault()))
                : CompletableFuture.completedFuture(Double.NaN);
        injector.injectEvent(phase.event(), node, loadShare, phase.fault());
        observations.put(
                phase, new Report().put("node_load_share", loadShare).put("shard_loss_ms", shardLossMillis.join()));
        return node;
    }

    private double measureCpuUtilization(LocalCluster cluster, RunClock clock) {
        long startMicros = clock.waitUntil(schedule.calm().startMicros() - EventInjector.PREPARATION_MICROS);
        long startCpuMillis = sumCpuMillis(cluster);
        long endMicros = clock.waitUntil(schedule.calm().endMicros() - EventInjector.PREPARATION_MICROS);
        return 1e3
                * (double) (sumCpuMillis(cluster) - startCpuMillis)
                / (double) ((endMicros - startMicros) * cluster.getNodes().size() * cpus.getCpusPerNode());
    }

    private static long sumCpuMillis(LocalCluster cluster) {
        return cluster.getNodes().stream()
                .mapToLong(node -> node.getCpuTime().toMillis())
                .sum();
    }

    /** Returns each leader's share of the requests, by its address. */
    private Map<String, Double> fetchLoadShares(LocalCluster cluster) {
        ClusterDescriptor status = cluster.fetchStatuses().get(0);
        DatabaseDistribution databases = new DatabaseDistribution(spec.traffic().databaseCount());
        Map<String, Double> shares = new HashMap<>();
        for (int index = 0; index < spec.traffic().databaseCount(); index++) {
            int shard = Requests.getShard(spec.getDatabaseName(index), status.getShardsCount());
            shares.merge(status.getShards(shard).getLeaderAddress(), databases.getShare(index), Double::sum);
        }
        return shares;
    }

    /** Returns the time until another node sees {@code node} lead no shard, or NaN if that is after {@code window}. */
    private static double measureShardLossMillis(
            LocalCluster cluster, ServerProcess node, RunClock clock, Window window) {
        List<ServerProcess> observer = getOtherNodes(cluster, node).subList(0, 1);
        for (long micros = window.startMicros();
                micros < window.endMicros();
                micros = clock.getMicros() + POLL_INTERVAL_MICROS) {
            clock.waitUntil(micros);
            if (cluster.fetchStatuses(observer).stream()
                    .anyMatch(status -> status.getShardsList().stream()
                            .noneMatch(shard -> shard.getLeaderAddress().equals(node.getAddress())))) {
                return (double) (clock.getMicros() - window.startMicros()) / 1e3;
            }
        }
        return Double.NaN;
    }

    private static List<ServerProcess> getOtherNodes(LocalCluster cluster, @Nullable ServerProcess excludedNode) {
        return cluster.getNodes().stream()
                .filter(node -> !node.equals(excludedNode))
                .toList();
    }

    private Report describePhase(Phase phase, double calmP99Millis, List<OperationLog> logs) {
        LoadSummary summary = new LoadSummary(spec, shiftEarlier(phase.window()), logs);
        return new Report()
                .put("name", phase.event().toString())
                .put(
                        "start_seconds",
                        (double) (phase.window().startMicros() - spec.window().startMicros()) / 1e6)
                .putAll(summary.toReport()
                        .selectFields(
                                "commit_p99_ms",
                                "commit_max_ms",
                                "read_max_ms",
                                "failed_count",
                                "uncertain_count",
                                "failed_read_count"))
                .put("recovery_ms", TimeSeries.findRecoveryMillis(logs, phase.window(), 2 * calmP99Millis))
                .putAll(observations.getOrDefault(phase, new Report()));
    }

    private static Window shiftEarlier(Window window) {
        return new Window(window.startMicros() - IN_FLIGHT_MICROS, window.endMicros() - IN_FLIGHT_MICROS);
    }
}
