package io.varve.tools.verify;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.varve.simulator.LatencyProfile;
import io.varve.verify.check.Checker;
import io.varve.verify.fault.FaultTestOptions;
import io.varve.verify.fault.FaultTestRun;
import io.varve.verify.fault.Scenario;
import io.varve.verify.history.History;
import io.varve.verify.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "fault-test",
        description =
                "Checks the promises on a temporary cluster of real processes under faults. Exits with 1 on a violation.")
public final class FaultTestCommand extends VerdictCommand {
    @Parameters(paramLabel = "SCENARIO", description = "One of: ${COMPLETION-CANDIDATES}.")
    private Scenario scenario = Scenario.MIXED;

    @Option(names = "--duration", paramLabel = "DURATION", description = "How long faults are injected. Default: 30s.")
    private Duration duration = Duration.ofSeconds(30);

    @Option(names = "--seed", paramLabel = "N", description = "Selects the faults and the calls. Default: random.")
    private long seed = new SplittableRandom().nextInt(Integer.MAX_VALUE);

    @Option(names = "--history", paramLabel = "FILE", description = "Saves the history for 'varve check-history'.")
    private @Nullable Path historyFile;

    @Option(
            names = "--concurrency",
            paramLabel = "N",
            description = "Concurrent actions in each of the 3 workers. Default: 16.")
    private int concurrency = 16;

    @Option(
            names = "--store-profile",
            paramLabel = "PROFILE",
            description = "One of: ${COMPLETION-CANDIDATES}. Default: express.")
    private LatencyProfile profile = LatencyProfile.EXPRESS;

    @Option(
            names = "--log-zones",
            paramLabel = "N",
            description = "3 puts the log on three simulated single-zone stores, and adds their faults. Default: 0.")
    private int logZoneCount;

    @Override
    protected void runCommand() throws IOException {
        getInvocation().enableInterrupts();
        Path directory = Files.createTempDirectory("varve-fault-test-");
        boolean keepsDirectory = false;
        try {
            FaultTestOptions options =
                    new FaultTestOptions(scenario, duration, seed, concurrency, profile, logZoneCount, directory);
            if (historyFile != null) {
                // An unwritable path must fail before the run.
                HistoryFile.create(historyFile).close();
            }
            keepsDirectory = true;
            getInvocation().printMessage("Running %s with seed %d in %s".formatted(scenario, seed, directory));
            History history = FaultTestRun.recordHistory(options, getInvocation()::printMessage);
            if (historyFile != null) {
                history.writeTo(historyFile);
            }
            keepsDirectory = !printVerdict(Checker.checkHistory(history, history.getOptions()));
            if (keepsDirectory && historyFile == null) {
                history.writeTo(directory.resolve("history.jsonl"));
            }
        } finally {
            if (keepsDirectory && !Thread.interrupted()) {
                getInvocation().printMessage("The logs and the history remain in " + directory);
            } else {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
    }
}
