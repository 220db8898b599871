package io.varve.server.routing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.varve.engine.block.BlockStore;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.engine.store.MissingObjectException;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.BlockContent;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Replaces block locations with block bytes, through a cache that all clients of the process share. Thread-safe. */
public final class BlockReader {
    private static final int MAX_LOCATE_COUNT = 3;
    private static final int ENTRY_OVERHEAD_BYTES = 320;

    private record CacheKey(int shard, BlockLocation location) {}

    private final BlockStore blockStore;

    /** Not an AsyncCache, which prints a stack trace for every failed read. */
    private final Cache<CacheKey, CompletableFuture<ByteString>> cache;

    private final MemoryPool memoryPool;

    public BlockReader(BlockStore blockStore, long cacheBytes, MemoryPool memoryPool) {
        this.blockStore = blockStore;
        this.memoryPool = memoryPool;
        cache = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(cacheBytes)
                .weigher((CacheKey key, CompletableFuture<ByteString> data) ->
                        key.location().getSize() + ENTRY_OVERHEAD_BYTES)
                .build();
    }

    /**
     * If {@code read} answers with a location, returns that block. If the object is gone, {@code storeRead} locates the
     * block again: a deposed leader would repeat the outdated location.
     */
    public CompletableFuture<Response> resolveRead(
            int shard,
            String database,
            CompletableFuture<Response> read,
            Supplier<CompletableFuture<Response>> storeRead) {
        return resolveRead(shard, database, read, storeRead, 1);
    }

    private CompletableFuture<Response> resolveRead(
            int shard,
            String database,
            CompletableFuture<Response> read,
            Supplier<CompletableFuture<Response>> storeRead,
            int locateCount) {
        return read.thenCompose(response -> {
            if (!response.hasLocatedBlock()) {
                return CompletableFuture.completedFuture(response);
            }
            LocatedBlock block = response.getLocatedBlock();
            MemoryPool.Reservation reservation = memoryPool.newReservation(Stage.REQUESTS, database);
            if (!reservation.tryResize(block.getLocation().getSize())) {
                return CompletableFuture.completedFuture(MemoryPool.EXHAUSTED_RESPONSE);
            }
            return readBlock(shard, block)
                    .whenComplete((content, error) -> reservation.release())
                    .exceptionallyCompose(error -> Futures.unwrapCause(error) instanceof MissingObjectException
                                    && locateCount < MAX_LOCATE_COUNT
                            ? resolveRead(shard, database, storeRead.get(), storeRead, locateCount + 1)
                            : CompletableFuture.completedFuture(ErrorResponses.describeStoreError(error)));
        });
    }

    private CompletableFuture<Response> readBlock(int shard, LocatedBlock block) {
        CacheKey key = new CacheKey(shard, block.getLocation());
        CompletableFuture<ByteString> read = cache.get(key, ignored -> blockStore.readBlock(shard, key.location()));
        return read.whenComplete((data, error) -> {
                    if (error != null) {
                        cache.asMap().remove(key, read);
                    }
                })
                .thenApply(data -> Response.newBuilder()
                        .setBlockContent(BlockContent.newBuilder()
                                .setBlock(block.getBlock())
                                .setData(data))
                        .build());
    }
}
