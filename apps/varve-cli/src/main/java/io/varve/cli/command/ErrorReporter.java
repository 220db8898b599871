package io.varve.cli.command;

import com.google.common.base.Throwables;
import io.varve.cli.output.Fields;
import io.varve.cli.output.OutputFormat;
import io.varve.client.AlreadyCommittedException;
import io.varve.client.CommitResult;
import io.varve.client.OffsetConflictException;
import io.varve.client.RequestIdReusedException;
import io.varve.client.RequestIdentity;
import io.varve.client.SupersededException;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveException;
import io.varve.client.VersionConflictException;
import io.varve.protocol.v1.FailureCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns a failure into a message on stderr, an exit code and, with {@code --output json}, an object on stdout. */
public final class ErrorReporter {
    private final Invocation invocation;

    public ErrorReporter(Invocation invocation) {
        this.invocation = invocation;
    }

    public int reportUsageError(ParameterException error) {
        CommandLine command = error.getCommandLine();
        invocation.printMessage("varve: " + error.getMessage());
        if (UnmatchedArgumentException.printSuggestions(error, invocation.getStderr())
                || command.getSubcommands().isEmpty()) {
            invocation.printMessage("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        } else {
            command.usage(invocation.getStderr());
        }
        return ExitCodes.USAGE_ERROR;
    }

    public int reportError(Throwable error) {
        int exitCode = selectExitCode(error);
        String message = describeError(error);
        invocation.printMessage("varve: " + message);
        if (message.contains("Cannot reach 127.0.0.1:")) {
            invocation.printMessage(
                    "Start a local cluster with 'varve up --detach', or pass --endpoints. A cluster with TLS needs --cacert.");
        }
        Fields report = new Fields()
                .add("error", error instanceof VarveException failure ? failure.getCode() : "command_failed")
                .add("message", message)
                .add("exit_code", exitCode);
        if (error instanceof VersionConflictException conflict) {
            report.add("current_version", conflict.getCurrentVersion());
        }
        findExistingCommit(error).ifPresent(commit -> {
            invocation.printMessage("The existing commit is version %d, made at %s by request %s."
                    .formatted(commit.version(), commit.commitTime(), commit.requestId()));
            report.add("version", commit.version())
                    .add("request_id", commit.requestId())
                    .add("commit_time", commit.commitTime());
        });
        SentMutation mutation = invocation.findEffectiveMutation();
        if (exitCode == ExitCodes.UNCERTAIN_OUTCOME && mutation != null) {
            reportResolveCommand(error, mutation, report);
        } else if (invocation.getChangedFile() != null) {
            invocation.printMessage("The file '" + invocation.getChangedFile() + "' was changed before this failure.");
        }
        printReport(report);
        return exitCode;
    }

    private void reportResolveCommand(Throwable error, SentMutation mutation, Fields report) {
        RequestIdentity identity = error instanceof UncertainOutcomeException uncertain
                ? uncertain.request()
                : mutation.job().getIdentity();
        String command = mutation.formatResolveCommand(identity);
        boolean isDenied = error instanceof VarveException failure
                && (failure.getCode() == FailureCode.PERMISSION_DENIED
                        || failure.getCode() == FailureCode.UNAUTHENTICATED);
        invocation.printMessage("The %s %s. For a final answer, run%s:%n  %s"
                .formatted(
                        identity,
                        mutation.job().getCommit().isPresent()
                                ? "took effect before this failure"
                                : "may have taken effect",
                        isDenied ? " this with a token that has the write permission" : "",
                        command));
        report.add("request_id", identity.requestId())
                .add("idempotency_key", identity.idempotencyKey())
                .add("resolve_command", command);
    }

    private int selectExitCode(Throwable error) {
        if (error instanceof AlreadyCommittedException || error instanceof RequestIdReusedException) {
            return ExitCodes.IDENTITY_REUSED;
        }
        if (error instanceof SupersededException && !invocation.hasEffectBesidesLastMutation()) {
            return ExitCodes.SUPERSEDED;
        }
        // All remaining codes claim that the command had no effect, whichever of its steps failed.
        if (error instanceof UncertainOutcomeException || invocation.getFailureExitCode() != ExitCodes.FAILED) {
            return ExitCodes.UNCERTAIN_OUTCOME;
        }
        if (error instanceof VersionConflictException || error instanceof OffsetConflictException) {
            return ExitCodes.VERSION_CONFLICT;
        }
        return error instanceof IllegalArgumentException ? ExitCodes.USAGE_ERROR : ExitCodes.FAILED;
    }

    private void printReport(Fields report) {
        if (invocation.getFormat() == OutputFormat.JSON && !invocation.hasOutput()) {
            try {
                OutputFormat.JSON.writeResult(report, invocation.getStdout());
            } catch (IOException e) {
                invocation.printMessage("varve: Cannot write the error to stdout: " + e.getMessage());
            }
        }
    }

    private static String describeError(Throwable error) {
        boolean isExpected = error instanceof IllegalArgumentException
                || error instanceof IllegalStateException
                || error instanceof IOException
                || error instanceof UncheckedIOException
                || error.getClass().getName().startsWith("io.varve.");
        String message = error.getMessage();
        return isExpected && message != null
                ? message
                : Throwables.getStackTraceAsString(error).strip();
    }

    private static Optional<CommitResult> findExistingCommit(Throwable error) {
        if (error instanceof AlreadyCommittedException committed) {
            return Optional.of(committed.getExistingCommit());
        }
        return error instanceof RequestIdReusedException reused ? reused.getExistingCommit() : Optional.empty();
    }
}
