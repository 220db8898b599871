package io.varve.bench.machines;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Traffic;
import io.varve.bench.machines.Coordinator.Phase;
import io.varve.bench.machines.MachineList.Machine;
import io.varve.bench.report.Report;
import io.varve.bench.run.LoadRun;
import io.varve.bench.run.MachineProcesses;
import io.varve.localcluster.JavaProcess;
import io.varve.simulator.LatencyProfile;
import io.varve.simulator.SimulatorControl;
import io.varve.simulator.StoreSimulatorCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;

/** One machine's part of a run: a simulator, or a {@link HostLoad}. A failure is recorded in the report, and then thrown. */
public final class MachineRun {
    private final MachinePlan plan;
    private final MachineList machines;
    private final MachineProcesses processes;
    private final MachineReport report;
    private final Coordinator coordinator;

    private interface Task {
        void run() throws IOException;
    }

    private MachineRun(MachinePlan plan, MachineProcesses processes, MachineReport report, Coordinator coordinator) {
        this.plan = plan;
        this.machines = plan.machines();
        this.processes = processes;
        this.report = report;
        this.coordinator = coordinator;
    }

    public static Report runPart(MachinePlan plan, MachineProcesses processes, PrintWriter progress)
            throws IOException {
        try (MachineReport report = new MachineReport(plan, processes.getDirectory(), progress);
                Coordinator coordinator = new Coordinator(plan)) {
            MachineRun run = new MachineRun(plan, processes, report, coordinator);
            try {
                if (plan.getMachine().isStore()) {
                    run.runStore();
                } else {
                    run.runHost();
                }
            } finally {
                coordinator.tryCompletePhase(Phase.FINISHED);
            }
            return report.copyFields();
        }
    }

    private void runHost() throws IOException {
        runAndRecordOutcome(() -> new HostLoad(plan, processes, report, coordinator).runPhases(joinRun()));
    }

    private void runStore() throws IOException {
        Machine store = plan.getMachine();
        LoadSpec load = plan.hostLoad();
        Traffic share = load.traffic()
                .withRate(plan.getTotalCommitsPerSecond() / machines.getStores().size());
        try (JavaProcess simulator =
                processes.startSimulator(store.address(), load.withOneWorker(share), load.seed() + store.index())) {
            report.addProcess("simulator", simulator::getCpuTime);
            boolean keepsBarriers = store.equals(machines.getStores().get(0));
            // It runs beside this machine's own part, whose failure must not leave the others waiting.
            CompletableFuture<Void> barriers = keepsBarriers
                    ? CompletableFuture.runAsync(
                            new BarrierKeeper(plan, coordinator, report), task -> startDaemon("barriers", task))
                    : CompletableFuture.completedFuture(null);
            try {
                runAndRecordOutcome(() -> serveLoad(simulator));
            } finally {
                // After a failure too, the hosts complete their load.
                if (simulator.isAlive() && keepsBarriers) {
                    barriers.join();
                } else if (simulator.isAlive() && report.hasLoadEnded()) {
                    coordinator.waitForRelease(Phase.FINISHED);
                }
            }
        }
    }

    private void serveLoad(JavaProcess simulator) throws IOException {
        coordinator.waitUntil(() -> {
            simulator.checkAlive();
            return simulator.readLogTail().contains(StoreSimulatorCommand.READY_PREFIX)
                    ? ""
                    : "the simulator to listen";
        });
        joinRun();
        SimulatorMeter meter = new SimulatorMeter(
                plan.getMachine().getSimulatorUri(), machines.getStores().size());
        report.addMeter(meter);
        coordinator.waitForRelease(Phase.READY);
        report.recordLoad(new RunClock(Instant.now().plus(LoadRun.START_DELAY)), /* nextStage= */ null);
        report.removeMeter(meter);
        simulator.checkAlive();
        report.putAll(meter.describeSimulator());
        MachineProcesses.checkSimulatorNotFull(plan.getMachine().getSimulatorUri());
        coordinator.waitForRelease(Phase.LOADED);
        // This only shortens the exchange and the verification.
        new SimulatorControl(plan.getMachine().getSimulatorUri()).setProfile(LatencyProfile.NONE);
    }

    static void startDaemon(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        thread.start();
    }

    private void runAndRecordOutcome(Task task) throws IOException {
        try {
            task.run();
            report.setState(MachineReport.FINISHED);
        } catch (IOException | RuntimeException e) {
            report.putAll(new Report().put("error", String.valueOf(e.getMessage())));
            coordinator.tryCompletePhase(Phase.FAILED);
            throw e;
        } finally {
            report.recordLogs(processes.getLogDirectory());
        }
    }

    /** Returns the run's id. */
    private String joinRun() {
        Report settings = describeSettings();
        report.putAll(new Report()
                .put("settings", settings)
                .put("seed", plan.hostLoad().seed()));
        // The addresses are part of what must be equal, but too long for each report.
        int addressHash = machines.all().toString().hashCode();
        String runId = coordinator.joinRun(new Report()
                .putAll(settings)
                .put("machine_list_hash", addressHash)
                .toJson());
        report.putAll(new Report().put("run_id", runId));
        report.switchStage(null);
        coordinator.passBarrier(Phase.STARTED);
        return runId;
    }

    private Report describeSettings() {
        LoadSpec load = plan.hostLoad();
        int hostCount = machines.getHosts().size();
        Report windowDurations = new Report();
        plan.listWindows().stream()
                .filter(window -> window.stage().isOptional())
                .forEach(window -> windowDurations.put(
                        window.stage().getDurationField(), window.interval().getSeconds()));
        return new Report()
                .put("host_count", hostCount)
                .put("store_count", machines.getStores().size())
                .put("offered_commits_per_second", plan.getTotalCommitsPerSecond())
                .put("database_count", load.traffic().databaseCount())
                .put(
                        "mean_stored_block_bytes",
                        Math.round(load.traffic().blockSizes().getMeanBytes()))
                .put("content", load.traffic().payload().format().name().toLowerCase(Locale.ROOT))
                .put("warmup_seconds", load.window().startMicros() / 1e6)
                .put("duration_seconds", load.window().getSeconds())
                .putAll(windowDurations)
                .put("worker_count", (long) hostCount * load.workerCount())
                .put("client_count", (long) hostCount * load.workerCount() * load.clientsPerWorker())
                .put("shard_count", processes.getShardCount())
                .put("preempt", plan.preemption().signal().name().toLowerCase(Locale.ROOT))
                .put("preempt_interval_seconds", plan.preemption().interval().toSeconds())
                .put("store_profile", processes.getStoreProfile())
                .put("custom_endpoint", machines.getStores().size() > 1);
    }
}
