package io.varve.bench;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.bench.report.Report;
import io.varve.bench.run.BenchOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.Spec;

/** A subcommand of {@code bench} that prints a report, and exits with 1 if it has a violation. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
abstract class ReportCommand implements Callable<Integer> {
    /** The workloads that read no old block. */
    private static final List<String> RECENT_BLOCK_WORKLOADS =
            List.of("fleet", "hot", "blocks", "peak", "failover", "disturbance");

    @ParentCommand
    private BenchCommand parent;

    @Spec
    private CommandSpec command;

    abstract Report createReport(BenchOptions options) throws IOException;

    boolean isFailure(Report report) {
        return report.hasViolations();
    }

    String formatTable(Report report) {
        return report.toTable();
    }

    final PrintWriter getProgressWriter() {
        return command.commandLine().getErr();
    }

    /** Returns whether the command line has the option {@code name}, before or after the workload. */
    final boolean hasOption(String name) {
        return Stream.of(command, command.parent())
                .anyMatch(spec -> spec.commandLine().getParseResult().hasMatchedOption(name));
    }

    /** Refuses each option of {@code bench} on the command line that is not in {@code names}. */
    final void checkSupportedOptions(List<String> names) {
        for (OptionSpec option : command.parent().options()) {
            String name = option.longestName();
            checkArgument(names.contains(name) || !hasOption(name), "%s does not apply to %s", name, command.name());
        }
    }

    @Override
    public final Integer call() throws IOException {
        checkArgument(
                !hasOption("--store-discards-bodies") || RECENT_BLOCK_WORKLOADS.contains(command.name()),
                "--store-discards-bodies applies only to the workloads %s",
                RECENT_BLOCK_WORKLOADS);
        Report report = new Report().put("workload", command.name()).putAll(createReport(parent.options));
        command.commandLine()
                .getOut()
                .println(parent.format == BenchCommand.Format.JSON ? report.toJson() : formatTable(report));
        return isFailure(report) ? ExitCode.SOFTWARE : ExitCode.OK;
    }
}
