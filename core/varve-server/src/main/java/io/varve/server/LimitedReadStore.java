package io.varve.server;

import io.varve.protocol.runtime.ConcurrencyLimiter;
import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.RequestContext;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A read-only view of {@code store} whose concurrent requests {@code limiter} bounds. It never closes the store. */
record LimitedReadStore(ObjectStore store, ConcurrencyLimiter limiter) implements ObjectStore {
    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
        return limiter.submit(() -> store.get(key, range));
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range, RequestContext context) {
        return limiter.submit(() -> store.get(key, range, context));
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        return limiter.submit(() -> store.list(prefix, continuation));
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
        return refuseWrite();
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return refuseWrite();
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        return refuseWrite();
    }

    @Override
    public void close() {}

    private static <T> CompletableFuture<T> refuseWrite() {
        return CompletableFuture.failedFuture(new UnsupportedOperationException("A store reader is read-only"));
    }
}
