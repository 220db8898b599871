package io.varve.bench.verify;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.varve.storage.ByteRange;
import io.varve.storage.ForwardingObjectStore;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Caches the successful reads and listings of a store, including absent keys. It is correct only while no process writes to that
 * store. A store reader searches for the end of the log before each page of a history, and each of those listings asks every
 * simulator.
 */
public final class CachingStore extends ForwardingObjectStore {
    private static final long MAX_CACHE_BYTES = 64 << 20;

    /** An estimate for a key and its objects on the heap. */
    private static final int ENTRY_BYTES = 256;

    private record Read(String key, ByteRange range) {}

    private record Listing(String prefix, @Nullable String continuation) {}

    private final Cache<Read, Optional<StoredObject>> objects = CacheBuilder.newBuilder()
            .maximumWeight(MAX_CACHE_BYTES)
            .weigher((Read read, Optional<StoredObject> object) -> ENTRY_BYTES
                    + object.map(stored -> stored.bytes().remaining()).orElse(0))
            .build();
    private final Cache<Listing, ListPage> pages = CacheBuilder.newBuilder()
            .maximumWeight(MAX_CACHE_BYTES)
            .weigher((Listing listing, ListPage page) ->
                    ENTRY_BYTES * (1 + page.entries().size()))
            .build();

    public CachingStore(ObjectStore store) {
        super(store);
    }

    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
        // Each caller may move the position of its buffer.
        return readThrough(objects, new Read(key, range), () -> super.get(key, range))
                .thenApply(object -> object.map(
                        stored -> new StoredObject(stored.bytes().duplicate(), stored.token(), stored.objectSize())));
    }

    @Override
    public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        return readThrough(pages, new Listing(prefix, continuation), () -> super.list(prefix, continuation));
    }

    /** Requests in flight are not shared, so that a hedged request is sent. */
    private static <K, V> CompletableFuture<V> readThrough(
            Cache<K, V> cache, K key, Supplier<CompletableFuture<V>> request) {
        V cached = cache.getIfPresent(key);
        return cached != null
                ? CompletableFuture.completedFuture(cached)
                : request.get().thenApply(result -> {
                    cache.put(key, result);
                    return result;
                });
    }
}
