package io.varve.tools.verify;

import io.varve.verify.check.Checker;
import io.varve.verify.history.CheckOptions;
import io.varve.verify.history.History;
import io.varve.verify.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "check-history",
        description = "Checks the saved histories of one run against the promises. Exits with 1 on a violation.")
public final class CheckHistoryCommand extends VerdictCommand {
    @Parameters(
            paramLabel = "FILE",
            arity = "1..*",
            description = "The histories of all workers and of the final read.")
    private List<Path> files = List.of();

    @Option(
            names = "--clock-tolerance",
            paramLabel = "DURATION",
            description =
                    "The greatest difference between the recording machines' clocks when their workers started. Default: 0.")
    private Duration clockTolerance = Duration.ZERO;

    @Option(
            names = "--max-clock-skew",
            paramLabel = "DURATION",
            description =
                    "The greatest difference between a worker's and a node's clock during the run. Default: the clock tolerance.")
    private @Nullable Duration maxClockSkew;

    @Option(
            names = "--ordinary-failover",
            description = "Allows no timeout, and at most one uncertain outcome in a million mutations.")
    private boolean isOrdinaryFailover;

    @Override
    protected void runCommand() throws IOException {
        History history = new History();
        files.forEach(file -> HistoryFile.readEvents(file, history));
        CheckOptions recorded = history.getOptions();
        CheckOptions options = new CheckOptions(
                recorded.ledgerRetentionMillis(),
                recorded.clientTimeoutMillis(),
                Math.max(
                        recorded.maxClockSkewMillis(),
                        Objects.requireNonNullElse(maxClockSkew, clockTolerance).toMillis()),
                Math.max(recorded.clockToleranceMillis(), clockTolerance.toMillis()),
                recorded.ordinaryFailover() || isOrdinaryFailover);
        printVerdict(Checker.checkHistory(history, options));
    }
}
