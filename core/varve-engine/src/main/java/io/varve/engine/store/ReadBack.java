package io.varve.engine.store;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Reads the keys of a write that is still unanswered. If only the reply is slow, a read confirms the write sooner, for a twelfth of a
 * hedge's price and none of its bytes. If the request is slow, the miss shows that a hedge is needed. Confined to the operation's
 * event loop.
 *
 * <p>The reads come in rounds, and the first one follows a delay after which most writes have taken effect. If that is 36 ms, four in five
 * writes have then been answered or are confirmed by the first round. The others get a hedge at about 46 ms, when the miss is known.
 * The second round waits until that hedge may have taken effect, and the rest follow closely, because the write is now among the
 * slowest. journal/real-size-latency.md has the search for these values.
 */
final class ReadBack {
    static final int MAX_ROUND_COUNT = 4;

    /** The share of the first round's delay that the second one waits for a hedge to take effect. */
    private static final double SECOND_DELAY_SHARE = 0.75;

    /** The shortest interval between rounds is the median latency of a small write divided by this. */
    private static final int ROUNDS_PER_WRITE_LATENCY = 4;

    /** A miss says nothing about an attempt that is younger than the delay divided by this. */
    private static final int MIN_ATTEMPT_AGE_DIVISOR = 3;

    private final StoreOperation<?> operation;
    private final Supplier<CompletableFuture<Boolean>> round;
    private long delayNanos = -1;
    private long lastAttemptNanos;
    private int roundCount;

    /** {@code round} completes {@code operation} if it can, and returns whether any write has taken effect. */
    ReadBack(StoreOperation<?> operation, Supplier<CompletableFuture<Boolean>> round) {
        this.operation = operation;
        this.round = round;
    }

    /** Records the start of an attempt. The first one schedules the rounds. */
    void recordAttempt(long startNanos) {
        lastAttemptNanos = startNanos;
        if (delayNanos < 0) {
            HedgePolicy policy = operation.client.getHedgePolicy();
            delayNanos = policy.getReadBackDelayNanos(operation.requestClass);
            roundCount = delayNanos == 0 ? 0 : policy.getReadBackCount(operation.requestClass);
            if (roundCount > 0) {
                operation.client.getEventLoop().schedule(delayNanos, () -> startRound(0));
            }
        }
    }

    private void startRound(int index) {
        StoreClient client = operation.client;
        if (operation.isDone() || client.isClosed()) {
            handleResult(index, 0, true);
            return;
        }
        long startNanos = client.getEnvironment().nanoTime();
        // A failed read is ignored: the attempts settle the write without it.
        round.get().thenAccept(isVisible -> handleResult(index, startNanos, isVisible));
        if (index + 1 < roundCount) {
            long intervalNanos = Math.max(
                    client.getHedgePolicy().getWriteLatencyNanos() / ROUNDS_PER_WRITE_LATENCY,
                    index == 0 ? (long) (SECOND_DELAY_SHARE * (double) delayNanos) : 0);
            client.getEventLoop().schedule(intervalNanos, () -> startRound(index + 1));
        }
    }

    private void handleResult(int index, long startNanos, boolean isVisible) {
        Priority priority = operation.requestClass.priority();
        if (index == 0) {
            operation.client.getHedgePolicy().recordReadBack(priority, isVisible);
        }
        boolean isOverdue = !isVisible && startNanos - lastAttemptNanos >= delayNanos / MIN_ATTEMPT_AGE_DIVISOR;
        // With several copies under way, one of them usually takes effect soon after an early miss.
        if (isOverdue
                && index + 1 >= priority.copyCount
                && !operation.isDone()
                && !operation.isNextAttemptUploadCopy()) {
            operation.tryStartHedge();
        }
    }
}
