package io.varve.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The precondition that a commit and a restore share. */
public final class CommitOptions {
    @Option(
            names = "--expected-version",
            paramLabel = "N",
            description = "Refuses the commit unless the database is at this version.")
    private @Nullable Long expectedVersion;

    public Optional<Long> getExpectedVersion() {
        checkArgument(
                expectedVersion == null || expectedVersion >= 0,
                "--expected-version is %s; expected at least 0",
                expectedVersion);
        return Optional.ofNullable(expectedVersion);
    }
}
