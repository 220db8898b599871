package io.varve.engine.stream;

import io.varve.engine.format.ZonesFooter;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.engine.store.ZoneOpener;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.StorageException;
import io.varve.storage.WriteResult;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates and reads the immutable list of a zonal stream's stores. */
public final class StreamZones {
    public static final int ZONE_COUNT = 3;
    static final int QUORUM_SIZE = 2;

    private static final Logger LOGGER = LoggerFactory.getLogger(StreamZones.class);
    private static final int SUFFIX_BYTES = 2048;
    private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(1);

    private StreamZones() {}

    /** Writes a fresh marker to each of {@code uris}, and fails unless all belong to this cluster, confirm it and pass {@code check}. If {@code maySubstitute}, the main store replaces the first that fails. */
    static CompletableFuture<List<Zone>> createMarkers(
            StoreClient store, ZoneCheck check, List<String> uris, boolean maySubstitute) {
        AtomicBoolean hasSubstitute = new AtomicBoolean(!maySubstitute || uris.contains(ZoneOpener.SUBSTITUTE_URI));
        return CompletableFuture.supplyAsync(
                        () -> {
                            List<Zone> zones = uris.stream()
                                    .map(uri -> newZone(store, uri))
                                    .toList();
                            return zones.stream()
                                    .map(zone -> claimZone(store, zone)
                                            .thenCompose(ignored -> writeMarker(zone, zones, check))
                                            .exceptionallyComposeAsync(
                                                    error -> hasSubstitute.getAndSet(true)
                                                            ? CompletableFuture.failedFuture(error)
                                                            : writeSubstituteMarker(store, check, error),
                                                    store.getEventLoop()))
                                    .toList();
                        },
                        store.getEventLoop())
                .thenCompose(writes -> Futures.collectResults(writes)
                        .whenCompleteAsync(
                                (result, error) -> {
                                    if (error != null) {
                                        writes.forEach(write -> write.thenCompose(
                                                zone -> zone.store().deleteObjects(List.of(zone.getMarkerKey()))));
                                    }
                                },
                                store.getEventLoop()));
    }

    private static CompletableFuture<Zone> writeSubstituteMarker(
            StoreClient store, ZoneCheck check, Throwable zoneError) {
        LOGGER.warn(
                "The main store replaces a log store until that answers: {}",
                Futures.unwrapCause(zoneError).getMessage());
        return writeMarker(newZone(store, ZoneOpener.SUBSTITUTE_URI), List.of(), check);
    }

    private static Zone newZone(StoreClient store, String uri) {
        return new Zone(
                uri, store.newZoneChild(uri), store.getEnvironment().getRandom().nextLong());
    }

    /** A claim that takes longer continues, and the next attempt to use the zone finds its result. */
    private static CompletableFuture<Void> claimZone(StoreClient store, Zone zone) {
        CompletableFuture<Void> claim = ZoneOwner.claimZone(store, zone.uri()).copy();
        store.getEventLoop()
                .schedule(
                        MARKER_TIMEOUT.toNanos(),
                        () -> claim.completeExceptionally(new StorageException(
                                "The log store '" + zone.uri() + "' did not show its owner in "
                                        + MARKER_TIMEOUT.toSeconds() + " s",
                                null)));
        return claim;
    }

    /** S8: sends one attempt only, because a second could arrive after the zone has lost its data. */
    private static CompletableFuture<Zone> writeMarker(Zone zone, List<Zone> zones, ZoneCheck check) {
        CompletableFuture<Zone> write = zone.store()
                .getStore()
                .putIfAbsent(zone.getMarkerKey(), ByteBuffer.allocate(1))
                .thenApply(result -> {
                    if (result instanceof WriteResult.Applied) {
                        return zone;
                    }
                    throw new StorageException(
                            "The log store '" + zone.uri() + "' did not confirm a write: " + result, null);
                });
        zone.store().limitWriteDuration(write, zone.getMarkerKey() + "' in '" + zone.uri(), MARKER_TIMEOUT);
        return write.thenComposeAsync(
                        ignored -> check.checkZone(zone, zones).whenComplete((result, error) -> {
                            if (error != null) {
                                zone.store().deleteObjects(List.of(zone.getMarkerKey()));
                            }
                        }),
                        zone.store().getEventLoop())
                .thenApply(ignored -> zone);
    }

    static CompletableFuture<Void> writeZones(StoreClient store, long streamId, List<Zone> zones) {
        ZonesFooter.Builder builder = store.getZoneOwnership().newFooter();
        zones.forEach(zone -> builder.addZonesBuilder().setUri(zone.uri()).setMarker(zone.marker()));
        ZonesFooter footer = builder.build();
        return createFooter(store, streamId, footer).thenAccept(token -> {
            if (token.isEmpty()) {
                throw new CorruptObjectException(StreamLayout.getZonesKey(streamId), "was created by another writer");
            }
            store.getZonesByStream().put(streamId, footer);
        });
    }

    /** The result is empty if the stream already has another list. */
    static CompletableFuture<Optional<String>> createFooter(StoreClient store, long streamId, ZonesFooter footer) {
        String key = StreamLayout.getZonesKey(streamId);
        ByteBuffer object =
                store.getFormat().encodeObject(key, ObjectType.STREAM_ZONES, List.of(), footer.toByteString());
        return store.createObject(key, object, Priority.CRITICAL);
    }

    /** Returns the zones of {@code streamId}, with clients that are children of {@code store}. */
    static CompletableFuture<List<Zone>> readZones(StoreClient store, long streamId) {
        return readFooter(store, streamId)
                .thenApply(footer -> footer.getZonesList().stream()
                        .map(zone -> new Zone(zone.getUri(), store.newZoneChild(zone.getUri()), zone.getMarker()))
                        .toList());
    }

    /** R18: returns whether this process may delete or redact the segments of {@code streamId} in {@code zone}, and warns if not. */
    static CompletableFuture<Boolean> mayDelete(StoreClient store, long streamId, StoreClient zone) {
        return readFooter(store, streamId)
                .thenCompose(footer -> store.getZoneOwnership().mayDelete(store, footer))
                .thenCompose(isOwn ->
                        isOwn ? ZoneOwner.permitsDeletion(store, zone) : CompletableFuture.completedFuture(false))
                .thenApply(mayDelete -> {
                    if (!mayDelete) {
                        LOGGER.warn(
                                "The zones keep the segments under '{}', and erasures wait for them, because this store may be a copy. If it is none, run 'varve store adopt'",
                                StreamLayout.getSlotPrefix(streamId));
                    }
                    return mayDelete;
                });
    }

    /** Like {@link #readFooter}. The result is empty if the list is absent or damaged. */
    static CompletableFuture<Optional<ZonesFooter>> findFooter(StoreClient store, long streamId) {
        return readFooter(store, streamId)
                .thenApply(Optional::of)
                .exceptionallyCompose(error -> Futures.unwrapCause(error) instanceof CorruptObjectException
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(error));
    }

    static CompletableFuture<ZonesFooter> readFooter(StoreClient store, long streamId) {
        ZonesFooter cached = store.getZonesByStream().get(streamId);
        if (cached != null) {
            return CompletableFuture.completedFuture(cached);
        }
        String key = StreamLayout.getZonesKey(streamId);
        return store.readFooter(key, SUFFIX_BYTES, Priority.FOREGROUND).thenApply(stored -> {
            ZonesFooter footer = stored.orElseThrow(() -> new MissingObjectException(key))
                    .parse(ObjectType.STREAM_ZONES, ZonesFooter.parser());
            store.getZonesByStream().put(streamId, footer);
            return footer;
        });
    }
}
