package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.isolation.Flood;
import io.varve.bench.isolation.IsolationScenario;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.bench.run.LoadRun;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "isolation",
        sortOptions = false,
        description =
                "One shard's share of fleet, while another tenant floods the shard in several ways, one after another.")
final class IsolationWorkload extends Workload {
    private static final Duration DEFAULT_PHASE_DURATION = Duration.ofSeconds(8);

    @Option(
            names = "--floods",
            paramLabel = "NAME",
            split = ",",
            description = "Any of ${COMPLETION-CANDIDATES}, in either case. Default: all.")
    private List<Flood> floods = List.of(Flood.values());

    @Option(
            names = "--flood-scale",
            paramLabel = "X",
            description = "Scales each flood's rate or block count. Default: 1.")
    private double floodScale = 1;

    @Override
    Duration getDefaultDuration() {
        return DEFAULT_PHASE_DURATION.multipliedBy(floods.size() + 1);
    }

    @Override
    Report createReport(BenchOptions options) throws IOException {
        checkArgument(floodScale >= 0.001 && floodScale <= 10, "--flood-scale is %s; expected 0.001 to 10", floodScale);
        LoadSpec load = createBackgroundSpec(options);
        IsolationScenario scenario =
                new IsolationScenario(load, floods.stream().distinct().toList(), floodScale, getProgressWriter());
        if (!hasOption("--shards")) {
            options.setShardCount(1);
        }
        return LoadRun.runLoad(options, load, scenario, getProgressWriter());
    }
}
