package io.varve.bench.machines;

import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.client.ClusterStatus;
import io.varve.client.VarveClient;
import io.varve.client.VarveException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * One host's part of a {@link Preemption}. All hosts draw the same shard for each interval, and the host whose node leads it
 * stops that node. This needs no message between hosts, so it continues during a partition.
 */
final class LeaderPreemptor implements Runnable {
    /** Exceeds the difference between the hosts' windows. A host that looked later might find itself the successor, and stop too. */
    private static final long LOOKUP_LEAD_MICROS = 1_000_000;

    private final MachinePlan plan;
    private final MachineReport report;
    private final SupervisedNode node;
    private final VarveClient client;
    private final RunClock clock;
    private final SplittableRandom random;

    /** {@code runId} seeds the draws. */
    LeaderPreemptor(
            MachinePlan plan,
            MachineReport report,
            SupervisedNode node,
            VarveClient client,
            RunClock clock,
            String runId) {
        this.plan = plan;
        this.report = report;
        this.node = node;
        this.client = client;
        this.clock = clock;
        random = new SplittableRandom(runId.hashCode());
    }

    @Override
    public void run() {
        Window window =
                plan.findWindow(Stage.PREEMPT_WINDOW).orElse(plan.hostLoad().window());
        long intervalMicros = TimeUnit.MICROSECONDS.convert(plan.preemption().interval());
        List<Report> preemptions = new ArrayList<>();
        for (long micros = window.startMicros() + intervalMicros / 2;
                micros < window.endMicros();
                micros += intervalMicros) {
            double shardFraction = random.nextDouble();
            clock.waitUntil(micros - LOOKUP_LEAD_MICROS);
            long shardCount = countShardsIfLeader(shardFraction);
            // A late answer may already name the successor.
            if (shardCount > 0 && clock.getMicros() < micros) {
                clock.waitUntil(micros);
                node.preemptNode(plan.preemption().signal());
                preemptions.add(describeFault(plan, micros, shardCount));
                report.putAll(new Report().put("preemptions", preemptions));
            }
        }
    }

    /** Describes a signal to this host's node, which led {@code shardCount} shards. The main window starts at second 0. */
    static Report describeFault(MachinePlan plan, long micros, long shardCount) {
        return new Report()
                .put("second", (micros - plan.hostLoad().window().startMicros()) / 1_000_000)
                .put("machine", plan.machineIndex())
                .put("shard_count", shardCount);
    }

    /** Returns the number of shards that this host's node leads if the drawn shard is among them, and otherwise 0. */
    private long countShardsIfLeader(double shardFraction) {
        try {
            List<String> leaders = client.getClusterStatus().shards().stream()
                    .map(ClusterStatus.ShardInfo::leaderAddress)
                    .toList();
            String address = plan.getMachine().address();
            return leaders.get((int) (shardFraction * leaders.size())).equals(address)
                    ? leaders.stream().filter(address::equals).count()
                    : 0;
        } catch (VarveException e) {
            // A node that restarts leads nothing.
            return 0;
        }
    }
}
