package io.varve.cli.command;

import com.google.common.base.Ascii;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The base of commands that make a version, and so take an idempotency key and a message. */
public abstract class CommitCommandBase extends MutationCommand {
    private static final int MAX_DEFAULT_MESSAGE_LENGTH = 500;

    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description = "Names the job, which then commits at most once.")
    private @Nullable String idempotencyKey;

    @Option(
            names = {"-m", "--message"},
            paramLabel = "TEXT",
            description = "The message that the history shows.")
    private @Nullable String message;

    @Override
    protected final @Nullable String getIdempotencyKey() {
        return idempotencyKey;
    }

    protected final String getMessage(String defaultMessage) {
        return message == null ? Ascii.truncate(defaultMessage, MAX_DEFAULT_MESSAGE_LENGTH, "...") : message;
    }
}
