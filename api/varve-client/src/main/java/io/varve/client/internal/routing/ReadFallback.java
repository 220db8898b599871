package io.varve.client.internal.routing;

import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** The handler that answers reads while no node does, unless it was found to read another store. Thread-safe. */
final class ReadFallback {
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final RequestHandler handler;
    private final AtomicLong nextCheckNanos = new AtomicLong();
    private volatile boolean hasOtherStore;

    ReadFallback(RequestHandler handler) {
        this.handler = handler;
    }

    boolean isUsable() {
        return !hasOtherStore;
    }

    CompletableFuture<Response> sendRead(Request request) {
        return handler.handle(request);
    }

    /** Starts a check if one is due. {@code recordWriter} returns a node's status after a write of its record. */
    void checkStore(long nowNanos, Supplier<CompletableFuture<Response>> recordWriter) {
        long dueNanos = nextCheckNanos.get();
        if (nowNanos >= dueNanos && nextCheckNanos.compareAndSet(dueNanos, nowNanos + RETRY_INTERVAL_NANOS)) {
            recordWriter.get().thenAccept(status -> {
                if (status.getCluster().getRecordSequence() > 0) {
                    StoreVerifier.verifyStore(handler, status.getCluster()).thenAccept(this::recordResult);
                }
            });
        }
    }

    private void recordResult(Response result) {
        if (!result.hasFailure()) {
            hasOtherStore = false;
            nextCheckNanos.set(Long.MAX_VALUE);
        } else if (Failures.hasCode(result, FailureCode.WRONG_CLUSTER)) {
            hasOtherStore = true;
        }
    }
}
