package io.varve.storage;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Unlike its superclass, it passes the optional operations on too, so that the requests through it stay cancellable and copy no body. */
public abstract class StoreDecorator extends ForwardingObjectStore implements CancellableStore {
    private final ObjectStore delegate;

    protected StoreDecorator(ObjectStore delegate) {
        super(delegate);
        this.delegate = delegate;
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range, RequestContext context) {
        return delegate.get(key, range, context);
    }

    @Override
    public final CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
        return CancellableStore.super.get(key, range);
    }

    @Override
    public CompletableFuture<Optional<ObjectSummary>> head(String key) {
        return delegate.head(key);
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body, RequestContext context) {
        return delegate.putIfAbsent(key, body, context);
    }

    @Override
    public final CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
        return CancellableStore.super.putIfAbsent(key, bytes);
    }
}
