package io.varve.node.options;

import static picocli.CommandLine.ScopeType.INHERIT;

import io.varve.protocol.security.Credentials;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of commands that contact a secured cluster. */
public final class CredentialOptions {
    @Option(
            names = "--cacert",
            scope = INHERIT,
            paramLabel = "FILE",
            description = "Uses TLS and trusts these PEM certificates. Default: VARVE_CACERT.")
    private @Nullable Path caFile;

    @Option(
            names = "--token-file",
            scope = INHERIT,
            paramLabel = "FILE",
            description = "The file that holds the token. Default: VARVE_TOKEN_FILE, or the token in VARVE_TOKEN.")
    private @Nullable Path tokenFile;

    public Credentials getCredentials() {
        Credentials credentials = Credentials.fromEnvironment();
        credentials = caFile == null ? credentials : credentials.withCaFile(caFile);
        return tokenFile == null ? credentials : credentials.withTokenFile(tokenFile);
    }

    /** Returns the arguments that repeat these options. */
    public List<String> toArguments() {
        List<String> arguments = new ArrayList<>();
        if (caFile != null) {
            arguments.addAll(List.of("--cacert", caFile.toAbsolutePath().toString()));
        }
        if (tokenFile != null) {
            arguments.addAll(List.of("--token-file", tokenFile.toAbsolutePath().toString()));
        }
        return arguments;
    }
}
