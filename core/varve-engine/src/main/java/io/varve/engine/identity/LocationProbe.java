package io.varve.engine.identity;

import io.varve.engine.log.ShardLayout;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import io.varve.storage.FingerprintedStore;
import io.varve.storage.StoredObject;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Finds out which store a URI leads to. A copy has all objects of the original, but neither its metadata nor a new object. */
final class LocationProbe {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The URI of a partitioned store lists its servers. This many keys almost certainly reach each. */
    private static final int KEYS_PER_FURTHER_SERVER = 32;

    enum Target {
        THIS_STORE,
        /** Another store with the same origin: the original of this one, or a copy. */
        COPY,
        /** Such a store without its object {@code cluster}. No node starts there, but it may have later commits or a paused node. */
        PARTIAL_COPY,
        /** An empty store, or that of an unrelated cluster. */
        UNRELATED,
        /** No answer, or a partitioned store that shares some servers with this one, and so cannot be retired. */
        UNREACHABLE
    }

    record Result(String uri, Target target) {}

    private LocationProbe() {}

    /** Reads the fingerprint of {@code store}, after creating its object if needed. It is empty if the adapter has none. */
    static CompletableFuture<String> readFingerprint(StoreClient store) {
        String key = FingerprintedStore.FINGERPRINT_KEY;
        if (!(store.getStore() instanceof FingerprintedStore adapter)) {
            return CompletableFuture.completedFuture("");
        }
        return hasObject(store, key)
                .thenCompose(exists -> exists
                        ? CompletableFuture.completedFuture(null)
                        : store.createObject(key, ByteBuffer.allocate(1), Priority.FOREGROUND))
                .thenCompose(ignored -> adapter.readFingerprint(key));
    }

    /** Writes temporary objects to {@code store}, and looks for them at each of {@code uris}. */
    static CompletableFuture<List<Result>> probeLocations(StoreClient store, List<String> uris) {
        if (uris.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        String prefix = "probe/"
                + HexFormat.of().toHexDigits(store.getEnvironment().getRandom().nextLong()) + "-";
        long commaCount = uris.stream()
                .mapToLong(
                        uri -> uri.chars().filter(character -> character == ',').count())
                .max()
                .orElseThrow();
        List<String> keys = LongStream.rangeClosed(0, KEYS_PER_FURTHER_SERVER * commaCount)
                .mapToObj(index -> prefix + index)
                .toList();
        return Futures.collectResults(keys.stream()
                        .map(key -> store.createObject(key, ByteBuffer.allocate(1), Priority.FOREGROUND))
                        .toList())
                .thenCompose(ignored -> Futures.collectResults(uris.stream()
                        .map(uri -> probeLocation(store, uri, keys))
                        .toList()))
                .thenCompose(results -> store.deleteObjects(keys).thenApply(ignored -> results));
    }

    static List<String> selectUris(List<Result> results, Target target) {
        return results.stream()
                .filter(result -> result.target == target)
                .map(Result::uri)
                .toList();
    }

    static boolean containsThisStore(List<Result> results) {
        return !selectUris(results, Target.THIS_STORE).isEmpty();
    }

    static boolean containsCopy(List<Result> results) {
        return !selectUris(results, Target.COPY).isEmpty();
    }

    private static CompletableFuture<Result> probeLocation(StoreClient store, String uri, List<String> keys) {
        CompletableFuture<Target> target = CompletableFuture.completedFuture(uri)
                .thenApply(store::newZoneChild)
                .thenCompose(other -> Futures.collectResults(
                                keys.stream().map(key -> hasObject(other, key)).toList())
                        .thenCompose(areFound -> areFound.contains(true)
                                ? CompletableFuture.completedFuture(
                                        areFound.contains(false) ? Target.UNREACHABLE : Target.THIS_STORE)
                                : classifyOtherStore(other)))
                .exceptionally(error -> Target.UNREACHABLE);
        store.getEventLoop().schedule(TIMEOUT_NANOS, () -> target.complete(Target.UNREACHABLE));
        return target.thenApply(found -> new Result(uri, found));
    }

    private static CompletableFuture<Target> classifyOtherStore(StoreClient other) {
        return hasSameOrigin(other, ClusterIdentity.KEY)
                .thenCompose(isCopy -> isCopy
                        ? CompletableFuture.completedFuture(Target.COPY)
                        : hasSameOrigin(other, ShardLayout.getRootKey(0))
                                .thenApply(hasRoot -> hasRoot ? Target.PARTIAL_COPY : Target.UNRELATED));
    }

    private static CompletableFuture<Boolean> hasSameOrigin(StoreClient other, String key) {
        return other.readObject(
                        key, ByteRange.all(), Priority.FOREGROUND, object -> ObjectFormat.detectFormat(key, object))
                .thenApply(Optional.of(other.getFormat())::equals);
    }

    private static CompletableFuture<Boolean> hasObject(StoreClient store, String key) {
        return store.readObject(key, ByteRange.all(), Priority.FOREGROUND, StoredObject::token)
                .thenApply(Optional::isPresent);
    }
}
