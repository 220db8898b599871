package io.varve.server.security;

import io.grpc.util.AdvancedTlsX509KeyManager;
import io.varve.protocol.security.FileReloader;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.KeyManager;
import org.jspecify.annotations.Nullable;

/** The certificate and the grants of a node's listeners. Both follow their files until this is closed. */
public final class ServerSecurity implements AutoCloseable {
    /** No TLS and no authentication. */
    public static final ServerSecurity DISABLED = new ServerSecurity();

    private @Nullable FileReloader<KeyManager> keyManager;
    private @Nullable FileReloader<Map<String, Grant>> grants;

    private ServerSecurity() {}

    /** Loads the files, or throws {@link IllegalArgumentException}. */
    public static ServerSecurity open(SecurityConfig config) {
        ServerSecurity security = new ServerSecurity();
        try {
            if (config.certificateFile() != null && config.keyFile() != null) {
                AdvancedTlsX509KeyManager manager = new AdvancedTlsX509KeyManager();
                security.keyManager = new FileReloader<>(
                        List.of(config.certificateFile(), config.keyFile()),
                        contents -> CertificateChains.installChain(manager, contents.get(0), contents.get(1)));
            }
            if (config.grantsFile() != null) {
                security.grants = new FileReloader<>(
                        List.of(config.grantsFile()), contents -> GrantsFile.parseGrants(contents.get(0)));
            }
            return security;
        } catch (RuntimeException e) {
            security.close();
            throw e;
        }
    }

    /** Is empty without TLS. */
    public Optional<KeyManager> findKeyManager() {
        return Optional.ofNullable(keyManager).map(FileReloader::getValue);
    }

    public Authenticator getAuthenticator() {
        return grants == null ? Authenticator.DISABLED : new TokenAuthenticator(grants);
    }

    @Override
    public void close() {
        Optional.ofNullable(keyManager).ifPresent(FileReloader::close);
        Optional.ofNullable(grants).ifPresent(FileReloader::close);
    }
}
