package io.varve.engine.store;

import io.varve.engine.format.ClusterFooter;
import io.varve.engine.format.StoreIdentity;
import io.varve.engine.format.StoreIdentity.LegacyOwnership;
import io.varve.engine.format.ZonesFooter;
import io.varve.storage.ByteRange;
import io.varve.storage.StoredObject;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * R18: decides what this process may do with a zonal stream, which every copy of the main store names too. Thread-safe.
 *
 * <p>A stream is <b>own</b> if it names this cluster's id, and <b>foreign</b> if a fork has inherited it. One of an earlier release
 * names no id. It is own if it names the location of a store that kept its id, and otherwise <b>undecided</b> until an adoption or a fork.
 * Only an own stream is ever deleted, and an erasure waits for all but the foreign ones.
 *
 * <p>For example, an operator upgrades a copy of a crashed cluster of release 0.4.0. Its streams name the original's location, so
 * the copy reads them and changes nothing. After a fork, the copy's erasures ignore them. After an adoption, it deletes them.
 */
public final class ZoneOwnership {
    private static final String CLUSTER_KEY = "cluster";
    private static final int CLUSTER_SUFFIX_BYTES = 4096;
    private static final String STOP_KEY_PREFIX = "locations/stopped-";
    private static final long STOP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final StoreLocation location;

    /** An adoption can replace it while the nodes run. */
    private volatile StoreIdentity identity;

    ZoneOwnership(StoreLocation location, ObjectFormat format) {
        this.location = location;
        identity = location.identity().getAdoptionIdsCount() > 0
                ? location.identity()
                : StoreIdentity.newBuilder()
                        .setClusterId(format.clusterId())
                        .addAdoptionIds(format.clusterId())
                        .build();
    }

    public StoreIdentity getIdentity() {
        return identity;
    }

    /** Returns the id of the store's last adoption, or of its first start. */
    public long getAdoptionId() {
        StoreIdentity current = identity;
        return current.getAdoptionIds(current.getAdoptionIdsCount() - 1);
    }

    /** Returns the adoption under which each shard must have been swept before an erasure is complete, if there is one (R43). */
    public OptionalLong findAdoptionToSweep() {
        return identity.getNeedsSweep() ? OptionalLong.of(getAdoptionId()) : OptionalLong.empty();
    }

    public List<String> getLogStores() {
        return location.logStores();
    }

    /** Returns a footer that names this process as a stream's writer. */
    public ZonesFooter.Builder newFooter() {
        return ZonesFooter.newBuilder()
                .setClusterId(identity.getClusterId())
                .setWriterHost(location.host())
                .setWriterNodeId(location.nodeId());
    }

    public boolean isOwn(ZonesFooter zones) {
        StoreIdentity current = identity;
        if (zones.hasClusterId()) {
            return zones.getClusterId() == current.getClusterId();
        }
        return current.getLegacyOwnership() == LegacyOwnership.BY_LOCATION
                ? !current.getIsProvisional() && hasOwnUri(zones) && hasOwnFingerprint(zones)
                : current.getLegacyOwnership() == LegacyOwnership.ADOPTED;
    }

    public boolean isForeign(ZonesFooter zones) {
        return zones.hasClusterId() ? !isOwn(zones) : identity.getLegacyOwnership() == LegacyOwnership.FOREIGN;
    }

    /** Returns whether the writer may have used this main store. Only a seal stops it then (R4), and a seal loses nothing (S3). */
    public boolean needsSeal(ZonesFooter zones) {
        return !isForeign(zones)
                && (isOwn(zones) || !zones.hasOwnerUri() || hasOwnUri(zones) || hasOwnFingerprint(zones));
    }

    private boolean hasOwnUri(ZonesFooter zones) {
        return zones.hasOwnerUri() && StoreLocation.containsLocation(identity.getLocationsList(), zones.getOwnerUri());
    }

    private boolean hasOwnFingerprint(ZonesFooter zones) {
        return zones.getOwnerFingerprint().equals(identity.getLegacyFingerprint());
    }

    /**
     * Returns whether the stream is own, and no other main store can still need it. An exact image of this store has its
     * identity, but runs on other hosts.
     */
    public CompletableFuture<Boolean> mayDelete(StoreClient store, ZonesFooter zones) {
        if (location.isOwnWriter().test(zones.getWriterNodeId())) {
            return CompletableFuture.completedFuture(true);
        }
        boolean hasWriterHost = location.isPeerHost().test(zones.getWriterHost())
                && zones.getZonesList().stream()
                        .anyMatch(zone -> StoreLocation.containsLocation(location.logStores(), zone.getUri()));
        return checkWithLatestIdentity(store, () -> CompletableFuture.completedFuture(isOwn(zones)))
                .thenCompose(isOwn -> isOwn && !hasWriterHost
                        ? hasStopRecord(store, zones.getWriterNodeId())
                        : CompletableFuture.completedFuture(isOwn));
    }

    /** Runs {@code check}. If its result is false and the main {@code store} was adopted meanwhile, runs it again. */
    public CompletableFuture<Boolean> checkWithLatestIdentity(
            StoreClient store, Supplier<CompletableFuture<Boolean>> check) {
        StoreIdentity checked = identity;
        return check.get()
                .thenCompose(result -> result
                        ? CompletableFuture.completedFuture(true)
                        : store.readFooter(CLUSTER_KEY, CLUSTER_SUFFIX_BYTES, Priority.FOREGROUND)
                                .thenAccept(stored -> stored.ifPresent(this::updateIdentity))
                                .thenCompose(ignored -> identity.equals(checked)
                                        ? CompletableFuture.completedFuture(false)
                                        : check.get()));
    }

    private synchronized void updateIdentity(Footer cluster) {
        StoreIdentity stored =
                cluster.parse(ObjectType.CLUSTER, ClusterFooter.parser()).getIdentity();
        if (stored.getAdoptionIdsList().contains(getAdoptionId())) {
            identity = stored;
        }
    }

    /** Records that this node has handed over its shards. The future succeeds within a bounded time. */
    public CompletableFuture<Void> recordCleanStop(StoreClient store) {
        if (location.logStores().isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> result = new CompletableFuture<>();
        store.getEventLoop().schedule(STOP_TIMEOUT_NANOS, () -> result.complete(null));
        writeStopRecord(store, location.nodeId()).whenComplete((token, error) -> result.complete(null));
        return result;
    }

    /** Lets a node on any host delete the own streams of node {@code nodeId}. */
    public static CompletableFuture<?> writeStopRecord(StoreClient store, String nodeId) {
        return store.createObject(STOP_KEY_PREFIX + nodeId, ByteBuffer.allocate(1), Priority.FOREGROUND);
    }

    public static CompletableFuture<Boolean> hasStopRecord(StoreClient store, String nodeId) {
        return store.readObject(STOP_KEY_PREFIX + nodeId, ByteRange.all(), Priority.FOREGROUND, StoredObject::token)
                .thenApply(Optional::isPresent);
    }
}
