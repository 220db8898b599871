package io.varve.client;

import io.varve.protocol.v1.Failure;
import java.util.Objects;

/**
 * The mutation may have taken effect, or may still do so. Pass {@link #request} to {@link Database#resolve} for a final
 * answer. Repeating the call under a new request id and without an idempotency key could apply it twice.
 */
public final class UncertainOutcomeException extends VarveException {
    private final String database;
    private final String requestId;
    private final String idempotencyKey;
    private final String transactionId;

    UncertainOutcomeException(String database, RequestIdentity identity, Failure failure) {
        super(
                failure.getCode(),
                "Uncertain outcome of %s in database '%s': %s".formatted(identity, database, failure.getMessage()));
        this.database = database;
        requestId = Objects.toString(identity.requestId(), "");
        idempotencyKey = Objects.toString(identity.idempotencyKey(), "");
        transactionId = Objects.toString(identity.transactionId(), "");
    }

    public String getDatabase() {
        return database;
    }

    /** Returns an identity that covers every commit attempt of the call's job or transaction. */
    public RequestIdentity request() {
        return RequestIdentity.fromFields(requestId, idempotencyKey, transactionId);
    }
}
