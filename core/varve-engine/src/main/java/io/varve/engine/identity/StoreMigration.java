package io.varve.engine.identity;

import io.varve.engine.log.ShardLog;
import io.varve.engine.log.ShardMigration;
import io.varve.engine.store.MigrationMark;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.Streams;
import io.varve.protocol.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a store of an earlier release to the current format (R40): it runs a {@link ShardMigration} for every shard, and then
 * sets the {@link MigrationMark}. Any number of processes may run it at once, and each may stop at any step. It rewrites no
 * segment, index file or block, because their readers accept every format version.
 */
public final class StoreMigration {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreMigration.class);
    private static final int PARALLEL_SHARD_COUNT = 64;

    private StoreMigration() {}

    /** {@code streams} must be allowed to seal, and reach the zones of the store. */
    public static CompletableFuture<Void> migrateStore(StoreClient store, Streams streams, int shardCount) {
        LOGGER.info("Migrating {} shards to format version {}", shardCount, ObjectFormat.FORMAT_VERSION);
        return Futures.runConcurrently(
                        IntStream.range(0, shardCount).boxed().toList(),
                        PARALLEL_SHARD_COUNT,
                        shard -> new ShardMigration(new ShardLog(store, shard), streams).migrateShard(),
                        store.getEventLoop())
                .thenCompose(ignored -> ClusterIdentity.updateFooter(
                        store,
                        footer -> CompletableFuture.completedFuture(footer.toBuilder()
                                .setMigratedFormatVersion(ObjectFormat.FORMAT_VERSION)
                                .build())))
                .thenRun(() -> LOGGER.info("The store has format version {}", ObjectFormat.FORMAT_VERSION));
    }
}
