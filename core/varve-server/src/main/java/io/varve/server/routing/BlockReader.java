package io.varve.server.routing;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.varve.engine.block.BlockStore;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.engine.flow.RecentBlocks;
import io.varve.engine.flow.RequestMemory;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.MissingObjectException;
import io.varve.protocol.EpochPositions;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.BlockContent;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.StoredRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Replaces block locations with block bytes, through a cache that all clients of the process share. Thread-safe. */
public final class BlockReader {
    private static final int MAX_LOCATE_COUNT = 4;
    private static final int ENTRY_OVERHEAD_BYTES = 320;

    private record CacheKey(int shard, List<BlockLocation> locations) {}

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
                .weigher((CacheKey key, CompletableFuture<ByteString> data) -> key.locations().stream()
                        .mapToInt(location ->
                                (int) RequestMemory.estimateArrayBytes(location.getSize()) + ENTRY_OVERHEAD_BYTES)
                        .sum())
                .build();
    }

    /**
     * If {@code read} answers with a location, returns that block. If the object is gone, {@code storeRead} locates the
     * block again: a deposed leader would repeat the outdated location.
     */
    public CompletableFuture<Response> resolveRead(
            int shard,
            Request request,
            CompletableFuture<Response> read,
            Supplier<CompletableFuture<Response>> storeRead) {
        return resolveRead(shard, request, read, storeRead, 1);
    }

    private CompletableFuture<Response> resolveRead(
            int shard,
            Request request,
            CompletableFuture<Response> read,
            Supplier<CompletableFuture<Response>> storeRead,
            int locateCount) {
        return read.thenCompose(response -> {
            if (!response.hasLocatedBlock()) {
                return CompletableFuture.completedFuture(response);
            }
            LocatedBlock block = response.getLocatedBlock();
            List<StoredRange> ranges = request.getReadBlock().getRangesList();
            List<BlockLocation> locations;
            try {
                locations = ranges.isEmpty() ? List.of(block.getLocation()) : locateRanges(block.getLocation(), ranges);
            } catch (IllegalArgumentException e) {
                return ErrorResponses.rejectRequest(e);
            }
            MemoryPool.Reservation reservation = memoryPool.newReservation(Stage.REQUESTS, Requests.getOwner(request));
            if (!RequestMemory.isReserved(request)
                    && !reservation.tryResize(RequestMemory.estimateArrayBytes(getSpanBytes(locations)))) {
                return CompletableFuture.completedFuture(MemoryPool.EXHAUSTED_RESPONSE);
            }
            return readBlock(request.getDatabase(), block, new CacheKey(shard, locations))
                    .whenComplete((content, error) -> reservation.release())
                    .thenApply(content -> EpochPositions.copyPosition(response, content))
                    .exceptionallyCompose(error -> Futures.unwrapCause(error) instanceof MissingObjectException
                                    && locateCount < MAX_LOCATE_COUNT
                            ? resolveRead(shard, request, storeRead.get(), storeRead, locateCount + 1)
                            : describeError(error, !ranges.isEmpty()));
        });
    }

    /** Answers another node's {@code request} with the block if it is in memory, which saves that node a store request. */
    Response attachRecentBlock(Request request, Response response) {
        if (!response.hasLocatedBlock() || request.getReadBlock().getRangesCount() > 0) {
            return response;
        }
        return findRecentBlock(request.getDatabase(), response.getLocatedBlock(), /* isForPeer= */ true)
                .map(data ->
                        EpochPositions.copyPosition(response, newContentResponse(response.getLocatedBlock(), data)))
                .orElse(response);
    }

    private static List<BlockLocation> locateRanges(BlockLocation block, List<StoredRange> ranges) {
        List<BlockLocation> parts = new ArrayList<>();
        int end = 0;
        for (StoredRange range : ranges) {
            checkArgument(
                    range.getOffset() >= end
                            && range.getSize() > 0
                            && range.getSize() <= block.getSize() - range.getOffset(),
                    "ranges[%s] is empty, starts before the previous one ends, or exceeds the block's %s bytes",
                    parts.size(),
                    block.getSize());
            parts.add(block.toBuilder()
                    .setOffset(block.getOffset() + range.getOffset())
                    .setSize(range.getSize())
                    .setChecksum(range.getChecksum())
                    .build());
            end = range.getOffset() + range.getSize();
        }
        return parts;
    }

    private static long getSpanBytes(List<BlockLocation> locations) {
        BlockLocation last = locations.get(locations.size() - 1);
        return last.getOffset() + last.getSize() - locations.get(0).getOffset();
    }

    /** The checksum of a range comes from the client, so a mismatch does not prove that the object is corrupt. */
    private static CompletableFuture<Response> describeError(Throwable error, boolean hasRanges) {
        Throwable cause = Futures.unwrapCause(error);
        return hasRanges && cause instanceof CorruptObjectException && !(cause instanceof MissingObjectException)
                ? ErrorResponses.rejectRequest(
                        new IllegalArgumentException("One of ranges does not match its checksum"))
                : CompletableFuture.completedFuture(ErrorResponses.describeStoreError(error));
    }

    private CompletableFuture<Response> readBlock(String database, LocatedBlock block, CacheKey key) {
        BlockLocation location = block.getLocation();
        boolean isWholeBlock = key.locations().get(0).equals(location);
        Optional<ByteString> recentData =
                isWholeBlock ? findRecentBlock(database, block, /* isForPeer= */ false) : Optional.empty();
        CompletableFuture<ByteString> read = recentData
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> cache.get(
                        key,
                        ignored -> isWholeBlock
                                ? blockStore.readBlock(key.shard(), location)
                                : blockStore.readParts(key.shard(), key.locations())));
        return read.whenComplete((data, error) -> {
                    if (error != null) {
                        cache.asMap().remove(key, read);
                    }
                })
                .thenApply(data -> newContentResponse(block, data));
    }

    private Optional<ByteString> findRecentBlock(String database, LocatedBlock block, boolean isForPeer) {
        BlockLocation location = block.getLocation();
        RecentBlocks.Key key = new RecentBlocks.Key(
                database, block.getBlock().getContentHash(), location.getSize(), location.getChecksum());
        return memoryPool.getRecentBlocks().findBlock(key, isForPeer);
    }

    private static Response newContentResponse(LocatedBlock block, ByteString data) {
        return Response.newBuilder()
                .setBlockContent(
                        BlockContent.newBuilder().setBlock(block.getBlock()).setData(data))
                .build();
    }
}
