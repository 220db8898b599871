package io.varve.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.protocol.RequestId;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.v1.Request;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Names a mutation by its request id, its idempotency key or both. If there is a key, lookups use it. */
public record RequestIdentity(
        @Nullable RequestId requestId, @Nullable String idempotencyKey) {
    public RequestIdentity {
        checkArgument(requestId != null || idempotencyKey != null, "requestId and idempotencyKey are both null");
        if (idempotencyKey != null) {
            RequestValidator.validateName("Idempotency key", idempotencyKey);
        }
    }

    public static RequestIdentity ofRequestId(RequestId requestId) {
        return new RequestIdentity(requestId, null);
    }

    public static RequestIdentity ofIdempotencyKey(String idempotencyKey) {
        return new RequestIdentity(null, idempotencyKey);
    }

    static RequestIdentity fromFields(String requestId, String idempotencyKey) {
        return new RequestIdentity(
                requestId.isEmpty() ? null : RequestId.parse(requestId),
                idempotencyKey.isEmpty() ? null : idempotencyKey);
    }

    Request.Builder copyTo(Request.Builder request) {
        return request.setRequestId(Objects.toString(requestId, ""))
                .setIdempotencyKey(Objects.toString(idempotencyKey, ""));
    }

    @Override
    public String toString() {
        return "request" + (requestId == null ? "" : " " + requestId)
                + (idempotencyKey == null ? "" : " with idempotency key '" + idempotencyKey + "'");
    }
}
