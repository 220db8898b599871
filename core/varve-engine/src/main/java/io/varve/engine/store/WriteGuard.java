package io.varve.engine.store;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Decides whether a delayed write is still wanted. Its writer may have a successor by now, which has erased that content (R16). */
public interface WriteGuard {
    /** An attempt needs no check within this time of the write's start, or of the start of its last check. */
    Duration MAX_UNCHECKED_DURATION = Duration.ofSeconds(5);

    /** A result of false ends the write. After a failure, its next attempt checks again. */
    CompletableFuture<Boolean> allowsWrite();
}
