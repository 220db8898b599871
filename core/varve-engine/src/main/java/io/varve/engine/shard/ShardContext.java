package io.varve.engine.shard;

import io.varve.engine.flow.MemoryPool;
import io.varve.engine.index.IndexCache;
import io.varve.engine.store.StoreClient;

/** What the shards of one process share. {@code nodeId} and {@code nodeAddress} name it in the roots that it writes. */
public record ShardContext(
        StoreClient store,
        IndexCache indexCache,
        EngineOptions options,
        String nodeId,
        String nodeAddress,
        MemoryPool memoryPool) {
    /** Creates a context in which only each shard's own limits bound its memory. */
    public ShardContext(
            StoreClient store, IndexCache indexCache, EngineOptions options, String nodeId, String nodeAddress) {
        this(store, indexCache, options, nodeId, nodeAddress, new MemoryPool(Long.MAX_VALUE));
    }
}
