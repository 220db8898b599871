package io.varve.testkit;

import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import io.varve.storage.memory.MemoryObjectStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A memory store whose methods a test overrides. */
public class InterceptedStore implements ObjectStore {
    public final MemoryObjectStore memory = new MemoryObjectStore();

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
    public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        return memory.list(prefix, continuation);
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        return memory.delete(keys);
    }

    @Override
    public void close() {}
}
