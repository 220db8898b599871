package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.bench.run.LoadRun;
import io.varve.bench.scale.AgedScenario;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "aged",
        sortOptions = false,
        description = "Compares an old database with a new one, and times every operation on the old one.")
final class AgedWorkload extends Workload {
    @Option(
            names = "--versions",
            paramLabel = "N",
            description =
                    "Versions, blocks and idempotency keys of the old database. Default: 1000000, a tenth of the real size.")
    private int versionCount = 1_000_000;

    @Override
    Report createReport(BenchOptions options) throws IOException {
        checkArgument(!options.hasEndpoints(), "aged kills only nodes that it started, and excludes --endpoints");
        LoadSpec spec = createBackgroundSpec(options);
        return LoadRun.runLoad(
                options, spec, new AgedScenario(spec, versionCount, getProgressWriter()), getProgressWriter());
    }
}
