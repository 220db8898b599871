package io.varve.client;

import static java.util.Objects.requireNonNull;

import io.varve.client.internal.call.OperationFactory;
import io.varve.client.internal.outcome.OutcomeClassifier;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Batch;
import io.varve.protocol.v1.ListBatches;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The steps of one call that begins or resumes a transaction. */
final class TransactionOpener {
    private final Database database;
    private final Duration lease;
    private volatile JobState job;
    private volatile @Nullable Transaction transaction;

    TransactionOpener(Database database, TransactionOptions options) {
        this.database = database;
        this.job = database.hasJob()
                ? database.newJob(options.idempotencyKey(), options.requestId()).getUnappliedState()
                : new JobState(
                        Objects.toString(options.idempotencyKey(), ""),
                        () -> Objects.toString(options.requestId(), ""),
                        options.requestId() != null,
                        database.beginRun(options.idempotencyKey()));
        this.lease = options.lease();
    }

    Call<Transaction> startBegin() {
        OperationFactory operations = database.getDispatcher().operations();
        RequestId id = operations.generateRequestId();
        Request.Builder request = Request.newBuilder()
                .setRequestId(id.toString())
                .setBeginTransaction(job.newBeginRequest().setLeaseMs((int) lease.toMillis()));
        return startCall(
                () -> operations.addClusterId(id).toString(), operation -> acquireOwnership(operation, request));
    }

    Call<Transaction> startResume(String id, String replacedOwner) {
        Request.Builder request = Request.newBuilder();
        request.getResumeTransactionBuilder().getTransactionBuilder().setId(id).setOwner(replacedOwner);
        return startCall(
                () -> id,
                operation -> acquireOwnership(operation, request)
                        .thenCompose(response -> response.hasFailure()
                                ? CompletableFuture.completedFuture(response)
                                : recoverJournal(operation, new Savepoint())));
    }

    private Call<Transaction> startCall(
            Supplier<String> id, Function<CompositeOperation, CompletableFuture<Response>> steps) {
        return CompositeOperation.startCall(
                database,
                () -> job.getIdentity(id.get()),
                operation -> job.beginRun(operation)
                        .thenCompose(lookup -> lookup.hasFailure()
                                ? CompletableFuture.completedFuture(lookup)
                                : steps.apply(operation))
                        .thenCompose(response -> {
                            Transaction opened = transaction;
                            if (response.hasFailure() && opened != null) {
                                opened.detach();
                            }
                            return job.resolveFailure(operation, response, "");
                        }),
                response -> requireNonNull(transaction));
    }

    private CompletableFuture<Response> acquireOwnership(CompositeOperation operation, Request.Builder request) {
        return operation
                .sendMutation(request, /* hasCallerId= */ false, /* origin= */ null)
                .thenCompose(response -> {
                    if (response.hasFailure()) {
                        return CompletableFuture.completedFuture(response);
                    }
                    if (!database.hasJob()) {
                        job = job.adoptIdentity(response.getTransaction());
                    }
                    transaction = new Transaction(database, job, response.getTransaction());
                    return job.beginRun(operation)
                            .thenApply(lookup ->
                                    lookup.hasFailure() ? OutcomeClassifier.classifyPartialResume(lookup) : response);
                });
    }

    /** Keeps the batches before the first gap, which pipelining may have left, and rolls back the others. */
    private CompletableFuture<Response> recoverJournal(CompositeOperation operation, Savepoint start) {
        Transaction opened = requireNonNull(transaction);
        ListBatches.Builder list =
                ListBatches.newBuilder().setTransactionId(opened.getId()).setFirstIndex(start.getBatchCount());
        return operation
                .sendRead(Request.newBuilder().setListBatches(list))
                .thenCompose(response -> {
                    if (response.hasFailure()) {
                        return CompletableFuture.completedFuture(response);
                    }
                    Savepoint prefix = start;
                    for (Batch batch : response.getBatchPage().getBatchesList()) {
                        if (batch.getIndex() != prefix.getBatchCount()) {
                            return opened.runRollback(operation, prefix);
                        }
                        prefix = prefix.withBatch(batch);
                    }
                    return response.getBatchPage().getHasMore()
                            ? recoverJournal(operation, prefix)
                            : opened.runRollback(operation, prefix);
                })
                .thenApply(OutcomeClassifier::classifyPartialResume);
    }
}
