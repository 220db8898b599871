package io.varve.client;

import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.Request;

/**
 * The mutation may have taken effect, or may still do so. Pass {@link #request} to {@link Database#resolve} for a final
 * answer. Repeating the call under a new request id and without an idempotency key could apply it twice.
 */
public final class UncertainOutcomeException extends VarveException {
    private final String database;
    private final String requestId;
    private final String idempotencyKey;

    UncertainOutcomeException(Request request, Failure failure) {
        super(
                failure.getCode(),
                "Uncertain outcome of %s in database '%s': %s"
                        .formatted(
                                RequestIdentity.fromFields(request.getRequestId(), request.getIdempotencyKey()),
                                request.getDatabase(),
                                failure.getMessage()));
        database = request.getDatabase();
        requestId = request.getRequestId();
        idempotencyKey = request.getIdempotencyKey();
    }

    public String getDatabase() {
        return database;
    }

    /** Returns the request id and the idempotency key of the call. */
    public RequestIdentity request() {
        return RequestIdentity.fromFields(requestId, idempotencyKey);
    }
}
