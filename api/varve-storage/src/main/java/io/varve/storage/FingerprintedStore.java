package io.varve.storage;

import java.util.concurrent.CompletableFuture;

/** An adapter that can tell its store from a copy of all its objects. */
public interface FingerprintedStore {
    /**
     * Returns metadata that the store assigned, and that a tool cannot set when it copies objects or files. It is constant while the
     * object {@code key}, which must exist, is not written. It is empty if the store has none.
     */
    CompletableFuture<String> readFingerprint(String key);

    static CompletableFuture<String> readFingerprint(ObjectStore store, String key) {
        return store instanceof FingerprintedStore source
                ? source.readFingerprint(key)
                : CompletableFuture.completedFuture("");
    }
}
