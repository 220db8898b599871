package io.varve.bench.machines;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.Window;
import io.varve.bench.machines.MachineList.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * What one machine knows about a run.
 *
 * @param hostLoad the load that each host offers, with the main window
 */
public record MachinePlan(
        MachineList machines,
        int machineIndex,
        LoadSpec hostLoad,
        double linkMbitPerSecond,
        Duration phaseTimeout,
        Duration lostHostTimeout,
        Preemption preemption,
        FaultWindows faultWindows) {
    public MachinePlan {
        checkArgument(
                machineIndex >= 0 && machineIndex < machines.all().size(),
                "--index is %s; expected 0 to %s",
                machineIndex,
                machines.all().size() - 1);
        checkArgument(linkMbitPerSecond > 0, "--link-mbit is %s; expected more than 0", linkMbitPerSecond);
        // All commits to a sole database are conditional, and verifying their conflicts would compare the hosts'
        // clocks.
        checkArgument(hostLoad.traffic().databaseCount() >= 2, "--databases is 1; expected at least 2");
        checkArgument(
                faultWindows.preemption().isZero() || preemption.signal() != Preemption.Signal.NONE,
                "--preempt-window needs --preempt term or --preempt kill");
    }

    List<MeasuredWindow> listWindows() {
        return faultWindows.listWindows(hostLoad.window());
    }

    Optional<Window> findWindow(Stage stage) {
        return listWindows().stream()
                .filter(window -> window.stage() == stage)
                .map(MeasuredWindow::interval)
                .findFirst();
    }

    /** Returns {@link #hostLoad} with one window that spans all. */
    LoadSpec getWholeLoad() {
        List<MeasuredWindow> windows = listWindows();
        long endMicros = windows.get(windows.size() - 1).interval().endMicros();
        return hostLoad.withWindow(new Window(hostLoad.window().startMicros(), endMicros));
    }

    Machine getMachine() {
        return machines.all().get(machineIndex);
    }

    double getTotalCommitsPerSecond() {
        return hostLoad.traffic().commitsPerSecond() * machines.getHosts().size();
    }
}
