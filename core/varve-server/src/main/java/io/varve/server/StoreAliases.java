package io.varve.server;

import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.engine.store.StoreLocation;
import io.varve.storage.ByteRange;
import io.varve.storage.WriteResult;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** R17: recognizes the ids that stopped nodes gave this store, under other URIs that still lead to it. Thread-safe. */
final class StoreAliases {
    private static final String KEY_PREFIX = "locations/";
    private static final Pattern STORE_ID = Pattern.compile("[0-9a-f]{16}");
    private static final int MAX_WRITE_ATTEMPT_COUNT = 3;

    /** Callers choose the ids, so these two limit the store requests that they can cause. */
    private static final int MAX_RECENT_CHECK_COUNT = 8;

    private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final StoreClient store;
    private final StoreLocation location;
    private final Set<String> aliasIds = ConcurrentHashMap.newKeySet();
    private final Set<String> recentlyCheckedIds = ConcurrentHashMap.newKeySet();

    StoreAliases(StoreClient store, StoreLocation location) {
        this.store = store;
        this.location = location;
    }

    /** Stores this node's URI under its store id. After a failure, later nodes only refuse that id. */
    void recordLocation() {
        if (!location.uri().isEmpty()) {
            Startup.retryStep(store.getEventLoop(), this::writeLocation, MAX_WRITE_ATTEMPT_COUNT);
        }
    }

    /** Returns whether {@code storeId} is a verified alias. If not, a check starts, which a repeated request benefits from. */
    boolean checkAlias(String storeId) {
        if (aliasIds.contains(storeId)) {
            return true;
        }
        if (STORE_ID.matcher(storeId).matches()
                && recentlyCheckedIds.size() < MAX_RECENT_CHECK_COUNT
                && recentlyCheckedIds.add(storeId)) {
            store.getEventLoop()
                    .execute(() -> verifyAlias(storeId)
                            .whenCompleteAsync(
                                    (isAlias, error) -> {
                                        if (error == null && isAlias) {
                                            aliasIds.add(storeId);
                                        }
                                        store.getEventLoop()
                                                .schedule(
                                                        CHECK_INTERVAL_NANOS, () -> recentlyCheckedIds.remove(storeId));
                                    },
                                    store.getEventLoop()));
        }
        return false;
    }

    private CompletableFuture<Void> writeLocation() {
        return store.getStore()
                .putIfAbsent(
                        KEY_PREFIX + location.computeStoreId(location.uri()),
                        StandardCharsets.UTF_8.encode(location.uri()))
                .thenAccept(result -> {
                    if (result instanceof WriteResult.Unknown unknown) {
                        throw unknown.toException();
                    }
                });
    }

    /** The original's URI can lead to a copy here, so the id must also match this store's fingerprint. */
    private CompletableFuture<Boolean> verifyAlias(String storeId) {
        return store.readObject(
                        KEY_PREFIX + storeId,
                        ByteRange.all(),
                        Priority.FOREGROUND,
                        object -> StandardCharsets.UTF_8
                                .decode(object.bytes().duplicate())
                                .toString())
                .thenCompose(uri ->
                        uri.isPresent() && location.computeStoreId(uri.get()).equals(storeId)
                                ? store.getZoneOwnership().checkAlias(store, uri.get())
                                : CompletableFuture.completedFuture(false));
    }
}
