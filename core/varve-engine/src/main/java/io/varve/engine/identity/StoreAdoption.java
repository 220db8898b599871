package io.varve.engine.identity;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.varve.engine.format.ClusterFooter;
import io.varve.engine.format.StoreIdentity;
import io.varve.engine.format.StoreIdentity.LegacyOwnership;
import io.varve.engine.format.ZonesFooter;
import io.varve.engine.identity.LocationProbe.Target;
import io.varve.engine.log.ShardLog;
import io.varve.engine.log.ShardRetirement;
import io.varve.engine.store.StoreClient;
import io.varve.engine.store.StoreLocation;
import io.varve.engine.store.ZoneOpener;
import io.varve.engine.stream.ZonalLog;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoreProbe;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * R42: the operator's two answers to a refused location. An <b>adoption</b> continues the cluster in this store, and a <b>fork</b>
 * makes the store a new cluster. Neither deletes anything, and each can be run again after an interruption.
 *
 * <p>Both take effect with one swap of the {@code cluster} object. An adoption first runs all its checks. It then retires the {@link OldStores},
 * and records the unknown streams in the zones, so that no erasure overlooks them. After the swap, it
 * takes the zones and lets the nodes delete the streams of stopped writers.
 *
 * <p>For example, an adoption is killed between the retirement and the swap. Nodes then refuse both stores, and an adoption of
 * either one completes. If it is killed after the swap, the cluster runs, and its erasures may wait for a second run.
 */
public final class StoreAdoption {
    /**
     * The risks that the operator accepts.
     *
     * @param allowsRollback whether to continue although the old store or the zones have commits that this store lacks
     * @param ignoresUnreachable whether to continue although an old store does not answer or is empty, and so cannot be compared or retired
     */
    public record Options(boolean allowsRollback, boolean ignoresUnreachable) {}

    /**
     * The result of a command.
     *
     * @param retiredUris the old stores, which no node or reader uses any more
     * @param unreachableUris the old stores and the zones that did not answer
     */
    public record Report(long clusterId, List<String> retiredUris, List<String> unreachableUris) {}

    private static final int PARALLEL_SHARD_COUNT = 64;

    private final StoreClient store;
    private final StoreAdmission admission;
    private final String uri;
    private final ClusterFooter footer;
    private final StoreIdentity identity;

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
     * @param changeListener runs before the first change. A failure without that call has had no effect
     */
    public static CompletableFuture<Report> adoptStore(
            ObjectStore store, String uri, Options options, Environment environment, Runnable changeListener) {
        return runCommand(store, uri, environment, adoption -> adoption.runAdoption(options, changeListener));
    }

    /** Declares that {@code store} is a copy, and gives it a cluster id of its own. It changes no other store. See {@link #adoptStore}. */
    public static CompletableFuture<Report> forkStore(
            ObjectStore store, String uri, Environment environment, Runnable changeListener) {
        return runCommand(
                store,
                uri,
                environment,
                fork -> fork.runFork(changeListener)
                        .thenApply(result -> new Report(result.getClusterId(), List.of(), List.of())));
    }

    private static CompletableFuture<Report> runCommand(
            ObjectStore objectStore,
            String uri,
            Environment environment,
            Function<StoreAdoption, CompletableFuture<Report>> command) {
        return ClusterIdentity.checkNoBackup(objectStore, environment)
                .thenCompose(ignored -> ClusterIdentity.read(objectStore, environment))
                .thenCompose(stored -> {
                    ClusterIdentity cluster = stored.orElseThrow(() -> new IllegalStateException(
                            "The store holds no Varve cluster: the object 'cluster' does not exist"));
                    ClusterFooter footer = cluster.footer();
                    String resolvedUri = StoreLocation.resolveUri(uri);
                    StoreClient store = cluster.newClient(objectStore, environment);
                    // A refused write would be retried without end.
                    return StoreProbe.verifyConditions(objectStore, "probe/", environment.getRandom())
                            .thenCompose(ignored -> LegacyLocations.readIdentity(store, footer))
                            .thenCompose(identity -> LocationProbe.readFingerprint(store)
                                    .thenCompose(fingerprint -> command.apply(
                                            new StoreAdoption(store, resolvedUri, fingerprint, footer, identity))))
                            .whenComplete((report, error) -> store.close());
                });
    }

    private CompletableFuture<Report> runAdoption(Options options, Runnable changeListener) {
        OldStores oldStores = new OldStores(store, uri, identity, footer.getShardCount(), options);
        CompletableFuture<Void> nodeCheck = footer.hasIdentity()
                ? completedFuture(null)
                : RunningNodes.requireNone(store, uri, "They are of an earlier release, and would fail");
        return nodeCheck
                .thenCompose(ignored -> checkOldStores(oldStores))
                .thenCompose(locations -> (options.allowsRollback()
                                ? CompletableFuture.allOf()
                                : ZonalLog.readStreams(store).thenCompose(ZonalLog::checkNoOtherCopy))
                        .thenRun(changeListener)
                        .thenCompose(ignored -> applyAdoption(options, oldStores, locations)));
    }

    private CompletableFuture<Report> applyAdoption(Options options, OldStores oldStores, List<String> locations) {
        Set<String> failedZoneUris = new ConcurrentSkipListSet<>();
        return oldStores
                .retireStores()
                .thenCompose(ignored -> ZonalLog.readStreams(store))
                .thenCompose(log -> log.registerUnknownStreams(options.allowsRollback()))
                .thenAccept(failedZoneUris::addAll)
                .thenCompose(ignored -> replaceIdentity(createAdoptedIdentity(locations)))
                .thenCompose(adopted -> takeZones(adopted).thenAccept(failedZoneUris::addAll))
                .handle((ignored, error) -> {
                    if (error != null) {
                        throw newUnfinishedException(oldStores, Futures.unwrapCause(error));
                    }
                    return new Report(
                            identity.getClusterId(),
                            oldStores.getCheckedUris(),
                            Stream.concat(oldStores.getUnreachableUris().stream(), failedZoneUris.stream())
                                    .toList());
                });
    }

    private static IllegalStateException newUnfinishedException(OldStores oldStores, Throwable cause) {
        List<String> oldUris = oldStores.getCheckedUris();
        return new IllegalStateException(
                "The adoption is unfinished%s: %s"
                        .formatted(
                                oldUris.isEmpty()
                                        ? ""
                                        : ", and nodes may refuse " + oldUris
                                                + " until this store or one of those is adopted",
                                cause.getMessage()),
                cause);
    }

    /** Returns the recorded URIs that still lead to this store. */
    private CompletableFuture<List<String>> checkOldStores(OldStores oldStores) {
        return isAdmitted()
                .thenCompose(isInPlace -> checkLegacyStores(oldStores, isInPlace)
                        .thenCompose(legacyAliases -> (isInPlace
                                        ? completedFuture(identity.getLocationsList())
                                        : checkRecordedStores(oldStores))
                                .thenApply(aliases -> Stream.concat(aliases.stream(), legacyAliases.stream())
                                        .toList())));
    }

    /** Returns whether this release has recorded the store's location, and starts a node here. */
    private CompletableFuture<Boolean> isAdmitted() {
        return identity.getAdoptionIdsCount() == 0 ? completedFuture(false) : admission.isPermitted(identity);
    }

    private CompletableFuture<List<String>> checkRecordedStores(OldStores oldStores) {
        // A renamed directory keeps its fingerprint, and leaves nothing to compare.
        boolean isRenamed = identity.getSuccessorUri().isEmpty() && admission.hasRecordedFingerprint(identity);
        return checkLocations(
                oldStores,
                listRecordedUris(),
                isRenamed ? Set.of(Target.UNRELATED) : Set.of(),
                /* isCopyUsed= */ false);
    }

    /** Checks the stores that only release 0.4.0 has recorded, unless the upgrade or the operator has settled that this one replaces them. */
    private CompletableFuture<List<String>> checkLegacyStores(OldStores oldStores, boolean isInPlace) {
        return mayBeLegacyCopy()
                .thenCompose(mayBeCopy -> mayBeCopy && footer.hasIdentity() && !isInPlace
                        // The move of a cluster that has run since its upgrade concerns them only through their zones.
                        ? ZonalLog.readStreams(store)
                                .thenApply(log -> !log.getFooters().stream().allMatch(ZonesFooter::hasClusterId))
                        : completedFuture(mayBeCopy || !footer.hasIdentity()))
                .thenCompose(needsCheck -> needsCheck
                        ? LegacyLocations.readLocations(store)
                                .thenCompose(locations -> checkLocations(
                                        oldStores,
                                        locations.listUris().stream()
                                                .filter(other ->
                                                        !StoreLocation.containsLocation(listRecordedUris(), other))
                                                .toList(),
                                        // A move under release 0.4.0 deleted the old store's object `cluster`.
                                        locations.contains("", identity.getLegacyFingerprint())
                                                ? Set.of(Target.UNRELATED, Target.PARTIAL_COPY)
                                                : Set.of(),
                                        /* isCopyUsed= */ footer.hasIdentity()))
                        : completedFuture(List.of()));
    }

    /** Release 0.5.0 let such a store keep its id, so it need not be provisional. */
    private CompletableFuture<Boolean> mayBeLegacyCopy() {
        return identity.getIsProvisional() || !StoreAdmission.isUndeclaredUpgrade(identity)
                ? completedFuture(identity.getIsProvisional())
                : LegacyLocations.readLocations(store)
                        .thenCompose(locations -> locations.mayBeCopy(store, uri, identity.getLegacyFingerprint()));
    }

    /** Returns those of {@code uris} that lead to this store. */
    private CompletableFuture<List<String>> checkLocations(
            OldStores oldStores, List<String> uris, Set<Target> ignoredTargets, boolean isCopyUsed) {
        return probeOtherLocations(uris)
                .thenCompose(results -> oldStores
                        .checkStores(
                                results.stream()
                                        .filter(result -> !ignoredTargets.contains(result.target()))
                                        .toList(),
                                isCopyUsed)
                        .thenApply(ignored -> LocationProbe.selectUris(results, Target.THIS_STORE)));
    }

    private List<String> listRecordedUris() {
        return Stream.concat(identity.getLocationsList().stream(), Stream.of(identity.getSuccessorUri()))
                .filter(other -> !other.isEmpty())
                .toList();
    }

    private StoreIdentity createAdoptedIdentity(List<String> locations) {
        StoreIdentity.Builder adopted = identity.toBuilder()
                .clearSuccessorUri()
                .clearIsProvisional()
                .addAdoptionIds(admission.generateId())
                .setNeedsSweep(true)
                .clearLocations()
                .addAllLocations(locations);
        if (identity.getLegacyOwnership() == LegacyOwnership.BY_LOCATION) {
            adopted.setLegacyOwnership(LegacyOwnership.ADOPTED);
        }
        return admission.recordLocation(adopted);
    }

    /** Returns the URIs of the zones that failed. */
    private CompletableFuture<List<String>> takeZones(StoreIdentity adopted) {
        StoreClient owner = new StoreClient(
                store.getStore(),
                store.getFormat(),
                store.getEnvironment(),
                ZoneOpener.forStore(store.getStore(), StoreLocation.forReader(adopted)));
        // The streams are read first, so that a node which starts meanwhile does not count as stopped.
        return ZonalLog.readStreams(owner)
                .thenCompose(log -> log.getFooters().isEmpty()
                        ? completedFuture(List.<String>of())
                        : log.adoptZones()
                                .thenCompose(failedUris -> RunningNodes.findNodeIds(owner)
                                        .thenCompose(log::releaseStreams)
                                        .thenApply(ignored -> failedUris)))
                .whenComplete((ignored, error) -> owner.close());
    }

    private CompletableFuture<List<LocationProbe.Result>> probeOtherLocations(List<String> uris) {
        return LocationProbe.probeLocations(
                store,
                uris.stream()
                        .filter(other -> !StoreLocation.containsLocation(List.of(uri), other))
                        .distinct()
                        .toList());
    }

    private CompletableFuture<StoreIdentity> runFork(Runnable changeListener) {
        // A paused node of the old cluster could resume in the fork, and commit there under the old id.
        checkState(
                identity.getSuccessorUri().isEmpty(),
                "The cluster has moved from the store '%s' to '%s'; fork a copy of that one",
                uri,
                identity.getSuccessorUri());
        return isOriginal().thenCompose(isOriginal -> {
            if (!isOriginal) {
                return RunningNodes.requireNone(store, uri, "A store in use is no copy")
                        .thenRun(changeListener)
                        .thenCompose(ignored -> replaceIdentity(admission.createForkIdentity()));
            }
            if (identity.getIsProvisional()) {
                // It already has an id of its own, which running nodes and their clients keep.
                changeListener.run();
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

    /** Returns whether a node would start here under the present cluster id, and no other store may have that id. */
    private CompletableFuture<Boolean> isOriginal() {
        if (identity.getIsProvisional()) {
            return isAdmitted();
        }
        return mayBeLegacyCopy().thenCompose(mayBeCopy -> {
            if (mayBeCopy || footer.hasIdentity()) {
                return mayBeCopy ? completedFuture(false) : isAdmitted();
            }
            return LegacyLocations.readLocations(store)
                    .thenCompose(locations -> locations.contains(uri, identity.getLegacyFingerprint())
                            ? completedFuture(true)
                            : probeOtherLocations(locations.listUris()).thenApply(LocationProbe::containsThisStore));
        });
    }

    /** The roots come first, so that a store which admits nodes has none that is retired. */
    private CompletableFuture<StoreIdentity> replaceIdentity(StoreIdentity next) {
        return Futures.runConcurrently(
                        IntStream.range(0, footer.getShardCount()).boxed().toList(),
                        PARALLEL_SHARD_COUNT,
                        shard -> new ShardRetirement(new ShardLog(store, shard)).reactivateShard(),
                        store.getEventLoop())
                .thenCompose(ignored -> swapIdentity(next));
    }

    private CompletableFuture<StoreIdentity> swapIdentity(StoreIdentity next) {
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
