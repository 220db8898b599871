package io.varve.engine.store;

import io.varve.storage.StorageException;
import io.varve.storage.WriteResult;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Holds the cause of a write that keeps failing. Such a write is retried without limit, so its future never reports one. Thread-safe. */
public final class WriteFailures {
    private static final long MIN_REFUSED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    /** Other errors usually end by themselves, and requests that have simply waited then succeed without being re-sent. */
    private static final long MIN_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(8);

    private record Failure(StoreOperation<?> write, StorageException error) {}

    private volatile @Nullable Failure latest;

    /** Records a failed attempt of {@code write}, which started {@code ageNanos} ago. */
    void recordFailure(StoreOperation<?> write, StorageException error, long ageNanos) {
        if (ageNanos >= (error.getFailureReason() == WriteResult.Reason.REFUSED ? MIN_REFUSED_NANOS : MIN_OUTAGE_NANOS)
                && !write.isDone()) {
            latest = new Failure(write, error);
        }
    }

    /** Returns the last error of a write that has been failing for some time and is still being retried. */
    public @Nullable StorageException findCause() {
        Failure failure = latest;
        return failure == null || failure.write().isDone() ? null : failure.error();
    }
}
