package io.varve.server.routing;

import io.varve.protocol.Failures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Bounds the memory of the operations in progress. Thread-safe. */
final class ByteBudget {
    private static final int OPERATION_OVERHEAD_BYTES = 1024;
    private static final int RETRY_DELAY_MILLIS = 50;

    private final String subject;
    private final long maxBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    ByteBudget(String subject, long maxBytes) {
        this.subject = subject;
        this.maxBytes = maxBytes;
    }

    /** Runs {@code operation}, or answers {@code OVERLOADED} without running it. One operation alone always fits. */
    CompletableFuture<Response> runOperation(long byteCount, Supplier<CompletableFuture<Response>> operation) {
        long charge = byteCount + OPERATION_OVERHEAD_BYTES;
        long previousBytes = usedBytes.getAndAdd(charge);
        if (previousBytes > 0 && previousBytes + charge > maxBytes) {
            usedBytes.addAndGet(-charge);
            String message = "The node has " + previousBytes + " bytes of " + subject + "; the limit is " + maxBytes;
            return CompletableFuture.completedFuture(Failures.newResponse(
                    Failures.newFailure(FailureCode.OVERLOADED, message).setRetryDelayMs(RETRY_DELAY_MILLIS)));
        }
        return CompletableFuture.completedFuture(operation)
                .thenCompose(Supplier::get)
                .whenComplete((response, error) -> usedBytes.addAndGet(-charge));
    }

    boolean isIdle() {
        return usedBytes.get() == 0;
    }
}
