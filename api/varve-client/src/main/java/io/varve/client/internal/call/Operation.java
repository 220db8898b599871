package io.varve.client.internal.call;

import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;

/** A read or a mutation in progress. */
public interface Operation {
    /** Returns a future that may complete on a transport thread and never fails. */
    CompletableFuture<Response> getResponse();

    /** Stops re-sending and completes the response with what is known now. */
    void abort(String reason);
}
