package io.varve.client;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.varve.protocol.v1.GetErasure;
import io.varve.protocol.v1.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The removal from the object store of the versions that were expired or dropped before {@link Database#getErasure}.
 * Later expiries do not extend it. Thread-safe.
 */
public final class Erasure {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final Database database;
    private final long logPosition;

    private Erasure(Database database, long logPosition) {
        this.database = database;
        this.logPosition = logPosition;
    }

    static Call<Erasure> startRead(Database database) {
        return database.startRead(
                newRequest(),
                response -> new Erasure(database, response.getErasure().getLogPosition()));
    }

    /** Asks the cluster whether the store is free of the blocks, metadata and messages of those versions. */
    public boolean isComplete() {
        return startCheck().awaitResult();
    }

    public CompletableFuture<Boolean> isCompleteAsync() {
        return startCheck().toFuture();
    }

    /**
     * Polls {@link #isComplete}, and returns false if {@code timeout} passes first.
     *
     * @throws UnavailableException if the cluster is unavailable at the end of {@code timeout}
     */
    public boolean awaitCompletion(Duration timeout) throws InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (Duration remaining = timeout;
                remaining.compareTo(Duration.ZERO) > 0;
                remaining = timeout.minus(stopwatch.elapsed())) {
            try {
                if (isComplete()) {
                    return true;
                }
            } catch (UnavailableException e) {
                // The erasure continues after an outage, and the last check reports one that persists.
            }
            Thread.sleep(Comparators.min(remaining, POLL_INTERVAL).toMillis());
        }
        return isComplete();
    }

    private Call<Boolean> startCheck() {
        return database.startRead(
                newRequest(),
                response -> !response.getErasure().hasPendingPosition()
                        || response.getErasure().getPendingPosition() > logPosition);
    }

    private static Request.Builder newRequest() {
        return Request.newBuilder().setGetErasure(GetErasure.getDefaultInstance());
    }
}
