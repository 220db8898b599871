package io.varve.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Passes every call to another store. A subclass overrides the operations that it observes or changes. The optional operations keep
 * their defaults, which call the required ones, so that they cannot bypass a subclass.
 */
public abstract class ForwardingObjectStore implements ObjectStore {
    private final ObjectStore delegate;

    protected ForwardingObjectStore(ObjectStore delegate) {
        this.delegate = delegate;
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
        return delegate.get(key, range);
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
        return delegate.putIfAbsent(key, bytes);
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return delegate.compareAndSwap(key, token, bytes);
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        return delegate.list(prefix, continuation);
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        return delegate.delete(keys);
    }

    @Override
    public int getServerCount() {
        return delegate.getServerCount();
    }

    @Override
    public int getServerIndex(String key) {
        return delegate.getServerIndex(key);
    }

    @Override
    public void close() {
        delegate.close();
    }
}
