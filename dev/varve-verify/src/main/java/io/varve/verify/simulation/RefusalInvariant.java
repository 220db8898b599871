package io.varve.verify.simulation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.testkit.Trace;
import java.util.concurrent.CompletableFuture;

/** Checks that a commit refused for overload has no effect (R11). A client's re-send would hide one from the history. */
final class RefusalInvariant {
    private final Trace trace;

    /** By request id, the deliveries to any node that were not refused. */
    private final Multiset<String> unrefusedDeliveries = HashMultiset.create();

    RefusalInvariant(Trace trace) {
        this.trace = trace;
    }

    RequestHandler observeHandler(RequestHandler handler) {
        return request -> {
            if (!request.hasCommit()) {
                return handler.handle(request);
            }
            unrefusedDeliveries.add(request.getRequestId());
            CompletableFuture<Response> reply = handler.handle(request);
            reply.thenAccept(response -> checkResponse(request, response));
            return reply;
        };
    }

    private void checkResponse(Request request, Response response) {
        String requestId = request.getRequestId();
        // A key or a transaction can also replay the result of another request.
        boolean isOwnReplay = response.getReplayed()
                && !request.getCommit().hasTransaction()
                && request.getIdempotencyKey().isEmpty();
        if (Failures.hasCode(response, FailureCode.OVERLOADED)) {
            unrefusedDeliveries.remove(requestId);
        } else if (isOwnReplay && response.hasReceipt() && unrefusedDeliveries.count(requestId) == 1) {
            trace.addViolation(
                    "REFUSED_COMMIT_APPLIED",
                    "Request " + requestId + " was replayed, but all of its other attempts were refused");
        }
    }
}
