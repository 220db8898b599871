package io.varve.server.rpc;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.varve.protocol.Failures;
import io.varve.protocol.Limits;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.Requests;
import io.varve.protocol.grpc.FlushScheduler;
import io.varve.protocol.grpc.GrpcSettings;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.RequestBatch;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.ResponseBatch;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The server end of one Exchange stream. Any thread queues responses, and the connection's event loop, which owns all
 * other state, writes whatever has accumulated as one batch.
 *
 * <p>A request reserves memory for itself and its response until that response is written. At the limit the stream is
 * not read, so a client that does not read its responses stops only itself.
 */
final class ServerExchange extends ServerCall.Listener<RequestBatch> {
    private static final long MAX_RESERVED_BYTES = 256 << 20;
    /** The limit while the connection accepts no more responses. */
    private static final long MAX_BLOCKED_RESERVED_BYTES = 32 << 20;

    private static final int SMALL_RESPONSE_BYTES = 1 << 10;
    private static final int PAGE_RESPONSE_BYTES = 256 << 10;
    private static final Response DRAINING = Failures.newResponse(FailureCode.UNREACHABLE, "The node is shutting down");

    private record Reply(long callId, Response response, int reservedBytes) {}

    private final ServerCall<RequestBatch, ResponseBatch> call;
    private final RequestHandler handler;

    private final Consumer<ServerExchange> closeListener;
    private final Queue<Reply> replies = new ConcurrentLinkedQueue<>();
    private final ScheduledExecutorService eventLoop;
    private final FlushScheduler flushScheduler;
    private volatile boolean isDraining;

    /** The batch whose requests are not all dispatched. gRPC delivers no other until this is null. */
    private @Nullable RequestBatch currentBatch;

    private int nextRequestIndex;
    private int pendingCallCount;
    private long reservedBytes;
    private boolean isHalfClosed;
    private boolean isClosed;

    ServerExchange(
            ServerCall<RequestBatch, ResponseBatch> call,
            RequestHandler handler,
            ScheduledExecutorService eventLoop,
            Consumer<ServerExchange> closeListener) {
        this.call = call;
        this.handler = handler;
        this.eventLoop = eventLoop;
        this.flushScheduler = new FlushScheduler(
                eventLoop, this::flushReplies, () -> FlushScheduler.computeIntervalMillis(pendingCallCount));
        this.closeListener = closeListener;
    }

    void start() {
        call.sendHeaders(new Metadata());
        call.request(1);
    }

    /** Refuses further requests, and ends the stream once all responses are written. Thread-safe. */
    void drain() {
        isDraining = true;
        scheduleFlush();
    }

    @Override
    public void onMessage(RequestBatch batch) {
        if (batch.getCallIdsCount() != batch.getRequestsCount()) {
            closeCall(Status.INVALID_ARGUMENT.withDescription("Batch has " + batch.getCallIdsCount() + " call_ids and "
                    + batch.getRequestsCount() + " requests"));
            return;
        }
        currentBatch = batch;
        nextRequestIndex = 0;
        dispatchRequests();
    }

    @Override
    public void onReady() {
        // Waiting for the flush interval would limit a backlog of blocks to one batch for each interval.
        eventLoop.execute(this::flushReplies);
    }

    @Override
    public void onHalfClose() {
        isHalfClosed = true;
        scheduleFlush();
    }

    @Override
    public void onCancel() {
        isClosed = true;
        closeListener.accept(this);
    }

    @Override
    public void onComplete() {
        closeListener.accept(this);
    }

    private void dispatchRequests() {
        RequestBatch batch = currentBatch;
        if (batch == null || isClosed) {
            return;
        }
        for (; nextRequestIndex < batch.getRequestsCount(); nextRequestIndex++) {
            if (reservedBytes >= (call.isReady() ? MAX_RESERVED_BYTES : MAX_BLOCKED_RESERVED_BYTES)) {
                return;
            }
            dispatchRequest(batch.getCallIds(nextRequestIndex), batch.getRequests(nextRequestIndex));
        }
        currentBatch = null;
        call.request(1);
    }

    private void dispatchRequest(long callId, Request request) {
        int byteCount = request.getSerializedSize() + estimateResponseSize(request);
        reservedBytes += byteCount;
        pendingCallCount++;
        int maxBlockSize = getMaxBlockSize(request);
        CompletableFuture<Response> future =
                isDraining ? CompletableFuture.completedFuture(DRAINING) : handler.handle(request);
        future.thenAccept(response -> {
            replies.add(new Reply(callId, limitBlockSize(response, maxBlockSize), byteCount));
            scheduleFlush();
        });
    }

    private static Response limitBlockSize(Response response, int maxBlockSize) {
        int size = response.getBlockContent().getData().size();
        return size <= maxBlockSize
                ? response
                : Failures.newResponse(
                        FailureCode.INVALID_ARGUMENT,
                        "Stored block size is " + size + " bytes; max_stored_size is " + maxBlockSize);
    }

    private static int getMaxBlockSize(Request request) {
        int size = request.getReadBlock().getMaxStoredSize();
        return size > 0 ? Math.min(size, Limits.MAX_STORED_BLOCK_BYTES) : Limits.MAX_STORED_BLOCK_BYTES;
    }

    private static int estimateResponseSize(Request request) {
        if (request.hasReadBlock()) {
            return Limits.MAX_BLOCK_METADATA_BYTES + (request.hasInternal() ? 0 : getMaxBlockSize(request));
        }
        return switch (Requests.getKind(request)) {
            case MUTATION, LEADER_READ -> SMALL_RESPONSE_BYTES;
            case READ, NODE ->
                request.hasGetSnapshot() || request.hasGetOutcome() ? SMALL_RESPONSE_BYTES : PAGE_RESPONSE_BYTES;
        };
    }

    private void scheduleFlush() {
        if (!flushScheduler.requestFlush()) {
            // The server has closed, and the connection with it.
            replies.clear();
        }
    }

    private void flushReplies() {
        while (!isClosed && !replies.isEmpty() && call.isReady()) {
            call.sendMessage(takeBatch());
        }
        dispatchRequests();
        if (reservedBytes == 0 && (isHalfClosed || isDraining)) {
            closeCall(isHalfClosed ? Status.OK : Status.UNAVAILABLE.withDescription("the node is shutting down"));
        }
    }

    private ResponseBatch takeBatch() {
        ResponseBatch.Builder batch = ResponseBatch.newBuilder();
        long batchBytes = 0;
        Reply reply;
        while (batchBytes < GrpcSettings.TARGET_BATCH_BYTES && (reply = replies.poll()) != null) {
            batch.addCallIds(reply.callId()).addResponses(reply.response());
            batchBytes += reply.response().getSerializedSize();
            reservedBytes -= reply.reservedBytes();
            pendingCallCount--;
        }
        return batch.build();
    }

    private void closeCall(Status status) {
        if (!isClosed) {
            isClosed = true;
            call.close(status, new Metadata());
        }
    }
}
