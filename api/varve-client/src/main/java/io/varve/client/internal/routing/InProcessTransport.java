package io.varve.client.internal.routing;

import io.varve.protocol.RequestHandler;
import io.varve.protocol.Requests;
import io.varve.protocol.Transport;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;

/** Passes every request to one handler. The client's own deadline bounds the wait. */
public record InProcessTransport(RequestHandler handler) implements Transport {
    @Override
    public CompletableFuture<Response> send(String address, Request request, long timeoutNanos) {
        return handler.handle(Requests.limitTimeout(request, timeoutNanos));
    }

    @Override
    public void close() {}
}
