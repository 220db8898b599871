package io.varve.engine.log;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The futures that wait for positions of one log. Nearly every position has one, so they are in a ring buffer. Not thread-safe. */
final class PositionWaiters {
    private static final int INITIAL_CAPACITY = 16;

    /** Has the waiter of each position above {@link #removedPosition} at that position modulo its length, a power of two. */
    private @Nullable CompletableFuture<?>[] waiters = new CompletableFuture<?>[INITIAL_CAPACITY];

    private long removedPosition;

    PositionWaiters(long startPosition) {
        removedPosition = startPosition;
    }

    /** Returns the future that all callers share for {@code position}, which must not have been removed. */
    @SuppressWarnings("unchecked") // Only this method adds futures.
    CompletableFuture<Void> getOrAddWaiter(long position) {
        checkArgument(position > removedPosition, "Position %s is not above %s", position, removedPosition);
        while (position - removedPosition > waiters.length) {
            doubleCapacity();
        }
        int index = (int) position & (waiters.length - 1);
        CompletableFuture<?> waiter = waiters[index];
        if (waiter == null) {
            waiter = new CompletableFuture<Void>();
            waiters[index] = waiter;
        }
        return (CompletableFuture<Void>) waiter;
    }

    /** Removes the waiters up to {@code endPosition} in order, and passes each to {@code completer}, which may call this object. */
    void removeWaiters(long endPosition, Consumer<CompletableFuture<?>> completer) {
        while (removedPosition < endPosition) {
            int index = (int) ++removedPosition & (waiters.length - 1);
            CompletableFuture<?> waiter = waiters[index];
            if (waiter != null) {
                waiters[index] = null;
                completer.accept(waiter);
            }
        }
    }

    private void doubleCapacity() {
        @Nullable CompletableFuture<?>[] previous = waiters;
        waiters = new CompletableFuture<?>[2 * previous.length];
        for (long position = removedPosition + 1; position <= removedPosition + previous.length; position++) {
            waiters[(int) position & (waiters.length - 1)] = previous[(int) position & (previous.length - 1)];
        }
    }
}
