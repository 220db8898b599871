package io.varve.storage.s3;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** A loopback server that records requests and sends one configured response. */
final class ScriptedServer implements AutoCloseable {
    record Request(String authorization, Headers headers, int clientPort) {}

    private record Response(int status, String body, Map<String, String> headers) {}

    final List<Request> requests = new CopyOnWriteArrayList<>();
    private final HttpServer server;
    private volatile Response response = new Response(404, "<Error><Code>NoSuchKey</Code></Error>", Map.of());

    ScriptedServer(HttpServer unboundServer) throws IOException {
        server = unboundServer;
        server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getRequestBody().readAllBytes();
                requests.add(new Request(
                        exchange.getRequestHeaders().getFirst("Authorization"),
                        exchange.getRequestHeaders(),
                        exchange.getRemoteAddress().getPort()));
                byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
                response.headers().forEach(exchange.getResponseHeaders()::add);
                if (exchange.getRequestMethod().equals("HEAD")) {
                    exchange.sendResponseHeaders(response.status(), -1);
                } else {
                    exchange.sendResponseHeaders(response.status(), body.length);
                    exchange.getResponseBody().write(body);
                }
            }
        });
        server.start();
    }

    void setResponse(int status, String body, Map<String, String> headers) {
        response = new Response(status, body, headers);
    }

    int getPort() {
        return server.getAddress().getPort();
    }

    URI getStoreUri(String schemeAndHost) {
        return URI.create("s3://bucket?region=us-east-1&endpoint=" + schemeAndHost + ":" + getPort());
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
