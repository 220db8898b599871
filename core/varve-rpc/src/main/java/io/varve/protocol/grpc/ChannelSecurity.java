package io.varve.protocol.grpc;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.security.FileReloader;
import io.varve.protocol.security.Token;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The content of {@link Credentials} at one time. */
final class ChannelSecurity {
    private final boolean requiresTls;
    private final @Nullable Token token;
    /** Lazy, because it loads a native library. */
    private final Supplier<SslContext> tlsContext;

    private ChannelSecurity(boolean requiresTls, @Nullable ByteString trustedPem, @Nullable Token token) {
        this.requiresTls = requiresTls;
        this.token = token;
        tlsContext = requiresTls
                ? Suppliers.ofInstance(createTlsContext(trustedPem))
                : Suppliers.memoize(() -> createTlsContext(null));
    }

    static FileReloader<ChannelSecurity> loadCredentials(Credentials credentials) {
        List<Path> files = Stream.of(credentials.caFile(), credentials.tokenFile())
                .filter(Objects::nonNull)
                .toList();
        return new FileReloader<>(
                files,
                contents -> new ChannelSecurity(
                        credentials.requiresTls(),
                        credentials.caFile() == null ? null : contents.get(0),
                        credentials.tokenFile() == null
                                ? credentials.token()
                                : Token.parse(contents.get(contents.size() - 1).toStringUtf8())));
    }

    NettyChannelBuilder newChannelBuilder(HostAndPort target) {
        NettyChannelBuilder builder = NettyChannelBuilder.forAddress(target.getHost(), target.getPort());
        if (usesTls(target.getHost())) {
            return builder.sslContext(tlsContext.get());
        }
        // A proxy would carry a clear-text token off this host.
        return token == null ? builder.usePlaintext() : builder.usePlaintext().proxyDetector(address -> null);
    }

    boolean usesTls(String host) {
        boolean isLoopback = InetAddresses.isInetAddress(host)
                ? InetAddresses.forString(host).isLoopbackAddress()
                : Ascii.equalsIgnoreCase(host, "localhost");
        return requiresTls || (token != null && !isLoopback);
    }

    Metadata newHeaders() {
        Metadata headers = GrpcSettings.newHeaders();
        if (token != null) {
            headers.put(GrpcSettings.AUTHORIZATION, "Bearer " + token.getSecret());
        }
        return headers;
    }

    private static SslContext createTlsContext(@Nullable ByteString trustedPem) {
        SslContextBuilder builder = GrpcSslContexts.forClient();
        try {
            return (trustedPem == null ? builder : builder.trustManager(trustedPem.newInput())).build();
        } catch (SSLException e) {
            throw new IllegalArgumentException("Cannot configure TLS: " + e.getMessage(), e);
        }
    }
}
