package io.varve.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.protocol.security.Credentials;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The security settings of a node.
 *
 * @param peerCredentials how the node verifies other nodes and identifies itself to them
 * @param isInsecure whether the node may listen beyond loopback without TLS or without authentication
 */
public record SecurityConfig(
        @Nullable Path certificateFile,
        @Nullable Path keyFile,
        @Nullable Path grantsFile,
        Credentials peerCredentials,
        boolean isInsecure) {
    /** No TLS and no authentication, which only loopback addresses allow. */
    public static final SecurityConfig LOOPBACK_ONLY = new SecurityConfig(null, null, null, Credentials.NONE, false);

    public SecurityConfig {
        checkArgument((certificateFile == null) == (keyFile == null), "--tls-cert and --tls-key require each other");
        checkArgument(certificateFile != null || !peerCredentials.requiresTls(), "--tls-ca requires --tls-cert");
        checkArgument(
                (grantsFile != null) == peerCredentials.hasToken(),
                "--grants-file and --node-token-file require each other");
        peerCredentials = certificateFile == null ? peerCredentials : peerCredentials.withTls();
    }

    /** Throws {@link IllegalArgumentException} unless a node with these settings may listen on {@code address}. */
    public void checkListenAddress(InetSocketAddress address) {
        if (address.getAddress().isLoopbackAddress()) {
            return;
        }
        checkArgument(
                isInsecure || (certificateFile != null && grantsFile != null),
                "Listen address %s is not a loopback address, so it requires TLS (--tls-cert, --tls-key) and"
                        + " authentication (--grants-file, --node-token-file), or --insecure",
                address.getHostString());
        checkArgument(
                certificateFile != null || grantsFile == null,
                "--grants-file requires --tls-cert on %s, because no caller sends a token there in clear text",
                address.getHostString());
    }
}
