package io.varve.engine.backup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.engine.index.IndexCache;
import io.varve.engine.store.Priority;
import io.varve.engine.store.ShardConcurrency;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.ConcurrencyLimiter;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ListPage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A source and a destination store, whose clients share one event loop. */
record Transfer(
        StoreClient source,
        StoreClient destination,
        IndexCache cache,
        BackupProgress progress,
        RequiredKeys requiredKeys,
        ConcurrencyLimiter largeCopyLimiter) {
    static final long INDEX_CACHE_BYTES = 64 << 20;
    /** Bounds the memory of the copies in progress. */
    private static final int PARALLEL_LARGE_COPY_COUNT = 2 * ShardConcurrency.computeShardCount();

    private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(1);

    /** Runs {@code action} on the event loop of {@code source}, and then closes both clients. */
    static <T> CompletableFuture<T> runTransfer(
            StoreClient source,
            StoreClient destination,
            BackupProgress progress,
            Function<Transfer, CompletableFuture<T>> action) {
        Transfer transfer = new Transfer(
                source,
                destination.newChild(source.getEventLoop()),
                new IndexCache(INDEX_CACHE_BYTES, source.getEnvironment()),
                progress,
                new RequiredKeys(),
                new ConcurrencyLimiter(PARALLEL_LARGE_COPY_COUNT, source.getEventLoop()));
        return completedFuture(transfer)
                .thenComposeAsync(action, source.getEventLoop())
                .whenComplete((result, error) -> {
                    source.close();
                    destination.close();
                });
    }

    /** Runs {@code action} for each shard, with a transfer on an event loop of its own. */
    CompletableFuture<Void> forEachShard(
            int shardCount, BiFunction<Transfer, Integer, CompletableFuture<Void>> action) {
        return Futures.runConcurrently(
                IntStream.range(0, shardCount).boxed().toList(),
                ShardConcurrency.computeShardCount(),
                shard -> {
                    EventLoop eventLoop = source.getEnvironment().newEventLoop();
                    return completedFuture(new Transfer(
                                    source.newChild(eventLoop),
                                    destination.newChild(eventLoop),
                                    cache,
                                    progress,
                                    requiredKeys,
                                    largeCopyLimiter))
                            .thenComposeAsync(child -> action.apply(child, shard), eventLoop);
                },
                source.getEventLoop());
    }

    /** Runs {@code copy} on this transfer's event loop. One that may hold an object of several MiB waits until few such others run. */
    <T> CompletableFuture<T> runCopy(boolean mayBeLarge, Supplier<CompletableFuture<T>> copy) {
        if (!mayBeLarge) {
            return copy.get();
        }
        return largeCopyLimiter
                .submit(() -> completedFuture(copy).thenComposeAsync(Supplier::get, source.getEventLoop()))
                .whenCompleteAsync((result, error) -> {}, source.getEventLoop());
    }

    /** Returns the version token of the new object. */
    CompletableFuture<String> writeObject(String key, ObjectContent content) {
        return tryWriteObject(key, null, content).thenApply(token -> {
            checkState(token.isPresent(), "The destination already has an object '%s' with other content", key);
            requiredKeys.addKey(key);
            progress.recordCopy(content.computeSize());
            return token.get();
        });
    }

    void recordReuse(String key) {
        requiredKeys.addKey(key);
        progress.recordReuse();
    }

    /** Creates {@code key}, or replaces its version {@code token}. The result is empty if that condition fails. */
    CompletableFuture<Optional<String>> tryWriteObject(String key, @Nullable String token, ObjectContent content) {
        return tryWriteBytes(
                key,
                token,
                destination.getFormat().encodeObject(key, content.type(), List.of(content.body()), content.footer()));
    }

    CompletableFuture<Optional<String>> tryWriteBytes(String key, @Nullable String token, ByteBuffer bytes) {
        CompletableFuture<Optional<String>> write = token == null
                ? destination.createObject(key, bytes, Priority.BACKGROUND)
                : destination.swapObject(key, token, bytes, Priority.BACKGROUND);
        destination.limitWriteDuration(write, key, WRITE_TIMEOUT);
        return write;
    }

    /** Returns the objects under {@code prefix}, by key. */
    CompletableFuture<Map<String, ListPage.Entry>> listDestination(String prefix) {
        Map<String, ListPage.Entry> entries = new HashMap<>();
        return destination
                .listPages(prefix, page -> {
                    page.entries().forEach(entry -> entries.put(entry.key(), entry));
                    return completedFuture(null);
                })
                .thenApply(ignored -> entries);
    }

    CompletableFuture<Void> deleteObjects(List<String> keys) {
        return destination.deleteObjects(keys);
    }

    CompletableFuture<Void> requireEmptyDestination() {
        return destination.listPages("", page -> {
            for (ListPage.Entry entry : page.entries()) {
                checkState(
                        entry.key().equals("partitioned") || entry.key().startsWith("probe/"),
                        "The destination store must be empty, but has the object '%s'",
                        entry.key());
            }
            return completedFuture(null);
        });
    }
}
