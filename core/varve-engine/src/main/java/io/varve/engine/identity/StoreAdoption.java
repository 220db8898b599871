package io.varve.engine.identity;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.engine.format.ClusterFooter;
import io.varve.engine.format.StoreIdentity;
import io.varve.engine.format.StoreIdentity.LegacyOwnership;
import io.varve.engine.identity.LocationProbe.Target;
import io.varve.engine.store.StoreClient;
import io.varve.engine.store.StoreLocation;
import io.varve.engine.store.ZoneOpener;
import io.varve.engine.stream.ZonalLog;
import io.varve.protocol.runtime.Environment;
import io.varve.storage.ObjectStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * R42: the operator's two answers to a refused location. An <b>adoption</b> continues the cluster in this store, and a <b>fork</b>
 * makes the store a new cluster. Neither deletes anything, and each can be run again after an interruption.
 *
 * <p>Both take effect with one swap of the {@code cluster} object. An adoption first retires the old store, so that no two stores
 * admit nodes under one id, and records the unknown streams in the zones, so that no erasure overlooks them. After the swap, it
 * takes the zones and lets the nodes delete the streams of stopped writers.
 *
 * <p>For example, an adoption is killed between the retirement and the swap. Nodes then refuse both stores, and an adoption of
 * either one completes. If it is killed after the swap, the cluster runs, and its erasures may wait for a second run.
 */
public final class StoreAdoption {
    /**
     * The result of an adoption.
     *
     * @param retiredUris the old stores, on which no node starts any more
     * @param unreachableUris the old stores and the zones that did not answer
     */
    public record Report(long clusterId, List<String> retiredUris, List<String> unreachableUris) {}

    private final StoreClient store;
    private final StoreAdmission admission;
    private final String uri;
    private final ClusterFooter footer;
    private final StoreIdentity identity;
    private final List<String> retiredUris = new CopyOnWriteArrayList<>();
    private final List<String> unreachableUris = new CopyOnWriteArrayList<>();
    private final Set<String> visitedUris = ConcurrentHashMap.newKeySet();

    /** {@code identity} is that of {@code footer}, or the initial one for a store of an earlier release. */
    private StoreAdoption(
            StoreClient store, String uri, String fingerprint, ClusterFooter footer, StoreIdentity identity) {
        this.store = store;
        this.admission = new StoreAdmission(store, uri, fingerprint);
        this.uri = uri;
        this.footer = footer;
        this.identity = identity;
    }

    /**
     * Declares that the cluster continues in {@code store}. Its nodes may run there, but in no other copy of the store.
     *
     * @param allowsRollback whether to continue although the old store has been used since it was copied
     */
    public static CompletableFuture<Report> adoptStore(
            ObjectStore store, String uri, boolean allowsRollback, Environment environment) {
        return runCommand(store, uri, environment, adoption -> adoption.runAdoption(allowsRollback));
    }

    /** Declares that {@code store} is a copy, and gives it a cluster id of its own. It changes no other store. */
    public static CompletableFuture<Report> forkStore(ObjectStore store, String uri, Environment environment) {
        return runCommand(store, uri, environment, StoreAdoption::runFork);
    }

    private static CompletableFuture<Report> runCommand(
            ObjectStore objectStore,
            String uri,
            Environment environment,
            Function<StoreAdoption, CompletableFuture<StoreIdentity>> command) {
        return ClusterIdentity.checkNoBackup(objectStore, environment)
                .thenCompose(ignored -> ClusterIdentity.read(objectStore, environment))
                .thenCompose(stored -> {
                    ClusterIdentity cluster = stored.orElseThrow(() -> new IllegalStateException(
                            "The store holds no Varve cluster: the object 'cluster' does not exist"));
                    ClusterFooter footer = cluster.footer();
                    String resolvedUri = StoreLocation.resolveUri(uri);
                    StoreClient store = cluster.newClient(objectStore, environment);
                    return readIdentity(store, footer)
                            .thenCombine(
                                    LocationProbe.readFingerprint(store),
                                    (identity, fingerprint) ->
                                            new StoreAdoption(store, resolvedUri, fingerprint, footer, identity))
                            .thenCompose(adoption -> command.apply(adoption)
                                    .thenApply(result -> new Report(
                                            result.getClusterId(),
                                            adoption.retiredUris,
                                            adoption.unreachableUris.stream()
                                                    .distinct()
                                                    .toList())))
                            .whenComplete((report, error) -> store.close());
                });
    }

    private CompletableFuture<StoreIdentity> runAdoption(boolean allowsRollback) {
        return RunningNodes.findNodeIds(store).thenCompose(runningNodeIds -> {
            if (!footer.hasIdentity()) {
                checkStopped(runningNodeIds, uri, "They are of an earlier release, and would fail");
            }
            return probeOtherLocations()
                    .thenCompose(results -> retireOldStores(results, allowsRollback))
                    .thenCompose(ignored -> ZonalLog.readStreams(store))
                    .thenCompose(log -> log.registerUnknownStreams(allowsRollback))
                    .thenAccept(unreachableUris::addAll)
                    .thenCompose(ignored -> replaceIdentity(createAdoptedIdentity()))
                    .thenCompose(adopted -> takeZones(adopted, runningNodeIds).thenApply(ignored -> adopted));
        });
    }

    private StoreIdentity createAdoptedIdentity() {
        StoreIdentity.Builder adopted = identity.toBuilder()
                .clearSuccessorUri()
                .clearIsProvisional()
                .addAdoptionIds(admission.generateId())
                .setNeedsSweep(true)
                .clearLocations()
                .addAllLocations(identity.getLocationsList().stream()
                        .filter(location -> !retiredUris.contains(location))
                        .toList());
        if (identity.getLegacyOwnership() == LegacyOwnership.BY_LOCATION) {
            adopted.setLegacyOwnership(LegacyOwnership.ADOPTED);
        }
        return admission.recordLocation(adopted);
    }

    private CompletableFuture<Void> takeZones(StoreIdentity adopted, Set<String> runningNodeIds) {
        StoreClient owner = new StoreClient(
                store.getStore(),
                store.getFormat(),
                store.getEnvironment(),
                ZoneOpener.forStore(store.getStore(), StoreLocation.forReader(adopted)));
        return ZonalLog.readStreams(owner)
                .thenCompose(log -> log.adoptZones()
                        .thenAccept(unreachableUris::addAll)
                        .thenCompose(ignored -> log.releaseStreams(runningNodeIds)))
                .whenComplete((ignored, error) -> owner.close());
    }

    /** Probes every other URI at which this cluster has run. */
    private CompletableFuture<List<LocationProbe.Result>> probeOtherLocations() {
        CompletableFuture<List<String>> legacyUris = footer.hasIdentity() && !identity.getIsProvisional()
                ? completedFuture(List.of())
                : LegacyLocations.readLocations(store).thenApply(LegacyLocations::listUris);
        return legacyUris.thenCompose(uris -> LocationProbe.probeLocations(
                store,
                Stream.of(uris, identity.getLocationsList(), List.of(identity.getSuccessorUri()))
                        .flatMap(List::stream)
                        .filter(other -> !other.isEmpty() && !StoreLocation.containsLocation(List.of(uri), other))
                        .distinct()
                        .toList()));
    }

    private CompletableFuture<Void> retireOldStores(List<LocationProbe.Result> results, boolean allowsRollback) {
        unreachableUris.addAll(selectUris(results, Target.UNREACHABLE));
        return CompletableFuture.allOf(selectUris(results, Target.COPY).stream()
                .filter(visitedUris::add)
                .map(oldUri -> retireStore(oldUri, allowsRollback))
                .toArray(CompletableFuture<?>[]::new));
    }

    private static List<String> selectUris(List<LocationProbe.Result> results, Target target) {
        return results.stream()
                .filter(result -> result.target() == target)
                .map(LocationProbe.Result::uri)
                .toList();
    }

    /** Skips a store that has been forked since. If the cluster has already moved from it, continues with its successor. */
    private CompletableFuture<Void> retireStore(String oldUri, boolean allowsRollback) {
        StoreClient oldStore = store.newZoneChild(oldUri);
        return ClusterIdentity.updateFooter(
                        oldStore,
                        oldFooter -> readIdentity(oldStore, oldFooter).thenCompose(old -> {
                            if (!isSameCluster(old) || !old.getSuccessorUri().isEmpty()) {
                                return completedFuture(oldFooter);
                            }
                            return checkOldStore(oldStore, oldUri, allowsRollback)
                                    .thenApply(ignored -> oldFooter.toBuilder()
                                            .setIdentity(old.toBuilder().setSuccessorUri(uri))
                                            .build());
                        }))
                .thenApply(cluster -> cluster.footer().getIdentity())
                .thenCompose(old -> {
                    if (!isSameCluster(old) || old.getSuccessorUri().isEmpty()) {
                        return completedFuture(null);
                    }
                    retiredUris.add(oldUri);
                    return old.getSuccessorUri().equals(uri)
                            ? completedFuture(null)
                            : LocationProbe.probeLocations(store, List.of(old.getSuccessorUri()))
                                    .thenCompose(results -> retireOldStores(results, allowsRollback));
                });
    }

    private CompletableFuture<Void> checkOldStore(StoreClient oldStore, String oldUri, boolean allowsRollback) {
        return RunningNodes.findNodeIds(oldStore)
                .thenAccept(runningNodeIds -> checkStopped(
                        runningNodeIds, oldUri, "If this store is a copy of it, run 'varve store fork' instead"))
                .thenCompose(ignored -> allowsRollback
                        ? completedFuture(true)
                        : CopyCheck.isCurrentCopy(store, oldStore, footer.getShardCount()))
                .thenAccept(isCurrent -> checkState(
                        isCurrent,
                        "The cluster has run on the store '%s' since '%s' was copied from it. Copy it again, or pass --roll-back to discard its later commits",
                        oldUri,
                        uri));
    }

    private static CompletableFuture<StoreIdentity> readIdentity(StoreClient store, ClusterFooter footer) {
        return footer.hasIdentity()
                ? completedFuture(footer.getIdentity())
                : LegacyLocations.readInitialIdentity(store);
    }

    /** The original of a provisional store has the id that both were created with. */
    private boolean isSameCluster(StoreIdentity other) {
        return other.getClusterId() == identity.getClusterId()
                || (identity.getIsProvisional()
                        && other.getClusterId() == store.getFormat().clusterId());
    }

    private CompletableFuture<StoreIdentity> runFork() {
        return isOriginal().thenCompose(isOriginal -> {
            if (!isOriginal) {
                return RunningNodes.findNodeIds(store).thenCompose(runningNodeIds -> {
                    checkStopped(runningNodeIds, uri, "A store in use is no copy");
                    return replaceIdentity(admission.createForkIdentity());
                });
            }
            if (identity.getIsProvisional()) {
                // It already has an id of its own, which running nodes and their clients keep.
                return replaceIdentity(identity.toBuilder()
                        .clearIsProvisional()
                        .clearLegacyFingerprint()
                        .clearLegacyWriteTimeMs()
                        .setLegacyOwnership(LegacyOwnership.FOREIGN)
                        .setIsFork(true)
                        .build());
            }
            checkState(
                    identity.getIsFork(),
                    "The store '%s' is the original of cluster %s, and no copy. Copy it to another bucket, prefix or directory, and fork that",
                    uri,
                    StoreAdmission.formatId(identity));
            return completedFuture(identity);
        });
    }

    /** Returns whether a node would start here under the present cluster id. */
    private CompletableFuture<Boolean> isOriginal() {
        if (footer.hasIdentity()) {
            return identity.getAdoptionIdsCount() == 0 ? completedFuture(false) : admission.isPermitted(identity);
        }
        return LegacyLocations.readLocations(store)
                .thenCompose(locations -> locations.contains(uri, identity.getLegacyFingerprint())
                        ? completedFuture(true)
                        : probeOtherLocations().thenApply(LocationProbe::containsThisStore));
    }

    private static void checkStopped(Set<String> runningNodeIds, String storeUri, String advice) {
        checkState(
                runningNodeIds.isEmpty(),
                "The nodes %s are running on the store '%s'; stop them first. %s",
                runningNodeIds,
                storeUri,
                advice);
    }

    private CompletableFuture<StoreIdentity> replaceIdentity(StoreIdentity next) {
        return ClusterIdentity.updateFooter(store, current -> {
                    checkState(
                            current.getIdentity().equals(footer.getIdentity())
                                    || current.getIdentity().equals(next),
                            "Another process has changed the identity of the store '%s'; run the command again",
                            uri);
                    return completedFuture(current.toBuilder().setIdentity(next).build());
                })
                .thenApply(ignored -> next);
    }
}
