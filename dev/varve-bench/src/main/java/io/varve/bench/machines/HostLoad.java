package io.varve.bench.machines;

import io.varve.bench.load.ClientDriver;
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
import io.varve.bench.summary.TimeSeries;
import io.varve.bench.verify.SampledStore;
import io.varve.bench.verify.Verification;
import io.varve.client.ClusterStatus;
import io.varve.client.VarveClient;
import io.varve.client.VarveException;
import io.varve.localcluster.JavaCommand;
import io.varve.localcluster.JavaProcess;
import io.varve.localcluster.SimulatedStore;
import io.varve.protocol.ConnectionString;
import io.varve.server.StoreReader;
import io.varve.storage.s3.S3ObjectStoreProvider;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A host's part of a run: a node, workers that commit to all databases, and the verification of some databases.
 *
 * <p>Of N hosts, host i creates and verifies each database whose index is i modulo N. After the load, every host sends it the
 * records of all commits to those databases, so each version is compared with the replies of all hosts.
 */
final class HostLoad {
    /** A client first asks its host's node, or else those of the next hosts, and then connects to the leaders. */
    private static final int ENDPOINT_COUNT = 3;

    private static final double MIN_REFERENCE_WRITES_PER_SECOND = 10;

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
        spec = plan.hostLoad();
        hosts = plan.machines().getHosts();
        hostIndex = hosts.indexOf(plan.getMachine());
        storeUri = MachineList.createBucketUri("varve", plan.machines().getStores());
        directory = processes.getDirectory();
    }

    void runPhases() throws IOException {
        List<OperationLog> logs;
        try (JavaProcess node = processes.startNode(plan.getMachine().address(), storeUri)) {
            report.setState("joining");
            String endpoints = waitForCluster(node);
            report.setState("preparing");
            try (VarveClient client = connectClient(endpoints)) {
                Deployment.createDatabases(
                        client,
                        IntStream.range(0, spec.traffic().databaseCount())
                                .filter(this::isOwnDatabase)
                                .mapToObj(spec::getDatabaseName));
            }
            logs = measureLoad(endpoints, node);
            coordinator.completePhase(Phase.LOADED);
            coordinator.waitForPhase(Phase.LOADED, hosts);
        }
        // With all nodes killed, no uncertain commit can be applied during the verification.
        report.setState("verifying");
        publishOperations(logs);
        coordinator.completePhase(Phase.PUBLISHED);
        coordinator.waitForPhase(Phase.PUBLISHED, hosts);
        verifyOwnDatabases();
    }

    /** Returns the connection string, once this host's node knows all others and a leader of each shard. */
    private String waitForCluster(JavaProcess node) {
        try (VarveClient client = connectClient(plan.getMachine().address())) {
            coordinator.waitUntil(
                    /* abortsOnFailure= */ true, () -> {
                        node.checkAlive();
                        return describeMissingMembers(client);
                    });
            List<String> endpoints = IntStream.range(0, Math.min(ENDPOINT_COUNT, hosts.size()))
                    .mapToObj(offset ->
                            hosts.get((hostIndex + offset) % hosts.size()).address())
                    .toList();
            String connectionString =
                    new ConnectionString(client.getClusterStatus().clusterId(), endpoints).toString();
            report.putAll(new Report().put("endpoints", connectionString));
            return connectionString;
        }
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

    private List<OperationLog> measureLoad(String endpoints, JavaProcess node) throws IOException {
        LoadSpec referenceSpec = spec.withOneWorker(LoadRun.createReferenceTraffic(Math.max(
                MIN_REFERENCE_WRITES_PER_SECOND,
                Math.min(plan.getTotalCommitsPerSecond(), LoadRun.REFERENCE_WRITES_PER_SECOND) / hosts.size())));
        try (WorkerGroup workers = new WorkerGroup(
                        logFile -> new JavaCommand(ClientDriver.class.getName(), logFile)
                                .credentials(processes.getCredentials()),
                        endpoints,
                        spec,
                        directory.resolve("worker"),
                        hostIndex,
                        hosts.size());
                WorkerGroup reference = new WorkerGroup(
                        logFile -> new JavaCommand(StoreDriver.class.getName(), logFile),
                        MachineList.createBucketUri("reference", plan.machines().getStores())
                                .toString(),
                        referenceSpec,
                        directory.resolve("reference"),
                        hostIndex,
                        hosts.size())) {
            workers.waitUntilReady();
            reference.waitUntilReady();
            coordinator.completePhase(Phase.READY);
            coordinator.waitForPhase(Phase.READY, hosts);
            Instant startTime = Instant.now().plus(LoadRun.START_DELAY);
            workers.startLoad(startTime);
            reference.startLoad(startTime);
            report.startLoad();
            new RunClock(startTime).waitUntil(spec.window().endMicros());
            report.endLoad();
            report.putAll(new Report().put("node_exited", !node.isAlive()));
            List<OperationLog> logs = workers.waitForResults().logs();
            recordLoad(logs);
            Latencies puts =
                    new LoadSummary(referenceSpec, reference.waitForResults().logs()).getCommitLatencies();
            puts.writeFile(directory.resolve(MachineReport.STORE_PUT_HISTOGRAM));
            report.putAll(puts.toReport("store_put"));
            return logs;
        }
    }

    private void recordLoad(List<OperationLog> logs) throws IOException {
        LoadSummary summary = new LoadSummary(spec, logs);
        summary.getCommitLatencies().writeFile(directory.resolve(MachineReport.COMMIT_HISTOGRAM));
        TimeSeries.writeFile(directory.resolve("time-series.csv"), spec.window(), logs);
        // Unlike the summary's counts, these include the warm-up.
        report.putAll(summary.toReport()
                .put("sent_commit_count", streamCommits(logs).count())
                .put(
                        "sent_conflict_count",
                        streamCommits(logs)
                                .filter(commit -> commit.getResult() == Result.CONFLICT)
                                .count()));
    }

    private void publishOperations(List<OperationLog> logs) {
        List<OperationLog> partitions =
                Stream.generate(OperationLog::new).limit(hosts.size()).toList();
        for (OperationLog log : logs) {
            for (LoggedOperation operation : log) {
                if (operation.isCommit() || operation.getResult() == Result.INCORRECT) {
                    partitions
                            .get(getVerifierIndex(operation.getDatabaseIndex()))
                            .appendOperation()
                            .copyFrom(operation);
                }
            }
        }
        for (int verifierIndex = 0; verifierIndex < hosts.size(); verifierIndex++) {
            coordinator.writeIfAbsent(
                    getOperationsKey(hostIndex, verifierIndex),
                    partitions.get(verifierIndex).getRecords());
        }
    }

    private void verifyOwnDatabases() {
        List<OperationLog> logs = IntStream.range(0, hosts.size())
                .mapToObj(senderIndex ->
                        OperationLog.wrapRecords(coordinator.readObject(getOperationsKey(senderIndex, hostIndex))))
                .toList();
        try (SampledStore store = new SampledStore(
                        S3ObjectStoreProvider.open(storeUri, "verifier", SimulatedStore.SECRET_ACCESS_KEY));
                StoreReader reader = StoreReader.open(store);
                VarveClient client = VarveClient.connect(reader)) {
            Verification verification = Verification.verifyDatabases(client, spec, logs, store, this::isOwnDatabase);
            report.putAll(verification
                    .toReport()
                    .put("checked_commit_count", streamCommits(logs).count())
                    .put("violations", String.join("; ", verification.getMessages())));
        }
    }

    private boolean isOwnDatabase(int databaseIndex) {
        return getVerifierIndex(databaseIndex) == hostIndex;
    }

    private int getVerifierIndex(int databaseIndex) {
        return databaseIndex % hosts.size();
    }

    private static String getOperationsKey(int senderIndex, int verifierIndex) {
        return "operations/" + verifierIndex + "/" + senderIndex;
    }

    private static Stream<LoggedOperation> streamCommits(List<OperationLog> logs) {
        return logs.stream().flatMap(List::stream).filter(LoggedOperation::isCommit);
    }
}
