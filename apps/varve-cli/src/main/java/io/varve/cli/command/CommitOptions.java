package io.varve.cli.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.protocol.RequestValidator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that a commit and a restore share. */
public final class CommitOptions {
    @Option(
            names = "--expected-version",
            paramLabel = "N",
            description = "Refuses the commit unless the database is at this version.")
    private @Nullable Long expectedVersion;

    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description = "Names the job, which then commits at most once.")
    private @Nullable String idempotencyKey;

    @Option(
            names = {"-m", "--message"},
            paramLabel = "TEXT",
            description = "The message that the history shows.")
    private String message = "";

    /** Must precede the first send, after which a failure is no longer a usage error. */
    public void validateValues() {
        checkArgument(
                expectedVersion == null || expectedVersion >= 0,
                "--expected-version is %s; expected at least 0",
                expectedVersion);
        if (idempotencyKey != null) {
            RequestValidator.validateName("Idempotency key", idempotencyKey);
        }
    }

    public Optional<Long> getExpectedVersion() {
        return Optional.ofNullable(expectedVersion);
    }

    public @Nullable String getIdempotencyKey() {
        return idempotencyKey;
    }

    public String getMessage() {
        return message;
    }
}
