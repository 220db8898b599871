package io.varve.cli.command;

import io.varve.cli.output.Fields;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.RejectedException;
import io.varve.client.RequestIdentity;
import io.varve.client.Transaction;
import io.varve.client.TransactionOptions;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.protocol.RequestId;
import java.io.IOException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The base of commands that send one mutation. */
public abstract class MutationCommand extends Subcommand {
    @Mixin
    private ClusterOptions cluster = new ClusterOptions();

    @Option(
            names = "--request-id",
            paramLabel = "ID",
            description = "An id from 'varve request-id'. Repeating the command with it returns the original result.")
    private @Nullable RequestId suppliedRequestId;

    /** Calls {@link #beginMutation}, sends the mutation and returns the result to print. */
    protected abstract Fields runMutation(VarveClient client);

    @Override
    protected final void runCommand() throws IOException {
        try (VarveClient client = cluster.openClient()) {
            printResult(runMutation(client));
        }
    }

    /** Returns the request id to send, and records it so that any later failure can print it. */
    protected final RequestId beginMutation(VarveClient client, String database, @Nullable String idempotencyKey) {
        if (suppliedRequestId == null && idempotencyKey == null) {
            // No earlier process can have sent this request, so an unreachable cluster is a plain error (R11).
            client.getClusterStatus();
        }
        RequestId requestId = suppliedRequestId == null ? RequestId.generate() : suppliedRequestId;
        getInvocation()
                .recordMutation(new SentMutation(cluster, database, new RequestIdentity(requestId, idempotencyKey)));
        return requestId;
    }

    /** Runs a read that prepares the mutation. Its failure proves nothing about an earlier run with the same id or key. */
    protected final <T> T readBeforeMutation(
            VarveClient client, String database, @Nullable String idempotencyKey, Supplier<T> read) {
        try {
            return read.get();
        } catch (RejectedException e) {
            if (suppliedRequestId == null && idempotencyKey == null) {
                throw e;
            }
            beginMutation(client, database, idempotencyKey);
            throw new IllegalStateException(e.getMessage(), e);
        }
    }

    /** Begins a transaction, lets {@code stager} stage blocks and build the commit, and commits. A failure aborts it. */
    protected final CommitResult commitStaged(
            VarveClient client,
            String database,
            @Nullable String idempotencyKey,
            Function<Transaction, CommitBuilder> stager) {
        // Only a job that an earlier process may have run has an uncertain outcome before its commit is sent (R11).
        boolean isRepeatable = suppliedRequestId != null || idempotencyKey != null;
        RequestId requestId = isRepeatable ? beginMutation(client, database, idempotencyKey) : null;
        TransactionOptions options =
                TransactionOptions.DEFAULT.withIdempotencyKey(idempotencyKey).withRequestId(requestId);
        getInvocation().enableInterrupts();
        try (Transaction transaction = client.getDatabase(database).beginTransaction(options)) {
            transaction
                    .getExistingCommit()
                    .ifPresent(commit -> getInvocation()
                            .printMessage("The job was committed as version " + commit.version()
                                    + "; comparing the content without uploading it."));
            CommitBuilder commit = stager.apply(transaction);
            return (isRepeatable ? commit : commit.requestId(beginMutation(client, database, null))).commit();
        } catch (UncertainOutcomeException e) {
            throw getInvocation().getSentMutation() == null
                    ? new IllegalStateException("Nothing was committed: " + e.getMessage(), e)
                    : e;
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
