package io.varve.bench;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.load.Window;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.Scenario;
import io.varve.bench.summary.LoadSummary;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.ProxyNetwork;
import io.varve.localcluster.ServerProcess;
import io.varve.protocol.v1.ShardDescriptor;
import io.varve.simulator.Fault;
import io.varve.simulator.FaultKind;
import io.varve.simulator.Operation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Limits each node's link, and observes how many nodes lead. It needs no privileges: proxies limit a node's RPCs in each
 * direction, and the simulator limits its writes separately.
 */
final class LinksScenario implements Scenario {
    private static final long POLL_INTERVAL_MICROS = 500_000;

    private final LoadSpec spec;
    private final ProxyNetwork network;
    private final double linkBytesPerSecond;
    private long leaderCount;
    private long leaderCountChangeMicros;

    LinksScenario(LoadSpec spec, ProxyNetwork network, double linkBytesPerSecond) {
        this.spec = spec;
        this.network = network;
        this.linkBytesPerSecond = linkBytesPerSecond;
    }

    @Override
    public int getMaxReferenceRate() {
        return 200;
    }

    @Override
    public List<String> createJvmOptions(String name) {
        return network.startProxy(name);
    }

    @Override
    public void prepareRun(Deployment deployment, Path directory) {
        LocalCluster cluster = deployment.findLocalCluster().orElseThrow();
        network.addNodes(cluster.getNodes());
        for (ServerProcess node : cluster.getNodes()) {
            network.getIngress(node.getName()).limitRate(linkBytesPerSecond);
            network.getEgress(node.getName()).limitRate(linkBytesPerSecond);
            cluster.getSimulatorControl()
                    .addFault(new Fault(FaultKind.HANG)
                            .caller(node.getName())
                            .operations(Operation.PUT)
                            .delay(Duration.ZERO)
                            .bytesPerSecond(linkBytesPerSecond));
        }
    }

    @Override
    public void runBesideLoad(Deployment deployment, RunClock clock) {
        LocalCluster cluster = deployment.findLocalCluster().orElseThrow();
        for (long micros = 0; micros < spec.window().endMicros(); micros = clock.getMicros() + POLL_INTERVAL_MICROS) {
            clock.waitUntil(micros);
            long count = cluster.fetchStatuses(cluster.getNodes().subList(0, 1)).stream()
                    .flatMap(status -> status.getShardsList().stream())
                    .map(ShardDescriptor::getLeaderAddress)
                    .distinct()
                    .count();
            if (count != leaderCount && count > 0) {
                leaderCount = count;
                leaderCountChangeMicros = micros;
            }
        }
    }

    /** The shards move during the warm-up, so {@code whole_run} includes it. */
    @Override
    public Report createReport(List<OperationLog> logs) {
        Report wholeRun = new LoadSummary(spec, new Window(0, spec.window().endMicros()), logs).toReport();
        return new Report()
                .put("leader_count", leaderCount)
                .put("leader_count_change_seconds", (double) leaderCountChangeMicros / 1e6)
                .put(
                        "whole_run",
                        wholeRun.selectFields(
                                "commit_p99_ms",
                                "commit_max_ms",
                                "failed_count",
                                "uncertain_count",
                                "failed_read_count"));
    }
}
