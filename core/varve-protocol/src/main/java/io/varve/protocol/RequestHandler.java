package io.varve.protocol;

import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;

/** Answers requests. Implementations are thread-safe and never block. */
@FunctionalInterface
public interface RequestHandler {
    /** Returns a future that completes on any thread and never fails: an error is a {@code Failure} response. */
    CompletableFuture<Response> handle(Request request);
}
