package io.varve.engine.identity;

import io.varve.engine.format.LogExtent;
import io.varve.engine.log.ShardLog;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.StreamRecord;
import io.varve.protocol.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Compares a copy of a store with its stopped original, so that an adoption of the wrong copy discards no commit. */
final class CopyCheck {
    private CopyCheck() {}

    /**
     * Returns whether {@code copy} records as much of each current stream of {@code original} as that store does. A node that
     * starts after the copy opens a new stream, and one that commits raises the durable slot of its own (S14). Only reads.
     */
    static CompletableFuture<Boolean> isCurrentCopy(StoreClient copy, StoreClient original, int shardCount) {
        return Futures.collectResults(IntStream.range(0, shardCount)
                        .mapToObj(shard -> new ShardLog(original, shard).readRoot())
                        .toList())
                .thenCompose(roots -> Futures.collectResults(roots.stream()
                        .flatMap(root -> root.extents().stream())
                        .map(LogExtent::getStreamId)
                        .distinct()
                        .map(streamId -> hasStream(copy, original, streamId))
                        .toList()))
                .thenApply(results -> !results.contains(false));
    }

    private static CompletableFuture<Boolean> hasStream(StoreClient copy, StoreClient original, long streamId) {
        return StreamRecord.readRecord(original, streamId)
                .thenCompose(expected -> StreamRecord.readRecord(copy, streamId)
                        .thenApply(copied -> copied.durableSlot() >= expected.durableSlot()))
                .exceptionallyCompose(error -> Futures.unwrapCause(error) instanceof MissingObjectException
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(error));
    }
}
