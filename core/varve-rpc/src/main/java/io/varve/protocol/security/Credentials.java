package io.varve.protocol.security;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How a caller verifies nodes and identifies itself. Files are reloaded when they change. A token travels in clear text
 * only to a loopback address: for any other address it implies TLS.
 *
 * @param caFile the PEM certificates to trust instead of the JVM's trust store
 */
public record Credentials(
        boolean requiresTls,
        @Nullable Path caFile,
        @Nullable Token token,
        @Nullable Path tokenFile) {
    public static final Credentials NONE = new Credentials(false, null, null, null);

    private static final String CA_FILE_VARIABLE = "VARVE_CACERT";
    private static final String TOKEN_VARIABLE = "VARVE_TOKEN";
    private static final String TOKEN_FILE_VARIABLE = "VARVE_TOKEN_FILE";

    public Credentials {
        checkArgument(requiresTls || caFile == null, "caFile is set, but requiresTls is false");
        checkArgument(token == null || tokenFile == null, "Both token and tokenFile are set");
    }

    /** Reads VARVE_CACERT, and VARVE_TOKEN_FILE or else VARVE_TOKEN. An empty variable counts as unset. */
    public static Credentials fromEnvironment() {
        Credentials trust = findVariable(CA_FILE_VARIABLE)
                .map(Path::of)
                .map(NONE::withCaFile)
                .orElse(NONE);
        return findVariable(TOKEN_FILE_VARIABLE)
                .map(Path::of)
                .map(trust::withTokenFile)
                .or(() -> findVariable(TOKEN_VARIABLE).map(Token::parse).map(trust::withToken))
                .orElse(trust);
    }

    /** Returns the variables that give a child process this CA file and token, and hide any inherited ones. */
    public Map<String, String> toEnvironment() {
        return Map.of(
                CA_FILE_VARIABLE, Objects.toString(caFile, ""),
                TOKEN_FILE_VARIABLE, Objects.toString(tokenFile, ""),
                TOKEN_VARIABLE, token == null ? "" : token.getSecret());
    }

    /** Uses TLS for every address. */
    public Credentials withTls() {
        return new Credentials(true, caFile, token, tokenFile);
    }

    /** Uses TLS for every address, and trusts only the certificates in {@code file}. */
    public Credentials withCaFile(Path file) {
        return new Credentials(true, file, token, tokenFile);
    }

    public Credentials withToken(Token value) {
        return new Credentials(requiresTls, caFile, value, null);
    }

    public Credentials withTokenFile(Path file) {
        return new Credentials(requiresTls, caFile, null, file);
    }

    public boolean hasToken() {
        return token != null || tokenFile != null;
    }

    private static Optional<String> findVariable(String name) {
        return Optional.ofNullable(System.getenv(name)).filter(value -> !value.isEmpty());
    }
}
