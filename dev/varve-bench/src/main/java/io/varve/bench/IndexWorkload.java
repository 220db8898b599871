package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.bench.run.LoadRun;
import io.varve.bench.scale.IndexScenario;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "index",
        sortOptions = false,
        description = "Fills one shard with block entries, and measures merges, memory and a cold start.")
final class IndexWorkload extends Workload {
    @Option(
            names = "--blocks",
            paramLabel = "N",
            description = "Number of blocks, in whole millions. Default: 10000000.")
    private int blockCount = 10_000_000;

    @Override
    Report createReport(BenchOptions options) throws IOException {
        checkArgument(!options.hasEndpoints(), "index kills only nodes that it started, and excludes --endpoints");
        LoadSpec spec = createBackgroundSpec(options);
        return LoadRun.runLoad(
                options,
                spec,
                new IndexScenario(spec.namePrefix(), blockCount, getProgressWriter()),
                getProgressWriter());
    }
}
