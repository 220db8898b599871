package io.varve.verify.fault;

import static com.google.common.base.Preconditions.checkState;

import io.varve.localcluster.JavaProcess;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.ServerProcess;
import io.varve.protocol.ConnectionString;
import io.varve.verify.history.Marker;
import io.varve.verify.history.Recorder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The worker processes of a fault test. Each process records its own history file. */
final class WorkerPool {
    static final List<String> NAMES = List.of("worker-0", "worker-1", "worker-2");
    private static final Duration STOP_TIMEOUT = Duration.ofMinutes(5);

    private final LocalCluster cluster;
    private final FaultTestOptions options;
    private final Recorder recorder;
    private final Function<String, List<String>> jvmOptions;
    private final Map<String, Incarnation> workers = new ConcurrentHashMap<>();
    private final List<Path> historyFiles = new CopyOnWriteArrayList<>();

    private record Incarnation(String recorderName, JavaProcess process) {}

    /** Starts the workers and waits until each has committed, so that faults meet a load. */
    WorkerPool(
            LocalCluster cluster,
            FaultTestOptions options,
            Recorder recorder,
            Function<String, List<String>> jvmOptions) {
        this.cluster = cluster;
        this.options = options;
        this.recorder = recorder;
        this.jvmOptions = jvmOptions;
        NAMES.forEach(this::startWorker);
        NAMES.forEach(this::waitUntilStarted);
    }

    JavaProcess getProcess(String name) {
        return Objects.requireNonNull(workers.get(name)).process();
    }

    List<Path> getHistoryFiles() {
        return historyFiles;
    }

    /** Sends SIGKILL to a worker, and waits until its replacement has committed. */
    void replaceWorker(String name) {
        Incarnation worker = Objects.requireNonNull(workers.get(name));
        worker.process().checkAlive();
        worker.process().kill();
        recorder.recordMarker(Marker.Kind.PROCESS_KILLED, worker.recorderName());
        startWorker(name);
        waitUntilStarted(name);
    }

    /** Lets every worker finish its calls. */
    void stopWorkers() {
        NAMES.forEach(name -> getProcess(name).writeLine("stop"));
        for (String name : NAMES) {
            JavaProcess process = getProcess(name);
            int exitCode = process.waitForExit(STOP_TIMEOUT);
            checkState(exitCode == 0, "%s exited with code %s: %s", name, exitCode, process.readLogTail());
        }
    }

    private void startWorker(String name) {
        int number = historyFiles.size();
        String recorderName = name + "." + number;
        Path historyFile = options.directory().resolve(recorderName + ".jsonl");
        historyFiles.add(historyFile);
        if (number == 0 && !options.scenario().cutsLinks()) {
            recorder.recordMarker(Marker.Kind.PROCESS_UNDISTURBED, recorderName);
        }
        // The first endpoint takes a worker's uploads and block reads.
        List<String> endpoints = cluster.getNodes().stream()
                .map(ServerProcess::getAddress)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.rotate(endpoints, number);
        List<String> arguments = WorkerProcess.formatArguments(
                options,
                new ConnectionString(
                                ConnectionString.parse(cluster.getConnectionString())
                                        .clusterId(),
                                endpoints)
                        .toString(),
                recorderName,
                historyFile,
                new SplittableRandom(options.seed()).nextLong() + number);
        workers.put(
                name,
                new Incarnation(
                        recorderName,
                        cluster.startWorker(name, WorkerProcess.class, jvmOptions.apply(name), arguments)));
    }

    private void waitUntilStarted(String name) {
        JavaProcess process = getProcess(name);
        checkState(process.readLine() != null, "%s did not start: %s", name, process.readLogTail());
    }
}
