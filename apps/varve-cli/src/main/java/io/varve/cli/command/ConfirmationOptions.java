package io.varve.cli.command;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.varve.cli.output.Fields;
import io.varve.cli.output.TerminalText;
import io.varve.client.Job;
import io.varve.client.ReleaseEstimate;
import io.varve.protocol.BranchNames;
import java.io.Console;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** The options of commands that remove versions permanently. */
public final class ConfirmationOptions {
    @Option(names = "--dry-run", description = "Prints what would be removed, and changes nothing.")
    private boolean isDryRun;

    @Option(
            names = {"-y", "--yes"},
            description = "Does not ask for confirmation.")
    private boolean isConfirmed;

    public boolean isDryRun() {
        return isDryRun;
    }

    /** Throws a usage error if nothing could confirm the command. */
    public void requireConfirmation() {
        checkArgument(
                isDryRun || isConfirmed || findConsole().isPresent(),
                "Confirmation requires a terminal; pass --yes, or --dry-run to see the effect");
    }

    /** Returns the estimate for a dry run. Otherwise runs {@code mutation}, with the estimate that a prompt showed, if any. */
    public Fields runConfirmed(
            Job job, Supplier<ReleaseEstimate> estimator, Function<Optional<ReleaseEstimate>, Fields> mutation)
            throws IOException {
        return runConfirmed(job, estimator, "", mutation);
    }

    /** {@code furtherEffect} continues the prompt's question. */
    public Fields runConfirmed(
            Job job,
            Supplier<ReleaseEstimate> estimator,
            String furtherEffect,
            Function<Optional<ReleaseEstimate>, Fields> mutation)
            throws IOException {
        if (isDryRun) {
            ReleaseEstimate estimate = estimator.get();
            return new Fields()
                    .add("dry_run", true)
                    .add("horizon", estimate.horizon())
                    .add("version_count", estimate.versionCount())
                    .add("tagged_version_count", estimate.taggedVersionCount())
                    .add("block_count", estimate.blockCount())
                    .add("stored_bytes", estimate.storedBytes())
                    .add(
                            "observed_version",
                            estimate.observedVersion().isPresent()
                                    ? estimate.observedVersion().getAsLong()
                                    : null);
        }
        Optional<Console> console = findConsole();
        // A replay removes nothing, and its database may be gone.
        if (!isConfirmed && console.isPresent() && job.beginRun().isEmpty()) {
            ReleaseEstimate estimate = estimator.get();
            String answer = BlockingInput.readInterruptibly(() -> console.get()
                    .readLine(
                            "Permanently remove %d versions and %d blocks (%,d bytes) of database '%s'%s? [y/N] ",
                            estimate.versionCount(),
                            estimate.blockCount(),
                            estimate.storedBytes(),
                            TerminalText.escapeLines(
                                    BranchNames.describeNames(job.getDatabase().getName())),
                            furtherEffect));
            checkState(answer != null && answer.strip().matches("(?i)y|yes"), "Not confirmed; nothing was removed");
            return mutation.apply(Optional.of(estimate));
        }
        return mutation.apply(Optional.empty());
    }

    private static Optional<Console> findConsole() {
        return Optional.ofNullable(System.console());
    }
}
