package io.varve.server.security;

import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.Response;
import java.util.regex.Pattern;

/** Keeps the store's address and object keys from tokens that are not an operator's. */
public final class StoreDetails {
    /** A failure of any code may end with this text and the store's error. */
    public static final String WRITE_FAILURE_PREFIX = "The node cannot write to the store";

    /** Likewise, with the key of a missing or corrupt object. */
    public static final String TAKEOVER_FAILURE_PREFIX = "This node's last takeover found missing or damaged data";

    private static final Pattern DETAILS =
            Pattern.compile("(?s)(" + WRITE_FAILURE_PREFIX + "|" + TAKEOVER_FAILURE_PREFIX + ").*");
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
        return switch (failure.getCode()) {
            case STORE_UNAVAILABLE -> "A store request failed" + HINT;
            case CORRUPT_DATA -> "Stored data is missing or damaged" + HINT;
            case LEADERSHIP_LOST -> "The node lost the shard's leadership" + HINT;
            case INTERNAL -> "The request failed unexpectedly" + HINT;
            default -> DETAILS.matcher(failure.getMessage()).replaceFirst("$1" + HINT);
        };
    }
}
