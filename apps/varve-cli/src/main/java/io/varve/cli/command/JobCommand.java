package io.varve.cli.command;

import io.varve.cli.output.Fields;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.FailureCode;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The base of commands that change a cluster. Each change is a {@link Job}, whose outcome decides the exit code. */
public abstract class JobCommand extends Subcommand {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--request-id",
            paramLabel = "ID",
            description = "An id from 'varve request-id'. Repeating the command with it returns the original result.")
    private @Nullable RequestId requestId;

    protected abstract String getDatabaseName();

    /** Sends the mutation through {@link Job#getDatabase}, and returns the result to print. */
    protected abstract Fields runMutation(Job job) throws IOException;

    protected Database getDatabase(VarveClient client) {
        return client.getDatabase(getDatabaseName());
    }

    protected @Nullable String getIdempotencyKey() {
        return null;
    }

    /** A dry run must not look up, use or cancel the command's key and request id. */
    protected boolean isDryRun() {
        return false;
    }

    /** Runs the command's one job. A command with several overrides this. */
    protected Fields runJobs(Database database) throws IOException {
        return runJob(newJob(database));
    }

    @Override
    protected final void runCommand() throws IOException {
        try (VarveClient client = cluster.openClient()) {
            printResult(runJobs(getDatabase(client)));
        }
    }

    protected final Job newJob(Database database) {
        String key = getIdempotencyKey();
        return isDryRun()
                ? database.newJob(null, null)
                : database.newJob(
                        key,
                        requestId,
                        key == null ? Duration.ZERO : getInvocation().getAge());
    }

    /** Calls {@link #runMutation}, and records {@code job} so that any later failure can print its identity. */
    protected final Fields runJob(Job job) throws IOException {
        getInvocation().recordMutation(new SentMutation(cluster, job));
        Fields result;
        try {
            result = job.runSteps(() -> runMutation(job));
        } catch (IllegalArgumentException e) {
            getInvocation().discardMutation();
            throw e;
        } catch (UncertainOutcomeException e) {
            // A usage error leaves the saved id usable, and says nothing about earlier runs.
            if (e.getCode() == FailureCode.INVALID_ARGUMENT && e.getCause() instanceof IllegalArgumentException cause) {
                getInvocation().discardMutation();
                throw cause;
            }
            throw e;
        }
        if (!isDryRun()) {
            result.add(
                    "replayed", job.getCommit().filter(CommitResult::replayed).isPresent());
        }
        job.getCommit().ifPresent(commit -> reportIfUndone(getInvocation(), commit, result));
        return result;
    }

    /** Adds {@code undone} to {@code result}, with an explanation on stderr, if a later version undid {@code commit}. */
    public static void reportIfUndone(Invocation invocation, CommitResult commit, Fields result) {
        if (commit.undone()) {
            result.add("undone", true);
            invocation.printMessage("varve: The job was committed as version " + commit.version()
                    + ", but a later version undid it, in at least one table, by a restore, a drop or a truncation."
                    + " Its rows in other tables may remain, so check 'varve history'."
                    + " Apply only what is missing, with a new idempotency key or request id.");
        }
    }

    public static Fields describeCommit(CommitResult commit) {
        return new Fields()
                .add("version", commit.version())
                .add("replayed", commit.replayed())
                .add("request_id", commit.requestId())
                .add("commit_time", commit.commitTime());
    }
}
