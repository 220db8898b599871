package io.varve.engine.stream;

import io.varve.engine.format.SegmentFooter;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/**
 * One attempt to stop a stream's writer and publish the stream's end (S4). Confined to the event loop of its view.
 *
 * <p>Its {@link State}s are sealing, validating and publishing. It repeats them until the record has an end, which may
 * be that of another process.
 *
 * <p>Invariant: it publishes only a sealed slot that neither the replaced record nor a complete listing shows to be
 * durable. So the seal has replaced no segment that was trimmed or lost.
 *
 * <p>For example, a paused candidate seals slot 10, which the writer has filled and trimmed meanwhile. Its swap fails,
 * and the new record has the trim position 13. It returns to {@link State#SEALING}, and continues there.
 */
final class SealAttempt {
    /** Finds the tail of a quiet stream at once. A larger batch would mostly read the copies of a busy stream's segments (I4). */
    private static final int FIRST_BATCH_SIZE = 2;

    /** Covers the segments that arrive while a listing is in flight. */
    private static final int LISTED_BATCH_SIZE = 4;

    /** The takeovers of a failed leader's shards start together, and the one that knows the latest slot saves the most seals. */
    private static final long SEAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** A seal that is sent much later would stop a writer that nobody suspects any more. */
    private static final long SEAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final long END_POLL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private enum State {
        /** Lists the tail, and seals slots until one has no segment. */
        SEALING,
        /** Compares the sealed slot with the listing and the record. */
        VALIDATING,
        /** Swaps the sealed slot into the record. */
        PUBLISHING,
        /** The record has an end, from this process or another. */
        ENDED
    }

    private final StreamView view;
    private final boolean isRecent;
    private final StoreClient store;

    /** Only this client has a timeout. A listing can take longer, and the end that follows it is already sealed. */
    private final StoreClient sealStore;

    private final CompletableFuture<Long> result = new CompletableFuture<>();
    private long sealSlot;

    private SealAttempt(StreamView view, boolean isRecent) {
        this.view = view;
        this.isRecent = isRecent;
        this.store = view.store.newChild(view.store.getEventLoop());
        this.sealStore = store.newChild(store.getEventLoop());
    }

    /** Returns the published end. {@code isRecent} tells whether the writer has just reported the view's durable slot. */
    static CompletableFuture<Long> sealStream(StreamView view, boolean isRecent) {
        return new SealAttempt(view, isRecent).start();
    }

    private CompletableFuture<Long> start() {
        store.getEventLoop().schedule(SEAL_TIMEOUT_NANOS, sealStore::close);
        CompletableFuture<Void> recordRead = view.loadRecord();
        // A stream that was just written has not been deleted, so its seals need not wait for the record.
        Futures.propagateResult(
                (isRecent ? view.startDelay(SEAL_DELAY_NANOS) : recordRead).thenCompose(ignored -> run(State.SEALING)),
                result);
        recordRead.thenRun(this::pollRecord);
        result.whenComplete((endSlot, error) -> store.close());
        return result;
    }

    /** Several nodes seal the stream of a failed leader, and the end that the fastest one publishes serves them all. */
    private void pollRecord() {
        if (view.hasEnded()) {
            result.complete(view.getRecord().endSlot());
        } else if (!result.isDone()) {
            store.getEventLoop()
                    .schedule(END_POLL_DELAY_NANOS, () -> view.refreshRecord().thenRun(this::pollRecord));
        }
    }

    private CompletableFuture<Long> run(State state) {
        return switch (view.hasEnded() ? State.ENDED : state) {
            case SEALING -> sealTail().thenCompose(ignored -> run(State.VALIDATING));
            case VALIDATING -> run(sealSlot < view.getDurableSlot() ? State.SEALING : State.PUBLISHING);
            case PUBLISHING -> publishEnd().thenCompose(ignored -> run(State.VALIDATING));
            case ENDED -> CompletableFuture.completedFuture(view.getRecord().endSlot());
        };
    }

    private CompletableFuture<Void> sealTail() {
        long firstSlot = view.getDurableSlot();
        CompletableFuture<TailListing> listing = view.listTail(store);
        if (isRecent) {
            listing.thenRun(() -> view.prefetchSegments(firstSlot));
        }
        return Slots.open(sealStore, view.streamId)
                .sealSlots(firstSlot, sealer -> sealBatches(sealer, listing), listing, store)
                .thenAccept(slot -> sealSlot = slot)
                .thenCompose(ignored -> CompletableFuture.allOf(listing, view.loadRecord()));
    }

    private CompletableFuture<Long> sealBatches(
            LongFunction<CompletableFuture<Optional<SegmentFooter>>> sealer, CompletableFuture<TailListing> listing) {
        return view.visitBatch(
                sealer,
                FIRST_BATCH_SIZE,
                () -> listing.thenCompose(ignored -> view.walkSlots(sealer, LISTED_BATCH_SIZE)));
    }

    /** Completes when the view has a later record. If the writer has changed it, a poll shows that sooner than the failed swap. */
    private CompletableFuture<Void> publishEnd() {
        CompletableFuture<Void> change = view.awaitRecordChange();
        return view.getRecord()
                .publishEnd(store, sealSlot)
                .thenCompose(swapped -> swapped.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> StreamRecord.readRecord(view.store, view.streamId)))
                .thenAccept(view::adoptRecord)
                .acceptEither(change, ignored -> {});
    }
}
