package io.varve.bench;

import io.varve.bench.load.LoadSpec;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.bench.run.LoadRun;
import io.varve.bench.scale.ReadScenario;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "read",
        sortOptions = false,
        description = "Opens latest and old versions, and scans cold and cached tables.")
final class ReadWorkload extends Workload {
    @Option(names = "--scan-mib", paramLabel = "N", description = "Stored size of each cold table. Default: 2048.")
    private int scanMib = 2048;

    @Override
    Report createReport(BenchOptions options) throws IOException {
        LoadSpec spec = createBackgroundSpec(options);
        Report report = LoadRun.runLoad(
                options, spec, new ReadScenario(spec, scanMib, getProgressWriter()), getProgressWriter());
        return report.put(
                "latest_to_get_p99_ratio",
                report.getNumber("latest_version_p99_ms") / report.getNumber("store_get_p99_ms"));
    }
}
