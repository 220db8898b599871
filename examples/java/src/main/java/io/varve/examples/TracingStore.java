package io.varve.examples;

import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStoreProvider;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import io.varve.storage.filesystem.FilesystemObjectStore;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A custom adapter for {@code traced:///directory}. It logs each operation and delegates it to the filesystem. */
public record TracingStore(ObjectStore delegate) implements ObjectStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(TracingStore.class);

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
        LOGGER.debug("get {} {}", key, range);
        return delegate.get(key, range);
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
        return traceWrite(key, delegate.putIfAbsent(key, bytes));
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return traceWrite(key, delegate.compareAndSwap(key, token, bytes));
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        LOGGER.debug("list {}", prefix);
        return delegate.list(prefix, continuation);
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        LOGGER.debug("delete {}", keys);
        return delegate.delete(keys);
    }

    @Override
    public void close() {
        delegate.close();
    }

    private static CompletableFuture<WriteResult> traceWrite(String key, CompletableFuture<WriteResult> write) {
        // An adapter never retries a write and never fails its future, because the write may still be applied.
        return write.exceptionally(error -> new WriteResult.Unknown(WriteResult.Reason.OTHER, error.toString()))
                .whenComplete((result, error) -> LOGGER.debug("write {}: {}", key, result));
    }

    /** Named in {@code META-INF/services/io.varve.storage.ObjectStoreProvider}. */
    public static final class Provider implements ObjectStoreProvider {
        @Override
        public String getScheme() {
            return "traced";
        }

        @Override
        public ObjectStore open(URI uri) {
            return new TracingStore(new FilesystemObjectStore(Path.of(uri.getPath())));
        }
    }
}
