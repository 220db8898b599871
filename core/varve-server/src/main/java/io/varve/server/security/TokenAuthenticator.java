package io.varve.server.security;

import com.google.common.base.Ascii;
import io.varve.protocol.security.FileReloader;
import io.varve.protocol.security.Token;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Authenticates callers against the current content of a grants file. */
final class TokenAuthenticator implements Authenticator {
    private final FileReloader<Map<String, Grant>> grants;

    TokenAuthenticator(FileReloader<Map<String, Grant>> grants) {
        this.grants = grants;
    }

    @Override
    public Supplier<Optional<Grant>> authenticateCaller(@Nullable String authorization) {
        try {
            // The duration of the lookup depends only on the hash, which reveals nothing about a valid token.
            String hash = Token.parse(extractSecret(Objects.requireNonNullElse(authorization, "")))
                    .computeHash();
            return () -> Optional.ofNullable(grants.getValue().get(hash));
        } catch (IllegalArgumentException e) {
            return Optional::empty;
        }
    }

    private static String extractSecret(String authorization) {
        int valueIndex = authorization.indexOf(' ') + 1;
        String value = authorization.substring(valueIndex);
        return switch (Ascii.toLowerCase(authorization.substring(0, valueIndex))) {
            case "bearer " -> value;
            case "basic " -> {
                String userAndPassword = new String(Base64.getDecoder().decode(value), StandardCharsets.UTF_8);
                yield userAndPassword.substring(userAndPassword.indexOf(':') + 1);
            }
            default -> "";
        };
    }
}
