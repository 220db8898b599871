package io.varve.server.rpc;

import com.google.protobuf.ByteString;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.engine.flow.QueuedWork;
import io.varve.engine.flow.RequestMemory;
import io.varve.engine.flow.ShedException;
import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.routing.ErrorResponses;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What a gRPC call needs from its server. It is used on the event loop of {@code connection}. */
record ServerCallContext(
        CallGuard.Caller caller,
        GuardedHandler nodeHandler,
        FlowControl flowControl,
        UnreadResponses unreadResponses,
        Channel connection,
        NetworkThreadMonitor threadMonitor) {
    CompletableFuture<Response> handleRequest(Request request) {
        Response shedResponse = threadMonitor.findShedResponse(request, caller.ownerFinder());
        return shedResponse == null
                ? caller.handler().handle(request)
                : CompletableFuture.completedFuture(nodeHandler.reportFailure(request, shedResponse));
    }

    /** A request is in memory twice: as it was received, and as it was parsed. */
    long getMaxRequestBytes() {
        return Math.max(
                ReceivedMessage.MAX_BUFFERED_BYTES, flowControl.memoryPool().getMaxRequestBytes() / 2);
    }

    /** Authorizes a request and reserves its memory, and only then bounds and parses it, on a background thread. */
    CompletableFuture<Response> handleLargeRequest(Request header, ByteString borrowedBytes) {
        String owner = caller.ownerFinder().apply(header);
        MemoryPool.Reservation reservation = flowControl.memoryPool().newReservation(Stage.REQUESTS, owner);
        Response failure = caller.denialFinder().apply(header);
        if (failure == null && borrowedBytes.size() > getMaxRequestBytes()) {
            failure = Failures.newOversizeResponse(borrowedBytes.size(), getMaxRequestBytes());
        }
        if (failure == null && !reservation.tryResize(RequestMemory.estimateArrayBytes(borrowedBytes.size()))) {
            failure = flowControl.memoryPool().describeRefusal(RequestMemory.estimateBytes(borrowedBytes.size(), 0));
        }
        if (failure != null) {
            return CompletableFuture.completedFuture(nodeHandler.reportFailure(header, failure));
        }
        ByteString bytes = ReceivedMessage.retainBytes(borrowedBytes);
        return flowControl
                .workerQueue()
                .submitTurn(
                        owner,
                        Requests.getKind(header) == Requests.Kind.READ
                                ? QueuedWork.Lane.READ
                                : QueuedWork.Lane.MUTATION,
                        Requests.getTimeoutNanos(header),
                        () -> parseAndHandle(header, bytes, reservation))
                .whenComplete((response, error) -> reservation.release())
                .thenCompose(Function.identity())
                .exceptionally(error -> nodeHandler.reportFailure(header, ErrorResponses.describeError(error)));
    }

    private CompletableFuture<Response> parseAndHandle(
            Request header, ByteString bytes, MemoryPool.Reservation reservation) {
        try {
            long objectBytes = RequestScanner.estimateObjectBytes(bytes);
            if (!reservation.tryResize(RequestMemory.estimateBytes(bytes.size(), 0) + objectBytes)) {
                throw new ShedException(reservation.describeRefusal());
            }
            Request request = RequestScanner.parseRequest(bytes);
            // The node reserves for the parsed request within this call.
            reservation.release();
            if (Requests.getKind(request) != Requests.Kind.READ) {
                return caller.handler().handle(request);
            }
            // For a read, the node's own estimate counts only the encoding.
            MemoryPool.Reservation objects = flowControl.memoryPool().newPlanReservation(request);
            if (!objects.tryResize(objectBytes)) {
                throw new ShedException(objects.describeRefusal());
            }
            return caller.handler().handle(request).whenComplete((response, error) -> objects.release());
        } catch (IOException e) {
            return CompletableFuture.completedFuture(rejectRequest(header, e));
        }
    }

    Response rejectRequest(Request header, IOException cause) {
        return nodeHandler.reportFailure(
                header,
                Failures.newResponse(
                        FailureCode.INVALID_ARGUMENT, "The request cannot be parsed. " + cause.getMessage()));
    }

    /** Returns the response to a read for whose result the node has no memory. */
    Response shedRead(Request request) {
        return nodeHandler.reportFailure(request, UnreadResponses.SHED_RESPONSE);
    }

    void closeConnection() {
        AcceptedConnections.closeSocket(connection);
    }
}
