package io.varve.server.http;

import java.util.concurrent.CompletableFuture;

/** Answers the requests of one route. It is called on a network thread, so it must not block. */
@FunctionalInterface
public interface HttpHandler {
    /** An exception or a failed future becomes a reply with status 500 and an uncertain outcome. */
    CompletableFuture<HttpReply> handleCall(HttpCall call);
}
