package io.varve.bench.scale;

import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.run.LoadRun;
import io.varve.bench.summary.Latencies;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.ServerProcess;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Measures takeovers as a client sees them. */
final class Takeovers {
    private static final double COMMITS_PER_SECOND = 200;
    private static final long KILL_MICROS = 2_000_000;
    private static final Window WINDOW = new Window(KILL_MICROS - 200_000, KILL_MICROS + 1_000_000);

    private Takeovers() {}

    /** Kills the leader of {@code shard} under commits, restarts it and returns the longest commit's milliseconds. */
    static double measureTakeover(LocalCluster cluster, int shard, Supplier<CompletableFuture<?>> commit) {
        ServerProcess leader = cluster.findLeader(shard);
        RunClock clock = new RunClock(Instant.now());
        CompletableFuture<Latencies> load =
                LoadRun.runInThread(() -> Calls.runOpenLoop(clock, WINDOW, COMMITS_PER_SECOND, commit));
        clock.waitUntil(KILL_MICROS);
        leader.getProcess().kill();
        double millis = load.join().getMillis(100);
        leader.restart();
        cluster.waitUntilSettled();
        return millis;
    }

    /** Empties every cache. */
    static void restartNodes(LocalCluster cluster) {
        cluster.getNodes().forEach(node -> node.getProcess().kill());
        cluster.getNodes().forEach(ServerProcess::restart);
        cluster.waitUntilSettled();
    }
}
