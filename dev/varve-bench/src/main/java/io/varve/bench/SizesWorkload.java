package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.bench.run.LoadRun;
import io.varve.bench.steady.SizesScenario;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "sizes",
        sortOptions = false,
        description = "Times commits of one or several JSON blocks, from 64 KiB to 4 MB, on an otherwise idle cluster.")
final class SizesWorkload extends Workload {
    private static final int MAX_COMMIT_COUNT = 2000;

    @Option(names = "--commits", paramLabel = "N", description = "Commits of each shape. Default: ${DEFAULT-VALUE}.")
    private int commitCount = 200;

    @Override
    Duration getDefaultDuration() {
        return Duration.ofSeconds(1);
    }

    @Override
    Report createReport(BenchOptions options) throws IOException {
        checkArgument(
                commitCount >= 1 && commitCount <= MAX_COMMIT_COUNT,
                "--commits is %s; expected 1 to %s",
                commitCount,
                MAX_COMMIT_COUNT);
        if (!hasOption("--warmup")) {
            options.setWarmUp(Duration.ofSeconds(1));
        }
        LoadSpec spec = options.createSpec(
                options.overrideTraffic(FleetWorkload.TRAFFIC.withScale(10, 10, FleetWorkload.TRAFFIC.blockSizes())),
                1,
                getDefaultDuration());
        return LoadRun.runLoad(options, spec, new SizesScenario(spec, commitCount), getProgressWriter());
    }
}
