package io.varve.engine.backup;

import static com.google.common.base.Preconditions.checkState;

import io.varve.engine.store.MissingObjectException;
import io.varve.protocol.runtime.Futures;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** A backup pins nothing, so the leader can delete an object of its snapshot. It then continues from a later snapshot. */
final class SnapshotRetry {
    private static final int MAX_ATTEMPT_COUNT = 100;

    private SnapshotRetry() {}

    /** Repeats {@code attempt}, which takes a new snapshot. An object that two snapshots need and lack is lost (R14). */
    static <T> CompletableFuture<T> runAttempts(Supplier<CompletableFuture<T>> attempt) {
        return runAttempt(attempt, new HashSet<>());
    }

    private static <T> CompletableFuture<T> runAttempt(
            Supplier<CompletableFuture<T>> attempt, Set<String> missingKeys) {
        return recoverMissing(attempt.get(), missing -> {
            if (!missingKeys.add(missing.getKey())) {
                throw missing;
            }
            checkState(
                    missingKeys.size() < MAX_ATTEMPT_COUNT,
                    "The cluster deleted an object of each of %s snapshots before it was copied; run the backup again",
                    MAX_ATTEMPT_COUNT);
            return runAttempt(attempt, missingKeys);
        });
    }

    static <T> CompletableFuture<T> recoverMissing(
            CompletableFuture<T> read, Function<MissingObjectException, CompletableFuture<T>> fallback) {
        return read.exceptionallyCompose(error -> Futures.unwrapCause(error) instanceof MissingObjectException missing
                ? fallback.apply(missing)
                : CompletableFuture.failedFuture(error));
    }
}
