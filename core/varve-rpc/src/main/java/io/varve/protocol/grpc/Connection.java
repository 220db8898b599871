package io.varve.protocol.grpc;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.varve.protocol.Failures;
import io.varve.protocol.LoadShedder;
import io.varve.protocol.ProtocolVersion;
import io.varve.protocol.Requests;
import io.varve.protocol.Transport;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.PeerGrpc;
import io.varve.protocol.v1.RequestBatch;
import io.varve.protocol.v1.ResponseBatch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One Exchange stream to one address, reopened on demand. Senders append to a queue, and the socket's own event loop
 * writes whatever has accumulated as one batch. All other state is confined to that event loop.
 *
 * <p>A request stays in the queue until the node has accepted the stream and stated its protocol version. So a failure can tell
 * unsent requests from sent ones, and a node of an earlier version executes none.
 */
final class Connection {
    private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int CONNECT_TIMEOUT_MILLIS = 2000;
    /** Bounds the handshake, which keepalive pings do not cover. */
    private static final long MAX_CONNECT_SWEEPS = TimeUnit.SECONDS.toNanos(10) / SWEEP_INTERVAL_NANOS;

    /** A light client uses each connection about every ten seconds. Shorter intervals would add a ping to most commits. */
    private static final long CLIENT_KEEPALIVE_SECONDS = 30;

    private static final int MAX_LOW_LOAD_CALL_COUNT = 16;
    private static final int MAX_LOW_LOAD_BYTES = 128 << 10;
    private static final long MAX_QUEUED_BYTES = 256 << 20;
    private static final int CALL_OVERHEAD_BYTES = 256;

    private final String address;
    private final ChannelSecurity security;
    private final MethodDescriptor<RequestBatch, ResponseBatch> method;
    private final EventLoop eventLoop;
    private final long idleTimeoutSeconds;
    private final Consumer<Connection> idleListener;
    private final Queue<PendingCall> unsentCalls = new ConcurrentLinkedQueue<>();
    private final AtomicLong unsentBytes = new AtomicLong();
    private final LoadShedder shedder = new LoadShedder();
    private final FlushScheduler flushScheduler;
    /** No pending call expires before this time, so most sweeps visit no call. */
    private final AtomicLong earliestDeadlineNanos = new AtomicLong(System.nanoTime());

    private volatile boolean isClosed;
    /** The number of unanswered calls after the last write. */
    private volatile int sentCallCount;

    private final Map<Long, PendingCall> sentCalls = new LinkedHashMap<>();
    private @Nullable ExchangeStream stream;
    private @Nullable Future<?> sweepTimer;
    private long sweepNanos;
    private boolean isReconnectDelayed;
    private boolean wasUsed = true;
    private long nextCallId;

    Connection(
            String address,
            ChannelSecurity security,
            MethodDescriptor<RequestBatch, ResponseBatch> method,
            EventLoop eventLoop,
            int minFlushIntervalMillis,
            long idleTimeoutSeconds,
            Consumer<Connection> idleListener) {
        this.idleTimeoutSeconds = idleTimeoutSeconds;
        this.address = address;
        this.security = security;
        this.method = method;
        this.eventLoop = eventLoop;
        this.idleListener = idleListener;

        flushScheduler = new FlushScheduler(
                eventLoop,
                this::flushCalls,
                () -> Math.max(minFlushIntervalMillis, FlushScheduler.computeIntervalMillis(sentCalls.size())));
        eventLoop.execute(this::closeIfIdle);
    }

    /** Takes responsibility for completing {@code call}, unless the connection is closed. Thread-safe. */
    boolean tryEnqueue(PendingCall call) {
        if (isClosed) {
            return false;
        }
        long queuedBytes = unsentBytes.get();
        if (queuedBytes >= MAX_QUEUED_BYTES) {
            call.fail(
                    FailureCode.OVERLOADED,
                    "Send queue for " + address + " holds " + queuedBytes + " bytes; the limit is " + MAX_QUEUED_BYTES);
            return true;
        }
        // A read is too small to cause this queue's delay.
        if (shedder.shouldShed(queuedBytes, ThreadLocalRandom::current)
                && isOldestCallLate()
                && Requests.getKind(call.request) == Requests.Kind.MUTATION
                && Requests.isSheddable(call.request)) {
            call.complete(Failures.newOverloadResponse("The send queue for " + address + " is overloaded"));
            return true;
        }
        call.queuedBytes = unsentBytes.addAndGet(getQueuedSize(call));
        unsentCalls.add(call);
        recordDeadline(call);
        if (isClosed) {
            failUnsentCalls("the connection is closed");
        } else if (!flushScheduler.requestFlush()) {
            failUnsentCalls("the transport is closed");
        }
        return true;
    }

    /** The shedder scales the last delay by the queue's size. After a small request, that predicts a long delay for any block. */
    private boolean isOldestCallLate() {
        PendingCall oldest = unsentCalls.peek();
        return oldest != null && System.nanoTime() - oldest.startNanos > LoadShedder.TARGET_NANOS;
    }

    /** Returns whether a new request would wait behind few others. Thread-safe. */
    boolean hasLowLoad() {
        // Before the first write, a second connection would only wait for the same handshake.
        return sentCallCount == 0
                || (sentCallCount <= MAX_LOW_LOAD_CALL_COUNT && unsentBytes.get() <= MAX_LOW_LOAD_BYTES);
    }

    /** Thread-safe. */
    void close() {
        isClosed = true;
        runOnEventLoop(() -> closeStream("the connection is closed"));
    }

    private void flushCalls() {

        if (isClosed || (unsentCalls.isEmpty() && sentCalls.isEmpty())) {
            return;
        }
        // An earlier flush may have sent a call before its sender recorded the deadline.
        scheduleSweep();
        if (unsentCalls.isEmpty()) {
            return;
        }
        wasUsed = true;
        if (stream == null && !isReconnectDelayed) {
            openStream();
        }
        while (stream != null && stream.wasAccepted && stream.call.isReady() && !unsentCalls.isEmpty()) {
            stream.call.sendMessage(takeBatch(stream));
        }
    }

    private OutgoingBatch takeBatch(ExchangeStream target) {
        OutgoingBatch batch = new OutgoingBatch(nextCallId);
        long nowNanos = System.nanoTime();
        long batchBytes = 0;
        PendingCall call;
        while (batchBytes < GrpcSettings.TARGET_BATCH_BYTES && (call = unsentCalls.poll()) != null) {
            shedder.recordDelay(call.startNanos, call.queuedBytes, nowNanos);
            if (call.isObsolete) {
                call.complete(Transport.CANCELLED);
            } else if (!target.refuseIfTooLarge(call)) {
                sentCalls.put(nextCallId++, call);
                batch.addCall(call, nowNanos);
            }
            batchBytes += getQueuedSize(call);
        }
        sentCallCount = sentCalls.size();
        unsentBytes.addAndGet(-batchBytes);
        return batch;
    }

    /** Uses a new channel each time, because a failed channel would wait a second or more before it reconnects. */
    private void openStream() {
        ManagedChannel channel;
        try {
            HostAndPort target = HostAndPort.fromString(address);
            channel = security.newChannelBuilder(target)
                    .eventLoopGroup(eventLoop)
                    .channelType(GrpcSettings.CHANNEL_TYPE)
                    .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                    .directExecutor()
                    .disableRetry()
                    .disableServiceConfigLookUp()
                    .flowControlWindow(GrpcSettings.FLOW_CONTROL_WINDOW_BYTES)
                    .maxInboundMessageSize(GrpcSettings.MAX_MESSAGE_BYTES)
                    .keepAliveTime(
                            isPeer() ? GrpcSettings.KEEPALIVE_SECONDS : CLIENT_KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                    .keepAliveTimeout(GrpcSettings.KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                    .build();
        } catch (IllegalArgumentException | IllegalStateException e) {
            failUnsentCalls("the address is not HOST:PORT");
            return;
        }
        ExchangeStream newStream = new ExchangeStream(channel);
        stream = newStream;
        newStream.call.start(newStream, security.newHeaders());
        newStream.call.request(Integer.MAX_VALUE);
    }

    private void closeStream(String reason) {
        ExchangeStream closedStream = stream;
        stream = null;
        if (closedStream != null) {
            closedStream.channel.shutdownNow();
        }
        // Only a refused reconnection shows that a node has exited, and its takeover waits for that.
        isReconnectDelayed = closedStream == null || !closedStream.wasAccepted;
        List<PendingCall> lostCalls = List.copyOf(sentCalls.values());
        sentCalls.clear();
        failUnsentCalls(reason);
        lostCalls.forEach(
                call -> call.fail(FailureCode.CONNECTION_LOST, "Lost the connection to " + address + ": " + reason));
    }

    private boolean isPeer() {
        return method.equals(PeerGrpc.getExchangeMethod());
    }

    /** Fails the waiting calls for a cause that a retry at this address would not remove. */
    private void refuseCalls(FailureCode clientCode, String reason) {
        // The client of a forwarded request is not at fault, and should try another node.
        FailureCode code = isPeer() ? FailureCode.UNREACHABLE : clientCode;
        List.copyOf(unsentCalls).forEach(call -> call.fail(code, address + " " + reason));
    }

    /** Thread-safe. */
    private void failUnsentCalls(String reason) {
        // Callbacks may enqueue again, so they run after the queue is drained.
        List<PendingCall> calls = new ArrayList<>();
        for (PendingCall call = unsentCalls.poll(); call != null; call = unsentCalls.poll()) {
            unsentBytes.addAndGet(-getQueuedSize(call));
            calls.add(call);
        }
        calls.forEach(call -> call.fail(FailureCode.UNREACHABLE, "Cannot reach " + address + ": " + reason));
    }

    /** An open stream needs no sweep before a deadline. Regular ones would wake a quiet client more often than its calls. */
    private void scheduleSweep() {
        long nowNanos = System.nanoTime();
        long delayNanos = Math.max(
                SWEEP_INTERVAL_NANOS,
                stream != null && stream.wasAccepted ? earliestDeadlineNanos.get() - nowNanos : 0);
        if (sweepTimer != null) {
            if (sweepNanos - nowNanos <= delayNanos) {
                return;
            }
            sweepTimer.cancel(false);
        }
        sweepNanos = nowNanos + delayNanos;
        sweepTimer = eventLoop.schedule(this::sweepCalls, delayNanos, TimeUnit.NANOSECONDS);
    }

    /** Expires calls in bulk, which is cheaper than a timer for each, and paces reconnection. */
    private void sweepCalls() {
        sweepTimer = null;
        isReconnectDelayed = false;
        long nowNanos = System.nanoTime();
        if (nowNanos - earliestDeadlineNanos.get() >= 0) {
            expireCalls(nowNanos);
        }
        if (stream != null && !stream.wasAccepted && ++stream.connectSweepCount > MAX_CONNECT_SWEEPS) {
            closeStream("the handshake timed out");
        }
        flushCalls();
    }

    private void expireCalls(long nowNanos) {
        earliestDeadlineNanos.set(nowNanos + TimeUnit.SECONDS.toNanos(idleTimeoutSeconds));
        for (PendingCall call : removeExpiredCalls(unsentCalls, nowNanos)) {
            unsentBytes.addAndGet(-getQueuedSize(call));
            call.fail(
                    FailureCode.UNREACHABLE,
                    "Cannot reach " + address + ": the connection was not ready before the timeout");
        }
        for (PendingCall call : removeExpiredCalls(sentCalls.values(), nowNanos)) {
            call.fail(FailureCode.TIMEOUT, "No response from " + address + " before the timeout");
        }
    }

    private List<PendingCall> removeExpiredCalls(Collection<PendingCall> calls, long nowNanos) {
        List<PendingCall> expiredCalls = new ArrayList<>();
        calls.removeIf(call -> call.isExpired(nowNanos) && expiredCalls.add(call));
        calls.forEach(this::recordDeadline);
        return expiredCalls;
    }

    /** Thread-safe. */
    private void recordDeadline(PendingCall call) {
        long earliestNanos = earliestDeadlineNanos.get();
        while (call.deadlineNanos - earliestNanos < 0
                && !earliestDeadlineNanos.compareAndSet(earliestNanos, call.deadlineNanos)) {
            earliestNanos = earliestDeadlineNanos.get();
        }
    }

    private void closeIfIdle() {
        if (isClosed) {
            return;
        }
        if (wasUsed || !sentCalls.isEmpty() || !unsentCalls.isEmpty()) {
            wasUsed = false;
            eventLoop.schedule(this::closeIfIdle, idleTimeoutSeconds, TimeUnit.SECONDS);
        } else {
            idleListener.accept(this);
            close();
        }
    }

    private void runOnEventLoop(Runnable task) {
        try {
            eventLoop.execute(task);
        } catch (RejectedExecutionException e) {
            failUnsentCalls("the transport is closed");
        }
    }

    private static int getQueuedSize(PendingCall call) {
        return call.requestSize + CALL_OVERHEAD_BYTES;
    }

    private final class ExchangeStream extends ClientCall.Listener<ResponseBatch> {
        final ManagedChannel channel;
        final ClientCall<OutgoingBatch, ResponseBatch> call;
        boolean wasReady;
        boolean wasAccepted;
        int connectSweepCount;
        long maxRequestBytes = Long.MAX_VALUE;

        ExchangeStream(ManagedChannel channel) {
            this.channel = channel;
            call = channel.newCall(
                    method.toBuilder(OutgoingBatch.MARSHALLER, method.getResponseMarshaller())
                            .build(),
                    CallOptions.DEFAULT);
        }

        @Override
        public void onHeaders(Metadata headers) {
            runOnEventLoop(() -> {
                if (stream == this) {
                    acceptHeaders(headers);
                }
            });
        }

        private void acceptHeaders(Metadata headers) {
            int version = GrpcSettings.parseProtocolVersion(headers);
            if (version < ProtocolVersion.CURRENT) {
                String reason = "has protocol version " + version + ", and this client needs version "
                        + ProtocolVersion.CURRENT + "; upgrade the nodes first";
                refuseCalls(FailureCode.UNSUPPORTED_PROTOCOL, reason);
                closeStream("it " + reason);
                return;
            }
            String limit = headers.get(GrpcSettings.MAX_REQUEST_BYTES);
            maxRequestBytes = limit == null ? Long.MAX_VALUE : Long.parseLong(limit);
            wasAccepted = true;
            flushCalls();
        }

        /** Completes {@code pendingCall} and returns true if this stream's node never executes it. */
        boolean refuseIfTooLarge(PendingCall pendingCall) {
            boolean isTooLarge = pendingCall.requestSize > maxRequestBytes;
            if (isTooLarge) {
                pendingCall.complete(Failures.newOversizeResponse(pendingCall.requestSize, maxRequestBytes));
            }
            return isTooLarge;
        }

        @Override
        public void onReady() {
            runOnEventLoop(() -> {
                wasReady = true;
                flushCalls();
            });
        }

        @Override
        public void onMessage(ResponseBatch batch) {
            if (!eventLoop.inEventLoop()) {
                runOnEventLoop(() -> onMessage(batch));
                return;
            }
            call.request(1);
            for (int index = 0; index < batch.getResponsesCount(); index++) {
                PendingCall answeredCall = sentCalls.remove(batch.getCallIds(index));
                if (answeredCall != null) {
                    answeredCall.complete(batch.getResponses(index));
                }
            }
        }

        private String describeStatus(Status status) {
            Throwable cause = status.getCause();
            String detail = cause == null
                    ? status.getDescription()
                    : Throwables.getRootCause(cause).getMessage();
            String reason = detail == null ? "gRPC status " + status.getCode() : detail;
            if (cause instanceof SSLException) {
                return GrpcTransport.TLS_FAILURE_PREFIX + reason;
            }
            boolean wasDropped = !wasReady && cause == null && status.getCode() == Status.Code.UNAVAILABLE;
            return wasDropped
                            && !security.usesTls(HostAndPort.fromString(address).getHost())
                    ? reason + "; the node may require TLS"
                    : reason;
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            String reason = describeStatus(status);
            runOnEventLoop(() -> {
                if (stream == this) {
                    if (!wasAccepted) {
                        switch (status.getCode()) {
                            case UNAUTHENTICATED, PERMISSION_DENIED ->
                                refuseCalls(FailureCode.UNAUTHENTICATED, GrpcTransport.DENIAL_PREFIX + reason);
                            case FAILED_PRECONDITION ->
                                refuseCalls(FailureCode.UNSUPPORTED_PROTOCOL, GrpcTransport.DENIAL_PREFIX + reason);
                            default -> {}
                        }
                    }
                    closeStream(reason);
                }
            });
        }
    }
}
