package io.varve.bench;

import io.varve.bench.machines.ReportMerger;
import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "merge-machines",
        description =
                "Merges the reports of 'bench machine' into one verdict, with Markdown tables of where the time went.")
final class MergeMachinesCommand extends ReportCommand {
    @Parameters(arity = "1..*", paramLabel = "DIRECTORY", description = "A copy of one machine's --dir.")
    private List<Path> directories = new ArrayList<>();

    @Option(
            names = "--max-p99-ratio",
            paramLabel = "X",
            description =
                    "The limit on the commit p99, in multiples of one write, and with preemptions in multiples of the main window's. Default: 1.5.")
    private double maxP99Ratio = 1.5;

    @Option(
            names = "--partitioned-hosts",
            paramLabel = "HOST",
            split = ",",
            description =
                    "The hosts that were partitioned in --fault-window, without ports. They get their own figures for it.")
    private Set<String> partitionedHosts = new HashSet<>();

    @Override
    Report createReport(BenchOptions options) throws IOException {
        checkSupportedOptions(List.of("--output"));
        return ReportMerger.mergeReports(directories, maxP99Ratio, partitionedHosts);
    }

    /** The lists with a row for each second or machine are only in the JSON output. */
    @Override
    String formatTable(Report report) {
        return report.omitFields("seconds", "leaders", "machines").toMarkdown();
    }

    @Override
    boolean isFailure(Report report) {
        return !report.getText("verdict").equals(ReportMerger.PASSED);
    }
}
