package io.varve.engine.identity;

import static com.google.common.base.Preconditions.checkState;

import io.varve.engine.log.ShardLog;
import io.varve.engine.store.MigrationMark;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ObjectStore;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Creates the revision records that a store has lost (S16). Nodes may be running. */
public final class RevisionRepair {
    private static final int PARALLEL_SHARD_COUNT = 64;

    private RevisionRepair() {}

    /** Records the stored root of each shard without a record, and returns those shards in ascending order. */
    public static CompletableFuture<List<Integer>> createMissingRecords(ObjectStore store, Environment environment) {
        return ClusterIdentity.read(store, environment).thenCompose(stored -> {
            ClusterIdentity identity = stored.orElseThrow(() ->
                    new IllegalStateException("The store holds no Varve cluster: the object 'cluster' does not exist"));
            // A record in the current format would stop the nodes of the earlier release.
            checkState(
                    MigrationMark.isMigrated(identity.footer()),
                    "The store is of an earlier release, and needs no repair; the first node of this release writes its revision records");
            StoreClient client = new StoreClient(store, identity.format(), environment);
            Set<Integer> repairedShards = new TreeSet<>();
            return Futures.runConcurrently(
                            IntStream.range(0, identity.shardCount()).boxed().toList(),
                            PARALLEL_SHARD_COUNT,
                            shard -> new ShardLog(client, shard)
                                    .repairRevisionRecord()
                                    .thenAccept(isRepaired -> {
                                        if (isRepaired) {
                                            repairedShards.add(shard);
                                        }
                                    }),
                            client.getEventLoop())
                    .thenApply(ignored -> List.copyOf(repairedShards))
                    .whenComplete((shards, error) -> client.close());
        });
    }
}
