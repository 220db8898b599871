package io.varve.server.rpc;

import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;

/**
 * What a gRPC call needs from its server. It is used on the event loop of {@code connection}.
 *
 * @param handler authorizes the caller's requests and passes them to {@code nodeHandler}
 */
record CallContext(
        RequestHandler handler,
        GuardedHandler nodeHandler,
        ResponseBudget budget,
        Channel connection,
        NetworkThreadMonitor threadMonitor) {
    CompletableFuture<Response> handleRequest(Request request) {
        Response refusal = threadMonitor.findShedResponse(request);
        return refusal == null
                ? handler.handle(request)
                : CompletableFuture.completedFuture(nodeHandler.reportRefusal(request, refusal));
    }

    /** Returns the response to a read for whose result the node has no memory. */
    Response refuseRead(Request request) {
        return nodeHandler.reportRefusal(request, budget.getRefusal());
    }

    /** Closes the socket directly, because the HTTP/2 handler would first wait for the client to read. */
    void closeConnection() {
        if (connection.isOpen()) {
            connection.pipeline().firstContext().close();
        }
    }
}
