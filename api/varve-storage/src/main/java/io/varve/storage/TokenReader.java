package io.varve.storage;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** An adapter that can read an object's version token faster than its bytes, as with HTTP's HEAD. */
public interface TokenReader {
    /**
     * Returns the version token of {@code key}. An empty result can also mean that the bucket is absent, so unlike that of {@link
     * ObjectStore#get}, it proves nothing about the key. Any reply that may be an error page fails the future.
     */
    CompletableFuture<Optional<String>> readToken(String key);
}
