package io.varve.bench.machines;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Traffic;
import io.varve.bench.machines.Coordinator.Phase;
import io.varve.bench.machines.MachineList.Machine;
import io.varve.bench.report.Report;
import io.varve.bench.run.MachineProcesses;
import io.varve.localcluster.JavaProcess;
import io.varve.simulator.LatencyProfile;
import io.varve.simulator.SimulatorControl;
import io.varve.simulator.StoreSimulatorCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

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
        runAndRecordOutcome(() -> {
            joinRun();
            new HostLoad(plan, processes, report, coordinator).runPhases();
        });
    }

    private void runStore() throws IOException {
        Machine store = plan.getMachine();
        LoadSpec load = plan.hostLoad();
        Traffic share = load.traffic()
                .withRate(plan.getTotalCommitsPerSecond() / machines.getStores().size());
        try (JavaProcess simulator =
                processes.startSimulator(store.address(), load.withOneWorker(share), load.seed() + store.index())) {
            try {
                runAndRecordOutcome(() -> serveLoad(simulator));
            } finally {
                // After a failure too, the hosts complete their load. The first simulator holds the barriers, so it
                // stops last.
                List<Machine> dependents = store.equals(machines.getStores().get(0))
                        ? machines.all().stream()
                                .filter(other -> !other.equals(store))
                                .toList()
                        : machines.getHosts();
                if (simulator.isAlive()) {
                    coordinator.waitForPhase(Phase.FINISHED, dependents);
                }
            }
        }
    }

    private void serveLoad(JavaProcess simulator) {
        coordinator.waitUntil(
                /* abortsOnFailure= */ false, () -> {
                    simulator.checkAlive();
                    return simulator.readLogTail().contains(StoreSimulatorCommand.READY_PREFIX)
                            ? ""
                            : "the simulator to listen";
                });
        joinRun();
        coordinator.waitForPhase(Phase.READY, machines.getHosts());
        report.startLoad();
        new RunClock(Instant.now()).waitUntil(plan.hostLoad().window().endMicros());
        report.endLoad();
        simulator.checkAlive();
        MachineProcesses.checkSimulatorNotFull(plan.getMachine().getSimulatorUri());
        coordinator.waitForPhase(Phase.LOADED, machines.getHosts());
        // This only shortens the verification.
        new SimulatorControl(plan.getMachine().getSimulatorUri()).setProfile(LatencyProfile.NONE);
    }

    private void runAndRecordOutcome(Task task) throws IOException {
        try {
            task.run();
            report.setState(MachineReport.FINISHED);
        } catch (IOException | RuntimeException e) {
            report.putAll(new Report().put("error", String.valueOf(e.getMessage())));
            coordinator.tryCompletePhase(Phase.FAILED);
            throw e;
        }
    }

    private void joinRun() {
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
        coordinator.completePhase(Phase.STARTED);
        coordinator.waitForPhase(Phase.STARTED, machines.all());
    }

    private Report describeSettings() {
        LoadSpec load = plan.hostLoad();
        int hostCount = machines.getHosts().size();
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
                .put("worker_count", (long) hostCount * load.workerCount())
                .put("client_count", (long) hostCount * load.workerCount() * load.clientsPerWorker())
                .put("shard_count", processes.getShardCount())
                .put("store_profile", processes.getStoreProfile())
                .put("custom_endpoint", machines.getStores().size() > 1);
    }
}
