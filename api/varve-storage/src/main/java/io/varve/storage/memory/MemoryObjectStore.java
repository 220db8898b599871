package io.varve.storage.memory;

import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoreKeys;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A store on the heap. Every future is complete on return, so tests that use it are deterministic. */
public final class MemoryObjectStore implements ObjectStore {
    private static final int PAGE_SIZE = 1000;

    private final NavigableMap<String, StoredObject> objects = new TreeMap<>();

    @Override
    public synchronized CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
        StoreKeys.checkKey(key);
        return CompletableFuture.completedFuture(Optional.ofNullable(objects.get(key))
                .map(object -> {
                    int start = (int) range.getStart(object.objectSize());
                    int end = (int) range.getEnd(object.objectSize());
                    return new StoredObject(
                            object.bytes().slice(start, end - start), object.token(), object.objectSize());
                }));
    }

    @Override
    public synchronized CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
        return writeIf(!objects.containsKey(key), key, bytes);
    }

    @Override
    public synchronized CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
        StoredObject current = objects.get(key);
        return writeIf(current != null && current.token().equals(token), key, bytes);
    }

    private CompletableFuture<WriteResult> writeIf(boolean condition, String key, ByteBuffer bytes) {
        StoreKeys.checkKey(key);
        if (!condition) {
            return CompletableFuture.completedFuture(new WriteResult.ConditionFailed());
        }
        ByteBuffer copy =
                ByteBuffer.allocate(bytes.remaining()).put(bytes.duplicate()).flip();
        // Like an S3 ETag, the token is an MD5 hash of the content, so repeating a body revives an old token (R2).
        String token = UUID.nameUUIDFromBytes(copy.array()).toString();
        objects.put(key, new StoredObject(copy, token, copy.remaining()));
        return CompletableFuture.completedFuture(new WriteResult.Applied(token));
    }

    @Override
    public synchronized CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
        StoreKeys.checkPrefix(prefix);
        List<ListPage.Entry> entries =
                objects.tailMap(continuation == null ? prefix : continuation, false).entrySet().stream()
                        .takeWhile(entry -> entry.getKey().startsWith(prefix))
                        .limit(PAGE_SIZE)
                        .map(entry -> new ListPage.Entry(
                                entry.getKey(),
                                entry.getValue().objectSize(),
                                entry.getValue().token()))
                        .toList();
        return CompletableFuture.completedFuture(new ListPage(
                entries,
                entries.size() == PAGE_SIZE ? entries.get(PAGE_SIZE - 1).key() : null));
    }

    @Override
    public synchronized CompletableFuture<DeleteResult> delete(List<String> keys) {
        StoreKeys.checkDeleteKeys(keys);
        keys.forEach(objects::remove);
        return CompletableFuture.completedFuture(new DeleteResult(Map.of()));
    }

    @Override
    public void close() {}
}
