package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.bench.run.LoadRun;
import io.varve.localcluster.ProxyNetwork;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "failover",
        description = "fleet, while the leader of the busiest database gets SIGSTOP, SIGTERM and SIGKILL.")
final class FailoverWorkload extends Workload {
    @Option(
            names = "--partition",
            description =
                    "Sends no signals. Cuts 30%% of the nodes off instead, in four ways, with proxies on all links.")
    private boolean isPartitioned;

    @Override
    Duration getDefaultDuration() {
        return Duration.ofSeconds(45);
    }

    @Override
    Report createReport(BenchOptions options) throws IOException {
        checkArgument(!options.hasEndpoints(), "failover signals only nodes that it started, and excludes --endpoints");
        LoadSpec spec = createSpec(options, options.overrideTraffic(FleetWorkload.TRAFFIC));
        try (ProxyNetwork network = new ProxyNetwork()) {
            PrintWriter progress = getProgressWriter();
            FailoverScenario scenario = isPartitioned
                    ? new PartitionScenario(spec, progress, network)
                    : new FailoverScenario(spec, progress);
            return LoadRun.runLoad(options, spec, scenario, progress);
        }
    }
}
