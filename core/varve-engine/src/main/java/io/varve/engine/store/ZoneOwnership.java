package io.varve.engine.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.engine.format.ZonesFooter;
import io.varve.storage.ByteRange;
import io.varve.storage.StoredObject;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** R18: decides what this process may change in the zones of a stream, which a copy of the main store names too. Thread-safe. */
public final class ZoneOwnership {
    /** A seal can only stop a writer (S3), so it needs less proof than a deletion. */
    public enum Access {
        READ,
        SEAL,
        DELETE
    }

    /** What is at the URI of a stream's main store. */
    private enum OwnerState {
        THIS_STORE,
        OTHER_STORE,
        /** This cluster's objects, except {@code cluster}, which an operator deletes after a move. */
        MOVED,
        /** No answer, or no trace of this cluster. The URI may name the owner on another host. */
        UNREACHABLE
    }

    private record OwnerCheck(CompletableFuture<OwnerState> state, long startNanos) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(ZoneOwnership.class);
    private static final String CLUSTER_KEY = "cluster";
    private static final String FIRST_ROOT_KEY = "shards/0/root";
    private static final String STOP_KEY_PREFIX = "locations/stopped-";
    private static final long STOP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final StoreLocation location;

    @GuardedBy("this")
    private final Map<String, OwnerCheck> checksByUri = new HashMap<>();

    ZoneOwnership(StoreLocation location) {
        this.location = location;
    }

    public List<String> getLogStores() {
        return location.logStores();
    }

    /** Returns a footer that names this process as a stream's owner. */
    public ZonesFooter.Builder newFooter() {
        return ZonesFooter.newBuilder()
                .setOwnerUri(location.uri())
                .setOwnerFingerprint(location.fingerprint())
                .setWriterHost(location.host())
                .setWriterNodeId(location.nodeId());
    }

    /** Returns the access to the stream with {@code zones}. The future completes on the event loop of the main {@code store}. */
    public CompletableFuture<Access> findAccess(StoreClient store, ZonesFooter zones) {
        if (location.isOwnWriter().test(zones.getWriterNodeId())) {
            return CompletableFuture.completedFuture(Access.DELETE);
        }
        if (!zones.hasOwnerUri()) {
            return CompletableFuture.completedFuture(Access.SEAL);
        }
        boolean isConfigured = zones.getZonesList().stream()
                .anyMatch(zone -> location.logStores().stream().anyMatch(uri -> isSameLocation(uri, zone.getUri())));
        CompletableFuture<OwnerState> ownerState = isSameLocation(zones.getOwnerUri(), location.uri())
                ? CompletableFuture.completedFuture(OwnerState.THIS_STORE)
                : checkOwner(store, zones.getOwnerUri()).thenApplyAsync(state -> state, store.getEventLoop());
        // One URI can lead to a copy in another environment, and a disk image has the same fingerprint too.
        boolean hasSameFingerprint = zones.getOwnerFingerprint().equals(location.fingerprint());
        boolean isRestart = isConfigured
                && (zones.getWriterHost().equals(location.host())
                        || location.isPeerHost().test(zones.getWriterHost()));
        CompletableFuture<Boolean> deletionCheck = hasSameFingerprint && !isRestart
                ? hasStoppedCleanly(store, zones.getWriterNodeId())
                : CompletableFuture.completedFuture(hasSameFingerprint);
        return ownerState.thenCombine(deletionCheck, (state, mayDelete) -> switch (state) {
            case THIS_STORE -> mayDelete ? Access.DELETE : Access.SEAL;
            case OTHER_STORE -> Access.READ;
            case MOVED -> isConfigured ? Access.DELETE : Access.READ;
            case UNREACHABLE -> isConfigured ? Access.SEAL : Access.READ;
        });
    }

    /** Records that this node has handed over its shards, after which no copy of the store needs its streams for long. The future succeeds within a bounded time. */
    public CompletableFuture<Void> recordCleanStop(StoreClient store) {
        if (location.logStores().isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> result = new CompletableFuture<>();
        store.getEventLoop().schedule(STOP_TIMEOUT_NANOS, () -> result.complete(null));
        store.createObject(STOP_KEY_PREFIX + location.nodeId(), ByteBuffer.allocate(1), Priority.FOREGROUND)
                .whenComplete((token, error) -> result.complete(null));
        return result;
    }

    private static CompletableFuture<Boolean> hasStoppedCleanly(StoreClient store, String nodeId) {
        return store.readObject(STOP_KEY_PREFIX + nodeId, ByteRange.all(), Priority.FOREGROUND, StoredObject::token)
                .thenApply(Optional::isPresent);
    }

    /** Returns whether {@code uri} shows an object that was just written to the main {@code store}. */
    public CompletableFuture<Boolean> checkAlias(StoreClient store, String uri) {
        return checkOwner(store, uri).thenApply(state -> state == OwnerState.THIS_STORE);
    }

    private static boolean isSameLocation(String firstUri, String secondUri) {
        return StoreLocation.removeSettings(firstUri).equals(StoreLocation.removeSettings(secondUri));
    }

    private synchronized CompletableFuture<OwnerState> checkOwner(StoreClient store, String uri) {
        long nowNanos = store.getEnvironment().nanoTime();
        OwnerCheck check = checksByUri.get(uri);
        if (check == null
                || (nowNanos - check.startNanos() >= CHECK_INTERVAL_NANOS
                        && check.state().getNow(OwnerState.UNREACHABLE) != OwnerState.THIS_STORE)) {
            CompletableFuture<OwnerState> state = CompletableFuture.supplyAsync(
                            () -> store.newZoneChild(uri), store.getEventLoop())
                    .thenCompose(owner -> readOwnerState(store, owner))
                    .exceptionally(error -> OwnerState.UNREACHABLE);
            store.getEventLoop().schedule(CHECK_TIMEOUT_NANOS, () -> state.complete(OwnerState.UNREACHABLE));
            state.thenAccept(result -> {
                if (result != OwnerState.THIS_STORE) {
                    LOGGER.warn("This cluster has used the store '{}', whose state is {}", uri, result);
                }
            });
            check = new OwnerCheck(state, nowNanos);
            checksByUri.put(uri, check);
        }
        return check.state();
    }

    private static CompletableFuture<OwnerState> readOwnerState(StoreClient store, StoreClient owner) {
        return hasObjectOfCluster(owner, CLUSTER_KEY)
                .thenCompose(hasCluster -> hasCluster
                        ? compareStores(store, owner)
                        : hasObjectOfCluster(owner, FIRST_ROOT_KEY)
                                .thenApply(hasRoot -> hasRoot ? OwnerState.MOVED : OwnerState.UNREACHABLE));
    }

    private static CompletableFuture<Boolean> hasObjectOfCluster(StoreClient owner, String key) {
        return owner.readObject(
                        key, ByteRange.all(), Priority.FOREGROUND, object -> ObjectFormat.detectFormat(key, object))
                .thenApply(format -> format.equals(Optional.of(owner.getFormat())));
    }

    /** Two URIs name one store if a new object in the first is in the second. */
    private static CompletableFuture<OwnerState> compareStores(StoreClient store, StoreClient owner) {
        String key = "probe/"
                + HexFormat.of().toHexDigits(store.getEnvironment().getRandom().nextLong());
        return store.createObject(key, ByteBuffer.allocate(1), Priority.FOREGROUND)
                .thenCompose(token -> owner.readObject(key, ByteRange.all(), Priority.FOREGROUND, StoredObject::token))
                .thenApply(found -> found.isPresent() ? OwnerState.THIS_STORE : OwnerState.OTHER_STORE)
                .whenComplete((state, error) -> store.deleteObjects(List.of(key)));
    }
}
