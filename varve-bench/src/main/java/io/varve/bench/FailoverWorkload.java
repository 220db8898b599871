package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.bench.run.LoadRun;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;

@Command(
        name = "failover",
        description = "fleet, while the leader of the busiest database gets SIGSTOP, SIGTERM and SIGKILL.")
final class FailoverWorkload extends Workload {
    @Override
    Duration getDefaultDuration() {
        return Duration.ofSeconds(30);
    }

    @Override
    Report createReport(BenchOptions options) throws IOException {
        checkArgument(!options.hasEndpoints(), "failover signals only nodes that it started, and excludes --endpoints");
        LoadSpec spec = createSpec(options, options.overrideTraffic(FleetWorkload.TRAFFIC));
        return LoadRun.runLoad(options, spec, new FailoverScenario(spec, getProgressWriter()), getProgressWriter());
    }
}
