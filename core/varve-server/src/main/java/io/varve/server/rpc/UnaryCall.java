package io.varve.server.rpc;

import io.grpc.stub.ServerCallStreamObserver;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The server end of one Execute call. Confined to the connection's event loop. */
final class UnaryCall {
    private final ServerCallStreamObserver<Response> observer;
    private final CallContext context;
    private @Nullable Future<?> stallTimer;
    private int reservedBytes;

    UnaryCall(ServerCallStreamObserver<Response> observer, CallContext context) {
        this.observer = observer;
        this.context = context;
    }

    void executeRequest(Request request) {
        observer.setOnCloseHandler(this::releaseMemory);
        observer.setOnCancelHandler(this::releaseMemory);
        context.handleRequest(request)
                .thenAcceptAsync(
                        response -> sendResponse(request, response),
                        context.connection().eventLoop());
    }

    private void sendResponse(Request request, Response response) {
        if (observer.isCancelled()) {
            return;
        }
        // The response to a mutation must never be replaced with a claim that it was not admitted.
        boolean isRefused =
                Requests.getKind(request) == Requests.Kind.READ && !tryReserveMemory(response.getSerializedSize());
        observer.onNext(isRefused ? context.refuseRead(request) : response);
        observer.onCompleted();
    }

    private boolean tryReserveMemory(int byteCount) {
        if (!context.budget().tryAcquireBytes(byteCount, 0)) {
            return false;
        }
        reservedBytes = byteCount;
        stallTimer = context.budget().startStallTimer(context.connection().eventLoop(), context::closeConnection);
        return true;
    }

    private void releaseMemory() {
        if (stallTimer != null && stallTimer.cancel(false)) {
            context.budget().addBytes(-reservedBytes);
        }
    }
}
