package io.varve.engine.stream;

import io.varve.engine.format.SegmentFooter;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.HeapLimits;
import io.varve.storage.ObjectBody;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * The write-once slots of one stream, whatever keys and stores hold them. All futures complete on one event loop. A
 * result about a slot below the trim position can be false, so callers validate it (S4).
 */
interface Slots {
    /** Stands for a segment that made the store refuse a seal, and was gone when it was read. Its slot is no gap (S15). */
    SegmentFooter DELETED_SEGMENT = SegmentFooter.getDefaultInstance();

    /** Bounds the keys that one round of trimming holds in memory. A later round deletes the rest. */
    int MAX_DELETED_SLOT_COUNT = HeapLimits.scaleToHeap(1 << 16);

    /** Visits consecutive slots, takes each segment as durable, and returns the first slot without one. */
    interface Walker {
        CompletableFuture<Long> walkSlots(LongFunction<CompletableFuture<Optional<SegmentFooter>>> visitor);
    }

    /** Returns the slots of {@code streamId}, with requests through {@code store}. */
    static Slots open(StoreClient store, long streamId) {
        return StreamLayout.isZonal(streamId) ? new ZonalSlots(store, streamId) : new SingleStoreSlots(store, streamId);
    }

    /** Writes a segment, and takes over the reference to {@code blocks}. The result is true once no seal can take its slot, and false if a seal was found there. */
    CompletableFuture<Boolean> writeSegment(long slot, ObjectBody blocks, SegmentFooter footer, Priority priority);

    /** Deletes the keys that {@link #writeSegment} has used below {@code endSlot}, each once. A late copy can outlive that (R1). */
    CompletableFuture<Void> deleteWrittenSlots(long endSlot);

    /** Returns the slot's segment, which no seal can replace, or empty if none was confirmed before this call. */
    CompletableFuture<Optional<SegmentFooter>> probeSlot(long slot);

    /** Returns any copy of the segment of a durable slot, or empty if it is trimmed or lost. */
    CompletableFuture<Optional<SegmentFooter>> readSegment(long slot);

    /**
     * Seals slots from {@code firstSlot}, where {@code walker} starts too, and returns the first that can never be confirmed.
     * It includes a segment of which {@code listing} has only one zone's copy.
     *
     * @param untimedStore sends the requests that follow {@code listing}, which can outlast the store of these slots
     */
    CompletableFuture<Long> sealSlots(
            long firstSlot, Walker walker, CompletableFuture<TailListing> listing, StoreClient untimedStore);
}
