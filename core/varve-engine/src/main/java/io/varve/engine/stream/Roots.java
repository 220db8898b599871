package io.varve.engine.stream;

import io.varve.engine.store.StoreClient;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What the shards' roots say about streams. */
public interface Roots {
    /** Reads the log position up to which the root of {@code shard} needs no stream. */
    CompletableFuture<Long> readCheckpoint(StoreClient store, int shard);

    /** Reads every root, and returns the streams that their extents name. */
    CompletableFuture<Set<Long>> readNamedStreams(StoreClient store);
}
