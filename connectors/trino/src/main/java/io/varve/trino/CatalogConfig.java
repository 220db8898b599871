package io.varve.trino;

import static com.google.common.base.Preconditions.checkArgument;

import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorSession;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.security.Token;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The properties of a catalog.
 *
 * @param credentials the trusted certificates, and the token of users who pass none
 * @param holdTokenFile the token that sets holds, where it may, in place of each user's
 */
record CatalogConfig(
        String endpoints, Credentials credentials, @Nullable Path holdTokenFile) {
    static final String TOKEN_CREDENTIAL = "varve_token";

    private static final String ENDPOINTS = "varve.endpoints";
    private static final String CA_FILE = "varve.ca-file";
    private static final String TOKEN_FILE = "varve.token-file";
    private static final String HOLD_TOKEN_FILE = "varve.hold-token-file";
    private static final List<String> NAMES = List.of(ENDPOINTS, CA_FILE, TOKEN_FILE, HOLD_TOKEN_FILE);

    static CatalogConfig parseProperties(Map<String, String> properties) {
        for (String name : properties.keySet()) {
            checkArgument(
                    NAMES.contains(name), "The catalog has the unknown property '%s'; expected one of %s", name, NAMES);
        }
        String endpoints = properties.get(ENDPOINTS);
        checkArgument(
                endpoints != null,
                "The catalog lacks the property '%s'; expected the connection string that 'varve status' prints",
                ENDPOINTS);
        Credentials trust =
                findPath(properties, CA_FILE).map(Credentials.NONE::withCaFile).orElse(Credentials.NONE);
        return new CatalogConfig(
                endpoints,
                findPath(properties, TOKEN_FILE).map(trust::withTokenFile).orElse(trust),
                findPath(properties, HOLD_TOKEN_FILE).orElse(null));
    }

    /** Returns the credentials of the user of {@code session}, whose own token replaces that of the catalog. */
    Credentials selectCredentials(ConnectorSession session) {
        String token = session.getIdentity().getExtraCredentials().get(TOKEN_CREDENTIAL);
        try {
            return token == null ? credentials : credentials.withToken(Token.parse(token));
        } catch (IllegalArgumentException e) {
            throw new TrinoException(
                    StandardErrorCode.PERMISSION_DENIED,
                    "The extra credential '%s' is invalid: %s".formatted(TOKEN_CREDENTIAL, e.getMessage()),
                    e);
        }
    }

    /** Returns the credentials that may be able to set a hold, in the order in which to try them. */
    List<Credentials> listHoldCredentials(ConnectorSession session) {
        return holdTokenFile == null
                ? List.of(selectCredentials(session))
                : List.of(credentials.withTokenFile(holdTokenFile), selectCredentials(session));
    }

    private static Optional<Path> findPath(Map<String, String> properties, String name) {
        Optional<Path> path = Optional.ofNullable(properties.get(name)).map(Path::of);
        path.ifPresent(
                file -> checkArgument(Files.isReadable(file), "%s is '%s', which is not a readable file", name, file));
        return path;
    }
}
