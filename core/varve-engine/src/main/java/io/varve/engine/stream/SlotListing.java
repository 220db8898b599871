package io.varve.engine.stream;

import io.varve.engine.format.ZonesFooter;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.engine.store.ZoneOpener;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ListPage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one stream that a listing found. A shard without checkpoints can retain any number, so a listing may keep only
 * those of the lowest slots, which become garbage first.
 */
public final class SlotListing {
    private static final long ZONE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** A key that holds a segment, with the client of its store. */
    record SegmentCopy(StoreClient store, SlotKey slotKey) {}

    /** {@code zoneUri} is empty for a key in the main store. */
    record SlotKey(String zoneUri, String key, long slot, long size, boolean isSegment) {
        SlotKey withSize(long newSize) {
            return new SlotKey(zoneUri, key, slot, newSize, isSegment);
        }

        /** The end of a zonal stream can have a copy of its segment beside two seals. */
        boolean isGarbage(StreamRecord record) {
            return record.isGarbage(slot)
                    || (isSegment && slot == record.endSlot() && StreamLayout.isZonal(record.streamId()));
        }
    }

    private final long streamId;
    private final int maxSlotCount;
    private final Map<StoreClient, List<SlotKey>> keysByStore = new LinkedHashMap<>();
    private final Map<StoreClient, StoreClient> mainStoreByZone = new HashMap<>();
    private final Set<String> omittedZones = new HashSet<>();
    private final Map<String, Set<Long>> otherStreamIdsByZone = new HashMap<>();
    private final NavigableSet<Long> segmentSlots = new TreeSet<>();
    private final NavigableSet<Long> usedSlots = new TreeSet<>();
    private long byteCount;
    private long lastSegmentSlot = -1;
    private long firstOmittedSlot = Long.MAX_VALUE;
    private @Nullable CorruptObjectException zonesDamage;

    private SlotListing(long streamId, int maxSlotCount) {
        this.maxSlotCount = maxSlotCount;
        this.streamId = streamId;
    }

    /** Returns one listing for each stream that has keys under {@code prefix}, with the keys of all zones that answer. */
    public static CompletableFuture<List<SlotListing>> listSlots(StoreClient store, String prefix) {
        return listSlots(store, prefix, Integer.MAX_VALUE, /* listsForeignZones= */ true);
    }

    /**
     * Like {@link #listSlots(StoreClient, String)}, for deletions. It keeps the keys of at most {@code maxSlotCount} slots of each
     * stream, and omits the zones of a foreign stream, whose keys belong to the cluster that this one was forked from (R18).
     */
    static CompletableFuture<List<SlotListing>> listSlots(StoreClient store, String prefix, int maxSlotCount) {
        return listSlots(store, prefix, maxSlotCount, /* listsForeignZones= */ false);
    }

    private static CompletableFuture<List<SlotListing>> listSlots(
            StoreClient store, String prefix, int maxSlotCount, boolean listsForeignZones) {
        Map<Long, SlotListing> listings = new TreeMap<>();
        Function<Long, SlotListing> listingFactory = streamId -> new SlotListing(streamId, maxSlotCount);
        return store.listPages(prefix, page -> {
                    for (ListPage.Entry entry : page.entries()) {
                        StreamLayout.parseSlotKey(entry.key())
                                .ifPresentOrElse(
                                        id -> listings.computeIfAbsent(id.streamId(), listingFactory)
                                                .addEntry(store, "", entry, id.slot()),
                                        () -> StreamLayout.parseZonesKey(entry.key())
                                                .ifPresent(id -> listings.computeIfAbsent(id, listingFactory)));
                    }
                    return CompletableFuture.completedFuture(null);
                })
                .thenCompose(ignored -> prefix.equals(StreamLayout.SLOT_PREFIX)
                        ? addStreamsWithoutZones(store, listings, listingFactory)
                        : CompletableFuture.<Void>completedFuture(null))
                .thenCompose(ignored -> listZones(store, prefix, listings, listsForeignZones))
                .thenApply(ignored -> List.copyOf(listings.values()));
    }

    static CompletableFuture<SlotListing> listStream(StoreClient store, long streamId, int maxSlotCount) {
        return listSlots(store, StreamLayout.getSlotPrefix(streamId), maxSlotCount)
                .thenApply(listings -> listings.isEmpty() ? new SlotListing(streamId, maxSlotCount) : listings.get(0));
    }

    /** If the list of its zones is lost, only its record shows that a zonal stream has segments. */
    private static CompletableFuture<Void> addStreamsWithoutZones(
            StoreClient store, Map<Long, SlotListing> listings, Function<Long, SlotListing> listingFactory) {
        return listEntries(store, StreamLayout.RECORD_PREFIX)
                .thenCompose(entries -> Futures.collectResults(entries.stream()
                        .flatMap(entry -> StreamLayout.parseRecordKey(entry.key()).stream())
                        .filter(id -> StreamLayout.isZonal(id) && !listings.containsKey(id))
                        .map(id -> StreamRecord.readRecord(store, id))
                        .toList()))
                .thenAccept(records -> records.stream()
                        .filter(StreamRecord::hasDurableSegment)
                        .forEach(record -> listings.computeIfAbsent(record.streamId(), listingFactory)));
    }

    /** Returns no URI if the list is lost or damaged. That matters only until the stream is trimmed to its end. */
    private CompletableFuture<List<String>> readZoneUris(StoreClient store, boolean listsForeignZones) {
        return StreamZones.readFooter(store, streamId)
                .thenApply(footer -> footer.getZonesList().stream()
                        .map(ZonesFooter.Zone::getUri)
                        .filter(uri -> listsForeignZones
                                || uri.equals(ZoneOpener.SUBSTITUTE_URI)
                                || !store.getZoneOwnership().isForeign(footer))
                        .toList())
                .exceptionallyCompose(error -> Futures.unwrapCause(error) instanceof CorruptObjectException damage
                        ? StreamRecord.readRecord(store, streamId).thenApply(record -> {
                            zonesDamage = record.trimSlot() < record.endSlot() ? damage : null;
                            return List.<String>of();
                        })
                        : CompletableFuture.failedFuture(error));
    }

    /** Returns the error of the stream's list of zones, if that could not be read. */
    public Optional<CorruptObjectException> findZonesDamage() {
        return Optional.ofNullable(zonesDamage);
    }

    private static CompletableFuture<?> listZones(
            StoreClient store, String prefix, Map<Long, SlotListing> listings, boolean listsForeignZones) {
        Map<String, Map<Long, SlotListing>> listingsByUri = new TreeMap<>();
        List<SlotListing> zonalListings = listings.values().stream()
                .filter(listing -> StreamLayout.isZonal(listing.streamId))
                .toList();
        return Futures.collectResults(zonalListings.stream()
                        .map(listing -> listing.readZoneUris(store, listsForeignZones))
                        .toList())
                .thenCompose(uris -> {
                    for (int index = 0; index < uris.size(); index++) {
                        SlotListing listing = zonalListings.get(index);
                        uris.get(index)
                                .forEach(uri -> listingsByUri
                                        .computeIfAbsent(uri, ignored -> new HashMap<>())
                                        .put(listing.streamId, listing));
                    }
                    return Futures.collectResults(listingsByUri.entrySet().stream()
                            .map(zone -> listZone(store, zone.getKey(), prefix, zone.getValue()))
                            .toList());
                })
                .thenCompose(ignored -> listNewAddresses(store, prefix, zonalListings, listingsByUri));
    }

    /** A zone whose recorded URI is no longer configured may have moved to another one. */
    private static CompletableFuture<?> listNewAddresses(
            StoreClient store,
            String prefix,
            List<SlotListing> listings,
            Map<String, Map<Long, SlotListing>> listingsByUri) {
        List<String> logStores = store.getZoneOwnership().getLogStores();
        Set<Long> movedStreamIds = listingsByUri.entrySet().stream()
                .filter(zone ->
                        !logStores.contains(zone.getKey()) && !zone.getKey().equals(ZoneOpener.SUBSTITUTE_URI))
                .flatMap(zone -> zone.getValue().keySet().stream())
                .collect(Collectors.toSet());
        List<CompletableFuture<Boolean>> results = new ArrayList<>();
        for (String uri : logStores) {
            Map<Long, SlotListing> candidates = listings.stream()
                    .filter(listing -> movedStreamIds.contains(listing.streamId)
                            && !listingsByUri.getOrDefault(uri, Map.of()).containsKey(listing.streamId))
                    .collect(Collectors.toMap(SlotListing::getStreamId, listing -> listing));
            if (!candidates.isEmpty()) {
                results.add(listZone(store, uri, prefix, candidates));
            }
        }
        return Futures.collectResults(results);
    }

    private static CompletableFuture<Boolean> listZone(
            StoreClient store, String uri, String prefix, Map<Long, SlotListing> listings) {
        StoreClient zoneStore = store.newZoneChild(uri);
        if (!uri.equals(ZoneOpener.SUBSTITUTE_URI)) {
            listings.values().forEach(listing -> listing.mainStoreByZone.put(zoneStore, store));
        }
        CompletableFuture<List<ListPage.Entry>> result = listEntries(zoneStore, prefix);
        Cancellable timer = store.getEventLoop().schedule(ZONE_TIMEOUT_NANOS, () -> result.cancel(false));
        return result.handleAsync(
                (entries, error) -> {
                    timer.cancel();
                    if (error == null) {
                        addEntries(zoneStore, uri, entries, listings);
                    } else {
                        listings.values().forEach(listing -> listing.omittedZones.add(uri));
                    }
                    return error == null;
                },
                store.getEventLoop());
    }

    /** Cancelling the result ends the listing at its next page. */
    private static CompletableFuture<List<ListPage.Entry>> listEntries(StoreClient store, String prefix) {
        List<ListPage.Entry> entries = new ArrayList<>();
        CompletableFuture<List<ListPage.Entry>> result = new CompletableFuture<>();
        Futures.propagateResult(
                store.listPages(prefix, page -> {
                            entries.addAll(page.entries());
                            return result.isDone()
                                    ? CompletableFuture.allOf(result)
                                    : CompletableFuture.completedFuture(null);
                        })
                        .thenApply(ignored -> entries),
                result);
        return result;
    }

    /** Adds those of {@code entries} that belong to one of {@code listings}. */
    private static void addEntries(
            StoreClient store, String zoneUri, List<ListPage.Entry> entries, Map<Long, SlotListing> listings) {
        Set<Long> otherStreamIds = new HashSet<>();
        for (ListPage.Entry entry : entries) {
            StreamLayout.parseSlotKey(entry.key()).ifPresent(id -> {
                SlotListing listing = listings.get(id.streamId());
                if (listing != null) {
                    listing.addEntry(store, zoneUri, entry, id.slot());
                } else if (isSegment(entry)) {
                    otherStreamIds.add(id.streamId());
                }
            });
        }
        listings.values().forEach(listing -> listing.otherStreamIdsByZone.put(zoneUri, otherStreamIds));
    }

    /** Returns the streams whose segments were listed in {@code zoneUri} beside this one's, and ignored. */
    Set<Long> getOtherStreamIds(String zoneUri) {
        return otherStreamIdsByZone.getOrDefault(zoneUri, Set.of());
    }

    public long getStreamId() {
        return streamId;
    }

    public int getKeyCount() {
        return keysByStore.values().stream().mapToInt(List::size).sum();
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Counts the keys that {@code record} allows to be deleted. */
    public int countGarbage(StreamRecord record) {
        return keysByStore.values().stream()
                .mapToInt(keys -> findGarbage(keys, record).size())
                .sum();
    }

    CompletableFuture<Void> deleteGarbage(StreamRecord record) {
        return CompletableFuture.allOf(keysByStore.entrySet().stream()
                .map(keys -> deleteKeys(keys.getKey(), findGarbage(keys.getValue(), record)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> deleteKeys(StoreClient store, List<String> keys) {
        return keys.isEmpty()
                ? store.deleteObjects(keys)
                : mayDelete(store).thenCompose(mayDelete -> store.deleteObjects(mayDelete ? keys : List.of()));
    }

    /** R18: the keys in a zone may belong to another copy of the main store. */
    private CompletableFuture<Boolean> mayDelete(StoreClient store) {
        StoreClient mainStore = mainStoreByZone.get(store);
        return mainStore == null
                ? CompletableFuture.completedFuture(true)
                : StreamZones.mayDelete(mainStore, streamId, store);
    }

    private static List<String> findGarbage(List<SlotKey> keys, StreamRecord record) {
        return keys.stream()
                .filter(key -> key.isGarbage(record))
                .map(SlotKey::key)
                .distinct()
                .toList();
    }

    /** Returns whether one of {@code uris} or the substitute is a zone of the stream and could not be listed. */
    boolean omitsAnyZone(List<String> uris) {
        return zonesDamage != null
                || omittedZones.contains(ZoneOpener.SUBSTITUTE_URI)
                || !Collections.disjoint(omittedZones, uris);
    }

    /** Returns -1 if no key holds a segment. */
    long getLastSegmentSlot() {
        return lastSegmentSlot;
    }

    /** Returns the slot from which on the listing has no keys, or {@link Long#MAX_VALUE} if it has all. */
    long getFirstOmittedSlot() {
        return firstOmittedSlot;
    }

    /** Returns the first slot from {@code firstSlot} that has no segment. */
    long findGapSlot(long firstSlot) {
        long slot = firstSlot;
        while (segmentSlots.contains(slot)) {
            slot++;
        }
        return slot;
    }

    List<SegmentCopy> listSegmentCopies() {
        return keysByStore.entrySet().stream()
                .flatMap(keys -> keys.getValue().stream()
                        .filter(SlotKey::isSegment)
                        .map(key -> new SegmentCopy(keys.getKey(), key)))
                .toList();
    }

    /** Omits the copies that this process must not change. */
    CompletableFuture<List<SegmentCopy>> listWritableCopies() {
        List<StoreClient> stores = List.copyOf(keysByStore.keySet());
        return Futures.collectResults(stores.stream().map(this::mayDelete).toList())
                .thenApply(permissions -> listSegmentCopies().stream()
                        .filter(copy -> permissions.get(stores.indexOf(copy.store())))
                        .toList());
    }

    /** Returns whether one sealed slot is all that remains. */
    boolean isCollected() {
        return lastSegmentSlot < 0 && (usedSlots.size() == 1 || omittedZones.size() >= StreamZones.ZONE_COUNT);
    }

    /** A seal is only a trailer. */
    static boolean isSegment(ListPage.Entry entry) {
        return entry.size() > ObjectFormat.TRAILER_BYTES;
    }

    private void addEntry(StoreClient store, String zoneUri, ListPage.Entry entry, long slot) {
        byteCount += entry.size();
        boolean isSegment = isSegment(entry);
        lastSegmentSlot = isSegment ? Math.max(lastSegmentSlot, slot) : lastSegmentSlot;
        if (slot >= firstOmittedSlot) {
            return;
        }
        usedSlots.add(slot);
        keysByStore
                .computeIfAbsent(store, ignored -> new ArrayList<>())
                .add(new SlotKey(zoneUri, entry.key(), slot, entry.size(), isSegment));
        if (isSegment) {
            segmentSlots.add(slot);
        }
        if (usedSlots.size() > maxSlotCount) {
            omitHighestSlots();
        }
    }

    /** Omits a quarter at once, because each call visits all keys. */
    private void omitHighestSlots() {
        firstOmittedSlot = List.copyOf(usedSlots).get(maxSlotCount - maxSlotCount / 4);
        usedSlots.tailSet(firstOmittedSlot).clear();
        segmentSlots.tailSet(firstOmittedSlot).clear();
        keysByStore.values().forEach(keys -> keys.removeIf(key -> key.slot() >= firstOmittedSlot));
    }
}
