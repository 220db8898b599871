package io.varve.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The storage adapter contract: five asynchronous operations on bytes.
 *
 * <p>Implementations are thread-safe, never block the caller, never retry a write, and complete every future within a
 * bounded time, on any thread. Operations on one key are linearizable, and an applied write is durable. Keys are
 * {@code /}-separated components of {@code [A-Za-z0-9_-]}, and no key is a directory prefix of another. A call whose
 * arguments fail the checks of {@link StoreKeys} throws {@link IllegalArgumentException}.
 */
public interface ObjectStore extends AutoCloseable {
    /** The maximum number of keys in one {@link #delete} call. */
    int MAX_DELETE_KEYS = 1000;

    /** Reads the part of the object inside {@code range}. The result is empty only if the key is absent. */
    CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range);

    /**
     * Creates the object unless the key exists. The future never fails: an unclassified failure is {@link
     * WriteResult.Unknown}. The adapter changes neither the content nor the position of {@code bytes}.
     */
    CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes);

    /** Replaces the object if its version token is {@code token}. Otherwise like {@link #putIfAbsent}. */
    CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes);

    /**
     * Returns one page of the keys at any depth under {@code prefix}, which is empty or ends in {@code /}. A listing
     * has no order and is not a snapshot, but it includes every key that exists throughout.
     */
    CompletableFuture<ListPage> list(String prefix, @Nullable String continuation);

    /** Deletes up to {@link #MAX_DELETE_KEYS} keys. An absent key counts as deleted. */
    CompletableFuture<DeleteResult> delete(List<String> keys);

    @Override
    void close();
}
