package io.varve.bench.machines;

import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.machines.MachineList.Machine;
import io.varve.bench.report.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;

/**
 * Sends SIGSTOP to a host's node, and later SIGKILL, after which the node restarts with empty caches. As after a power loss, the
 * node is silent, and its connections stay open. Unlike then, its kernel still acknowledges packets, and the host's workers continue.
 */
record NodePauser(MachinePlan plan, MachineReport report, SupervisedNode node, NodeMeter meter, RunClock clock) {
    /** Counted from the start of the window. It lets the commits of the previous window complete on all hosts. */
    private static final Duration PAUSE_OFFSET = Duration.ofSeconds(2);

    static final Duration KILL_OFFSET = Duration.ofSeconds(10);

    private static final int HOSTS_PER_PAUSED_NODE = 10;

    /** Returns a random tenth of {@code hosts}, and at least one. All hosts of a run compute the same result. */
    static List<Machine> selectHosts(List<Machine> hosts, String runId) {
        List<Machine> shuffled = new ArrayList<>(hosts);
        Collections.shuffle(shuffled, new Random(runId.hashCode()));
        return shuffled.subList(0, Math.max(1, hosts.size() / HOSTS_PER_PAUSED_NODE));
    }

    void pauseAndKillNode(Window window) {
        long pauseMicros = clock.waitUntil(window.startMicros() + TimeUnit.MICROSECONDS.convert(PAUSE_OFFSET));
        long shardCount = meter.getLedShardCount();
        node.pauseNode();
        report.putAll(
                new Report().put("pauses", List.of(LeaderPreemptor.describeFault(plan, pauseMicros, shardCount))));
        clock.waitUntil(window.startMicros() + TimeUnit.MICROSECONDS.convert(KILL_OFFSET));
        node.preemptNode(Preemption.Signal.KILL);
    }
}
