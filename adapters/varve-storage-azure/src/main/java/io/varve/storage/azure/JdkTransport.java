package io.varve.storage.azure;

import com.azure.core.http.HttpClient;
import com.azure.core.http.HttpHeaderName;
import com.azure.core.http.HttpHeaders;
import com.azure.core.http.HttpRequest;
import com.azure.core.http.HttpResponse;
import com.azure.core.http.jdk.httpclient.JdkHttpClientBuilder;
import com.azure.core.util.ConfigurationBuilder;
import com.azure.core.util.Context;
import io.varve.storage.internal.HttpsProxy;
import io.varve.storage.internal.ProgressTimeout;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import reactor.core.publisher.Mono;

/** The SDK's transport on the JDK's HTTP client. With HTTP/1.1, a hedge never shares the connection of a slow request. */
final class JdkTransport implements HttpClient {
    private static final String DISABLED_SCHEMES_PROPERTY = "jdk.http.auth.tunneling.disabledSchemes";

    static {
        // By default the JDK sends no password to a proxy. It reads this property once, when its first client starts.
        System.getProperties().putIfAbsent(DISABLED_SCHEMES_PROPERTY, "");
        // The JDK has no such option for a single client.
        System.getProperties()
                .putIfAbsent("jdk.httpclient.sendBufferSize", Integer.toString(ProgressTimeout.SEND_BUFFER_BYTES));
    }

    // With the global configuration, the SDK would replace the selector.
    private final HttpClient client = new JdkHttpClientBuilder(java.net.http.HttpClient.newBuilder()
                    .version(java.net.http.HttpClient.Version.HTTP_1_1)
                    .proxy(new TunnelSelector()))
            .configuration(new ConfigurationBuilder(source -> Map.of(), source -> Map.of(), source -> Map.of()).build())
            .build();

    @Override
    public Mono<HttpResponse> send(HttpRequest request) {
        return send(request, Context.NONE);
    }

    @Override
    public Mono<HttpResponse> send(HttpRequest request, Context context) {
        HttpHeaders headers = hideContentLength(request.getHeaders());
        // The JDK sends this header only in its CONNECT request. An Authenticator would make it drop Authorization.
        HttpsProxy.findProxy(URI.create(request.getUrl().getProtocol() + "://"
                        + request.getUrl().getAuthority()))
                .filter(proxy -> !proxy.userName().isEmpty())
                .ifPresent(proxy -> headers.set(
                        HttpHeaderName.PROXY_AUTHORIZATION,
                        "Basic "
                                + Base64.getEncoder()
                                        .encodeToString((proxy.userName() + ":" + proxy.password())
                                                .getBytes(StandardCharsets.UTF_8))));
        return client.send(request.copy().setHeaders(headers), context);
    }

    /** The SDK looks this header up to avoid chunked encoding, but logs a warning whenever it meets it in an iteration. */
    private static HttpHeaders hideContentLength(HttpHeaders headers) {
        HttpHeaders filtered = new HttpHeaders(headers) {
            @Override
            public String getValue(HttpHeaderName name) {
                return headers.getValue(name);
            }
        };
        filtered.remove(HttpHeaderName.CONTENT_LENGTH);
        return filtered;
    }

    private static final class TunnelSelector extends ProxySelector {
        @Override
        public List<Proxy> select(URI url) {
            return List.of(HttpsProxy.findProxy(url)
                    .map(proxy ->
                            new Proxy(Proxy.Type.HTTP, InetSocketAddress.createUnresolved(proxy.host(), proxy.port())))
                    .orElse(Proxy.NO_PROXY));
        }

        @Override
        public void connectFailed(URI url, SocketAddress address, IOException error) {}
    }
}
