package io.varve.server.routing;

import io.varve.protocol.Failures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Bounds the memory of the operations in progress. Thread-safe. */
final class ByteBudget {
    private static final int OPERATION_OVERHEAD_BYTES = 1024;
    private static final int RETRY_DELAY_MILLIS = 50;

    private final String subject;
    private final long maxBytes;
    private final @Nullable ByteBudget parent;
    private final AtomicLong usedBytes = new AtomicLong();

    ByteBudget(String subject, long maxBytes) {
        this(subject, maxBytes, null);
    }

    private ByteBudget(String subject, long maxBytes, @Nullable ByteBudget parent) {
        this.subject = subject;
        this.maxBytes = maxBytes;
        this.parent = parent;
    }

    /** Returns a budget that may use three quarters of this one, so that bulk transfers leave room for other requests. */
    ByteBudget newBulkShare(String shareSubject) {
        return new ByteBudget(shareSubject, maxBytes / 4 * 3, this);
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
                .thenCompose(admitted -> parent == null ? admitted.get() : parent.runOperation(byteCount, admitted))
                .whenComplete((response, error) -> usedBytes.addAndGet(-charge));
    }

    boolean isIdle() {
        return usedBytes.get() == 0;
    }
}
