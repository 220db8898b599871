package io.varve.engine.stream;

import com.google.protobuf.ByteString;
import io.varve.engine.format.SegmentFooter;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The write-once slots of one stream, whatever keys and stores hold them. All futures complete on one event loop. A
 * result about a slot below the trim position can be false, so callers validate it (S4).
 */
interface Slots {
    /** Returns the slots of {@code streamId}, with requests through {@code store}. */
    static Slots open(StoreClient store, long streamId) {
        return new SingleStoreSlots(store, streamId);
    }

    /** Writes a segment. The result is true once no seal can take its slot, and false if a seal was found there. */
    CompletableFuture<Boolean> writeSegment(
            long slot, List<ByteString> blocks, SegmentFooter footer, Priority priority);

    /** Returns the slot's segment, which no seal can replace, or empty if none was confirmed before this call. */
    CompletableFuture<Optional<SegmentFooter>> probeSlot(long slot);

    /** Like {@link #probeSlot}, with fewer requests if the slot holds a segment and more round trips otherwise. */
    CompletableFuture<Optional<SegmentFooter>> readSegment(long slot);

    /** Returns the slot's segment, or empty after ensuring that it never gets one. */
    CompletableFuture<Optional<SegmentFooter>> sealSlot(long slot);
}
