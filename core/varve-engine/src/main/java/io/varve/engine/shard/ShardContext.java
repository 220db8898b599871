package io.varve.engine.shard;

import io.varve.engine.flow.MemoryPool;
import io.varve.engine.identity.StoredRoots;
import io.varve.engine.index.IndexCache;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.StreamOptions;
import io.varve.engine.stream.Streams;
import io.varve.protocol.runtime.ConcurrencyLimiter;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * What the shards of one process share. {@code nodeId} and {@code nodeAddress} name it in the roots that it writes.
 *
 * @param smallCommitExpiryNanos until when the process's stream counts as carrying the small commits of light databases
 * @param uploadCapacity what placement has last measured
 * @param linkAllowance the inline bytes that the process's link still carries
 * @param standbyWarmUps lets one standby at a time load index pages, because a node can become the standby of many shards at once
 */
public record ShardContext(
        StoreClient store,
        IndexCache indexCache,
        EngineOptions options,
        String nodeId,
        String nodeAddress,
        MemoryPool memoryPool,
        Streams streams,
        AtomicLong smallCommitExpiryNanos,
        AtomicReference<UploadCapacity> uploadCapacity,
        LinkAllowance linkAllowance,
        ConcurrencyLimiter standbyWarmUps) {
    /** Creates the context of a process, with its own log stream. A process with an empty {@code nodeId} only reads. */
    public ShardContext(
            StoreClient store,
            IndexCache indexCache,
            EngineOptions options,
            String nodeId,
            String nodeAddress,
            MemoryPool memoryPool) {
        this(
                store,
                indexCache,
                options,
                nodeId,
                nodeAddress,
                memoryPool,
                new Streams(
                        store,
                        nodeId.isEmpty()
                                ? StreamOptions.READ_ONLY
                                : options.toStreamOptions(memoryPool.getCapacityBytes()),
                        new StoredRoots()),
                new AtomicLong(store.getEnvironment().nanoTime()),
                new AtomicReference<>(UploadCapacity.UNLIMITED),
                new LinkAllowance(store.getEnvironment()::nanoTime),
                new ConcurrencyLimiter(1, store.getEventLoop()));
    }

    /** Creates a context in which only each shard's own limits bound its memory. */
    public ShardContext(
            StoreClient store, IndexCache indexCache, EngineOptions options, String nodeId, String nodeAddress) {
        this(store, indexCache, options, nodeId, nodeAddress, new MemoryPool(Long.MAX_VALUE));
    }
}
