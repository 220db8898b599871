package io.varve.storage.s3;

import io.netty.channel.EventLoop;
import io.varve.storage.RequestContext;
import io.varve.storage.StorageException;
import io.varve.storage.internal.ProgressTimeout;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One request, its reply and its timeout. The timeout methods run on the request's event loop. */
final class HttpExchange {
    private final URI url;
    private final Supplier<SignedRequest> requestFactory;
    private final EventLoop eventLoop;
    private final @Nullable ConnectionLease lease;
    private final RequestContext context;
    private final ProgressTimeout timeout;
    private final CompletableFuture<S3Reply> reply = new CompletableFuture<>();

    HttpExchange(
            URI url,
            Supplier<SignedRequest> requestFactory,
            EventLoop eventLoop,
            @Nullable ConnectionLease lease,
            RequestContext context,
            Duration timeout) {
        this.lease = lease;
        this.url = url;
        this.requestFactory = requestFactory;
        this.eventLoop = eventLoop;
        this.context = context;
        this.timeout = new ProgressTimeout(timeout, System::nanoTime);
    }

    SignedRequest createRequest() {
        return requestFactory.get();
    }

    @Nullable
    ConnectionLease getLease() {
        return lease;
    }

    CompletableFuture<S3Reply> getReply() {
        return reply;
    }

    /** Makes the request fail when it times out or is cancelled. */
    void startMonitoring() {
        checkTimeout();
        context.addCancellationListener(() -> {
            try {
                eventLoop.execute(() -> failRequest("the request was cancelled", null));
            } catch (RejectedExecutionException e) {
                failRequest("the store is closed", e);
            }
        });
    }

    void recordProgress(int byteCount) {
        timeout.recordProgress();
        context.recordTransfer(byteCount);
    }

    private void checkTimeout() {
        long remainingNanos = timeout.getRemainingNanos();
        if (remainingNanos <= 0) {
            failRequest(timeout.describeExpiry(), null);
            return;
        }
        Future<?> timer = eventLoop.schedule(this::checkTimeout, remainingNanos, TimeUnit.NANOSECONDS);
        reply.whenComplete((result, failure) -> timer.cancel(false));
    }

    void failRequest(String message, @Nullable Throwable cause) {
        StringBuilder description = new StringBuilder(url + ": " + message);
        // The TLS engine names the reason for a refused certificate only in a cause.
        for (Throwable next = cause; next != null; next = next.getCause()) {
            String detail = next.getMessage();
            if (detail != null && description.indexOf(detail) < 0) {
                description.append(": ").append(detail);
            }
        }
        reply.completeExceptionally(new StorageException(description.toString(), cause));
    }
}
