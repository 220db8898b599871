package io.varve.storage;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Lets the caller of one request cancel it and observe its progress. Cancellation is only a signal: the request's future still completes
 * when the adapter has stopped, and a cancelled write may be applied. Thread-safe.
 */
public final class RequestContext {
    private final CompletableFuture<Void> cancellation = new CompletableFuture<>();
    private final AtomicLong transferredBytes = new AtomicLong();

    public void cancel() {
        cancellation.complete(null);
    }

    public boolean isCancelled() {
        return cancellation.isDone();
    }

    /** Runs {@code listener}, which must not block, on the thread that cancels, or at once if the request is already cancelled. */
    public void addCancellationListener(Runnable listener) {
        cancellation.thenRun(listener);
    }

    /** An adapter calls this when it passes {@code byteCount} more bytes of the object to the network, or receives them. */
    public void recordTransfer(long byteCount) {
        transferredBytes.addAndGet(byteCount);
    }

    public long getTransferredBytes() {
        return transferredBytes.get();
    }
}
