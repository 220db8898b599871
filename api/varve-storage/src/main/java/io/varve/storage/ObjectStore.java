package io.varve.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The storage adapter contract: five asynchronous operations on bytes, and optional ones that only save time or memory.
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

    /** Like {@link #get(String, ByteRange)}. An adapter overrides it to report its progress, and to fail early if it is cancelled. */
    default CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range, RequestContext context) {
        return get(key, range);
    }

    /**
     * Describes the object. An adapter overrides it if its store reports a CRC-32C faster than bytes, as with HTTP's HEAD. Unlike
     * that of {@link #get}, an empty result need not prove that the key is absent.
     */
    default CompletableFuture<Optional<ObjectSummary>> head(String key) {
        return get(key, new ByteRange.Suffix(1))
                .thenApply(stored -> stored.map(
                        object -> new ObjectSummary(object.token(), object.objectSize(), OptionalInt.empty())));
    }

    /**
     * Creates the object unless the key exists. The future never fails: an unclassified failure is {@link
     * WriteResult.Unknown}. The adapter changes neither the content nor the position of {@code bytes}.
     */
    CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes);

    /**
     * Like {@link #putIfAbsent(String, ByteBuffer)}. An adapter overrides it to send the parts of {@code body} without joining them.
     * The caller holds a reference to {@code body} until the future completes. An adapter that may read it later must hold its own.
     */
    default CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body) {
        return putIfAbsent(key, body.toByteBuffer());
    }

    /** Like {@link #putIfAbsent(String, ObjectBody)}. An adapter overrides it to report its progress, and to stop if it is cancelled. */
    default CompletableFuture<WriteResult> putIfAbsent(String key, ObjectBody body, RequestContext context) {
        return putIfAbsent(key, body);
    }

    /** Replaces the object if its version token is {@code token}. Otherwise like {@link #putIfAbsent(String, ByteBuffer)}. */
    CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes);

    /**
     * Returns one page of the keys at any depth under {@code prefix}, which is empty or ends in {@code /}. A listing
     * has no order and is not a snapshot, but it includes every key that exists throughout.
     */
    CompletableFuture<ListPage> list(String prefix, @Nullable String continuation);

    /** Deletes up to {@link #MAX_DELETE_KEYS} keys. An absent key counts as deleted. */
    CompletableFuture<DeleteResult> delete(List<String> keys);

    /** Returns the number of servers among which the adapter divides the keys. The engine limits its requests to each. */
    default int getServerCount() {
        return 1;
    }

    /** Returns the server of {@code key}, from 0 to below {@link #getServerCount}. */
    default int getServerIndex(String key) {
        return 0;
    }

    @Override
    void close();
}
