package io.varve.engine.store;

import io.varve.storage.ObjectBody;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The keys of an object that any one of them can hold. Its methods are called on the event loop of the write. */
public interface KeySource {
    /** Returns the keys over which copies, hedges and retries are spread. */
    List<String> getKeys();

    /** Returns further keys, for a write that all others leave unanswered. It is called at most once. */
    default CompletableFuture<List<String>> acquireOverflowKeys() {
        return CompletableFuture.completedFuture(List.of());
    }

    /** Is called before the first attempt on each key, in the order of the keys. */
    default void recordUse() {}

    /** Returns the object for {@code key}, which takes over one reference to the {@code body} of the write. */
    default ObjectBody encodeObject(String key, ObjectBody body) {
        return body;
    }

    /** Is called with the key that holds the object, just before the write succeeds. */
    default void recordConfirmation(String key) {}

    /** Returns whether the process may have no other large write until this one ends, as with a segment of the log. */
    default boolean blocksOtherWrites() {
        return true;
    }
}
