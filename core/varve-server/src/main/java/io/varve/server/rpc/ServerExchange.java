package io.varve.server.rpc;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.varve.engine.flow.RequestMemory;
import io.varve.protocol.Failures;
import io.varve.protocol.Limits;
import io.varve.protocol.Requests;
import io.varve.protocol.grpc.FlushScheduler;
import io.varve.protocol.grpc.GrpcSettings;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.ResponseBatch;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The server end of one Exchange stream. Any thread queues responses, and the connection's event loop, which owns all
 * other state, writes whatever has accumulated as one batch.
 *
 * <p>A request reserves memory for itself and its response until that response is written. At the limit the stream is
 * not read, so a client that does not read its responses stops only itself. Large reads also reserve from the node's {@link
 * UnreadResponses}, which takes memory back from stalled streams. {@link ReceiveWindows} limits what arrives while streams are not read.
 */
final class ServerExchange extends ServerCall.Listener<ReceivedMessage> {
    private static final long MAX_RESERVED_BYTES = 256 << 20;
    /** The limit while the connection accepts no more responses. */
    private static final long MAX_BLOCKED_RESERVED_BYTES = 32 << 20;

    /** A blocked stream also holds at most this fraction of the node's free memory. */
    private static final int BLOCKED_SHARE_DIVISOR = 8;

    private static final long STALL_CHECK_MILLIS = 250;
    private static final int SMALL_RESPONSE_BYTES = 1 << 10;
    private static final int PAGE_RESPONSE_BYTES = 256 << 10;

    /** So many waiting watches leave most of {@link #MAX_RESERVED_BYTES} to other requests. */
    private static final int MAX_WATCH_COUNT = 1 << 16;

    private static final Response TOO_MANY_WAITING =
            Failures.newOverloadResponse("The stream has too many requests in progress for another watch");
    private static final Response WINDOWS_FULL = Failures.newOverloadResponse(
            "The requests that wait behind earlier ones fill their share of the node's memory");
    private static final Response DRAINING = Failures.newResponse(FailureCode.UNREACHABLE, "The node is shutting down");

    /** {@code readBytes} is the part of {@code reservedBytes} that is also reserved from the node. The node is charged {@code excessBytes} more, for the actual size of {@code response}. */
    private record Reply(long callId, Response response, int reservedBytes, int readBytes, long excessBytes) {}

    private final ServerCall<ReceivedMessage, ResponseBatch> call;
    private final ServerCallContext context;
    private final UnreadResponses unreadResponses;
    private final ReceiveWindows.Window window;
    private final Runnable resumer = this::flushReplies;

    private final Consumer<ServerExchange> closeListener;
    private final Queue<Reply> replies = new ConcurrentLinkedQueue<>();
    private final ScheduledExecutorService eventLoop;
    private final FlushScheduler flushScheduler;
    private volatile boolean isDraining;

    /** The sum of {@link Reply#excessBytes} of the queued replies. */
    private final AtomicLong excessBytes = new AtomicLong();

    /** The batch whose requests are not all dispatched. gRPC delivers no other until this is null. */
    private @Nullable IncomingBatch currentBatch;

    private boolean isAwaitingBatch;
    private int pendingCallCount;
    private long reservedBytes;

    /** What the large reads in progress have reserved from the node. */
    private long readBytes;

    /** What the node is charged besides that while the stream is blocked. */
    private long blockedBytes;

    private long lastBatchBytes;
    private long stallMillis;
    private boolean isStallCheckScheduled;
    private boolean isHalfClosed;
    private boolean isClosed;

    ServerExchange(
            ServerCall<ReceivedMessage, ResponseBatch> call,
            ServerCallContext context,
            Consumer<ServerExchange> closeListener) {
        this.call = call;
        this.context = context;
        this.unreadResponses = context.unreadResponses();
        this.window = ReceiveWindows.getWindow(context.connection());
        this.eventLoop = context.connection().eventLoop();
        this.flushScheduler = new FlushScheduler(
                eventLoop, this::flushReplies, () -> FlushScheduler.computeIntervalMillis(pendingCallCount));
        this.closeListener = closeListener;
    }

    void start() {
        window.addStream(resumer);
        Metadata headers = GrpcSettings.newHeaders();
        headers.put(GrpcSettings.MAX_REQUEST_BYTES, Long.toString(context.getMaxRequestBytes()));
        call.sendHeaders(headers);
        call.request(1);
    }

    /** Sheds further requests, and ends the stream once all responses are written. Thread-safe. */
    void drain() {
        isDraining = true;
        scheduleFlush();
    }

    @Override
    public void onMessage(ReceivedMessage message) {
        isAwaitingBatch = true;
        message.deliverBytes(context, this::startBatch);
    }

    private void startBatch(ByteString bytes) {
        isAwaitingBatch = false;
        try {
            currentBatch = new IncomingBatch(bytes);
        } catch (IllegalArgumentException e) {
            closeCall(Status.INVALID_ARGUMENT.withDescription(e.getMessage()));
        }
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
        onComplete();
    }

    @Override
    public void onComplete() {
        isClosed = true;
        setBlockedBytes(0);
        window.removeStream(resumer);
        scheduleFlush();
        closeListener.accept(this);
    }

    private void dispatchRequests() {
        IncomingBatch batch = currentBatch;
        if (batch == null || isClosed) {
            return;
        }
        for (long turnBytes = 0; batch.hasRequest(); batch.removeRequest()) {
            ByteString bytes = batch.getRequestBytes();
            boolean mustYield = turnBytes > 2 * GrpcSettings.TARGET_BATCH_BYTES;
            if (mustYield) {
                scheduleFlush();
            }
            boolean isDispatched = !mustYield && !isFull() && tryDispatchRequest(batch.getCallId(), bytes);
            if (!isDispatched && !tryShedRequest(batch.getCallId())) {
                batch.retainBytes();
                return;
            }
            turnBytes += bytes.size();
        }
        currentBatch = null;
        call.request(1);
    }

    /** Sheds a request that must neither run nor wait. While the client does not read, that would only queue responses in its place. */
    private boolean tryShedRequest(long callId) {
        if (!window.isOverdrawn() || !call.isReady()) {
            return false;
        }
        awaitResponse(
                callId,
                Request.getDefaultInstance(),
                CompletableFuture.completedFuture(
                        context.nodeHandler().reportFailure(Request.getDefaultInstance(), WINDOWS_FULL)),
                SMALL_RESPONSE_BYTES,
                0);
        return true;
    }

    private boolean isFull() {
        return call.isReady()
                ? reservedBytes >= MAX_RESERVED_BYTES
                : reservedBytes
                        >= Math.min(MAX_BLOCKED_RESERVED_BYTES, unreadResponses.getFreeBytes() / BLOCKED_SHARE_DIVISOR);
    }

    /** Returns false if the request must wait for the memory of this stream's earlier reads. */
    private boolean tryDispatchRequest(long callId, ByteString bytes) {
        Request header = Request.getDefaultInstance();
        CompletableFuture<Response> response;
        try {
            Request request = RequestScanner.parseIfSmall(bytes);
            if (request != null) {
                return tryDispatchParsed(callId, request, bytes.size());
            }
            header = RequestScanner.parseHeader(bytes);
            response = isDraining
                    ? CompletableFuture.completedFuture(DRAINING)
                    : context.handleLargeRequest(header, bytes);
        } catch (IOException e) {
            response = CompletableFuture.completedFuture(context.rejectRequest(Request.getDefaultInstance(), e));
        }
        awaitResponse(callId, header, response, bytes.size() + SMALL_RESPONSE_BYTES, 0);
        return true;
    }

    private boolean tryDispatchParsed(long callId, Request request, int requestBytes) {
        int responseBytes = estimateResponseSize(request);

        boolean isLargeRead = responseBytes > SMALL_RESPONSE_BYTES && Requests.getKind(request) == Requests.Kind.READ;
        if (isDraining) {
            awaitResponse(callId, request, CompletableFuture.completedFuture(DRAINING), SMALL_RESPONSE_BYTES, 0);
        } else if (request.hasWatch() && pendingCallCount >= MAX_WATCH_COUNT) {
            awaitResponse(
                    callId,
                    request,
                    CompletableFuture.completedFuture(context.nodeHandler().reportFailure(request, TOO_MANY_WAITING)),
                    SMALL_RESPONSE_BYTES,
                    0);
        } else if (!isLargeRead || unreadResponses.tryAddBytes(responseBytes, readBytes)) {
            awaitResponse(
                    callId,
                    request,
                    context.handleRequest(request),
                    requestBytes + responseBytes,
                    isLargeRead ? responseBytes : 0);
        } else if (readBytes == 0) {
            awaitResponse(
                    callId,
                    request,
                    CompletableFuture.completedFuture(context.shedRead(request)),
                    SMALL_RESPONSE_BYTES,
                    0);
        } else {
            return false;
        }
        return true;
    }

    private void awaitResponse(
            long callId, Request request, CompletableFuture<Response> future, int byteCount, int nodeBytes) {
        reservedBytes += byteCount;
        readBytes += nodeBytes;
        pendingCallCount++;
        int maxBlockSize = getMaxBlockSize(request);
        boolean isRead = Requests.getKind(request) == Requests.Kind.READ;
        future.thenAccept(result -> {
            Response response = limitBlockSize(result, maxBlockSize);
            long uncoveredBytes = Math.max(
                    0, RequestMemory.estimateResponseBytes(response) - Math.max(nodeBytes, SMALL_RESPONSE_BYTES));
            // The response to a mutation must never be replaced with a claim that it was not admitted.
            boolean isSheddable = isRead && uncoveredBytes > Math.max(nodeBytes, RequestMemory.SMALL_RESPONSE_BYTES);
            replies.add(
                    tryAddExcessBytes(uncoveredBytes, isSheddable)
                            ? new Reply(callId, response, byteCount, nodeBytes, uncoveredBytes)
                            : new Reply(callId, UnreadResponses.SHED_RESPONSE, byteCount, nodeBytes, 0));
            scheduleFlush();
        });
    }

    /** Runs on the thread that completes a response. */
    private boolean tryAddExcessBytes(long byteCount, boolean isSheddable) {
        if (byteCount == 0) {
            return true;
        }
        if (!isSheddable) {
            unreadResponses.addBytes(byteCount);
        } else if (!unreadResponses.tryAddBytes(byteCount, excessBytes.get())) {
            return false;
        }
        excessBytes.addAndGet(byteCount);
        return true;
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
        // Thousands of these can wait at once, for a change or for memory, and must not stop the stream. Their
        // responses are charged when they
        // exist.
        if (request.hasWatch() || request.hasInternal() || Requests.isPlan(request)) {
            return SMALL_RESPONSE_BYTES;
        }
        if (request.hasReadBlock() || request.hasReadRows() || request.hasEncodeRows()) {
            return Limits.MAX_BLOCK_METADATA_BYTES + getMaxBlockSize(request);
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
        while (!replies.isEmpty() && (isClosed || call.isReady())) {
            ResponseBatch batch = takeBatch();
            if (!isClosed) {
                stallMillis = 0;
                call.sendMessage(batch);
                setBlockedBytes(call.isReady() ? 0 : lastBatchBytes);
            }
        }
        if (call.isReady()) {
            setBlockedBytes(0);
        }
        dispatchRequests();
        window.measureBytes();
        if (reservedBytes == 0 && currentBatch == null && !isAwaitingBatch && (isHalfClosed || isDraining)) {
            closeCall(isHalfClosed ? Status.OK : Status.UNAVAILABLE.withDescription("the node is shutting down"));
        }
    }

    private void setBlockedBytes(long byteCount) {
        unreadResponses.addBytes(byteCount - blockedBytes);
        blockedBytes = byteCount;
        if (byteCount > 0 && !isStallCheckScheduled) {
            isStallCheckScheduled = true;
            eventLoop.schedule(this::checkStall, STALL_CHECK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Runs at intervals while the stream is blocked. */
    private void checkStall() {
        isStallCheckScheduled = false;
        if (blockedBytes == 0) {
            return;
        }
        boolean discardsReads = stallMillis > 0 && unreadResponses.isAboveHighWatermark();
        boolean isTimedOut = stallMillis >= UnreadResponses.STALL_TIMEOUT_MILLIS;
        stallMillis += STALL_CHECK_MILLIS;
        // A stream that has not been read for so long is also charged for the part of its window that it can still
        // fill.
        long windowBytes = isTimedOut ? Math.max(0, GrpcSettings.FLOW_CONTROL_WINDOW_BYTES - window.getHeldBytes()) : 0;
        long byteCount = lastBatchBytes + (currentBatch == null ? 0 : currentBatch.getSize() + windowBytes);
        for (int count = replies.size(); count > 0; count--) {
            Reply reply = replies.remove();
            byteCount += reply.readBytes() + reply.excessBytes() == 0
                    ? reply.response().getSerializedSize()
                    : 0;
            if (discardsReads && reply.readBytes() > 0) {
                releaseReadBytes(reply);
                reply = new Reply(reply.callId(), UnreadResponses.SHED_RESPONSE, reply.reservedBytes(), 0, 0);
            }
            replies.add(reply);
        }
        setBlockedBytes(byteCount);
        if (isTimedOut) {
            unreadResponses.disconnectIfNeeded(context::closeConnection);
        }
    }

    private void releaseReadBytes(Reply reply) {
        readBytes -= reply.readBytes();
        unreadResponses.addBytes(-reply.readBytes() - reply.excessBytes());
        if (reply.excessBytes() > 0) {
            excessBytes.addAndGet(-reply.excessBytes());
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
            releaseReadBytes(reply);
            pendingCallCount--;
        }
        lastBatchBytes = batchBytes;
        return batch.build();
    }

    void closeCall(Status status) {
        if (!isClosed) {
            isClosed = true;
            call.close(status, new Metadata());
        }
    }
}
