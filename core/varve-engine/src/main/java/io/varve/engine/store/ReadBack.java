package io.varve.engine.store;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Reads the key of a write that is still unanswered. If only the reply is slow, a read confirms the write sooner, for a
 * fraction of a hedge's price and none of its bytes. If the request is slow, the miss shows that a hedge is needed.
 * See journal/write-policy.md. Confined to the operation's event loop.
 */
final class ReadBack {

    /** The first interval between reads is the median latency of a small write divided by this. Later ones are longer. */
    private static final int READS_PER_WRITE_LATENCY = 4;

    private final StoreOperation<?> operation;
    private final Supplier<CompletableFuture<Boolean>> read;
    private long delayNanos = -1;
    private long lastAttemptNanos;
    private int maxReadCount;

    /** {@code read} completes {@code operation} if it can, and returns whether any write has taken effect. */
    ReadBack(StoreOperation<?> operation, Supplier<CompletableFuture<Boolean>> read) {
        this.operation = operation;
        this.read = read;
    }

    /** Records the start of an attempt. The first one schedules the reads. */
    void recordAttempt(long startNanos) {
        lastAttemptNanos = startNanos;
        if (delayNanos < 0) {
            delayNanos = operation.client.getHedgePolicy().getReadBackDelayNanos(operation.requestClass);
            maxReadCount =
                    delayNanos == 0 ? 0 : operation.client.getHedgePolicy().getReadBackCount(operation.requestClass);
            if (maxReadCount > 0) {
                operation.client.getEventLoop().schedule(delayNanos, () -> startRead(0));
            }
        }
    }

    private void startRead(int index) {
        StoreClient client = operation.client;
        if (operation.isDone() || client.isClosed()) {
            handleResult(index, 0, true);
            return;
        }
        long startNanos = client.getEnvironment().nanoTime();
        // A failed read is ignored: the attempts settle the write without it.
        read.get().thenAccept(isVisible -> handleResult(index, startNanos, isVisible));
        if (index + 1 < maxReadCount) {
            long intervalNanos = (index + 1) * client.getHedgePolicy().getWriteLatencyNanos() / READS_PER_WRITE_LATENCY;
            client.getEventLoop().schedule(intervalNanos, () -> startRead(index + 1));
        }
    }

    private void handleResult(int index, long startNanos, boolean isVisible) {
        Priority priority = operation.requestClass.priority();
        if (index == 0) {
            operation.client.getHedgePolicy().recordReadBack(priority, isVisible);
        }
        boolean isOverdue = !isVisible && startNanos - lastAttemptNanos >= delayNanos;
        // With several copies under way, one of them usually takes effect soon after an early miss.
        if (isOverdue && index + 1 >= priority.copyCount && !operation.isDone()) {
            operation.tryStartHedge();
        }
    }
}
