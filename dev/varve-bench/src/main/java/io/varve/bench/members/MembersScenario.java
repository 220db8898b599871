package io.varve.bench.members;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.LoadRun;
import io.varve.bench.run.Scenario;
import io.varve.bench.summary.LoadSummary;
import io.varve.client.ClusterStatus;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.ServerProcess;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Measures the nodes of a large cluster while it is idle, and then in three equal phases of the window: calm, during a rolling
 * restart, and after a third of the nodes were killed. Both faults hit the leaders first.
 */
public final class MembersScenario implements Scenario {
    private static final int PHASE_COUNT = 3;
    private static final int MAX_REFERENCE_RATE = 100;
    private static final int NODES_PER_CONCURRENT_RESTART = 100;
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);

    /** An idle node begins its warm-up 20 s after its start. */
    private static final Duration WARM_UP_DELAY = Duration.ofSeconds(22);

    private static final Duration WARM_UP_TIMEOUT = Duration.ofMinutes(2);

    /** The warm-ups count as finished once the nodes' CPU time in a second has fallen by less than this share. */
    private static final double MIN_CPU_DECLINE = 0.1;

    private static final double MAX_IDLE_CORES_PER_NODE = 0.05;

    private record Phase(String name, Window window, Report report) {}

    private final LoadSpec spec;
    private final Duration idleDuration;
    private final PrintWriter progress;
    private final long creationNanos = System.nanoTime();
    private final Report report = new Report();
    private final List<Phase> phases = new ArrayList<>();

    public MembersScenario(LoadSpec spec, Duration idleDuration, PrintWriter progress) {
        this.spec = spec;
        this.idleDuration = idleDuration;
        this.progress = progress;
    }

    @Override
    public int getMaxReferenceRate() {
        return MAX_REFERENCE_RATE;
    }

    /** The simulator and the workers stand for other machines, so they must not wait behind hundreds of nodes. */
    @Override
    public List<String> createNodeLauncher(int nodeIndex) {
        return List.of("nice", "-n", "10");
    }

    @Override
    public void prepareRun(Deployment deployment, Path directory) {
        LocalCluster cluster = deployment.findLocalCluster().orElseThrow();
        report.put(
                "start",
                new Report()
                        .put("seconds", (System.nanoTime() - creationNanos) / 1e9)
                        .put(
                                "cpu_seconds_per_node",
                                sumCpuSeconds(cluster) / cluster.getNodes().size())
                        .put("takeover_count", sumEpochs(deployment)));
        progress.println("Waiting for the nodes' warm-ups");
        waitForWarmUps(cluster);
        progress.println("Measuring the idle cluster");
        report.put("idle", measurePhase(deployment, () -> Uninterruptibles.sleepUninterruptibly(idleDuration)));
        // The later phases take minutes, and a timeout must not lose these figures.
        progress.println(report.toJson());
    }

    private static void waitForWarmUps(LocalCluster cluster) {
        Uninterruptibles.sleepUninterruptibly(WARM_UP_DELAY);
        long deadlineNanos = System.nanoTime() + WARM_UP_TIMEOUT.toNanos();
        double previousCores;
        double cores = Double.MAX_VALUE;
        do {
            previousCores = cores;
            double startSeconds = sumCpuSeconds(cluster);
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            cores = (sumCpuSeconds(cluster) - startSeconds) / cluster.getNodes().size();
        } while ((cores > MAX_IDLE_CORES_PER_NODE || cores < (1 - MIN_CPU_DECLINE) * previousCores)
                && System.nanoTime() - deadlineNanos < 0);
    }

    @Override
    public void runBesideLoad(Deployment deployment, RunClock clock) {
        runPhase("calm", deployment, clock, window -> new Report());
        runPhase("rolling_restart", deployment, clock, window -> restartNodes(deployment, clock, window));
        runPhase("third_killed", deployment, clock, window -> killThird(deployment));
    }

    private void runPhase(String name, Deployment deployment, RunClock clock, Function<Window, Report> fault) {
        long phaseMicros = (spec.window().endMicros() - spec.window().startMicros()) / PHASE_COUNT;
        long startMicros = spec.window().startMicros() + phases.size() * phaseMicros;
        Window window = new Window(startMicros, startMicros + phaseMicros);
        // A slow restart delays the next fault, possibly until after the window whose commits the phase reports.
        Report phaseReport =
                new Report().put("start_delay_seconds", (clock.waitUntil(startMicros) - startMicros) / 1e6);
        progress.println("Starting the phase " + name);
        Report costs = measurePhase(deployment, () -> {
            phaseReport.putAll(fault.apply(window));
            clock.waitUntil(window.endMicros());
        });
        phases.add(new Phase(name, window, phaseReport.putAll(costs)));
    }

    private static Report measurePhase(Deployment deployment, Runnable phase) {
        long startEpochSum = sumEpochs(deployment);
        NodeCosts costs = new NodeCosts(deployment.findLocalCluster().orElseThrow());
        phase.run();
        return costs.createReport(findLeaders(deployment)).put("takeover_count", sumEpochs(deployment) - startEpochSum);
    }

    /** Restarts nodes during the first two thirds of {@code window}, so that the last ones have joined at its end. */
    private static Report restartNodes(Deployment deployment, RunClock clock, Window window) {
        List<ServerProcess> nodes = listLeadersFirst(deployment);
        long endMicros = window.endMicros() - (window.endMicros() - window.startMicros()) / 3;
        int restartCount = 0;
        for (List<ServerProcess> wave : Lists.partition(nodes, 1 + nodes.size() / NODES_PER_CONCURRENT_RESTART)) {
            if (clock.getMicros() < endMicros) {
                runOnEach(wave, node -> {
                    node.getProcess().terminate();
                    node.getProcess().waitForExit(EXIT_TIMEOUT);
                    node.restart();
                });
                restartCount += wave.size();
            }
        }
        return new Report().put("restarted_count", restartCount);
    }

    private static Report killThird(Deployment deployment) {
        List<ServerProcess> nodes = listLeadersFirst(deployment);
        List<ServerProcess> victims = nodes.subList(0, nodes.size() / 3);
        runOnEach(victims, node -> node.getProcess().kill());
        return new Report().put("killed_count", victims.size());
    }

    private static void runOnEach(List<ServerProcess> nodes, Consumer<ServerProcess> action) {
        nodes.stream()
                .map(node -> LoadRun.runInThread(() -> {
                    action.accept(node);
                    return node;
                }))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static List<ServerProcess> listLeadersFirst(Deployment deployment) {
        Set<ServerProcess> leaders = findLeaders(deployment);
        return deployment.findLocalCluster().orElseThrow().getNodes().stream()
                .sorted(Comparator.comparing(node -> !leaders.contains(node)))
                .toList();
    }

    private static Set<ServerProcess> findLeaders(Deployment deployment) {
        Set<String> addresses = deployment.getClient().getClusterStatus().shards().stream()
                .map(ClusterStatus.ShardInfo::leaderAddress)
                .collect(Collectors.toSet());
        return deployment.findLocalCluster().orElseThrow().getNodes().stream()
                .filter(node -> addresses.contains(node.getAddress()))
                .collect(Collectors.toSet());
    }

    private static long sumEpochs(Deployment deployment) {
        return deployment.getClient().getClusterStatus().shards().stream()
                .mapToLong(ClusterStatus.ShardInfo::epoch)
                .sum();
    }

    private static double sumCpuSeconds(LocalCluster cluster) {
        return cluster.getNodes().stream()
                .mapToDouble(node -> node.getCpuTime().toMillis() / 1e3)
                .sum();
    }

    /** Measuring a node's memory starts a JVM, so only the node that has used the most CPU time is measured. */
    @Override
    public List<ServerProcess> selectMeasuredNodes(List<ServerProcess> nodes) {
        return nodes.stream()
                .filter(ServerProcess::isRunning)
                .max(Comparator.comparing(ServerProcess::getCpuTime))
                .stream()
                .toList();
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        for (Phase phase : phases) {
            report.put(
                    phase.name(),
                    new LoadSummary(spec, phase.window(), logs)
                            .toReport()
                            .selectFields(
                                    "commit_p99_ms", "commit_max_ms", "read_max_ms", "failed_count", "uncertain_count")
                            .putAll(phase.report()));
        }
        return report;
    }
}
