package io.varve.engine.stream;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import io.varve.engine.format.SegmentFooter;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ListPage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists the slots of a stream that are not known to be durable (S15). A segment declares only earlier slots, so the others add no
 * evidence. Confined to one event loop.
 */
final class TailLister {
    /** A zone that is this much slower than the two others is left out, as one that is down must be. */
    private static final long LAST_ZONE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

    /** Enough for the seal that follows a candidate's walk, which would otherwise wait for the same zone again. */
    private static final long OMISSION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final long streamId;
    private final LongSupplier knownSlot;

    /** The zone whose timeout has expired within {@link #OMISSION_NANOS}. */
    private @Nullable String omittedZoneUri;

    /** {@code knownSlot} supplies a slot before which the caller knows all to be durable. */
    TailLister(long streamId, LongSupplier knownSlot) {
        this.streamId = streamId;
        this.knownSlot = knownSlot;
    }

    CompletableFuture<TailListing> listTail(StoreClient store) {
        return StreamLayout.isZonal(streamId)
                ? StreamZones.readZones(store, streamId).thenCompose(this::listZones)
                : listStore(store);
    }

    private CompletableFuture<TailListing> listZones(List<Zone> zones) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        List<Zone> pendingZones = new ArrayList<>(zones);
        List<TailListing> listings = new ArrayList<>();
        List<Throwable> errors = new ArrayList<>();
        for (Zone zone : zones) {
            listStore(zone.store()).thenCompose(zone::verifyReply).whenComplete((listing, error) -> {
                pendingZones.remove(zone);
                if (error == null) {
                    listings.add(listing);
                } else {
                    errors.add(Futures.unwrapCause(error));
                }
                if (errors.size() == StreamZones.QUORUM_SIZE) {
                    done.completeExceptionally(errors.get(errors.size() - 1));
                } else if (pendingZones.isEmpty()) {
                    done.complete(null);
                } else if (listings.size() == StreamZones.QUORUM_SIZE) {
                    limitWait(pendingZones.get(0), done);
                }
            });
        }
        return done.thenApply(ignored -> mergeListings(listings));
    }

    private void limitWait(Zone lastZone, CompletableFuture<Void> done) {
        if (lastZone.uri().equals(omittedZoneUri)) {
            done.complete(null);
            return;
        }
        lastZone.store().getEventLoop().schedule(LAST_ZONE_TIMEOUT_NANOS, () -> {
            if (!done.isDone()) {
                omittedZoneUri = lastZone.uri();
                lastZone.store().getEventLoop().schedule(OMISSION_NANOS, () -> omittedZoneUri = null);
                done.complete(null);
            }
        });
    }

    private static TailListing mergeListings(List<TailListing> listings) {
        Map<Long, StoreClient> holdersBySlot = new HashMap<>();
        listings.forEach(listing -> listing.holdersBySlot().forEach(holdersBySlot::putIfAbsent));
        return new TailListing(
                listings.stream().mapToLong(TailListing::durableSlot).max().orElseThrow(), holdersBySlot);
    }

    private CompletableFuture<TailListing> listStore(StoreClient store) {
        ListMultimap<Long, String> keysBySlot =
                MultimapBuilder.hashKeys().arrayListValues().build();
        return Futures.collectResults(StreamLayout.listTailPrefixes(streamId, knownSlot.getAsLong()).stream()
                        .map(prefix -> store.listPages(prefix, Priority.FOREGROUND, page -> addKeys(page, keysBySlot)))
                        .toList())
                .thenCompose(ignored -> readEvidence(store, keysBySlot));
    }

    private static CompletableFuture<Void> addKeys(ListPage page, ListMultimap<Long, String> keysBySlot) {
        for (ListPage.Entry entry : page.entries()) {
            StreamLayout.parseSlotKey(entry.key())
                    .filter(id -> SlotListing.isSegment(entry))
                    .ifPresent(id -> keysBySlot.put(id.slot(), entry.key()));
        }
        return CompletableFuture.completedFuture(null);
    }

    /** A writer's declarations only increase, so the last segment has the highest. */
    private CompletableFuture<TailListing> readEvidence(StoreClient store, ListMultimap<Long, String> keysBySlot) {
        Map<Long, StoreClient> holdersBySlot = Maps.toMap(keysBySlot.keySet(), slot -> store);
        long gapSlot = findGapSlot(keysBySlot);
        long lastSlot = keysBySlot.isEmpty() ? -1 : Collections.max(keysBySlot.keySet());
        if (lastSlot <= gapSlot) {
            return CompletableFuture.completedFuture(new TailListing(gapSlot, holdersBySlot));
        }
        return new SingleStoreSlots(store, streamId)
                .readAnyCopy(keysBySlot.get(lastSlot), StreamLayout.getSlotKey(streamId, lastSlot))
                .thenApply(segment -> new TailListing(
                        Math.max(
                                gapSlot,
                                segment.map(SegmentFooter::getDurableSlot).orElse(0L)),
                        holdersBySlot));
    }

    private long findGapSlot(ListMultimap<Long, String> keysBySlot) {
        long slot = knownSlot.getAsLong();
        // S10: one zone's copy does not confirm a slot.
        while (!StreamLayout.isZonal(streamId) && keysBySlot.containsKey(slot)) {
            slot++;
        }
        return slot;
    }
}
