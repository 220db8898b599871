package io.varve.bench.machines;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.LoggedOperation.Result;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.StoreDriver;
import io.varve.bench.load.WorkerGroup;
import io.varve.bench.machines.Coordinator.Phase;
import io.varve.bench.machines.MachineList.Machine;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.LoadRun;
import io.varve.bench.run.MachineProcesses;
import io.varve.bench.summary.Latencies;
import io.varve.bench.summary.LoadSummary;
import io.varve.bench.verify.CachingStore;
import io.varve.bench.verify.SampledStore;
import io.varve.bench.verify.Verification;
import io.varve.client.ClusterStatus;
import io.varve.client.VarveClient;
import io.varve.client.VarveException;
import io.varve.localcluster.JavaCommand;
import io.varve.localcluster.SimulatedStore;
import io.varve.protocol.ConnectionString;
import io.varve.server.StoreReader;
import io.varve.simulator.SimulatorControl;
import io.varve.storage.ObjectStore;
import io.varve.storage.s3.S3ObjectStoreProvider;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A host's part of a run: a node, workers that commit to all databases, and the verification of some databases.
 *
 * <p>After the load, every host sends each record to the verifier of its database, so each version is compared with the replies
 * of all hosts.
 */
final class HostLoad {
    /** A client first asks its host's node, or else those of the next hosts, and then connects to the leaders. */
    private static final int ENDPOINT_COUNT = 3;

    private static final double MIN_REFERENCE_WRITES_PER_SECOND = 10;

    private static final int CLOCK_PROBE_INTERVAL_SECONDS = 5;

    private record MeasuredLoad(List<OperationLog> logs, ReferenceClock clock) {}

    private final MachinePlan plan;
    private final MachineProcesses processes;
    private final MachineReport report;
    private final Coordinator coordinator;
    private final LoadSpec spec;
    private final List<Machine> hosts;
    private final int hostIndex;
    private final URI storeUri;
    private final Path directory;

    HostLoad(MachinePlan plan, MachineProcesses processes, MachineReport report, Coordinator coordinator) {
        this.plan = plan;
        this.processes = processes;
        this.report = report;
        this.coordinator = coordinator;
        spec = plan.getWholeLoad();
        hosts = plan.machines().getHosts();
        hostIndex = hosts.indexOf(plan.getMachine());
        storeUri = MachineList.createBucketUri("varve", plan.machines().getStores());
        directory = processes.getDirectory();
    }

    void runPhases(String runId) throws IOException {
        report.switchStage(Stage.JOIN);
        MeasuredLoad load;
        List<Machine> loadedHosts;
        try (SupervisedNode node = new SupervisedNode(
                        processes.createNodeCommand(plan.getMachine().address(), storeUri));
                VarveClient client = connectClient(plan.getMachine().address())) {
            report.addProcess("node", node::getCpuTime);
            ClusterStatus status = waitForCluster(node, client);
            NodeMeter meter = new NodeMeter(node, findHttpAddress(status));
            report.addMeter(meter);
            report.switchStage(Stage.CREATE_DATABASES);
            String endpoints = describeEndpoints(status);
            // Beyond loopback, a mutation must name its cluster.
            try (VarveClient boundClient = connectClient(endpoints)) {
                load = measureLoad(endpoints, node, meter, boundClient, runId);
            }
            report.removeMeter(meter);
            report.switchStage(null);
            report.recordLogs(processes.getLogDirectory());
            loadedHosts = coordinator.passBarrier(Phase.LOADED);
        }
        // With all nodes killed, no uncertain commit can be applied during the verification.
        report.switchStage(Stage.EXCHANGE);
        RecordExchange exchange = new RecordExchange(plan, coordinator, loadedHosts, processes.getShardCount());
        coordinator.waitUntil(() -> load.clock().trySendProbe() ? "" : "the clock of the first simulator");
        long middleMicros = (spec.window().startMicros() + spec.window().endMicros()) / 2;
        report.putAll(
                new Report().put("clock_uncertainty_ms", load.clock().computeUncertaintyMicros(middleMicros) / 1e3));
        exchange.publishRecords(load.logs(), load.clock());
        report.switchStage(null);
        List<Machine> senders = coordinator.passBarrier(Phase.PUBLISHED);
        report.switchStage(Stage.VERIFICATION);
        verifyOwnDatabases(exchange, senders);
        report.switchStage(null);
    }

    /** Returns once this host's node knows all others and a leader of each shard. */
    private ClusterStatus waitForCluster(SupervisedNode node, VarveClient client) {
        coordinator.waitUntil(() -> {
            node.checkAlive();
            // This fails if the run was aborted.
            coordinator.readRelease(Phase.READY);
            String missing = describeMissingMembers(client);
            report.putAll(new Report().put("waiting_for", missing));
            return missing;
        });
        return client.getClusterStatus();
    }

    private String findHttpAddress(ClusterStatus status) {
        return status.nodes().stream()
                .filter(node -> node.address().equals(plan.getMachine().address()))
                .map(ClusterStatus.NodeInfo::httpAddress)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(
                        "The cluster has no node at " + plan.getMachine().address()));
    }

    private String describeEndpoints(ClusterStatus status) {
        List<String> endpoints = IntStream.range(0, Math.min(ENDPOINT_COUNT, hosts.size()))
                .mapToObj(
                        offset -> hosts.get((hostIndex + offset) % hosts.size()).address())
                .toList();
        String connectionString = new ConnectionString(status.clusterId(), endpoints).toString();
        report.putAll(new Report().put("endpoints", connectionString));
        return connectionString;
    }

    private String describeMissingMembers(VarveClient client) {
        try {
            ClusterStatus status = client.getClusterStatus();
            if (status.nodes().size() < hosts.size()) {
                return hosts.size() + " nodes, of which " + status.nodes().size() + " are known";
            }
            return status.shards().stream().anyMatch(shard -> shard.leaderId().isEmpty())
                    ? "a leader of each shard"
                    : "";
        } catch (VarveException e) {
            return "this host's node: " + e.getMessage();
        }
    }

    private VarveClient connectClient(String endpoints) {
        return VarveClient.builder()
                .endpoints(endpoints)
                .credentials(processes.getCredentials())
                .build();
    }

    private MeasuredLoad measureLoad(
            String endpoints, SupervisedNode node, NodeMeter meter, VarveClient client, String runId)
            throws IOException {
        LoadSpec referenceSpec = spec.withOneWorker(LoadRun.createReferenceTraffic(Math.max(
                MIN_REFERENCE_WRITES_PER_SECOND,
                Math.min(plan.getTotalCommitsPerSecond(), LoadRun.REFERENCE_WRITES_PER_SECOND) / hosts.size())));
        try (WorkerGroup workers = new WorkerGroup(
                        logFile -> processes.createWorkerCommand(
                                spec, plan.hostLoad().window(), logFile),
                        endpoints,
                        spec,
                        processes.getLogDirectory().resolve("worker"),
                        hostIndex,
                        hosts.size());
                WorkerGroup reference = new WorkerGroup(
                        logFile -> new JavaCommand(StoreDriver.class.getName(), logFile),
                        MachineList.createBucketUri("reference", plan.machines().getStores())
                                .toString(),
                        referenceSpec,
                        processes.getLogDirectory().resolve("reference"),
                        hostIndex,
                        hosts.size())) {
            report.addProcess("worker", () -> workers.getCpuTime().plus(reference.getCpuTime()));
            Deployment.createDatabases(
                    client,
                    IntStream.range(0, spec.traffic().databaseCount())
                            .filter(index -> index % hosts.size() == hostIndex)
                            .mapToObj(spec::getDatabaseName));
            workers.waitUntilReady();
            reference.waitUntilReady();
            report.switchStage(null);
            coordinator.passBarrier(Phase.READY);
            Instant startTime = Instant.now().plus(LoadRun.START_DELAY);
            workers.startLoad(startTime);
            reference.startLoad(startTime);
            RunClock clock = new RunClock(startTime);
            node.enableRestarts();
            if (plan.preemption().signal() != Preemption.Signal.NONE) {
                MachineRun.startDaemon("preemptor", new LeaderPreemptor(plan, report, node, client, clock, runId));
            }
            if (NodePauser.selectHosts(hosts, runId).contains(plan.getMachine())) {
                NodePauser pauser = new NodePauser(plan, report, node, meter, clock);
                plan.findWindow(Stage.PAUSE_KILL_WINDOW)
                        .ifPresent(window -> MachineRun.startDaemon("pauser", () -> pauser.pauseAndKillNode(window)));
            }
            ReferenceClock referenceClock = waitForWindowEnd(clock);
            // A partition can delay this, and the figures must not wait for it.
            MachineRun.startDaemon("draining", () -> coordinator.completePhase(Phase.DRAINING));
            report.recordLogs(processes.getLogDirectory());
            recordReferenceWrites(referenceSpec, reference.waitForResults().logs());
            List<OperationLog> logs = workers.waitForResults().logs();
            recordLoad(logs);
            List<Integer> exitCodes = node.getUnexpectedExitCodes();
            report.putAll(
                    new Report().put("node_exited", !exitCodes.isEmpty()).put("node_exit_codes", exitCodes.toString()));
            return new MeasuredLoad(logs, referenceClock);
        }
    }

    /** Records the load, and meanwhile compares {@code clock} with that of the first simulator. */
    private ReferenceClock waitForWindowEnd(RunClock clock) throws IOException {
        SimulatorControl simulator =
                new SimulatorControl(plan.machines().getStores().get(0).getSimulatorUri());
        ReferenceClock referenceClock = new ReferenceClock(
                clock::getMicros, () -> (long) (simulator.getCounters().elapsedSeconds() * 1e6));
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        try {
            // The offset spreads the hosts' probes over the interval.
            long intervalMillis = TimeUnit.SECONDS.toMillis(CLOCK_PROBE_INTERVAL_SECONDS);
            timer.scheduleAtFixedRate(
                    referenceClock::trySendProbe,
                    intervalMillis * hostIndex / hosts.size(),
                    intervalMillis,
                    TimeUnit.MILLISECONDS);
            report.recordLoad(clock, Stage.DRAIN);
        } finally {
            timer.shutdownNow();
        }
        return referenceClock;
    }

    private void recordReferenceWrites(LoadSpec referenceSpec, List<OperationLog> logs) throws IOException {
        for (MeasuredWindow window : plan.listWindows()) {
            Latencies puts = new LoadSummary(referenceSpec, window.interval(), logs).getCommitLatencies();
            puts.writeFile(directory.resolve(window.stage().getFileName(MachineReport.STORE_PUT_HISTOGRAM)));
            report.putWindowFigures(window.stage(), puts.toReport("store_put"));
        }
    }

    private void recordLoad(List<OperationLog> logs) throws IOException {
        for (MeasuredWindow window : plan.listWindows()) {
            LoadSummary summary = new LoadSummary(spec, window.interval(), logs);
            summary.getCommitLatencies()
                    .writeFile(directory.resolve(window.stage().getFileName(MachineReport.COMMIT_HISTOGRAM)));
            if (window.stage() == Stage.WINDOW) {
                summary.getReadLatencies().writeFile(directory.resolve(MachineReport.READ_HISTOGRAM));
            }
            report.putWindowFigures(window.stage(), summary.toReport());
        }
        // These counts include the warm-up and all windows.
        report.putAll(new Report()
                .put("sent_commit_count", streamCommits(logs).count())
                .put(
                        "sent_conflict_count",
                        streamCommits(logs)
                                .filter(commit -> commit.getResult() == Result.CONFLICT)
                                .count()));
    }

    private void verifyOwnDatabases(RecordExchange exchange, List<Machine> senders) {
        List<OperationLog> logs = exchange.fetchRecords(senders);
        boolean hasLostHosts = senders.size() < hosts.size();
        ObjectStore simulators = S3ObjectStoreProvider.open(storeUri, "verifier", SimulatedStore.SECRET_ACCESS_KEY);
        // Each sender has killed its node, but that of a lost host may still write.
        try (SampledStore store = new SampledStore(hasLostHosts ? simulators : new CachingStore(simulators));
                StoreReader reader = StoreReader.open(store);
                VarveClient client = VarveClient.connect(reader)) {
            Verification verification =
                    Verification.verifyDatabases(client, spec, logs, store, exchange::isOwnDatabase, hasLostHosts);
            report.putAll(verification
                    .toReport()
                    .put("checked_commit_count", streamCommits(logs).count())
                    .put("violations", String.join("; ", verification.getMessages())));
        }
    }

    private static Stream<LoggedOperation> streamCommits(List<OperationLog> logs) {
        return logs.stream().flatMap(List::stream).filter(LoggedOperation::isCommit);
    }
}
