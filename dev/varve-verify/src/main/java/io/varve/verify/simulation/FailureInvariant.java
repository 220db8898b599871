package io.varve.verify.simulation;

import io.varve.protocol.RequestHandler;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.testkit.Message;
import io.varve.testkit.Trace;
import java.util.concurrent.CompletableFuture;

/** Checks that a node reports no internal error, and no corruption or lost history that a fault did not cause. */
final class FailureInvariant {
    static final String ROLLBACK_COUNTER = "store_fault.rollback";

    private final Trace trace;

    FailureInvariant(Trace trace) {
        this.trace = trace;
    }

    RequestHandler observeHandler(RequestHandler handler) {
        return request -> {
            CompletableFuture<Response> reply = handler.handle(request);
            reply.thenAccept(response -> checkResponse(request, response));
            return reply;
        };
    }

    private void checkResponse(Request request, Response response) {
        if (!response.hasFailure()) {
            return;
        }
        FailureCode code = response.getFailure().getCode();
        trace.countEvent("failure", code);
        // Faults damage reads in transit, but never remove an object.
        boolean mayBeDamaged =
                trace.getCount("store_fault.corrupt_read") + trace.getCount("store_fault.truncated_read") > 0
                        && !response.getFailure().getMessage().endsWith("does not exist");
        if (code == FailureCode.INTERNAL
                || (code == FailureCode.HISTORY_LOST && trace.getCount(ROLLBACK_COUNTER) == 0)
                || (code == FailureCode.CORRUPT_DATA && !mayBeDamaged)) {
            trace.addViolation(
                    code.name(), new Message(trace.getCurrentProcess(), "caller", request, response).toString());
        }
    }
}
