package io.varve.storage;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A store that implements the reads and creations with a {@link RequestContext}, and derives the other overloads from those. */
public interface CancellableStore extends ObjectStore {
    @Override
    CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range, RequestContext context);

    @Override
    CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body, RequestContext context);

    @Override
    default CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
        return get(key, range, new RequestContext());
    }

    @Override
    default CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
        return putIfAbsent(key, ObjectBody.of(bytes));
    }

    @Override
    default CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body) {
        return putIfAbsent(key, body, new RequestContext());
    }
}
