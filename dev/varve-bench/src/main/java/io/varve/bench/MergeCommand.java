package io.varve.bench;

import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import io.varve.bench.summary.Latencies;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "merge", description = "Prints the percentiles of several generators' --histogram files together.")
final class MergeCommand extends ReportCommand {
    @Parameters(arity = "1..*", paramLabel = "FILE", description = "A file that --histogram wrote.")
    List<Path> files = new ArrayList<>();

    @Override
    Report createReport(BenchOptions options) throws IOException {
        Latencies latencies = new Latencies();
        for (Path file : files) {
            latencies.mergeFile(file);
        }
        return latencies
                .toReport("commit")
                .put("commit_max_ms", latencies.getMillis(100))
                .put("commit_count", latencies.getCount());
    }
}
