package io.varve.node;

import io.varve.protocol.security.Credentials;
import io.varve.server.security.SecurityConfig;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The security options of {@code varve node}. Each names a file, so no secret is a process argument. */
public final class SecurityOptions {
    @Option(
            names = "--tls-cert",
            paramLabel = "FILE",
            description = "The node's PEM certificate chain, valid for its advertised host. Enables TLS.")
    private @Nullable Path certificateFile;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "The certificate's private key, as PKCS #8 PEM.")
    private @Nullable Path keyFile;

    @Option(
            names = "--tls-ca",
            paramLabel = "FILE",
            description = "The PEM certificates that verify other nodes. Default: the JVM's trust store.")
    private @Nullable Path caFile;

    @Option(
            names = "--grants-file",
            paramLabel = "FILE",
            description = "The file that 'varve token' maintains. Enables authentication.")
    private @Nullable Path grantsFile;

    @Option(
            names = "--node-token-file",
            paramLabel = "FILE",
            description = "A token with the permission node, which this node presents to other nodes.")
    private @Nullable Path nodeTokenFile;

    @Option(names = "--insecure", description = "Allows an address other than loopback without TLS and authentication.")
    private boolean isInsecure;

    public SecurityConfig buildConfig() {
        return new SecurityConfig(
                certificateFile,
                keyFile,
                grantsFile,
                new Credentials(caFile != null, caFile, null, nodeTokenFile),
                isInsecure);
    }
}
