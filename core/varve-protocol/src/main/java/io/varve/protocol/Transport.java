package io.varve.protocol;

import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;

/** Sends requests to nodes. Implementations are thread-safe, never block and never re-send. */
public interface Transport extends AutoCloseable {
    /** The response to a request that {@link #cancelIfUnsent} dropped. It says nothing about the node. */
    Response CANCELLED = Failures.newResponse(FailureCode.UNREACHABLE, "The attempt was cancelled before it was sent");

    /**
     * Sends {@code request} to the node at {@code address} (HOST:PORT). The future completes on any thread and never
     * fails. Without a reply it holds a failure: {@code UNREACHABLE} if the request was provably never sent, and
     * otherwise {@code CONNECTION_LOST} or {@code TIMEOUT}.
     */
    CompletableFuture<Response> send(String address, Request request, long timeoutNanos);

    /**
     * Drops the request of {@code call}, a result of {@link #send}, if it is still queued in this process. The call then
     * ends with {@link #CANCELLED}. A request that was sent is unaffected.
     */
    default void cancelIfUnsent(CompletableFuture<Response> call) {}

    @Override
    void close();
}
