package io.varve.storage;

import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** An adapter that can tell its store from a copy of all its objects. */
public interface FingerprintedStore {
    /** The object whose fingerprint identifies a cluster's store. It is written once. */
    String FINGERPRINT_KEY = "locations/fingerprint";

    /**
     * Returns metadata that the store assigned, and that a tool cannot set when it copies objects or files. It is constant while the
     * object {@code key}, which must exist, is not written. It is empty if the store has none.
     */
    CompletableFuture<String> readFingerprint(String key);

    /** Returns when the object {@code key}, which must exist, was last written or copied into this store, if that is known. */
    default CompletableFuture<Optional<Instant>> readWriteTime(String key) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    static CompletableFuture<Optional<Instant>> readWriteTime(ObjectStore store, String key) {
        return store instanceof FingerprintedStore source
                ? source.readWriteTime(key)
                : CompletableFuture.completedFuture(Optional.empty());
    }

    /** Returns what the server's clock reads during a read of {@code key}, which must exist, rounded down. It is empty without a server. */
    default CompletableFuture<Optional<Instant>> readServerTime(String key) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    static CompletableFuture<Optional<Instant>> readServerTime(ObjectStore store, String key) {
        return store instanceof FingerprintedStore source
                ? source.readServerTime(key)
                : CompletableFuture.completedFuture(Optional.empty());
    }

    static CompletableFuture<String> readFingerprint(ObjectStore store, String key) {
        return store instanceof FingerprintedStore source
                ? source.readFingerprint(key)
                : CompletableFuture.completedFuture("");
    }
}
