package io.varve.client;

import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;

/** A read. It has no effect, so its failures are plain errors. */
final class ReadOperation implements Call.Operation {
    private final Request request;
    private final RetryLoop retryLoop;

    ReadOperation(Request request, RetryLoop retryLoop) {
        this.request = request;
        this.retryLoop = retryLoop;
    }

    @Override
    public CompletableFuture<Response> getResponse() {
        return retryLoop.getResponse();
    }

    @Override
    public void abort(String reason) {
        retryLoop.abort(reason);
    }

    @Override
    public VarveException toException(Failure failure) {
        // A lookup below the ledger horizon says nothing about the mutation that it names (R8).
        return failure.getCode() == FailureCode.LEDGER_EXPIRED
                ? new UncertainOutcomeException(request.getDatabase(), RequestIdentity.fromRequest(request), failure)
                : RejectedException.fromFailure(failure);
    }
}
