package io.varve.verify.simulation;

import io.varve.client.VarveClient;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.simulator.LatencyProfile;
import io.varve.testkit.Sampler;
import io.varve.testkit.SimulatedProcess;
import io.varve.testkit.Trace;
import io.varve.testkit.VirtualEnvironment;
import io.varve.verify.check.CheckReport;
import io.varve.verify.check.Checker;
import io.varve.verify.history.FinalRead;
import io.varve.verify.history.History;
import io.varve.verify.history.Marker;
import io.varve.verify.history.Recorder;
import io.varve.verify.history.StoreAuditor;
import io.varve.verify.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run: a workload under random faults, a healed phase that must make progress, and the checks of both. */
public final class Simulation {
    private static final Logger LOGGER = LoggerFactory.getLogger(Simulation.class);
    private static final Duration START_DURATION = Duration.ofMillis(1200);
    private static final Duration HEALED_DURATION = Duration.ofSeconds(1);
    private static final Duration AUDIT_DELAY = Duration.ofSeconds(8);
    private static final int ZONAL_SEED_INTERVAL = 4;
    private static final int MARK_SEED_INTERVAL = 3;
    private static final double ROLLBACK_SHARE = 0.3;
    private static final int CONVERGENCE_SECONDS = 120;
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(15);

    /** Sweeps write log records themselves, so even an idle shard has a few segments and index files to delete. */
    private static final int MAX_GARBAGE_COUNT = 10;

    private final VirtualEnvironment environment;
    private final Sampler sampler;
    private final SimulationSettings settings;
    private final SimulatedCluster cluster;
    private final Trace trace;
    private final History history = new History();
    private final Recorder recorder;
    private final List<Worker> workers = new ArrayList<>();
    private final Optional<MarkWorkload> marks;
    private int workloadCount;

    private record Worker(
            SimulatedProcess process,
            VarveClient client,
            String recorderName,
            Workload workload,
            Optional<MarkWorkload.Session> markSession) {}

    private Simulation(long seed, @Nullable Consumer<String> tracePrinter) {
        environment = new VirtualEnvironment(seed);
        sampler = new Sampler(environment.getRandom());
        settings = SimulationSettings.drawSettings(sampler);
        cluster = new SimulatedCluster(environment, settings.nodeOptions(), settings.storeLatency(), tracePrinter);
        if (Math.floorMod(seed, ZONAL_SEED_INTERVAL) == ZONAL_SEED_INTERVAL - 1) {
            // A slow zone often lacks the last segments when their writer dies.
            cluster.addZones(() -> sampler.chooseValue(LatencyProfile.EXPRESS, LatencyProfile.S3));
        }
        trace = cluster.getTrace();
        marks = Math.floorMod(seed, MARK_SEED_INTERVAL) == MARK_SEED_INTERVAL - 1
                ? Optional.of(new MarkWorkload(trace, seed))
                : Optional.empty();
        recorder = new Recorder("harness", environment::nanoTime, history);
    }

    /** Runs {@code seed} on the calling thread, and passes a line for each event to {@code tracePrinter}. */
    public static SimulationResult runSeed(long seed, @Nullable Consumer<String> tracePrinter) {
        Simulation simulation = new Simulation(seed, tracePrinter);
        Trace trace = simulation.trace;
        trace.runTask("harness", simulation::runPhases);
        return new SimulationResult(seed, trace.getViolations(), trace.getDigest(), trace.getCounters());
    }

    private void runPhases() {
        trace.recordEvent(0, settings::toString);
        List<Runnable> phases = List.of(
                this::runFaultPhase,
                this::runHealedPhase,
                () -> cluster.findZones()
                        .ifPresent(zones -> new SuccessiveZoneLosses(cluster, zones, this::commitToEachDatabase).run()),
                () -> marks.ifPresent(this::checkMarkErasure),
                this::auditReclamation,
                this::checkClusterViews,
                this::checkHistory,
                () -> {
                    if (sampler.drawBoolean(ROLLBACK_SHARE)) {
                        new StoreRollback(cluster).run();
                    }
                });
        for (Runnable phase : phases) {
            if (trace.getViolations().isEmpty()) {
                phase.run();
            }
        }
        trace.addCount("run.virtual_seconds", TimeUnit.NANOSECONDS.toSeconds(environment.nanoTime()));
    }

    private void runFaultPhase() {
        IntStream.range(0, settings.nodeCount()).forEach(index -> cluster.addNode());
        // Some runs have faults during the initialization of the store.
        environment.runFor(sampler.drawBoolean(0.1) ? Duration.ZERO : START_DURATION);
        IntStream.range(0, settings.workerCount()).forEach(index -> workers.add(startWorker(index)));
        FaultScheduler faults = new FaultScheduler(cluster, settings, recorder);
        faults.start();
        long endNanos = environment.nanoTime() + settings.faultDuration().toNanos();
        while (environment.nanoTime() < endNanos) {
            environment.runFor(sampler.drawDuration(200, 3000));
            restartProcesses();
            if (sampler.drawBoolean(0.08) && trace.getCount("written.cluster") > 0) {
                startOnlineFsck();
            }
        }
        faults.heal();
        CompletableFuture<?> stopped = stopWorkloads();
        for (int second = 0; second < faults.getRecoverySeconds(); second++) {
            environment.runFor(Duration.ofSeconds(1));
            cluster.restartNodes();
            faults.heal();
        }
        awaitStep("The calls of the fault phase", stopped);
    }

    /** Fsck must not mistake concurrent reclamation for a loss. Store faults can make it fail or report corruption. */
    private void startOnlineFsck() {
        SimulatedProcess process = cluster.startProcess("fsck");
        Fsck.checkStore(cluster.connectStores(process), process.getEnvironment())
                .whenComplete((report, error) -> {
                    if (error != null) {
                        LOGGER.warn(
                                "Fsck failed: {}", Futures.unwrapCause(error).toString());
                    } else if (report.missingObjectCount() + report.missingBlockCount() > 0) {
                        trace.addViolation("DAMAGED_STORE", report.toString());
                    } else {
                        trace.addCount("run.online_fscks", 1);
                    }
                });
    }

    /** Reuses the clients of the fault phase, whose state must have recovered too. */
    private void runHealedPhase() {
        recorder.recordMarker(Marker.Kind.HEALED, "");
        trace.recordEvent(0, () -> "healed");
        workers.replaceAll(worker -> startWorkload(worker.process(), worker.client()));
        environment.runFor(HEALED_DURATION);
        awaitStep("The calls of the healed phase", stopWorkloads());
        commitToEachDatabase();
    }

    private void checkMarkErasure(MarkWorkload workload) {
        // Every erasure waits for a zone that does not answer.
        if (cluster.findZones().filter(SimulatedZones::isDestroyed).isPresent()) {
            return;
        }
        // A new process would lack the clock offset that keeps request ids above the ledger horizon.
        Worker worker = workers.get(0);
        awaitStep("The erasure of marked rows", workload.new Session(worker.process(), worker.client()).checkErasure());
    }

    private void commitToEachDatabase() {
        workers.forEach(worker ->
                awaitStep("The commits to each database", worker.workload().commitToEachDatabase()));
    }

    private void checkHistory() {
        if (sampler.drawBoolean(0.5)) {
            // The final read then sees only what the store holds.
            cluster.getNodes().forEach(SimulatedProcess::kill);
            cluster.restartNodes();
            environment.runFor(START_DURATION);
        }

        awaitStep(
                "The final read",
                FinalRead.readDatabases(newReader(), settings.workload().getDatabaseNames(), recorder));
        CheckReport report = Checker.checkHistory(history, settings.toCheckOptions());
        report.violations()
                .forEach(violation -> trace.addViolation(violation.kind().name(), violation.message()));
        trace.addCount("calls.total", report.callCount());
        trace.addCount("calls.acknowledged", report.acknowledgedCount());
        trace.addCount("calls.replayed", report.replayedCount());
        trace.addCount("calls.rejected", report.rejectedCount());
        trace.addCount("calls.uncertain", report.uncertainCount());
        report.uncertainCounts()
                .forEach((cause, count) -> trace.addCount("uncertain." + cause.toLowerCase(Locale.ROOT), count));
    }

    private void auditReclamation() {
        environment.runFor(AUDIT_DELAY);
        StoreAuditor auditor = new StoreAuditor(
                newReader(), settings.workload().getDatabaseNames(), cluster.getStoredObjects(), environment, recorder);
        awaitStep("The store audit", auditor.auditReclamation());
        if (sampler.drawBoolean(0.2)) {
            checkGarbageCollection();
        }
    }

    private void checkGarbageCollection() {
        for (int round = 0; round < STEP_TIMEOUT.dividedBy(AUDIT_DELAY); round++) {
            FsckReport report = environment.await(Fsck.checkStore(cluster.getStoredObjects(), environment));
            if (report.garbageObjectCount() <= MAX_GARBAGE_COUNT) {
                return;
            }
            environment.runFor(AUDIT_DELAY);
        }
        trace.addViolation(
                "LEAKED_OBJECT", "More than " + MAX_GARBAGE_COUNT + " replaced segments and index files remain");
    }

    private void checkClusterViews() {
        // A node that was terminated in the fault phase may have exited only now.
        cluster.restartNodes();
        environment.runFor(START_DURATION.multipliedBy(3));
        List<ClusterDescriptor> views = List.of();
        for (int second = 0; second < CONVERGENCE_SECONDS; second++) {
            views = cluster.getNodes().stream()
                    .map(node -> cluster.getNode(node).getStatus().toBuilder()
                            .clearResponderId()
                            .build())
                    .distinct()
                    .toList();
            if (views.size() == 1
                    && views.get(0).getNodesCount() == settings.nodeCount()
                    && views.get(0).getShardsList().stream()
                            .allMatch(shard -> shard.getLeaderId().equals(shard.getPreferredLeaderId()))) {
                return;
            }
            environment.runFor(Duration.ofSeconds(1));
        }
        trace.addViolation("NO_PROGRESS", "The nodes do not agree on a settled placement: " + views);
    }

    private VarveClient newReader() {
        return cluster.newClient(cluster.startProcess("reader"), 0).build();
    }

    private void restartProcesses() {
        cluster.restartNodes();
        for (int index = 0; index < workers.size(); index++) {
            if (!workers.get(index).process().isAlive()) {
                recorder.recordMarker(
                        Marker.Kind.PROCESS_KILLED, workers.get(index).recorderName());
                workers.set(index, startWorker(index));
            }
        }
    }

    private Worker startWorker(int index) {
        SimulatedProcess process = cluster.startProcess("worker" + index);
        return startWorkload(
                process,
                cluster.newClient(process, index)
                        .timeout(settings.clientTimeout())
                        .connectTimeout(settings.clientTimeout())
                        .build());
    }

    private Worker startWorkload(SimulatedProcess process, VarveClient client) {
        Recorder workerRecorder = new Recorder(process + "-" + workloadCount++, environment::nanoTime, history);
        Workload workload = new Workload(
                settings.workload(),
                client,
                process.getEnvironment(),
                workerRecorder,
                sampler.random().nextLong());
        workload.start();
        return new Worker(
                process,
                client,
                workerRecorder.getProcess(),
                workload,
                marks.map(shared -> shared.new Session(process, client).start()));
    }

    private CompletableFuture<?> stopWorkloads() {
        return Futures.collectResults(workers.stream()
                .flatMap(worker -> Stream.concat(
                        Stream.of(worker.workload().stop()),
                        worker.markSession().map(MarkWorkload.Session::stop).stream()))
                .toList());
    }

    private void awaitStep(String description, CompletableFuture<?> step) {
        if (environment.runUntil(step::isDone, STEP_TIMEOUT)) {
            step.join();
        } else {
            trace.addViolation("NO_PROGRESS", description + " did not end in " + STEP_TIMEOUT.toSeconds() + " s");
        }
    }
}
