package io.varve.engine.stream;

import static java.util.Objects.requireNonNull;

import io.varve.engine.format.SegmentFooter;
import io.varve.engine.store.StoreClient;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a process knows about one stream: its latest record, and how far it is durable. Every read, listing and seal adds its
 * evidence here, and so shortens the others. Confined to the event loop of its store client.
 *
 * <p>Invariant: all slots before {@link #getDurableSlot} hold segments, or did until they were trimmed. An empty slot before it is
 * therefore a loss or trimmed, and never the tail (S14, S15).
 */
final class StreamView {
    static final int MAX_READ_COUNT = 256;
    private static final int BATCH_GROWTH_FACTOR = 4;
    private static final int MAX_BATCH_SIZE = 64;

    final StoreClient store;
    final long streamId;
    final Slots slots;

    private final SegmentCache cache;
    private final TailLister lister;
    private @Nullable StreamRecord record;
    private CompletableFuture<Void> firstRecordRead = CompletableFuture.completedFuture(null);
    private CompletableFuture<Void> recordChange = new CompletableFuture<>();
    private long durableSlot;

    StreamView(StoreClient store, long streamId, SegmentCache cache) {
        this.store = store;
        this.streamId = streamId;
        this.slots = Slots.open(store, streamId);
        this.cache = cache;
        this.lister = new TailLister(streamId, this::getDurableSlot);
    }

    long getDurableSlot() {
        return durableSlot;
    }

    void advanceDurableSlot(long slot) {
        durableSlot = Math.max(durableSlot, slot);
    }

    boolean hasEnded() {
        return record != null && record.hasEnded();
    }

    StreamRecord getRecord() {
        return requireNonNull(record, "record");
    }

    /** Returns 0 until a record is known. */
    long getTrimSlot() {
        return record == null ? 0 : record.trimSlot();
    }

    /** Reads the record, unless one is known. */
    CompletableFuture<Void> loadRecord() {
        if (record == null && firstRecordRead.isDone()) {
            firstRecordRead = refreshRecord();
        }
        return record == null ? firstRecordRead : CompletableFuture.completedFuture(null);
    }

    CompletableFuture<Void> refreshRecord() {
        return StreamRecord.readRecord(store, streamId).thenAccept(this::adoptRecord);
    }

    CompletableFuture<Void> awaitRecordChange() {
        return recordChange;
    }

    void adoptRecord(StreamRecord other) {
        advanceDurableSlot(other.durableSlot());
        if (record == null
                || other.trimSlot() > record.trimSlot()
                || (!record.hasEnded() && other.durableSlot() > record.durableSlot())
                || other.endSlot() < record.endSlot()) {
            record = other;
            advanceDurableSlot(other.hasEnded() ? other.endSlot() : other.trimSlot());
            CompletableFuture<Void> change = recordChange;
            recordChange = new CompletableFuture<>();
            change.complete(null);
        }
    }

    /** Completes when the durable slot includes the evidence of all stored segments (S15). */
    CompletableFuture<TailListing> listTail(StoreClient source) {
        return lister.listTail(source).thenApply(listing -> {
            advanceDurableSlot(listing.durableSlot());
            return listing;
        });
    }

    /** Returns the segment of a durable slot, or empty if it is trimmed or lost. Concurrent callers share one read (I4). */
    CompletableFuture<Optional<SegmentFooter>> readSegment(long slot) {
        StreamLayout.SlotId id = new StreamLayout.SlotId(streamId, slot);
        return visitSlot(slot, ignored -> cache.shareRead(id, () -> slots.readSegment(slot)));
    }

    /** Starts reading the durable slots from {@code firstSlot} on. A caller that needs one repeats a failed read. */
    void prefetchSegments(long firstSlot) {
        LongStream.range(firstSlot, Math.min(durableSlot, firstSlot + MAX_READ_COUNT))
                .forEach(this::readSegment);
    }

    CompletableFuture<Boolean> hasSegment(long slot) {
        return visitSlot(slot, slots::probeSlot).thenApply(Optional::isPresent);
    }

    /** Returns the first slot from the durable one in which {@code visitor} finds no segment. Batches grow, to overtake a busy writer. */
    CompletableFuture<Long> walkSlots(LongFunction<CompletableFuture<Optional<SegmentFooter>>> visitor, int batchSize) {
        return visitBatch(
                visitor,
                batchSize,
                () -> walkSlots(visitor, Math.min(MAX_BATCH_SIZE, BATCH_GROWTH_FACTOR * batchSize)));
    }

    /** Returns the first of the next {@code batchSize} slots without a segment, or else the result of {@code continuation}. */
    CompletableFuture<Long> visitBatch(
            LongFunction<CompletableFuture<Optional<SegmentFooter>>> visitor,
            int batchSize,
            Supplier<CompletableFuture<Long>> continuation) {
        long firstSlot = durableSlot;
        List<CompletableFuture<Boolean>> visits = LongStream.range(firstSlot, firstSlot + batchSize)
                .mapToObj(slot -> visitSlot(slot, visitor).thenApply(Optional::isPresent))
                .toList();
        return consumeVisits(firstSlot, visits.iterator())
                .thenCompose(slot ->
                        slot < firstSlot + batchSize ? CompletableFuture.completedFuture(slot) : continuation.get());
    }

    CompletableFuture<Void> startDelay(long delayNanos) {
        CompletableFuture<Void> delay = new CompletableFuture<>();
        store.getEventLoop().schedule(delayNanos, () -> delay.complete(null));
        return delay;
    }

    private CompletableFuture<Long> consumeVisits(long slot, Iterator<CompletableFuture<Boolean>> visits) {
        advanceDurableSlot(slot);
        return visits.hasNext()
                ? visits.next()
                        .thenCompose(hasSegment ->
                                hasSegment ? consumeVisits(slot + 1, visits) : CompletableFuture.completedFuture(slot))
                : CompletableFuture.completedFuture(slot);
    }

    private CompletableFuture<Optional<SegmentFooter>> visitSlot(
            long slot, LongFunction<CompletableFuture<Optional<SegmentFooter>>> visitor) {
        StreamLayout.SlotId id = new StreamLayout.SlotId(streamId, slot);
        SegmentFooter cached = cache.findSegment(id);
        if (cached != null) {
            advanceDurableSlot(cached.getDurableSlot());
            return CompletableFuture.completedFuture(Optional.of(cached));
        }
        return visitor.apply(slot).thenApply(result -> {
            result.filter(segment -> !segment.equals(Slots.DELETED_SEGMENT)).ifPresent(segment -> {
                cache.addSegment(id, segment);
                advanceDurableSlot(segment.getDurableSlot());
            });
            return result;
        });
    }
}
