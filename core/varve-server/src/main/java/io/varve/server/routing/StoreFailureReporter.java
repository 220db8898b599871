package io.varve.server.routing;

import io.varve.engine.store.WriteFailures;
import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.storage.StorageException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Tells callers why their mutations stall while this node's store writes keep failing. Thread-safe. */
final class StoreFailureReporter {
    private static final long MIN_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long WAIT_NANOS_PER_BYTE = 1000;

    private final WriteFailures writeFailures;
    private final EventLoop eventLoop;

    StoreFailureReporter(WriteFailures writeFailures, EventLoop eventLoop) {
        this.writeFailures = writeFailures;
        this.eventLoop = eventLoop;
    }

    /**
     * Returns {@code response}, or {@code TIMEOUT} with the store's error if it takes too long. The mutation is not refused,
     * because the failure may concern other keys. It stays pending, so that answer is uncertain (R11).
     */
    CompletableFuture<Response> reportFailure(Request request, CompletableFuture<Response> response) {
        StorageException cause = writeFailures.findCause();
        if (cause == null || Requests.getKind(request) == Requests.Kind.READ) {
            return response;
        }
        String explanation = "The node cannot write to the store: " + cause.getMessage();
        CompletableFuture<Response> result = response.thenApply(answer -> addExplanation(answer, explanation));
        Cancellable timer =
                eventLoop.schedule(MIN_WAIT_NANOS + WAIT_NANOS_PER_BYTE * request.getSerializedSize(), () -> {
                    if (writeFailures.findCause() != null) {
                        result.complete(Failures.newResponse(FailureCode.TIMEOUT, explanation));
                    }
                });
        result.thenRun(timer::cancel);
        return result;
    }

    private static Response addExplanation(Response response, String explanation) {
        if (!Failures.hasCode(response, FailureCode.OVERLOADED)
                && !Failures.hasCode(response, FailureCode.NOT_LEADER)) {
            return response;
        }
        Response.Builder explained = response.toBuilder();
        explained.getFailureBuilder().setMessage(response.getFailure().getMessage() + ". " + explanation);
        return explained.build();
    }
}
