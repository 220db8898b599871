package io.varve.engine.identity;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.engine.format.ClusterFooter;
import io.varve.engine.format.StoreIdentity;
import io.varve.engine.format.StoreIdentity.LegacyOwnership;
import io.varve.engine.log.ShardLog;
import io.varve.engine.log.ShardRetirement;
import io.varve.engine.store.StoreClient;
import io.varve.engine.store.StoreLocation;
import io.varve.engine.store.ZoneOpener;
import io.varve.engine.stream.StreamOptions;
import io.varve.engine.stream.Streams;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.StoreProbe;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/**
 * R42: retires the stores that an adopted one replaces, so that one cluster id never has two stores that accept commits.
 *
 * <p>An old store passes through these states, and another run continues from each:
 *
 * <ol>
 *   <li>Active. If its nodes run, or its log is ahead of the copy, the adoption fails and has changed nothing.
 *   <li>Closed: its {@code cluster} object names the successor, so no node starts there.
 *   <li>Retired: each shard's log is sealed and its root is marked, so a paused node commits nothing either.
 * </ol>
 *
 * <p>Only a retired store cannot change, so the copy is compared with it once more, completely. For example, a paused node
 * resumes and commits just before its seal. The adoption then fails, and succeeds once that segment has been copied.
 */
final class OldStores {
    private static final int PARALLEL_SHARD_COUNT = 64;

    private final StoreClient store;
    private final String uri;
    private final StoreIdentity identity;
    private final StoreAdoption.Options options;
    private final Set<String> visitedUris = ConcurrentHashMap.newKeySet();
    private final List<String> retiredUris = new CopyOnWriteArrayList<>();
    private final List<String> unreachableUris = new CopyOnWriteArrayList<>();

    /** {@code store}, {@code uri} and {@code identity} are those of the store that is being adopted. */
    OldStores(StoreClient store, String uri, StoreIdentity identity, StoreAdoption.Options options) {
        this.store = store;
        this.uri = uri;
        this.identity = identity;
        this.options = options;
    }

    List<String> getRetiredUris() {
        return retiredUris;
    }

    List<String> getUnreachableUris() {
        return unreachableUris;
    }

    CompletableFuture<Void> retireStores(List<LocationProbe.Result> results) {
        unreachableUris.addAll(LocationProbe.selectUris(results, LocationProbe.Target.UNREACHABLE));
        checkState(
                options.ignoresUnreachable() || unreachableUris.isEmpty(),
                "The cluster has used the stores %s, which did not answer or share a server with this one, so its nodes may still run there. Run the command again, or pass --ignore-unreachable if no node will use those URIs for another store",
                unreachableUris);
        return CompletableFuture.allOf(LocationProbe.selectUris(results, LocationProbe.Target.COPY).stream()
                .filter(visitedUris::add)
                .map(this::retireStore)
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Skips a store that has been forked since. If the cluster has already moved from it, also retires its successor. */
    private CompletableFuture<Void> retireStore(String oldUri) {
        StoreClient oldStore = store.newZoneChild(oldUri);
        return ClusterIdentity.updateFooter(oldStore, footer -> closeStore(oldStore, oldUri, footer))
                .thenCompose(cluster -> {
                    StoreIdentity old = cluster.footer().getIdentity();
                    if (!isSameCluster(old) || old.getSuccessorUri().isEmpty()) {
                        return completedFuture(null);
                    }
                    retiredUris.add(oldUri);
                    CopyCheck check = new CopyCheck(store, oldStore, oldUri, cluster.shardCount());
                    return retireShards(oldStore, old, cluster.shardCount())
                            .thenCompose(ignored -> compareStores(check, /* isRetired= */ true))
                            .thenCompose(ignored -> StoreLocation.containsLocation(List.of(uri), old.getSuccessorUri())
                                    ? completedFuture(null)
                                    : LocationProbe.probeLocations(store, List.of(old.getSuccessorUri()))
                                            .thenCompose(this::retireStores));
                });
    }

    private CompletableFuture<ClusterFooter> closeStore(StoreClient oldStore, String oldUri, ClusterFooter footer) {
        return LegacyLocations.readIdentity(oldStore, footer).thenCompose(old -> {
            if (!isSameCluster(old) || !old.getSuccessorUri().isEmpty()) {
                return completedFuture(footer);
            }
            return RunningNodes.requireNone(
                            oldStore, oldUri, "If this store is a copy of it, run 'varve store fork' instead")
                    .thenCompose(ignored -> compareStores(
                            new CopyCheck(store, oldStore, oldUri, footer.getShardCount()), /* isRetired= */ false))
                    // A refused write would be retried without end.
                    .thenCompose(ignored -> StoreProbe.verifyConditions(
                            oldStore.getStore(),
                            "probe/",
                            store.getEnvironment().getRandom()))
                    .thenApply(ignored -> footer.toBuilder()
                            .setIdentity(old.toBuilder().setSuccessorUri(uri))
                            .build());
        });
    }

    /** Nodes have already run on a provisional store, so its roots and its keys differ in any case. */
    private CompletableFuture<Void> compareStores(CopyCheck check, boolean isRetired) {
        if (options.allowsRollback()) {
            return completedFuture(null);
        }
        return identity.getIsProvisional()
                ? check.checkStreamRecords()
                : check.checkLog()
                        .thenCompose(ignored -> isRetired ? check.checkShardObjects() : completedFuture(null));
    }

    private CompletableFuture<Void> retireShards(StoreClient oldStore, StoreIdentity old, int shardCount) {
        // Any stream of an earlier release may have a writer on the old store, and so needs its seal (R18).
        StoreIdentity.Builder owner = old.toBuilder().addAdoptionIds(old.getClusterId());
        if (old.getLegacyOwnership() == LegacyOwnership.BY_LOCATION) {
            owner.setLegacyOwnership(LegacyOwnership.ADOPTED);
        }
        StoreClient sealer = new StoreClient(
                oldStore.getStore(),
                store.getFormat(),
                store.getEnvironment(),
                ZoneOpener.forStore(store.getStore(), StoreLocation.forReader(owner.build())));
        Streams streams = new Streams(sealer, StreamOptions.SEALING, new StoredRoots());
        return Futures.runConcurrently(
                        IntStream.range(0, shardCount).boxed().toList(),
                        PARALLEL_SHARD_COUNT,
                        shard -> new ShardRetirement(new ShardLog(sealer, shard)).retireShard(streams),
                        sealer.getEventLoop())
                .whenComplete((ignored, error) -> sealer.close());
    }

    /** The original of a provisional store has the id that both were created with. */
    private boolean isSameCluster(StoreIdentity other) {
        return other.getClusterId() == identity.getClusterId()
                || (identity.getIsProvisional()
                        && other.getClusterId() == store.getFormat().clusterId());
    }
}
