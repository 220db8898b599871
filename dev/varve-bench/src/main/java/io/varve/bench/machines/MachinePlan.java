package io.varve.bench.machines;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.machines.MachineList.Machine;
import java.time.Duration;

/**
 * What one machine knows about a run.
 *
 * @param hostLoad the load that each host offers
 */
public record MachinePlan(
        MachineList machines,
        int machineIndex,
        LoadSpec hostLoad,
        double linkMbitPerSecond,
        Duration phaseTimeout,
        Duration lostHostTimeout,
        Preemption preemption) {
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
    }

    Machine getMachine() {
        return machines.all().get(machineIndex);
    }

    double getTotalCommitsPerSecond() {
        return hostLoad.traffic().commitsPerSecond() * machines.getHosts().size();
    }
}
