package io.varve.engine.stream;

import io.varve.engine.format.StreamFooter;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.Footer;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The one mutable object of a stream. It changes only by compare-and-swap, and is never deleted.
 *
 * @param trimSlot the first slot that a reader can need
 * @param durableSlot a slot before which the writer has confirmed all (S14)
 * @param endSlot the slot of the seal that ends the stream, or {@link #OPEN}
 * @param token the store's version token of this record or, before a swap, of the one that it replaces
 */
public record StreamRecord(long streamId, long trimSlot, long durableSlot, long endSlot, String token) {
    static final long OPEN = Long.MAX_VALUE;

    /** No writer reaches this slot. */
    private static final long DISCARDED_END_SLOT = 1L << 50;

    private static final int SUFFIX_BYTES = 64;

    /** Reads the record of a stream that a root or a slot names. */
    public static CompletableFuture<StreamRecord> readRecord(StoreClient store, long streamId) {
        String key = StreamLayout.getRecordKey(streamId);
        return store.readFooter(key, SUFFIX_BYTES, Priority.FOREGROUND).thenApply(stored -> {
            Footer footer = stored.orElseThrow(() -> new MissingObjectException(key));
            StreamFooter message = parseFooter(footer);
            return new StreamRecord(
                    streamId,
                    message.getTrimSlot(),
                    message.getDurableSlot(),
                    message.hasEndSlot() ? message.getEndSlot() : OPEN,
                    footer.token());
        });
    }

    public static StreamFooter parseFooter(Footer footer) {
        return footer.parse(
                footer.type() == ObjectType.STREAM ? ObjectType.STREAM : ObjectType.OVERFLOW_STREAM,
                StreamFooter.parser());
    }

    /** Creates the record of a stream with a fresh id. */
    static CompletableFuture<StreamRecord> createRecord(StoreClient store, boolean isZonal) {
        long streamId =
                StreamLayout.createStreamId(store.getEnvironment().getRandom().nextLong(), isZonal);
        StreamRecord record = new StreamRecord(streamId, StreamLayout.FIRST_SLOT, StreamLayout.FIRST_SLOT, OPEN, "");
        return store.createObject(record.getKey(), record.encodeObject(store), Priority.CRITICAL)
                .thenApply(token -> record.withToken(token.orElseThrow(
                        () -> new CorruptObjectException(record.getKey(), "was created by another writer"))));
    }

    /** Records that no slot of a stream from another copy of the store is needed. Returns false if it already has another record. */
    static CompletableFuture<Boolean> createDiscardedRecord(StoreClient store, long streamId) {
        StreamRecord record = new StreamRecord(streamId, DISCARDED_END_SLOT, 0, DISCARDED_END_SLOT, "");
        return store.createObject(record.getKey(), record.encodeObject(store), Priority.BACKGROUND)
                .thenCompose(ignored -> readRecord(store, streamId))
                .thenApply(stored -> stored.endSlot == DISCARDED_END_SLOT);
    }

    public boolean hasEnded() {
        return endSlot != OPEN;
    }

    /** Returns whether the record shows that the writer has confirmed a segment. */
    boolean hasDurableSegment() {
        return durableSlot != 0 && durableSlot != StreamLayout.FIRST_SLOT;
    }

    /** Returns whether {@code slot} may be deleted (S5, S7). The seal at the end stops a paused writer, so it stays. */
    public boolean isGarbage(long slot) {
        return slot < trimSlot || slot > endSlot;
    }

    /** Publishes the trim position and the durable slot. The result is empty if the stored record has changed. */
    CompletableFuture<Optional<StreamRecord>> publishProgress(
            StoreClient store, long newTrimSlot, long newDurableSlot) {
        return swapRecord(
                store, new StreamRecord(streamId, newTrimSlot, newDurableSlot, endSlot, token), Priority.UNHEDGED);
    }

    /** Like {@link #publishProgress}, for the trim position alone. */
    CompletableFuture<Optional<StreamRecord>> publishTrim(StoreClient store, long slot) {
        return publishProgress(store, slot, durableSlot);
    }

    /** Publishes {@code slot} as the end. The result is empty if the stored record has changed. */
    CompletableFuture<Optional<StreamRecord>> publishEnd(StoreClient store, long slot) {
        return swapRecord(store, new StreamRecord(streamId, trimSlot, durableSlot, slot, token), Priority.CRITICAL);
    }

    /** A rewrite of the store's objects changes the token alone. No content repeats (R2), so an equal record is still this version. */
    private CompletableFuture<Optional<StreamRecord>> swapRecord(
            StoreClient store, StreamRecord next, Priority priority) {
        return store.swapObject(getKey(), token, next.encodeObject(store), priority)
                .thenCompose(swapped -> swapped.isPresent()
                        ? CompletableFuture.completedFuture(swapped.map(next::withToken))
                        : readRecord(store, streamId)
                                .exceptionally(error -> this)
                                .thenCompose(stored -> !stored.token.equals(token)
                                                && stored.withToken(token).equals(this)
                                        ? stored.swapRecord(store, next, priority)
                                        : CompletableFuture.completedFuture(Optional.empty())));
    }

    private ByteBuffer encodeObject(StoreClient store) {
        StreamFooter.Builder footer =
                StreamFooter.newBuilder().setTrimSlot(trimSlot).setDurableSlot(durableSlot);
        if (hasEnded()) {
            footer.setEndSlot(endSlot);
        }
        return store.getFormat()
                .encodeObject(
                        getKey(),
                        ObjectType.OVERFLOW_STREAM,
                        List.of(),
                        footer.build().toByteString());
    }

    private StreamRecord withToken(String newToken) {
        return new StreamRecord(streamId, trimSlot, durableSlot, endSlot, newToken);
    }

    private String getKey() {
        return StreamLayout.getRecordKey(streamId);
    }
}
