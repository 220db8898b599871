package io.varve.storage.s3;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpRequest;
import io.varve.storage.StorageException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One request, its reply and its timeout. The timeout methods run on the request's event loop. */
final class HttpExchange {
    private static final long TIMEOUT_NANOS_PER_BYTE = TimeUnit.SECONDS.toNanos(1) >> 20;

    private final URI url;
    private final Supplier<FullHttpRequest> requestFactory;
    private final EventLoop eventLoop;
    private final @Nullable ConnectionLease lease;
    private final CompletableFuture<S3Reply> reply = new CompletableFuture<>();
    private final long startNanos = System.nanoTime();
    private long timeoutNanos;

    HttpExchange(
            URI url, Supplier<FullHttpRequest> requestFactory, EventLoop eventLoop, @Nullable ConnectionLease lease) {
        this.lease = lease;
        this.url = url;
        this.requestFactory = requestFactory;
        this.eventLoop = eventLoop;
    }

    FullHttpRequest createRequest() {
        FullHttpRequest request = requestFactory.get();
        extendTimeout(request.content().readableBytes());
        return request;
    }

    @Nullable
    ConnectionLease getLease() {
        return lease;
    }

    CompletableFuture<S3Reply> getReply() {
        return reply;
    }

    void startTimeout(Duration timeout) {
        timeoutNanos = timeout.toNanos();
        checkTimeout();
    }

    /** Allows one more second for each MiB transferred. */
    void extendTimeout(int byteCount) {
        timeoutNanos += byteCount * TIMEOUT_NANOS_PER_BYTE;
    }

    private void checkTimeout() {
        long remainingNanos = timeoutNanos - (System.nanoTime() - startNanos);
        if (remainingNanos <= 0) {
            failRequest("timed out after " + TimeUnit.NANOSECONDS.toMillis(timeoutNanos) + " ms", null);
            return;
        }
        Future<?> timer = eventLoop.schedule(this::checkTimeout, remainingNanos, TimeUnit.NANOSECONDS);
        reply.whenComplete((result, failure) -> timer.cancel(false));
    }

    void failRequest(String message, @Nullable Throwable cause) {
        reply.completeExceptionally(
                new StorageException(url + ": " + message + (cause == null ? "" : ": " + cause.getMessage()), cause));
    }
}
