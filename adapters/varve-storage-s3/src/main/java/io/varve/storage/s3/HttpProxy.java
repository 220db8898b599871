package io.varve.storage.s3;

import io.netty.handler.proxy.HttpProxyHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.utils.ProxyConfigProvider;

/** The proxy through which HTTPS connections are tunneled, from the system properties or the environment. */
final class HttpProxy {
    private static final int DEFAULT_PORT = 80;

    private final ProxyConfigProvider settings;

    private HttpProxy(ProxyConfigProvider settings) {
        this.settings = settings;
    }

    /** Returns null for a direct connection. Plain HTTP is never proxied, because a proxy could cache a read. */
    static @Nullable HttpProxy findProxy(URI url) {
        ProxyConfigProvider settings = url.getScheme().equals("https")
                ? ProxyConfigProvider.fromSystemEnvironmentSettings(true, true, "https")
                : null;
        if (settings == null || settings.host() == null) {
            return null;
        }
        // The SDK returns regular expressions. By convention, an entry also covers its subdomains.
        boolean isExcluded = settings.nonProxyHosts().stream()
                .anyMatch(pattern ->
                        url.getHost().matches("(.*\\.)?" + pattern.strip().replaceFirst("^\\.(?!\\*)", "")));
        return isExcluded ? null : new HttpProxy(settings);
    }

    String getHost() {
        return settings.host();
    }

    HttpProxyHandler newHandler(InetAddress proxyAddress) {
        InetSocketAddress address =
                new InetSocketAddress(proxyAddress, settings.port() > 0 ? settings.port() : DEFAULT_PORT);
        return settings.userName()
                .map(userName -> new HttpProxyHandler(
                        address, userName, settings.password().orElse("")))
                .orElseGet(() -> new HttpProxyHandler(address));
    }
}
