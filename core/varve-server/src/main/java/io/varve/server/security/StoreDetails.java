package io.varve.server.security;

import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.Response;

/** Keeps the store's address and object keys from tokens that are not an operator's. */
public final class StoreDetails {
    /** A failure of any code may end with this text and the store's error. */
    public static final String WRITE_FAILURE_PREFIX = "The node cannot write to the store";

    private static final String HINT = ". An admin token for all databases sees the details";

    private StoreDetails() {}

    static Response removeDetails(Response response) {
        if (response.hasCluster()) {
            return response.toBuilder()
                    .setCluster(response.getCluster().toBuilder().clearStoreUri())
                    .build();
        }
        return response.hasFailure()
                ? response.toBuilder()
                        .setFailure(response.getFailure().toBuilder().setMessage(redactMessage(response.getFailure())))
                        .build()
                : response;
    }

    private static String redactMessage(Failure failure) {
        String message = failure.getMessage();
        int detailIndex = message.indexOf(WRITE_FAILURE_PREFIX);
        return switch (failure.getCode()) {
            case STORE_UNAVAILABLE -> "A store request failed" + HINT;
            case CORRUPT_DATA -> "Stored data is missing or damaged" + HINT;
            case LEADERSHIP_LOST -> "The node lost the shard's leadership" + HINT;
            case INTERNAL -> "The request failed unexpectedly" + HINT;
            default -> detailIndex < 0 ? message : message.substring(0, detailIndex) + WRITE_FAILURE_PREFIX + HINT;
        };
    }
}
