package io.varve.engine.identity;

import io.varve.engine.log.Root;
import io.varve.engine.log.ShardLog;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.Roots;
import io.varve.protocol.runtime.Futures;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Reads the roots of the shards that the {@link ClusterIdentity} counts. */
public final class StoredRoots implements Roots {
    private static final int PARALLEL_READ_COUNT = 16;

    @Override
    public CompletableFuture<Long> readCheckpoint(StoreClient store, int shard) {
        return new ShardLog(store, shard).readRecordedRoot().thenApply(Root::getCheckpoint);
    }

    @Override
    public CompletableFuture<Set<Long>> readNamedStreams(StoreClient store) {
        Set<Long> streamIds = new HashSet<>();
        return ClusterIdentity.readExisting(store)
                .thenCompose(identity -> Futures.runConcurrently(
                        IntStream.range(0, identity.shardCount()).boxed().toList(),
                        PARALLEL_READ_COUNT,
                        shard -> new ShardLog(store, shard)
                                .readRecordedRoot()
                                .thenAccept(root -> streamIds.addAll(root.listStreamIds())),
                        store.getEventLoop()))
                .thenApply(ignored -> streamIds);
    }
}
