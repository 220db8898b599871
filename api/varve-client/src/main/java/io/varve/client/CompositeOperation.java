package io.varve.client;

import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call that consists of waits and requests. An abort ends the current step, and fails later mutations unsent. */
final class CompositeOperation implements Call.Operation {
    private final Dispatcher dispatcher;
    private final String database;
    private final Supplier<RequestIdentity> identity;
    private final CompletableFuture<String> abortReason = new CompletableFuture<>();
    private final CompletableFuture<Response> response = new CompletableFuture<>();

    private CompositeOperation(Database database, Supplier<RequestIdentity> identity) {
        this.dispatcher = database.getDispatcher();
        this.database = database.getName();
        this.identity = identity;
    }

    /** Starts {@code steps}. Whichever is uncertain, the exception names {@code identity}, which covers the whole job. */
    static <T> Call<T> startCall(
            Database database,
            Supplier<RequestIdentity> identity,
            Function<CompositeOperation, CompletableFuture<Response>> steps,
            Function<Response, T> decoder) {
        CompositeOperation operation = new CompositeOperation(database, identity);
        Futures.propagateResult(steps.apply(operation), operation.response);
        return operation.dispatcher.newCall(operation, decoder);
    }

    /** Returns the result of {@code future}, or a failure if the call is aborted first. */
    CompletableFuture<Response> awaitResponse(CompletableFuture<Response> future) {
        return future.applyToEither(abortReason.thenApply(CompositeOperation::newAbortedResponse), Function.identity());
    }

    CompletableFuture<Response> sendMutation(Request.Builder request) {
        return awaitStep(dispatcher.startMutationOperation(request.setDatabase(database), findAbortFailure()));
    }

    /** See {@link Dispatcher#startMutationOperation(Request.Builder, Response, boolean, boolean)}. */
    CompletableFuture<Response> sendMutation(Request.Builder request, boolean hasCallerId, boolean hasLogPosition) {
        return awaitStep(dispatcher.startMutationOperation(
                request.setDatabase(database), findAbortFailure(), hasCallerId, hasLogPosition));
    }

    CompletableFuture<Response> sendRead(Request.Builder request) {
        return awaitStep(
                dispatcher.startReadOperation(request.setDatabase(database).build()));
    }

    @Override
    public CompletableFuture<Response> getResponse() {
        return response;
    }

    @Override
    public void abort(String reason) {
        abortReason.complete(reason);
    }

    @Override
    public VarveException toException(Failure failure) {
        return OutcomeClassifier.newException(database, identity, failure);
    }

    private CompletableFuture<Response> awaitStep(Call.Operation step) {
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
