package io.varve.engine.stream;

import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.engine.store.ZoneOpener;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import io.varve.storage.StorageException;
import io.varve.storage.StoreProbe;
import io.varve.storage.StoredObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Decides whether a zone that has confirmed a marker may hold a new stream (S11). Confined to the event loop of its store client. */
final class ZoneCheck {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final StoreClient mainStore;
    private final Set<String> probedUris = ConcurrentHashMap.newKeySet();

    ZoneCheck(StoreClient mainStore) {
        this.mainStore = mainStore;
        // A node probes its main store before it starts.
        probedUris.add(ZoneOpener.SUBSTITUTE_URI);
    }

    /** Fails unless {@code zone} serves its marker, enforces write conditions, and shares no store with another of {@code zones}. */
    CompletableFuture<Void> checkZone(Zone zone, List<Zone> zones) {
        List<CompletableFuture<?>> checks = new ArrayList<>();
        checks.add(zone.verifyReply(zone));
        // If two zones are one store, the check that starts later finds the other's marker.
        zones.stream()
                .filter(other -> other.marker() != zone.marker())
                .forEach(other -> checks.add(requireAbsent(
                        zone.store(), other.getMarkerKey(), "It is the same store as '" + other.uri() + "'")));
        if (!probedUris.contains(zone.uri())) {
            checks.add(StoreProbe.verifyConditions(
                            zone.store().getStore(),
                            "probe/",
                            mainStore.getEnvironment().getRandom())
                    .runAfterBoth(
                            CompletableFuture.allOf(
                                    requireAbsent(mainStore, zone.getMarkerKey(), "It is the same store as '--store'"),
                                    requireAbsent(zone.store(), "cluster", "It is the main store of a cluster")),
                            () -> probedUris.add(zone.uri())));
        }
        CompletableFuture<Void> result = CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new));
        mainStore
                .getEventLoop()
                .schedule(
                        TIMEOUT.toNanos(),
                        () -> result.completeExceptionally(
                                new StorageException("It did not answer in " + TIMEOUT.toSeconds() + " s", null)));
        return result.exceptionally(error -> {
            throw new StorageException(
                    "The log store '" + zone.uri() + "' failed its check: "
                            + Futures.unwrapCause(error).getMessage(),
                    null);
        });
    }

    private static CompletableFuture<Void> requireAbsent(StoreClient store, String key, String message) {
        return store.readObject(key, ByteRange.all(), Priority.FOREGROUND, StoredObject::token)
                .thenAccept(token -> {
                    if (token.isPresent()) {
                        throw new StorageException(message, null);
                    }
                });
    }
}
