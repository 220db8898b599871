package io.varve.engine.store;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the running attempts of one kind on one server, and starts the others in order. Retries hold at most half of the permits, so
 * keys that always time out cannot block the others. Thread-safe.
 */
final class AttemptQueue {
    private final int permitCount;
    private final BooleanSupplier isBlocked;

    // Guarded by this. The keys start the waiting attempts, and the values order them.
    private final Map<Runnable, Long> firstAttempts = new LinkedHashMap<>();
    private final Map<Runnable, Long> retries = new LinkedHashMap<>();
    private long nextSequence;
    private int runningCount;
    private int runningRetryCount;

    /** No attempt starts while {@code isBlocked}. Call {@link #startAttempts} when that ends. */
    AttemptQueue(int permitCount, BooleanSupplier isBlocked) {
        this.permitCount = permitCount;
        this.isBlocked = isBlocked;
    }

    /** Returns true with a permit. Otherwise it runs {@code start}, which must only submit a task, when it has one. */
    synchronized boolean acquireOrEnqueue(boolean isRetry, Runnable start) {
        if (findNextAttempts() == null && hasFreePermit(isRetry)) {
            countPermit(isRetry, 1);
            return true;
        }
        (isRetry ? retries : firstAttempts).put(start, nextSequence++);
        return false;
    }

    /** Returns false if the attempt already has its permit. */
    synchronized boolean dropAttempt(Runnable start) {
        return firstAttempts.remove(start) != null || retries.remove(start) != null;
    }

    synchronized void releasePermit(boolean isRetry) {
        countPermit(isRetry, -1);
        startAttempts();
    }

    synchronized void startAttempts() {
        for (Map<Runnable, Long> next = findNextAttempts(); next != null; next = findNextAttempts()) {
            Runnable start = next.keySet().iterator().next();
            next.remove(start);
            countPermit(next == retries, 1);
            start.run();
        }
    }

    /** Returns the map whose first entry is the oldest attempt that can start. */
    private @Nullable Map<Runnable, Long> findNextAttempts() {
        long firstSequence = getStartableSequence(firstAttempts, /* isRetry= */ false);
        long retrySequence = getStartableSequence(retries, /* isRetry= */ true);
        return firstSequence == retrySequence ? null : firstSequence < retrySequence ? firstAttempts : retries;
    }

    private long getStartableSequence(Map<Runnable, Long> attempts, boolean isRetry) {
        return attempts.isEmpty() || !hasFreePermit(isRetry)
                ? Long.MAX_VALUE
                : attempts.values().iterator().next();
    }

    private boolean hasFreePermit(boolean isRetry) {
        return runningCount < permitCount
                && (!isRetry || runningRetryCount < permitCount / 2)
                && !isBlocked.getAsBoolean();
    }

    private void countPermit(boolean isRetry, int change) {
        runningCount += change;
        runningRetryCount += isRetry ? change : 0;
    }
}
