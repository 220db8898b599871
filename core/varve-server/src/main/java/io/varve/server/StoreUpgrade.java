package io.varve.server;

import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.identity.StoreMigration;
import io.varve.engine.store.MigrationMark;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.Streams;
import io.varve.server.membership.OldNodes;
import java.util.concurrent.CompletableFuture;

/** The steps of a node's start on a store of an earlier release (R40). On any other store, they send no request. */
final class StoreUpgrade {
    private static final int MAX_ATTEMPT_COUNT = 8;

    private StoreUpgrade() {}

    /**
     * Fails if an old node is running. This must precede every write that such a node cannot read. Once the object {@code
     * cluster} has been rewritten, no old node can start again, so the migration must be finished in any case.
     */
    static CompletableFuture<ClusterIdentity> requireNoOldNode(NodeRuntime runtime, ClusterIdentity identity) {
        if (MigrationMark.isMigrated(identity.footer()) || identity.footer().hasIdentity()) {
            return CompletableFuture.completedFuture(identity);
        }
        StoreClient store = new StoreClient(runtime.store(), identity.format(), runtime.environment());
        return Startup.retryStep(runtime.controlLoop(), () -> OldNodes.requireAllStopped(store), MAX_ATTEMPT_COUNT)
                .whenComplete((ignored, error) -> store.close())
                .thenApply(ignored -> identity);
    }

    /** Closes {@code store} if the migration fails. */
    static CompletableFuture<Void> migrateStore(StoreClient store, Streams streams, ClusterIdentity identity) {
        if (MigrationMark.isMigrated(identity.footer())) {
            return CompletableFuture.completedFuture(null);
        }
        return Startup.retryStep(
                        store.getEventLoop(),
                        () -> OldNodes.deleteRecords(store)
                                .thenCompose(
                                        ignored -> StoreMigration.migrateStore(store, streams, identity.shardCount())),
                        MAX_ATTEMPT_COUNT)
                .whenComplete((ignored, error) -> {
                    if (error != null) {
                        store.close();
                    }
                });
    }
}
