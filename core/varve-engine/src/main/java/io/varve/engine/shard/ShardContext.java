package io.varve.engine.shard;

import io.varve.engine.index.IndexCache;
import io.varve.engine.store.StoreClient;
import java.util.concurrent.atomic.AtomicLong;

/** What the shards of one process share. {@code nodeId} and {@code nodeAddress} name it in the roots that it writes. */
public record ShardContext(
        StoreClient store,
        IndexCache indexCache,
        EngineOptions options,
        String nodeId,
        String nodeAddress,
        AtomicLong freeRequestBytes,
        AtomicLong freeMemoryTableBytes) {
    /** Creates a context in which only each shard's own limits bound its admitted requests and its memory tables. */
    public ShardContext(
            StoreClient store, IndexCache indexCache, EngineOptions options, String nodeId, String nodeAddress) {
        this(
                store,
                indexCache,
                options,
                nodeId,
                nodeAddress,
                new AtomicLong(Long.MAX_VALUE),
                new AtomicLong(Long.MAX_VALUE));
    }
}
