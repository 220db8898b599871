package io.varve.protocol;

import io.varve.protocol.v1.Request;

/**
 * The wire form of a drop or an expiry with {@code max_horizon} (R19). Release 0.3.0 would discard that field and execute the
 * rest, so the whole operation travels in a field that it does not know.
 */
public final class BoundedRemovals {
    private BoundedRemovals() {}

    public static Request encodeRequest(Request request) {
        if (request.getDropDatabase().hasMaxHorizon()) {
            return request.toBuilder()
                    .clearOperation()
                    .setBoundedDrop(request.getDropDatabase())
                    .build();
        }
        if (request.getExpireVersions().hasMaxHorizon()) {
            return request.toBuilder()
                    .clearOperation()
                    .setBoundedExpiry(request.getExpireVersions())
                    .build();
        }
        return request;
    }

    public static Request decodeRequest(Request request) {
        if (request.getOperationCase() != Request.OperationCase.OPERATION_NOT_SET) {
            return request;
        }
        Request.Builder decoded = request.toBuilder().clearBoundedDrop().clearBoundedExpiry();
        if (request.hasBoundedDrop()) {
            decoded.setDropDatabase(request.getBoundedDrop());
        } else if (request.hasBoundedExpiry()) {
            decoded.setExpireVersions(request.getBoundedExpiry());
        }
        return decoded.build();
    }

    static boolean hasBound(Request request) {
        return request.getDropDatabase().hasMaxHorizon()
                || request.getExpireVersions().hasMaxHorizon();
    }
}
