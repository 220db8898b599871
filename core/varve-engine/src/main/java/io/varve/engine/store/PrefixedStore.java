package io.varve.engine.store;

import io.varve.storage.ByteRange;
import io.varve.storage.CancellableStore;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectBody;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectSummary;
import io.varve.storage.RequestContext;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The keys of {@code store} under {@code prefix}, as a store of their own. Closing it leaves {@code store} open. */
public record PrefixedStore(ObjectStore store, String prefix) implements CancellableStore {
    @Override
    public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range, RequestContext context) {
        return store.get(prefix + key, range, context);
    }

    @Override
    public CompletableFuture<Optional<ObjectSummary>> head(String key) {
        return store.head(prefix + key);
    }

    @Override
    public CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body, RequestContext context) {
        return store.putIfAbsent(prefix + key, body, context);
    }

    @Override
    public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        return store.compareAndSwap(prefix + key, token, bytes);
    }

    @Override
    public CompletableFuture<ListPage> list(String keyPrefix, @Nullable String continuation) {
        return store.list(prefix + keyPrefix, continuation)
                .thenApply(page -> new ListPage(
                        page.entries().stream()
                                .map(entry ->
                                        new ListPage.Entry(removePrefix(entry.key()), entry.size(), entry.token()))
                                .toList(),
                        page.continuation()));
    }

    @Override
    public CompletableFuture<DeleteResult> delete(List<String> keys) {
        return store.delete(keys.stream().map(key -> prefix + key).toList())
                .thenApply(result -> new DeleteResult(
                        result.failures().entrySet().stream()
                                .collect(Collectors.toMap(
                                        failure -> removePrefix(failure.getKey()), Map.Entry::getValue)),
                        result.reason(),
                        result.httpStatus()));
    }

    @Override
    public int getServerCount() {
        return store.getServerCount();
    }

    @Override
    public int getServerIndex(String key) {
        return store.getServerIndex(prefix + key);
    }

    @Override
    public void close() {}

    private String removePrefix(String key) {
        return key.substring(prefix.length());
    }
}
