package io.varve.client;

import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One call that consists of waits and requests. An abort ends the current step, and fails later mutations unsent. */
final class CompositeOperation implements Call.Operation {
    private final Dispatcher dispatcher;
    private final String database;
    private final CompletableFuture<String> abortReason = new CompletableFuture<>();
    private final CompletableFuture<Response> response = new CompletableFuture<>();
    private volatile Function<Failure, VarveException> exceptionFactory = RejectedException::fromFailure;

    private CompositeOperation(Database database) {
        this.dispatcher = database.getDispatcher();
        this.database = database.getName();
    }

    static <T> Call<T> startCall(
            Database database,
            Function<CompositeOperation, CompletableFuture<Response>> steps,
            Function<Response, T> decoder) {
        CompositeOperation operation = new CompositeOperation(database);
        Futures.propagateResult(steps.apply(operation), operation.response);
        return operation.dispatcher.newCall(operation, decoder);
    }

    /** Returns the result of {@code future}, or a failure if the call is aborted first. */
    CompletableFuture<Response> awaitResponse(
            CompletableFuture<Response> future, Function<Failure, VarveException> failureMapper) {
        exceptionFactory = failureMapper;
        return future.applyToEither(abortReason.thenApply(CompositeOperation::newAbortedResponse), Function.identity());
    }

    CompletableFuture<Response> sendMutation(Request.Builder request) {
        Response localFailure = abortReason.isDone() ? newAbortedResponse(abortReason.join()) : null;
        Call.Operation mutation = dispatcher.startMutationOperation(request.setDatabase(database), localFailure);
        exceptionFactory = mutation::toException;
        return awaitStep(mutation);
    }

    CompletableFuture<Response> sendRead(Request.Builder request) {
        return awaitStep(
                dispatcher.startReadOperation(request.setDatabase(database).build()));
    }

    /** Makes the call throw {@code exception} in place of the one for its last mutation. */
    void setException(VarveException exception) {
        exceptionFactory = failure -> exception;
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
        return exceptionFactory.apply(failure);
    }

    private CompletableFuture<Response> awaitStep(Call.Operation step) {
        abortReason.thenAccept(step::abort);
        return step.getResponse();
    }

    private static Response newAbortedResponse(String reason) {
        return Failures.newResponse(FailureCode.ABORTED, reason);
    }
}
