package io.varve.engine.shard;

import io.varve.engine.index.IndexCache;
import io.varve.engine.store.StoreClient;

/** What the shards of one process share. {@code nodeId} and {@code nodeAddress} name it in the roots that it writes. */
public record ShardContext(
        StoreClient store, IndexCache indexCache, EngineOptions options, String nodeId, String nodeAddress) {}
