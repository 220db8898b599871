package io.varve.protocol.grpc;

import io.varve.protocol.Failures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;

/** One request and the future of its response. */
final class PendingCall extends CompletableFuture<Response> {
    final Request request;
    final long deadlineNanos;
    volatile boolean isObsolete;

    PendingCall(Request request, long timeoutNanos) {
        this.request = request;
        deadlineNanos = System.nanoTime() + timeoutNanos;
    }

    boolean isExpired(long nowNanos) {
        return nowNanos - deadlineNanos >= 0;
    }

    void fail(FailureCode code, String message) {
        complete(Failures.newResponse(code, message));
    }
}
