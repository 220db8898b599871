package io.varve.server.http;

import com.google.protobuf.ByteString;
import io.varve.server.security.Grant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * An HTTP request that passed the browser checks and authentication.
 *
 * @param grant the caller's rights. A handler reveals nothing about a database that it does not cover
 * @param memoryReserver sets the bytes that a large reply reserves until it is written, or returns false at the limit
 * @param bodyReleaser releases the reservation of {@code body}
 */
public record HttpCall(
        Map<String, List<String>> parameters,
        String accept,
        ByteString body,
        Grant grant,
        LongPredicate memoryReserver,
        Runnable bodyReleaser) {
    /** Releases the body's memory, and returns this call without it. */
    HttpCall discardBody() {
        bodyReleaser.run();
        return new HttpCall(parameters, accept, ByteString.EMPTY, grant, memoryReserver, () -> {});
    }

    /** Returns the first value of a query parameter. */
    public Optional<String> findParameter(String name) {
        return parameters.getOrDefault(name, List.of()).stream().findFirst();
    }
}
