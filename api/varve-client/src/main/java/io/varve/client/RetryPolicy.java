package io.varve.client;

import io.varve.protocol.runtime.Environment;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides which failures are retried and how soon. All calls of a client share a token bucket that successes refill.
 * An empty bucket slows re-sends and never stops them, because a re-send is what settles an uncertain attempt.
 */
final class RetryPolicy {
    private static final int RETRY_COST = 10;
    private static final int MAX_TOKENS = 1000 * RETRY_COST;
    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_UNBUDGETED_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(4);

    private final Environment environment;
    private final AtomicInteger tokens = new AtomicInteger(MAX_TOKENS);

    RetryPolicy(Environment environment) {
        this.environment = environment;
    }

    /** Returns whether {@code code} describes the state of the cluster and not the request. */
    static boolean isTransient(FailureCode code) {
        return switch (code) {
            case LEADERSHIP_LOST,
                    CONNECTION_LOST,
                    TIMEOUT,
                    NOT_LEADER,
                    OVERLOADED,
                    UNREACHABLE,
                    STORE_UNAVAILABLE,
                    UPLOAD_REQUIRED -> true;
            default -> false;
        };
    }

    void recordSuccess() {
        if (tokens.get() < MAX_TOKENS) {
            tokens.incrementAndGet();
        }
    }

    boolean tryAcquireRetry() {
        return tokens.getAndUpdate(count -> count >= RETRY_COST ? count - RETRY_COST : count) >= RETRY_COST;
    }

    /** Returns the backoff that follows {@code backoffNanos}, which is zero before the first failure. */
    long increaseBackoff(long backoffNanos) {
        if (backoffNanos == 0) {
            return MIN_BACKOFF_NANOS;
        }
        return tryAcquireRetry()
                ? Math.min(backoffNanos * 3 / 2, MAX_BACKOFF_NANOS)
                : Math.min(backoffNanos * 2, MAX_UNBUDGETED_BACKOFF_NANOS);
    }

    /** Returns a random delay of at least half of {@code backoffNanos} and at least the delay that the node asked for. */
    long computeDelay(long backoffNanos, Failure failure) {
        long minimumNanos = Math.max(backoffNanos / 2, TimeUnit.MILLISECONDS.toNanos(failure.getRetryDelayMs()));
        return minimumNanos + environment.getRandom().nextLong(minimumNanos);
    }
}
