package io.varve.server.security;

import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Maps credentials to rights. Implementations are thread-safe and never block. */
@FunctionalInterface
public interface Authenticator {
    /** Accepts every caller. */
    Authenticator DISABLED = authorization -> () -> Optional.of(Grant.UNRESTRICTED);

    String FAILURE_MESSAGE = "The token is missing, unknown or revoked";

    /**
     * Hashes the value of an Authorization header once. The supplier is cheap enough to call for each request, and
     * returns the token's current rights, or nothing if it is unknown or revoked.
     */
    Supplier<Optional<Grant>> authenticateCaller(@Nullable String authorization);
}
