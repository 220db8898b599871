package io.varve.cli.store;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.cli.command.ExitCodes;
import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.InspectableStore;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import io.varve.storage.StoreFinding;
import io.varve.storage.StoreFinding.Verdict;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "check",
        description =
                "Tests whether Varve is safe on a store, and measures latency and request cost there. It works under a"
                        + " temporary prefix, so a cluster may be using the store. Exits with 1 if a check fails.")
final class StoreCheckCommand extends Subcommand {
    private static final int MAX_COMMIT_RATE = 50_000;

    @Option(names = "--store", required = true, paramLabel = "URI", description = "The object store.")
    private URI storeUri = URI.create("");

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            description = "The length of each of the two measurements; 0s skips them. Default: 15s.")
    private Duration duration = Duration.ofSeconds(15);

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Commits per second for which latency and cost are measured. Default: ${DEFAULT-VALUE}.")
    private int commitRate = 1000;

    @Mixin
    private PriceOptions prices = new PriceOptions();

    private final List<StoreFinding> findings = new ArrayList<>();

    @Override
    protected void runCommand() throws IOException {
        checkArgument(
                commitRate >= 1 && commitRate <= MAX_COMMIT_RATE,
                "--rate is %s; expected 1 to %s",
                commitRate,
                MAX_COMMIT_RATE);
        checkArgument(duration.toSeconds() <= 600, "--duration is %s s; the limit is 600", duration.toSeconds());
        PriceOptions.Prices unitPrices = prices.selectPrices(storeUri);
        Fields result =
                new Fields().add("passed", false).add("put_p50_ms", null).add("put_p99_ms", null);
        try (ObjectStore store = ObjectStores.open(storeUri)) {
            TemporaryStore temporary = new TemporaryStore(store);
            getInvocation().printMessage("Working under the prefix " + temporary.getPrefix());
            runStage("permissions", () -> findings.addAll(SafetyChecks.checkPermissions(temporary)));
            boolean isAccessible = findFailure().isEmpty();
            runStage("conditions", () -> findings.addAll(SafetyChecks.checkConformance(store, temporary)));
            if (isAccessible && store instanceof InspectableStore inspectable) {
                findings.addAll(inspectable.inspectSettings().join());
            }
            if (!duration.isZero()) {
                runStage("request latency", () -> new RequestProbe(temporary).measureLatency(duration, result));
                if (temporary.needsMarkers()) {
                    runStage(
                            "the marker",
                            () -> findings.add(
                                    SafetyChecks.runCheck("marker", Verdict.FAILED, temporary::createMarkers)));
                }
                runStage(
                        "commit latency and cost",
                        () -> new CommitProbe(temporary, commitRate).measureCommits(duration, unitPrices, result));
            }
            if (isAccessible) {
                findings.add(SafetyChecks.runCheck("cleanup", Verdict.WARNING, temporary::deleteAll));
            }
        }
        Optional<StoreFinding> failure = findFailure();
        printResult(result.add("passed", failure.isEmpty())
                .addRows(
                        "checks",
                        findings,
                        finding -> new Fields()
                                .add("verdict", finding.verdict())
                                .add("name", finding.name())
                                .add("detail", finding.detail())));
        if (failure.isPresent()) {
            getInvocation()
                    .printMessage("The store failed the check '" + failure.get().name() + "': "
                            + failure.get().detail());
            setExitCode(ExitCodes.FAILED);
        }
    }

    /** Runs {@code stage} unless an earlier one has failed. */
    private void runStage(String name, Runnable stage) {
        if (findFailure().isEmpty()) {
            getInvocation().printMessage("Checking " + name);
            try {
                stage.run();
            } catch (RuntimeException e) {
                findings.add(new StoreFinding(
                        name, Verdict.FAILED, Futures.unwrapCause(e).toString()));
            }
        }
    }

    private Optional<StoreFinding> findFailure() {
        return findings.stream()
                .filter(finding -> finding.verdict() == Verdict.FAILED)
                .findFirst();
    }
}
