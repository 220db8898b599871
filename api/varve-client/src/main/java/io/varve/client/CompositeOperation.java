package io.varve.client;

import io.varve.client.internal.call.Operation;
import io.varve.client.internal.call.OperationFactory;
import io.varve.client.internal.call.RunOrigin;
import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.RunStart;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call that consists of waits and requests. An abort ends the current step, and fails later mutations unsent. */
final class CompositeOperation implements Operation {
    private final OperationFactory operations;
    private final String database;
    private final CompletableFuture<String> abortReason = new CompletableFuture<>();
    private final CompletableFuture<Response> response = new CompletableFuture<>();

    private CompositeOperation(Database database) {
        this.operations = database.getDispatcher().operations();
        this.database = database.getName();
    }

    /** Starts {@code steps}. Whichever is uncertain, the exception names {@code identity}, which covers the whole job. */
    static <T> Call<T> startCall(
            Database database,
            Supplier<RequestIdentity> identity,
            Function<CompositeOperation, CompletableFuture<Response>> steps,
            Function<Response, T> decoder) {
        CompositeOperation operation = new CompositeOperation(database);
        Futures.propagateResult(steps.apply(operation), operation.response);
        return database.getDispatcher().newMutationCall(operation, database.getName(), identity, decoder);
    }

    /** Returns the result of {@code future}, or a failure if the call is aborted first. */
    CompletableFuture<Response> awaitResponse(CompletableFuture<Response> future) {
        return future.applyToEither(abortReason.thenApply(CompositeOperation::newAbortedResponse), Function.identity());
    }

    CompletableFuture<Response> sendMutation(Request.Builder request) {
        return awaitStep(operations.startMutation(request.setDatabase(database), findAbortFailure()));
    }

    /** See {@link OperationFactory#startMutation(Request.Builder, Response, boolean, RunOrigin)}. */
    CompletableFuture<Response> sendMutation(Request.Builder request, boolean hasCallerId, @Nullable RunOrigin origin) {
        return awaitStep(
                operations.startMutation(request.setDatabase(database), findAbortFailure(), hasCallerId, origin));
    }

    CompletableFuture<Response> sendRead(Request.Builder request) {
        return awaitStep(operations.startRead(request.setDatabase(database).build()));
    }

    /** Sends the {@code lookup} with which a run begins. */
    CompletableFuture<Response> sendFirstLookup(Request.Builder lookup) {
        return operations.getStartingRuns().awaitPosition(database, lookup.getIdempotencyKey(), sendRead(lookup));
    }

    /** Reads the shard's clock up to {@code readCount} times, and passes each estimate of {@code origin} to {@code consumer}. */
    CompletableFuture<Response> fetchRunStart(RunOrigin origin, int readCount, Consumer<RunStart> consumer) {
        return sendRead(Request.newBuilder().setGetLogPosition(GetLogPosition.getDefaultInstance()))
                .thenCompose(position -> {
                    operations.computeRunStart(origin, position.getLogStatus()).ifPresent(consumer);
                    return readCount > 1 && position.getLogStatus().hasShardTimeUs()
                            ? fetchRunStart(origin, readCount - 1, consumer)
                            : CompletableFuture.completedFuture(position);
                });
    }

    @Override
    public CompletableFuture<Response> getResponse() {
        return response;
    }

    @Override
    public void abort(String reason) {
        abortReason.complete(reason);
    }

    private CompletableFuture<Response> awaitStep(Operation step) {
        abortReason.thenAccept(step::abort);
        return step.getResponse();
    }

    private @Nullable Response findAbortFailure() {
        return abortReason.isDone() ? newAbortedResponse(abortReason.join()) : null;
    }

    private static Response newAbortedResponse(String reason) {
        return Failures.newResponse(FailureCode.ABORTED, reason);
    }
}
