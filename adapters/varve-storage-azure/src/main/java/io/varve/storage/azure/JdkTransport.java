package io.varve.storage.azure;

import com.azure.core.http.HttpClient;
import com.azure.core.http.HttpHeaderName;
import com.azure.core.http.HttpHeaders;
import com.azure.core.http.HttpRequest;
import com.azure.core.http.HttpResponse;
import com.azure.core.http.jdk.httpclient.JdkHttpClientBuilder;
import com.azure.core.util.Context;
import reactor.core.publisher.Mono;

/** The SDK's transport on the JDK's HTTP client. With HTTP/1.1, a hedge never shares the connection of a slow request. */
final class JdkTransport implements HttpClient {
    private final HttpClient client = new JdkHttpClientBuilder(
                    java.net.http.HttpClient.newBuilder().version(java.net.http.HttpClient.Version.HTTP_1_1))
            .build();

    @Override
    public Mono<HttpResponse> send(HttpRequest request) {
        return send(request, Context.NONE);
    }

    @Override
    public Mono<HttpResponse> send(HttpRequest request, Context context) {
        return client.send(request.copy().setHeaders(hideContentLength(request.getHeaders())), context);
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
}
