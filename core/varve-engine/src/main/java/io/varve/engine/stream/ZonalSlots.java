package io.varve.engine.stream;

import static com.google.common.base.Preconditions.checkState;

import io.varve.engine.format.SegmentFooter;
import io.varve.engine.store.Footer;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectBody;
import io.varve.storage.StorageException;
import io.varve.storage.StoredObject;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Slots with one key in each of three zonal stores (S8 to S10). Confined to the event loop of its store client.
 *
 * <p>Each key is empty, or holds the segment or a seal. A slot is confirmed if two zones hold the segment, and sealed
 * if two hold a seal. If the first two zones that reply disagree, the {@link ZoneVote} is tied. At a tie, the writer
 * treats the slot as sealed, a probe is repeated and finally throws an {@link UndecidedSlotException}, and a candidate
 * copies the segment to the main store.
 *
 * <p>Invariant: any two pairs of zones share a zone, and each key is written once, so no slot is both confirmed and
 * sealed. A candidate passes a slot only if its segment is in two zones or in the main store, and so survives the loss
 * of a zone.
 *
 * <p>For example, zones A and B confirm slot 7, and then A is lost. A candidate finds the segment in B, and creates a
 * seal in C. It cannot know what A held, so it copies the segment to the main store, and continues with slot 8.
 */
final class ZonalSlots implements Slots {
    private static final long MIN_REPROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A live writer completes a slot well within the sum of the delays. */
    private static final long MAX_REPROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(160);

    private static final int SEAL_BATCH_SIZE = 32;

    private final StoreClient store;
    private final long streamId;
    private final SuffixEstimator suffixEstimator = new SuffixEstimator();
    private @Nullable CompletableFuture<List<Zone>> zonesRead;
    private long deletedSlot = StreamLayout.FIRST_SLOT;

    ZonalSlots(StoreClient store, long streamId) {
        this.store = store;
        this.streamId = streamId;
    }

    @Override
    public CompletableFuture<Boolean> writeSegment(
            long slot, ObjectBody blocks, SegmentFooter footer, Priority priority) {
        String key = StreamLayout.getSlotKey(streamId, slot);
        ObjectBody object = store.getFormat().encodeBody(key, ObjectType.STREAM_SEGMENT, blocks, footer.toByteString());
        return loadZones().thenCompose(zones -> {
            ZoneVote vote = new ZoneVote(ZoneVote.WRITER_TIMEOUT_NANOS);
            for (Zone zone : zones) {
                vote.addReply(zone, createObject(zone, key, object, vote).thenApply(token -> token.map(own -> footer)));
            }
            object.release();
            vote.tie.thenRun(() -> vote.majority.complete(Optional.empty()));
            return vote.majority.thenApply(Optional::isPresent);
        });
    }

    @Override
    public CompletableFuture<Void> deleteWrittenSlots(long endSlot) {
        long batchEndSlot = Math.min(endSlot, deletedSlot + MAX_DELETED_SLOT_COUNT);
        List<String> keys = LongStream.range(deletedSlot, batchEndSlot)
                .mapToObj(slot -> StreamLayout.getSlotKey(streamId, slot))
                .toList();
        deletedSlot = batchEndSlot;
        return loadZones()
                .thenCompose(zones -> CompletableFuture.allOf(zones.stream()
                        .map(zone -> zone.store().deleteObjects(keys))
                        .toArray(CompletableFuture<?>[]::new)));
    }

    @Override
    public CompletableFuture<Optional<SegmentFooter>> probeSlot(long slot) {
        return loadZones()
                .thenCompose(
                        zones -> probeKey(zones, StreamLayout.getSlotKey(streamId, slot), MIN_REPROBE_DELAY_NANOS));
    }

    private CompletableFuture<Optional<SegmentFooter>> probeKey(List<Zone> zones, String key, long delayNanos) {
        long startNanos = store.getEnvironment().nanoTime();
        ZoneVote vote = new ZoneVote(ZoneVote.WALKER_TIMEOUT_NANOS);
        zones.forEach(zone -> vote.addReply(zone, readKey(zone.store(), key)));
        vote.tie.thenRun(() -> store.getEventLoop().schedule(delayNanos, () -> {
            if (delayNanos >= MAX_REPROBE_DELAY_NANOS) {
                vote.majority.completeExceptionally(new UndecidedSlotException(key));
            } else if (!vote.majority.isDone()) {
                // A slow zone has given the writer as much time as the delays would.
                boolean isSlow = store.getEnvironment().nanoTime() - startNanos > MAX_REPROBE_DELAY_NANOS;
                Futures.propagateResult(
                        probeKey(zones, key, isSlow ? MAX_REPROBE_DELAY_NANOS : 2 * delayNanos), vote.majority);
            }
        }));
        return vote.majority;
    }

    @Override
    public CompletableFuture<Optional<SegmentFooter>> readSegment(long slot) {
        return CopySearch.findCopy(store, streamId, source -> readKey(source, StreamLayout.getSlotKey(streamId, slot)));
    }

    /** S9: another candidate can publish an earlier end, so {@code walker} must not take the included segments as durable. */
    @Override
    public CompletableFuture<Long> sealSlots(
            long firstSlot, Walker walker, CompletableFuture<TailListing> listing, StoreClient untimedStore) {
        return sealBatch(firstSlot, listing, new ZonalSlots(untimedStore, streamId));
    }

    private CompletableFuture<Long> sealBatch(
            long firstSlot, CompletableFuture<TailListing> listing, ZonalSlots untimedSlots) {
        return StreamZones.readFooter(store, streamId)
                .thenCompose(footer -> loadZones().thenCompose(zones -> {
                    boolean needsSeal = store.getZoneOwnership().needsSeal(footer);
                    List<CompletableFuture<Boolean>> seals = LongStream.range(firstSlot, firstSlot + SEAL_BATCH_SIZE)
                            .mapToObj(slot -> sealKey(zones, StreamLayout.getSlotKey(streamId, slot), needsSeal))
                            .toList();
                    return findSealedSlot(firstSlot, seals.iterator(), listing, untimedSlots);
                }));
    }

    /** Two seals in one slot stop the writer, so no later request needs the timeout that protects it. */
    private CompletableFuture<Long> findSealedSlot(
            long slot,
            Iterator<CompletableFuture<Boolean>> seals,
            CompletableFuture<TailListing> listing,
            ZonalSlots untimedSlots) {
        if (!seals.hasNext()) {
            return sealBatch(slot, listing, untimedSlots);
        }
        return seals.next()
                .thenCompose(isSealed -> isSealed
                        ? listing.thenCompose(listed -> untimedSlots.includeSingleCopy(listed, slot))
                                .thenCompose(isIncluded -> isIncluded
                                        ? untimedSlots.findSealedSlot(slot + 1, seals, listing, untimedSlots)
                                        : CompletableFuture.completedFuture(slot))
                        : findSealedSlot(slot + 1, seals, listing, untimedSlots));
    }

    /** S15: one of the two sealed zones may have confirmed the segment before it was restored from a backup. */
    private CompletableFuture<Boolean> includeSingleCopy(TailListing listing, long slot) {
        return listing.findHolder(slot)
                .map(holder -> copyToMainStore(holder, StreamLayout.getSlotKey(streamId, slot))
                        .thenApply(Optional::isPresent))
                .orElseGet(() -> CompletableFuture.completedFuture(false));
    }

    /**
     * Returns true if two zones hold a seal, or false once the segment survives the loss of a zone. Unless the stream {@code
     * needsSeal}, its writer belongs to another main store (R18), so an empty key counts as a seal and the zones stay unchanged.
     */
    private CompletableFuture<Boolean> sealKey(List<Zone> zones, String key, boolean needsSeal) {
        ObjectBody seal = ObjectBody.of(store.getFormat().encodeZonalSeal(key));
        ZoneVote vote = new ZoneVote(ZoneVote.WALKER_TIMEOUT_NANOS);
        for (Zone zone : zones) {
            vote.addReply(
                    zone,
                    !needsSeal
                            ? readKey(zone.store(), key)
                            : createObject(zone, key, seal, vote)
                                    .thenCompose(token -> token.isPresent()
                                            ? CompletableFuture.completedFuture(Optional.empty())
                                            : SingleStoreSlots.readWinner(zone.store(), key, key, suffixEstimator)));
        }
        vote.tie.thenAccept(holder -> Futures.propagateResult(copyToMainStore(holder.store(), key), vote.majority));
        return vote.majority.thenApply(Optional::isEmpty);
    }

    /** Reads the segment twice, because the footer's checksum does not cover its blocks. */
    private CompletableFuture<Optional<SegmentFooter>> copyToMainStore(StoreClient holder, String key) {
        return readWholeObject(holder, key)
                .thenCombine(readWholeObject(holder, key), (first, second) -> {
                    if (!first.equals(second) || first.bytes().remaining() != first.objectSize()) {
                        throw new StorageException(
                                "Two reads of '" + key + "' did not return the same complete object", null);
                    }
                    return first;
                })
                .thenCompose(object -> {
                    Footer footer = store.getFormat().decodeFooter(key, object);
                    if (footer.type() == ObjectType.SEAL) {
                        throw newDeletedException(key);
                    }
                    SegmentFooter segment = footer.parse(ObjectType.STREAM_SEGMENT, SegmentFooter.parser());
                    return store.createObject(key, object.bytes(), Priority.CRITICAL_BULK)
                            .thenApply(token -> Optional.of(segment));
                });
    }

    private static CompletableFuture<StoredObject> readWholeObject(StoreClient holder, String key) {
        return holder.readObject(key, ByteRange.all(), Priority.FOREGROUND, Function.identity())
                .thenApply(object -> object.orElseThrow(() -> newDeletedException(key)));
    }

    private static StorageException newDeletedException(String key) {
        return new StorageException("The segment '" + key + "' was deleted while its stream was being sealed", null);
    }

    /** Retries until {@code vote} is decided. The other zones hide a slow write, so it needs no simultaneous copies. */
    private static CompletableFuture<Optional<String>> createObject(
            Zone zone, String key, ObjectBody body, ZoneVote vote) {
        checkState(body.tryRetain(), "The body of '%s' has been released", key);
        CompletableFuture<Optional<String>> write = zone.store().createObject(key, body, Priority.FOREGROUND);
        vote.majority.whenComplete((result, error) -> write.cancel(false));
        return write;
    }

    private CompletableFuture<Optional<SegmentFooter>> readKey(StoreClient source, String key) {
        return SingleStoreSlots.readKey(source, key, key, suffixEstimator);
    }

    private CompletableFuture<List<Zone>> loadZones() {
        if (zonesRead == null || zonesRead.isCompletedExceptionally()) {
            zonesRead = StreamZones.readZones(store, streamId);
        }
        return zonesRead;
    }
}
