package io.varve.engine.store;

import io.varve.protocol.runtime.Cancellable;
import java.util.concurrent.TimeUnit;

/**
 * Moves an unanswered write on to a further key while the store answers other writes promptly. Then its keys are slow,
 * and not the store or the link, so an outage causes no extra attempt. Confined to the operation's event loop.
 */
final class KeyRotation {

    /** On a faster store, scheduling noise would use up the keys. */
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    /**
     * On a saturated link, small writes overtake a large one, so they must add up to its size. After this many intervals any write
     * suffices, if all callers may be waiting for this one.
     */
    private static final int LARGE_INTERVAL_COUNT = 8;

    private final StoreOperation<?> operation;
    private final Runnable rotation;
    private Cancellable timer = () -> {};
    private long keyStartNanos;

    /** {@code rotation} starts an attempt on a further key, if there is one. */
    KeyRotation(StoreOperation<?> operation, Runnable rotation) {
        this.operation = operation;
        this.rotation = rotation;
    }

    /** Records the first attempt on a key. It gets two intervals, and only the second counts, because earlier writes end in the first. */
    void recordNewKey() {
        keyStartNanos = operation.client.getEnvironment().nanoTime();
        schedule(() -> {
            long initialBytes = operation.client.getHedgePolicy().getPromptWriteBytes();
            schedule(() -> checkProgress(initialBytes, 2));
        });
    }

    void cancel() {
        timer.cancel();
    }

    private void checkProgress(long initialBytes, int intervalCount) {
        boolean acceptsAnyWrite = !operation.requestClass.isLarge()
                || (operation.blocksOtherWrites() && intervalCount >= LARGE_INTERVAL_COUNT);
        long promptBytes = operation.client.getHedgePolicy().getPromptWriteBytes() - initialBytes;
        // When the whole store slows down, so does what counts as prompt.
        boolean isOverdue = operation.client.getEnvironment().nanoTime() - keyStartNanos >= getIntervalNanos();
        if (isOverdue
                && promptBytes >= (acceptsAnyWrite ? 1 : operation.requestClass.byteCount())
                && operation.hasUnansweredAttempt()
                && !operation.isDone()) {
            rotation.run();
        } else {
            schedule(() -> checkProgress(initialBytes, intervalCount + 1));
        }
    }

    private long getIntervalNanos() {
        return Math.max(
                MIN_INTERVAL_NANOS, operation.client.getHedgePolicy().getPromptLatencyNanos(operation.requestClass));
    }

    private void schedule(Runnable task) {
        timer.cancel();
        if (!operation.isDone() && !operation.client.isClosed()) {
            timer = operation.client.getEventLoop().schedule(getIntervalNanos(), task);
        }
    }
}
