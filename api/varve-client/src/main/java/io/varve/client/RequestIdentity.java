package io.varve.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import io.varve.protocol.RequestId;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.v1.GetOutcome;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Names a mutation by its request id, its idempotency key or both. If there is a key, lookups use it.
 *
 * @param requestId the id of a request, or that of a transaction, which names all of its commit attempts
 * @param transactionId a transaction whose commit attempts count too, whatever their request ids
 */
public record RequestIdentity(
        @Nullable RequestId requestId,
        @Nullable String idempotencyKey,
        @Nullable String transactionId) {
    public RequestIdentity {
        checkArgument(requestId != null || idempotencyKey != null, "requestId and idempotencyKey are both null");
        if (idempotencyKey != null) {
            RequestValidator.validateName("Idempotency key", idempotencyKey);
        }
    }

    public RequestIdentity(@Nullable RequestId requestId, @Nullable String idempotencyKey) {
        this(requestId, idempotencyKey, null);
    }

    public static RequestIdentity ofRequestId(RequestId requestId) {
        return new RequestIdentity(requestId, null);
    }

    public static RequestIdentity ofIdempotencyKey(String idempotencyKey) {
        return new RequestIdentity(null, idempotencyKey);
    }

    /** Empty strings are absent. Without a request id, the transaction's id serves as one. */
    static RequestIdentity fromFields(String requestId, String idempotencyKey, String transactionId) {
        String id = requestId.isEmpty() ? transactionId : requestId;
        return new RequestIdentity(
                id.isEmpty() ? null : RequestId.parse(id),
                Strings.emptyToNull(idempotencyKey),
                transactionId.equals(id) ? null : Strings.emptyToNull(transactionId));
    }

    /** Returns the identity whose outcome says whether the job of {@code request} committed. */
    static RequestIdentity fromRequest(Request request) {
        return switch (request.getOperationCase()) {
            case GET_TRANSACTION ->
                fromFields("", "", request.getGetTransaction().getId());
            case LIST_BATCHES -> fromFields("", "", request.getListBatches().getTransactionId());
            case ABORT_TRANSACTION ->
                fromFields(
                        "", "", request.getAbortTransaction().getTransaction().getId());
            default ->
                fromFields(
                        request.getRequestId(),
                        request.getIdempotencyKey(),
                        request.hasResolve()
                                ? request.getResolve().getTransactionId()
                                : request.getGetOutcome().getTransactionId());
        };
    }

    Request.Builder newLookupRequest() {
        return newRequest().setGetOutcome(GetOutcome.newBuilder().setTransactionId(Strings.nullToEmpty(transactionId)));
    }

    Request.Builder newResolveRequest() {
        return newRequest().setResolve(Resolve.newBuilder().setTransactionId(Strings.nullToEmpty(transactionId)));
    }

    private Request.Builder newRequest() {
        return Request.newBuilder()
                .setRequestId(Objects.toString(requestId, ""))
                .setIdempotencyKey(Strings.nullToEmpty(idempotencyKey));
    }

    @Override
    public String toString() {
        return "request" + (requestId == null ? "" : " " + requestId)
                + (idempotencyKey == null ? "" : " with idempotency key '" + idempotencyKey + "'")
                + (transactionId == null ? "" : " of transaction " + transactionId);
    }
}
