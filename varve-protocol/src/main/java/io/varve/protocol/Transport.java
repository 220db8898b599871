package io.varve.protocol;

import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;

/** Sends requests to nodes. Implementations are thread-safe, never block and never re-send. */
public interface Transport extends AutoCloseable {
    /**
     * Sends {@code request} to the node at {@code address} (HOST:PORT). The future completes on any thread and never
     * fails. Without a reply it holds a failure: {@code UNREACHABLE} if the request was provably never sent, and
     * otherwise {@code CONNECTION_LOST} or {@code TIMEOUT}.
     */
    CompletableFuture<Response> send(String address, Request request, long timeoutNanos);

    @Override
    void close();
}
