package io.varve.engine.identity;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.dynatrace.hash4j.hashing.Hashing;
import io.varve.engine.format.ClusterFooter;
import io.varve.engine.format.StoreIdentity;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.engine.store.StoreLocation;
import io.varve.engine.stream.ZonalLog;
import io.varve.protocol.runtime.Environment;
import io.varve.storage.ByteRange;
import io.varve.storage.FingerprintedStore;
import io.varve.storage.ObjectStore;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R42: decides whether a node may start on a store, so that one cluster id belongs to one store.
 *
 * <p>A new store records the location of its first node: the URI and the fingerprint. A later node needs that fingerprint,
 * and a recorded URI or one that is proven to lead to the same store. Anything else is a moved store or a copy, which only
 * the operator can tell apart (see {@link StoreAdoption}). A store of an earlier release must open without an operator. So it
 * keeps its id if it shows that it was used at this location and in no other store, and otherwise gets a new, <b>provisional</b> identity.
 *
 * <p>For example, a bucket is copied to {@code s3://staging}, where a node starts. The copy records {@code s3://production} and
 * that bucket's fingerprint, so the node is refused before it can answer the original's clients or change its zones.
 */
public final class StoreAdmission {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreAdmission.class);
    private static final String REMEDY =
            "Run 'varve store adopt' on it if the cluster is to continue here, or 'varve store fork' if it is a copy that becomes a new cluster";

    private final StoreClient store;
    private final String uri;
    private final String fingerprint;

    StoreAdmission(StoreClient store, String uri, String fingerprint) {
        this.store = store;
        this.uri = uri;
        this.fingerprint = fingerprint;
    }

    /**
     * Returns the identity under which a node may use the initialized store, or fails with {@link IllegalStateException}.
     * Any number of processes may call this at once.
     *
     * @param uri empty for an embedded node. It has no remote clients, so it forks a copy by itself
     */
    public static CompletableFuture<ClusterIdentity> admitNode(
            ObjectStore objectStore, Environment environment, ObjectFormat format, String uri) {
        String resolvedUri = StoreLocation.resolveUri(uri);
        StoreClient store = new StoreClient(objectStore, format, environment);
        return LocationProbe.readFingerprint(store)
                .thenCompose(fingerprint -> ClusterIdentity.updateFooter(
                        store, new StoreAdmission(store, resolvedUri, fingerprint)::admitFooter))
                .whenComplete((identity, error) -> store.close());
    }

    /** Records the location of a restored store, which would otherwise share its id with each copy from before its first start. */
    public static CompletableFuture<ClusterIdentity> recordFirstLocation(
            ObjectStore store, Environment environment, String uri) {
        return ClusterIdentity.read(store, environment)
                .thenCompose(cluster ->
                        admitNode(store, environment, cluster.orElseThrow().format(), uri));
    }

    /** Reads the fingerprint of an admitted {@code store} without a write. It is empty if the store has none. */
    public static CompletableFuture<String> readFingerprint(ObjectStore store) {
        String key = FingerprintedStore.FINGERPRINT_KEY;
        return store.get(key, ByteRange.all())
                .thenCompose(stored ->
                        stored.isPresent() ? FingerprintedStore.readFingerprint(store, key) : completedFuture(""));
    }

    /** Returns whether {@code store} lacks the fingerprint that its nodes recorded. Releases before 0.4.0 recorded none. It only reads. */
    public static CompletableFuture<Boolean> isCopy(
            ObjectStore store, Environment environment, ClusterIdentity cluster) {
        if (cluster.footer().hasIdentity()) {
            return readFingerprint(store)
                    .thenApply(
                            fingerprint -> !matchesFingerprint(cluster.footer().getIdentity(), fingerprint));
        }
        StoreClient client = cluster.newClient(store, environment);
        return LegacyLocations.readLocations(client)
                .thenCombine(
                        FingerprintedStore.readFingerprint(store, ClusterIdentity.KEY),
                        (locations, fingerprint) ->
                                !fingerprint.isEmpty() && locations.hasOtherFingerprint(fingerprint))
                .whenComplete((isCopy, error) -> client.close());
    }

    /** Returns whether {@code identity} records {@code fingerprint}. A wrapper of an adapter can hide it, and make either empty. */
    public static boolean matchesFingerprint(StoreIdentity identity, String fingerprint) {
        return fingerprint.isEmpty()
                || identity.getFingerprint().isEmpty()
                || identity.getFingerprint().equals(fingerprint);
    }

    /** Unlike {@link #matchesFingerprint}, requires one. */
    boolean hasRecordedFingerprint(StoreIdentity identity) {
        return !fingerprint.isEmpty() && fingerprint.equals(identity.getFingerprint());
    }

    private CompletableFuture<ClusterFooter> admitFooter(ClusterFooter footer) {
        return (footer.hasIdentity() ? admitIdentity(footer.getIdentity()) : createLegacyIdentity())
                .thenApply(identity -> footer.toBuilder().setIdentity(identity).build());
    }

    private CompletableFuture<StoreIdentity> admitIdentity(StoreIdentity identity) {
        checkState(
                identity.getSuccessorUri().isEmpty(),
                "Cluster %s has moved from this store to '%s', so start its nodes there. %s",
                formatId(identity),
                identity.getSuccessorUri(),
                "To use this store instead, run 'varve store adopt' on it");
        if (identity.getAdoptionIdsCount() == 0) {
            return completedFuture(recordLocation(identity.toBuilder().addAdoptionIds(identity.getClusterId())));
        }
        if (uri.isEmpty()) {
            return completedFuture(matchesFingerprint(identity, fingerprint) ? identity : createForkIdentity());
        }
        return isPermitted(identity).thenCompose(isPermitted -> {
            if (!isPermitted) {
                throw new IllegalStateException(describeRefusal(identity));
            }
            return checkIdUnshared(identity).thenApply(ignored -> recordLocation(identity.toBuilder()));
        });
    }

    /** Release 0.5.0 let a copy on which 0.4.0 had run keep its id. Such a copy is refused while its original has that id too. */
    private CompletableFuture<Void> checkIdUnshared(StoreIdentity identity) {
        if (identity.getIsProvisional() || !isUndeclaredUpgrade(identity)) {
            return completedFuture(null);
        }
        return LegacyLocations.readNodeRecords(store)
                .thenCompose(records -> LocationProbe.probeLocations(
                        store, records.listUrisWithOtherFingerprint(identity.getLegacyFingerprint())))
                .thenCompose(results ->
                        CompletableFuture.allOf(LocationProbe.selectUris(results, LocationProbe.Target.COPY).stream()
                                .map(otherUri -> ClusterIdentity.readExisting(store.newZoneChild(otherUri))
                                        .thenAccept(other -> {
                                            StoreIdentity original =
                                                    other.footer().getIdentity();
                                            checkState(
                                                    original.getClusterId() != identity.getClusterId()
                                                            || !original.getSuccessorUri()
                                                                    .isEmpty(),
                                                    "The store '%s' was copied from '%s', and both have the cluster id %s. %s",
                                                    uri,
                                                    otherUri,
                                                    formatId(identity),
                                                    REMEDY);
                                        }))
                                .toArray(CompletableFuture<?>[]::new)));
    }

    /** Returns whether this is the store that {@code identity} was recorded for. */
    CompletableFuture<Boolean> isPermitted(StoreIdentity identity) {
        if (!identity.getSuccessorUri().isEmpty() || !matchesFingerprint(identity, fingerprint)) {
            return completedFuture(false);
        }
        if (identity.getLocationsCount() == 0 || StoreLocation.containsLocation(identity.getLocationsList(), uri)) {
            return completedFuture(true);
        }
        // Nodes can reach one store through different endpoints, but a disk image has the same fingerprint too.
        return LocationProbe.probeLocations(store, identity.getLocationsList()).thenCompose(results -> {
            boolean isAlias = LocationProbe.containsThisStore(results);
            return isAlias || !isUndeclaredUpgrade(identity) || LocationProbe.containsCopy(results)
                    ? completedFuture(isAlias)
                    : LegacyLocations.readLocations(store)
                            .thenApply(locations -> locations.contains(uri, identity.getLegacyFingerprint()));
        });
    }

    /**
     * Returns whether an earlier release wrote the store, and the operator has neither adopted nor forked it since. The other nodes of such a
     * cluster may use URIs that only that release has recorded.
     */
    static boolean isUndeclaredUpgrade(StoreIdentity identity) {
        return identity.hasLegacyFingerprint() && (identity.getIsProvisional() || !identity.getNeedsSweep());
    }

    private String describeRefusal(StoreIdentity identity) {
        return identity.getLocationsCount() == 0 || StoreLocation.containsLocation(identity.getLocationsList(), uri)
                ? "The store '%s' has the fingerprint '%s', but cluster %s recorded '%s'. It is a copy, or its objects were rewritten, as by a change of encryption or storage class. %s"
                        .formatted(uri, fingerprint, formatId(identity), identity.getFingerprint(), REMEDY)
                : "The store '%s' is not a location of cluster %s, which has recorded %s. It is a copy, or the store has moved. %s"
                        .formatted(uri, formatId(identity), identity.getLocationsList(), REMEDY);
    }

    private CompletableFuture<StoreIdentity> createLegacyIdentity() {
        return LegacyLocations.readInitialIdentity(store)
                .thenCompose(initial -> isLegacyOriginal(initial).thenCompose(isOriginal -> {
                    StoreIdentity.Builder identity = initial.toBuilder().addAdoptionIds(generateId());
                    if (isOriginal) {
                        return ZonalLog.readStreams(store)
                                .thenCompose(log -> log.registerUnknownStreams(/* allowsOtherCopy= */ true))
                                .thenApply(ignored -> recordLocation(identity));
                    }
                    LOGGER.warn(
                            "The store gets a new cluster id, because an earlier release wrote it, and it may be a copy. If it has a zonal log: {}",
                            REMEDY);
                    return completedFuture(recordLocation(
                            identity.setClusterId(deriveProvisionalId(store.getFormat(), (int) generateId()))
                                    .setIsProvisional(true)
                                    .setNeedsSweep(true)));
                }));
    }

    private CompletableFuture<Boolean> isLegacyOriginal(StoreIdentity initial) {
        return LegacyLocations.readLocations(store)
                .thenCompose(locations -> locations.contains(uri, initial.getLegacyFingerprint())
                        ? locations
                                .mayBeCopy(store, uri, initial.getLegacyFingerprint())
                                .thenApply(mayBeCopy -> !mayBeCopy)
                        : completedFuture(uri.isEmpty() && locations.listUris().isEmpty()));
    }

    /** Returns whether {@code clusterId} is one that a store with {@code format} has had, or was given, in its upgrade. */
    public static boolean isIdOfUpgradedStore(long clusterId, ObjectFormat format) {
        return clusterId == format.clusterId() || clusterId == deriveProvisionalId(format, (int) clusterId);
    }

    /** The high half is a hash, by which the backups of earlier releases are still recognized as the cluster's own. */
    private static long deriveProvisionalId(ObjectFormat format, int randomBits) {
        long hash = Hashing.xxh3_64().hashLongIntToLong(format.clusterId(), randomBits);
        return (hash << Integer.SIZE) | Integer.toUnsignedLong(randomBits);
    }

    /** Returns the identity of a new cluster at this location. */
    StoreIdentity createForkIdentity() {
        StoreIdentity.Builder fork = StoreIdentity.newBuilder().setClusterId(generateId());
        return recordLocation(fork.addAdoptionIds(generateId())
                .setLegacyOwnership(StoreIdentity.LegacyOwnership.FOREIGN)
                .setIsFork(true)
                .setNeedsSweep(true));
    }

    StoreIdentity recordLocation(StoreIdentity.Builder identity) {
        if (!uri.isEmpty() && !StoreLocation.containsLocation(identity.getLocationsList(), uri)) {
            identity.addLocations(uri);
        }
        return (fingerprint.isEmpty() ? identity : identity.setFingerprint(fingerprint)).build();
    }

    long generateId() {
        return store.getEnvironment().getRandom().nextLong();
    }

    static String formatId(StoreIdentity identity) {
        return "%016x".formatted(identity.getClusterId());
    }
}
