package io.varve.engine.identity;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.engine.format.StoreIdentity;
import io.varve.engine.format.StoreIdentity.LegacyOwnership;
import io.varve.engine.identity.LocationProbe.Target;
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
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * R42: retires the stores that an adopted one replaces, so that one cluster id never has two stores that accept commits.
 *
 * <p>An old store passes through these states, and another run continues from each:
 *
 * <ol>
 *   <li>Active. If the nodes of any old store run, or the copy lacks one of its objects, the adoption fails and has changed nothing.
 *   <li>Closed: its {@code cluster} object names the successor, so no node starts there.
 *   <li>Retired: each shard's log is sealed and its root is marked, so a paused node commits nothing either.
 * </ol>
 *
 * <p>Only a retired store cannot change, so the copy is compared with it once more. For example, a paused node
 * resumes and commits just before its seal. The adoption then fails, and succeeds once that segment has been copied.
 */
final class OldStores {
    private static final int PARALLEL_SHARD_COUNT = 64;

    /** {@code identity} is null if the store has lost its object {@code cluster}. */
    private record OldStore(
            String uri, StoreClient client, @Nullable StoreIdentity identity, CopyCheck check) {}

    private final StoreClient store;
    private final String uri;
    private final StoreIdentity identity;
    private final int shardCount;
    private final StoreAdoption.Options options;
    private final Set<String> visitedUris = ConcurrentHashMap.newKeySet();
    private final List<OldStore> checkedStores = new CopyOnWriteArrayList<>();
    private final List<String> unreachableUris = new CopyOnWriteArrayList<>();

    /** {@code store}, {@code uri} and {@code identity} are those of the store that is being adopted. */
    OldStores(StoreClient store, String uri, StoreIdentity identity, int shardCount, StoreAdoption.Options options) {
        this.store = store;
        this.uri = uri;
        this.identity = identity;
        this.shardCount = shardCount;
        this.options = options;
    }

    /** Returns the stores that {@link #retireStores} retires. */
    List<String> getCheckedUris() {
        return checkedStores.stream().map(OldStore::uri).toList();
    }

    List<String> getUnreachableUris() {
        return unreachableUris;
    }

    /**
     * Fails unless the old stores among {@code results}, and their successors, may be retired. It changes none of them.
     *
     * @param isCopyUsed see {@link CopyCheck}
     */
    CompletableFuture<Void> checkStores(List<LocationProbe.Result> results, boolean isCopyUsed) {
        // An emptied store does not show either that the copy is current.
        unreachableUris.addAll(LocationProbe.selectUris(results, Target.UNRELATED));
        unreachableUris.addAll(LocationProbe.selectUris(results, Target.UNREACHABLE));
        checkState(
                options.ignoresUnreachable() || unreachableUris.isEmpty(),
                "The cluster has used the stores %s, which did not answer, no longer hold it, or share a server with this one. So this copy may be outdated, and nodes may still run there. Run the command again, or pass --ignore-unreachable if the copy is complete and no node will use those URIs for another store",
                unreachableUris);
        return CompletableFuture.allOf(results.stream()
                .filter(result -> result.target() == Target.COPY || result.target() == Target.PARTIAL_COPY)
                .filter(result -> visitedUris.add(result.uri()))
                .map(result -> readStore(result, isCopyUsed).thenCompose(this::checkStore))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<OldStore> readStore(LocationProbe.Result result, boolean isCopyUsed) {
        StoreClient client = store.newZoneChild(result.uri());
        CopyCheck check = new CopyCheck(store, client, result.uri(), shardCount, isCopyUsed);
        return result.target() == Target.PARTIAL_COPY
                ? completedFuture(new OldStore(result.uri(), client, null, check))
                : ClusterIdentity.readExisting(client)
                        .thenCompose(cluster -> LegacyLocations.readIdentity(client, cluster.footer()))
                        .thenApply(old -> new OldStore(result.uri(), client, old, check));
    }

    /** Skips a store that has been forked since. If the cluster has already moved from it, also checks its successor. */
    private CompletableFuture<Void> checkStore(OldStore old) {
        if (old.identity != null && !isSameCluster(old.identity)) {
            return completedFuture(null);
        }
        checkedStores.add(old);
        String successorUri = old.identity == null ? "" : old.identity.getSuccessorUri();
        return (successorUri.isEmpty()
                        ? RunningNodes.requireNone(
                                old.client, old.uri, "If this store is a copy of it, run 'varve store fork' instead")
                        : CompletableFuture.allOf())
                .thenCompose(ignored -> compareStores(old))
                // A refused write would be retried without end.
                .thenCompose(ignored -> StoreProbe.verifyConditions(
                        old.client.getStore(), "probe/", store.getEnvironment().getRandom()))
                .thenCompose(ignored ->
                        successorUri.isEmpty() || StoreLocation.containsLocation(List.of(uri), successorUri)
                                ? completedFuture(null)
                                : LocationProbe.probeLocations(store, List.of(successorUri))
                                        .thenCompose(results -> checkStores(results, old.check.isCopyUsed())));
    }

    /** Retires the stores that have passed {@link #checkStores}. */
    CompletableFuture<Void> retireStores() {
        return CompletableFuture.allOf(checkedStores.stream()
                .map(old -> closeStore(old)
                        .thenCompose(closed -> retireShards(old.client, closed))
                        .thenCompose(ignored -> compareStores(old)))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Returns the identity of the closed store. */
    private CompletableFuture<StoreIdentity> closeStore(OldStore oldStore) {
        StoreIdentity old = oldStore.identity;
        if (old == null || !old.getSuccessorUri().isEmpty()) {
            return completedFuture(Objects.requireNonNullElse(old, identity));
        }
        StoreIdentity closed = old.toBuilder().setSuccessorUri(uri).build();
        return ClusterIdentity.updateFooter(oldStore.client, footer -> {
                    checkState(
                            !footer.hasIdentity()
                                    || footer.getIdentity().equals(old)
                                    || footer.getIdentity().equals(closed),
                            "Another process has changed the identity of the store '%s'",
                            oldStore.uri);
                    return completedFuture(
                            footer.toBuilder().setIdentity(closed).build());
                })
                .thenApply(ignored -> closed);
    }

    private CompletableFuture<Void> compareStores(OldStore old) {
        return options.allowsRollback() ? completedFuture(null) : old.check.compareStores();
    }

    private CompletableFuture<Void> retireShards(StoreClient oldStore, StoreIdentity old) {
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
