package io.varve.storage;

import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A memory store whose methods a test overrides to introduce one defect. */
class ForwardingObjectStore implements ObjectStore {
    final ObjectStore memory = new MemoryObjectStore();

    synchronized CompletableFuture<WriteResult> overwriteObject(String key, ByteBuffer bytes) {
        return findToken(key)
                .map(token -> memory.compareAndSwap(key, token, bytes))
                .orElseGet(() -> memory.putIfAbsent(key, bytes));
    }

    Optional<String> findToken(String key) {
        return memory.get(key, ByteRange.all()).join().map(StoredObject::token);
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
        return memory.get(key, range);
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
        return memory.putIfAbsent(key, bytes);
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return memory.compareAndSwap(key, token, bytes);
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, String continuation) {
        return memory.list(prefix, continuation);
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        return memory.delete(keys);
    }

    @Override
    public void close() {}

    @Override
    public String toString() {
        return getClass().getSimpleName();
    }
}
