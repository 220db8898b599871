package io.varve.verify.fault;

import io.varve.client.DatabaseInfo;
import io.varve.localcluster.JavaProcess;
import io.varve.localcluster.Polling;
import io.varve.localcluster.ServerProcess;
import io.varve.simulator.Fault;
import io.varve.simulator.FaultKind;
import io.varve.simulator.Operation;
import io.varve.simulator.SimulatorControl;
import io.varve.verify.history.AsyncLoop;
import io.varve.verify.history.Marker;
import io.varve.verify.history.RecordingReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Signals to nodes and workers. */
final class ProcessFaults {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private ProcessFaults() {}

    static void killNode(FaultRunner runner) {
        killNodes(runner, List.of(runner.selectNode()));
    }

    static void killAllNodes(FaultRunner runner) {
        killNodes(runner, runner.cluster().getNodes());
    }

    static void terminateNode(FaultRunner runner) {
        ServerProcess node = runner.selectNode();
        runner.recordFault("SIGTERM to " + node.getName());
        node.getProcess().checkAlive();
        node.getProcess().terminate();
        node.getProcess().waitForExit(TIMEOUT);
        node.restart();
    }

    static void pauseNode(FaultRunner runner) throws InterruptedException {
        ServerProcess node = runner.selectNode();
        pauseProcesses(runner, node.getName(), List.of(node.getProcess()));
    }

    /** Pauses leaders without a takeover. */
    static void pauseAllNodes(FaultRunner runner) throws InterruptedException {
        pauseProcesses(
                runner,
                "all nodes",
                runner.cluster().getNodes().stream()
                        .map(ServerProcess::getProcess)
                        .toList());
    }

    static void killWorker(FaultRunner runner) {
        String name = runner.selectWorker();
        runner.recordFault("SIGKILL to " + name);
        runner.workers().replaceWorker(name);
    }

    static void pauseWorker(FaultRunner runner) throws InterruptedException {
        String name = runner.selectWorker();
        pauseProcesses(runner, name, List.of(runner.workers().getProcess(name)));
    }

    /** Reads a database while its leader is paused and the store refuses the writes that a takeover needs (P5). */
    static void blockTakeover(FaultRunner runner) {
        List<DatabaseInfo> databases = runner.client().listDatabases();
        if (databases.isEmpty()) {
            return;
        }
        String database = runner.selectFrom(databases).name();
        int shard = runner.client().getClusterStatus().getShard(database).shard();
        ServerProcess leader = waitForLeader(runner, database);
        runner.recordFault(
                "SIGSTOP to %s, with no takeover of shard %d until a read returns".formatted(leader.getName(), shard));
        SimulatorControl control = runner.cluster().getSimulatorControl();
        long faultId = control.addFault(
                new Fault(FaultKind.INTERNAL_ERROR).operations(Operation.PUT).keyPrefix("shards/" + shard + "/"));
        leader.getProcess().pause();
        runner.recorder().recordMarker(Marker.Kind.WRITES_BLOCKED, database);
        RecordingReader reader = new RecordingReader(runner.client().getDatabase(database), runner.recorder());
        AsyncLoop.continueIfPresent(reader.openSnapshot(null), reader::listContent)
                .join();
        runner.recorder().recordMarker(Marker.Kind.WRITES_UNBLOCKED, database);
        control.removeFault(faultId);
        leader.getProcess().resume();
    }

    /** A node that has just started, or is short of CPU time, may report no leader. */
    private static ServerProcess waitForLeader(FaultRunner runner, String database) {
        List<ServerProcess> leaders = new ArrayList<>();
        Polling.waitUntil("a leader of " + database, TIMEOUT, () -> {
            String address =
                    runner.client().getClusterStatus().getShard(database).leaderAddress();
            return leaders.addAll(runner.cluster().getNodes().stream()
                    .filter(node -> node.getAddress().equals(address))
                    .toList());
        });
        return leaders.get(0);
    }

    private static void killNodes(FaultRunner runner, List<ServerProcess> nodes) {
        runner.recordFault(
                "SIGKILL to " + nodes.stream().map(ServerProcess::getName).collect(Collectors.joining(", ")));
        for (ServerProcess node : nodes) {
            // A restart must not hide that the node had crashed by itself.
            node.getProcess().checkAlive();
            node.getProcess().kill();
        }
        nodes.forEach(ServerProcess::restart);
    }

    private static void pauseProcesses(FaultRunner runner, String name, List<JavaProcess> processes)
            throws InterruptedException {
        long durationMillis = runner.selectDurationMillis();
        runner.recordFault("SIGSTOP to %s for %d ms".formatted(name, durationMillis));
        processes.forEach(JavaProcess::pause);
        Thread.sleep(durationMillis);
        processes.forEach(JavaProcess::resume);
    }
}
