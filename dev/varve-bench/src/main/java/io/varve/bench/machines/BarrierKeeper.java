package io.varve.bench.machines;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import io.varve.bench.load.Worker;
import io.varve.bench.machines.Coordinator.Phase;
import io.varve.bench.machines.MachineList.Machine;
import io.varve.bench.report.Report;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Releases the barriers of a run, on its first store. Before the load, a machine that fails or is late aborts the run. From then
 * on, the run continues without it.
 */
final class BarrierKeeper implements Runnable {
    private final MachinePlan plan;
    private final Coordinator coordinator;
    private final MachineReport report;

    BarrierKeeper(MachinePlan plan, Coordinator coordinator, MachineReport report) {
        this.plan = plan;
        this.coordinator = coordinator;
        this.report = report;
    }

    /** Returns when no other machine needs the first simulator. */
    @Override
    public void run() {
        List<Machine> dependents = plan.machines().all();
        try {
            releaseIfComplete(Phase.STARTED, plan.machines().all());
            releaseIfComplete(Phase.READY, plan.machines().getHosts());
            List<Machine> hosts = releaseLoad();
            dependents = Stream.concat(plan.machines().getStores().stream(), hosts.stream())
                    .toList();
        } catch (IllegalStateException e) {
            coordinator.abortRun(String.valueOf(e.getMessage()));
        }
        waitForArrivals(
                Phase.FINISHED,
                dependents.stream()
                        .filter(machine -> !machine.equals(plan.getMachine()))
                        .toList(),
                plan.lostHostTimeout());
    }

    private void releaseIfComplete(Phase phase, List<Machine> machines) {
        List<Machine> arrived = waitForArrivals(phase, machines, plan.phaseTimeout());
        Set<Integer> failures = coordinator.listArrivals(Phase.FAILED);
        checkState(failures.isEmpty(), "the machines %s failed", failures);
        checkState(
                arrived.equals(machines),
                "the machines %s were not %s after %s s",
                listMissingIndexes(machines, arrived),
                phase,
                plan.phaseTimeout().toSeconds());
        coordinator.releasePhase(phase, machines);
    }

    private List<Machine> releaseLoad() {
        // The listings would otherwise be the only load that the first simulator has beyond its share.
        Uninterruptibles.sleepUninterruptibly(
                Duration.of(plan.getWholeLoad().window().endMicros(), ChronoUnit.MICROS));
        Duration drainTimeout = plan.lostHostTimeout().plus(Worker.DRAIN_TIMEOUT);
        List<Machine> hosts = releaseArrivals(Phase.DRAINING, plan.machines().getHosts(), plan.lostHostTimeout());
        hosts = releaseArrivals(Phase.LOADED, hosts, drainTimeout);
        hosts = releaseArrivals(Phase.PUBLISHED, hosts, drainTimeout);
        return releaseArrivals(Phase.FINISHED, hosts, plan.phaseTimeout());
    }

    private List<Machine> releaseArrivals(Phase phase, List<Machine> machines, Duration timeout) {
        List<Machine> arrived = waitForArrivals(phase, machines, timeout);
        coordinator.releasePhase(phase, arrived);
        return arrived;
    }

    /** Returns those of {@code machines} that complete {@code phase} within {@code timeout}. It does not wait for failed ones. */
    private List<Machine> waitForArrivals(Phase phase, List<Machine> machines, Duration timeout) {
        long startNanos = System.nanoTime();
        while (true) {
            Set<Integer> failures = phase == Phase.FINISHED ? Set.of() : coordinator.listArrivals(Phase.FAILED);
            Set<Integer> indexes = coordinator.listArrivals(phase);
            List<Machine> arrived = machines.stream()
                    .filter(machine -> indexes.contains(machine.index()))
                    .toList();
            List<Integer> missingIndexes = listMissingIndexes(machines, arrived);
            report.putAll(new Report().put("waiting_for", phase + " " + missingIndexes));
            boolean abortsRun = !failures.isEmpty() && (phase == Phase.STARTED || phase == Phase.READY);
            if (abortsRun
                    || failures.containsAll(missingIndexes)
                    || System.nanoTime() - startNanos >= timeout.toNanos()) {
                return arrived;
            }
            Uninterruptibles.sleepUninterruptibly(Coordinator.POLL_INTERVAL);
        }
    }

    private static List<Integer> listMissingIndexes(List<Machine> machines, List<Machine> arrived) {
        return machines.stream()
                .filter(machine -> !arrived.contains(machine))
                .map(Machine::index)
                .toList();
    }
}
