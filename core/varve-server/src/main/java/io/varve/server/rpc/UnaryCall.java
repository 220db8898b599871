package io.varve.server.rpc;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.varve.engine.flow.RequestMemory;
import io.varve.protocol.Requests;
import io.varve.protocol.grpc.GrpcSettings;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The server end of one Execute call. Confined to the connection's event loop. */
final class UnaryCall extends ServerCall.Listener<ReceivedMessage> {
    private final ServerCall<ReceivedMessage, Response> call;
    private final ServerCallContext context;
    private @Nullable Future<?> stallTimer;

    /** Set on the thread that completes the response, before the event loop gets that. */
    private long reservedBytes;

    private boolean hasRequest;
    private boolean isClosed;

    UnaryCall(ServerCall<ReceivedMessage, Response> call, ServerCallContext context) {
        this.call = call;
        this.context = context;
    }

    @Override
    public void onMessage(ReceivedMessage message) {
        // gRPC would buffer further messages, and an error status would hide the outcome of the first.
        if (hasRequest) {
            message.discardBytes();
        } else {
            hasRequest = true;
            message.deliverBytes(context, this::executeRequest);
        }
        call.request(1);
    }

    @Override
    public void onHalfClose() {
        if (!hasRequest) {
            closeCall(Status.INVALID_ARGUMENT.withDescription("The call has no request"));
        }
    }

    @Override
    public void onCancel() {
        onComplete();
    }

    @Override
    public void onComplete() {
        isClosed = true;
        if (stallTimer != null && stallTimer.cancel(false)) {
            context.unreadResponses().addBytes(-reservedBytes);
        }
    }

    void closeCall(Status status) {
        if (!isClosed) {
            isClosed = true;
            call.close(status, new Metadata());
        }
    }

    private void executeRequest(ByteString bytes) {
        Executor eventLoop = context.connection().eventLoop();
        try {
            Request request = RequestScanner.parseIfSmall(bytes);
            Request header = request == null ? RequestScanner.parseHeader(bytes) : request;
            (request == null ? context.handleLargeRequest(header, bytes) : context.handleRequest(request))
                    .thenApply(response -> reserveOrShed(header, response))
                    .thenAcceptAsync(this::sendResponse, eventLoop);
        } catch (IOException e) {
            sendResponse(context.rejectRequest(Request.getDefaultInstance(), e));
        }
    }

    private Response reserveOrShed(Request request, Response response) {
        // The response to a mutation must never be replaced with a claim that it was not admitted.
        long heapBytes = RequestMemory.estimateResponseBytes(response);
        boolean isRead = Requests.getKind(request) == Requests.Kind.READ
                || (request.hasGetClusterStatus() && heapBytes > RequestMemory.SMALL_RESPONSE_BYTES);
        if (!isRead) {
            return response;
        }
        if (!context.unreadResponses().tryAddBytes(heapBytes, 0)) {
            return context.shedRead(request);
        }
        reservedBytes = heapBytes;
        return response;
    }

    private void sendResponse(Response response) {
        if (isClosed) {
            context.unreadResponses().addBytes(-reservedBytes);
        } else {
            if (reservedBytes > 0) {
                stallTimer = context.unreadResponses()
                        .startStallTimer(context.connection().eventLoop(), context::closeConnection);
            }
            call.sendHeaders(GrpcSettings.newHeaders());
            call.sendMessage(response);
            closeCall(Status.OK);
        }
    }
}
