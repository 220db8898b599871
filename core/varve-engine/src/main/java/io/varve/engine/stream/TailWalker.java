package io.varve.engine.stream;

import io.varve.engine.store.StoreClient;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Finds the tail of a stream without writing to it. It runs one walk at a time. Confined to the event loop of its view.
 *
 * <p>A walk usually passes through three {@link State}s: it probes slots until one is empty, validates that gap against
 * the record, and awaits the listing. A walker that may be far behind first locates the tail by a listing.
 *
 * <p>Invariant: a gap counts as the tail only if a record that was read afterwards has not trimmed it (S4), and either
 * a complete listing shows no evidence beyond it, or a segment has filled it since (S15).
 *
 * <p>For example, the store has lost slots 10 and 11, and slot 12 declares them durable. The probes stop at slot 10,
 * but the listing raises the durable slot to 12. Slot 10 is still empty, so the walk starts again from 12, and the read
 * of slot 10 later reports the loss.
 */
final class TailWalker {
    private static final int QUIET_BATCH_SIZE = 2;

    /** Covers the writes that a busy leader has in flight. */
    private static final int BUSY_BATCH_SIZE = 8;

    /** A listing that starts further behind can take several pages, and one from the record's durable slot overtakes it. */
    private static final int SINGLE_PAGE_SLOT_COUNT = 2 * SlotDirectories.SLOTS_PER_GROUP;

    /** A live writer gives a segment its second copy well within this time. */
    private static final long SECOND_COPY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private enum State {
        /** Lists the tail and reads the record, because the known slot may be far behind. */
        LOCATING,
        /** Probes from the end of that listing until a slot is empty. */
        PROBING_LISTED,
        /** Lists the tail, and meanwhile probes from the known slot until one is empty. */
        PROBING,
        /** Reads the record, to tell the gap from a trimmed slot. */
        VALIDATING,
        /** Waits for the listing, unless a segment fills the gap first. */
        AWAITING_EVIDENCE,
        /** The gap is now known to be durable. It was the tail only if its segment has arrived since the probe. */
        RECHECKING_GAP,
        /** One zone lists a segment in the gap. Either it gets a second copy, or only a seal can decide the slot (S10). */
        AWAITING_SECOND_COPY,
        DONE
    }

    private final StreamView view;
    private final boolean isReadOnly;
    private boolean isNearTail;
    private boolean isBusy;

    TailWalker(StreamView view, boolean isReadOnly) {
        this.view = view;
        this.isReadOnly = isReadOnly;
    }

    /** Records that the writer has just reported {@code knownSlot} as durable. */
    void recordReport(long knownSlot) {
        isBusy |= knownSlot > view.getDurableSlot();
        isNearTail = true;
    }

    /** Completes when the view's durable slot is at or after the tail that the stream has now. */
    CompletableFuture<Void> walkToTail() {
        Walk walk = new Walk();
        return walk.run(getInitialState()).whenComplete((ignored, error) -> walk.listingStore.close());
    }

    /** Advances the view's durable slot to the first gap, without a listing. Returns false if that gap was trimmed (S4). */
    CompletableFuture<Boolean> probeTail() {
        return view.refreshRecord()
                .thenCompose(ignored -> view.walkSlots(view.slots::probeSlot, QUIET_BATCH_SIZE))
                .thenCompose(gapSlot -> view.refreshRecord().thenApply(read -> view.getTrimSlot() <= gapSlot));
    }

    private State getInitialState() {
        return isNearTail ? State.PROBING : State.LOCATING;
    }

    private final class Walk {
        final StoreClient listingStore = view.store.newChild(view.store.getEventLoop());
        final long startSlot = view.getDurableSlot();
        CompletableFuture<TailListing> listing = new CompletableFuture<>();
        long gapSlot;
        long singleCopySlot = -1;

        CompletableFuture<Void> run(State state) {
            return state == State.DONE
                    ? CompletableFuture.completedFuture(null)
                    : runStep(state).thenCompose(this::run);
        }

        private CompletableFuture<State> runStep(State state) {
            return switch (state) {
                case LOCATING -> locateTail();
                case PROBING_LISTED -> probeListedSlots().thenApply(this::recordGap);
                case PROBING -> probeNearbySlots().thenApply(this::recordGap);
                case VALIDATING -> view.refreshRecord().thenApply(read -> validateGap());
                case AWAITING_EVIDENCE -> awaitEvidence();
                case RECHECKING_GAP ->
                    view.hasSegment(gapSlot).thenApply(isFilled -> isFilled ? State.DONE : State.PROBING);
                case AWAITING_SECOND_COPY -> view.hasSegment(gapSlot).thenCompose(this::awaitSecondCopy);
                case DONE -> throw new IllegalArgumentException("The state " + state + " has no step");
            };
        }

        /** An ended stream needs no listing, and so no answer from its zones. */
        private CompletableFuture<State> locateTail() {
            long listedSlot = view.getDurableSlot();
            listing = view.listTail(listingStore);
            return view.refreshRecord().thenApply(read -> {
                if (view.hasEnded()) {
                    return State.DONE;
                }
                if (!listing.isDone() && view.getDurableSlot() > listedSlot + SINGLE_PAGE_SLOT_COUNT) {
                    listing = listing.applyToEither(view.listTail(listingStore), listed -> listed);
                }
                return State.PROBING_LISTED;
            });
        }

        /** A probe reads all keys of its slot (I4), so a reader that lags by more than a batch waits for the listing. */
        private CompletableFuture<Long> probeNearbySlots() {
            listing = view.listTail(listingStore);
            return view.visitBatch(
                    view.slots::probeSlot, isBusy ? BUSY_BATCH_SIZE : QUIET_BATCH_SIZE, this::probeListedSlots);
        }

        private CompletableFuture<Long> probeListedSlots() {
            return listing.thenCompose(ignored -> {
                view.prefetchSegments(Math.max(startSlot, view.getTrimSlot()));
                return view.walkSlots(view.slots::probeSlot, QUIET_BATCH_SIZE);
            });
        }

        private State recordGap(long slot) {
            gapSlot = slot;
            return State.VALIDATING;
        }

        private CompletableFuture<State> awaitEvidence() {
            CompletableFuture<State> next = listing.thenApply(this::judgeGap);
            if (!next.isDone()) {
                view.hasSegment(gapSlot).thenAccept(isFilled -> {
                    if (isFilled) {
                        next.complete(State.DONE);
                    }
                });
            }
            return next;
        }

        private State validateGap() {
            isBusy = gapSlot > startSlot + 1;
            // S4: a gap below the trim position is a deleted segment.
            isNearTail = view.getTrimSlot() <= gapSlot;
            if (view.hasEnded()) {
                return State.DONE;
            }
            return isNearTail ? State.AWAITING_EVIDENCE : State.LOCATING;
        }

        private State judgeGap(TailListing listed) {
            if (view.getDurableSlot() > gapSlot) {
                return State.RECHECKING_GAP;
            }
            return isReadOnly || listed.findHolder(gapSlot).isEmpty() ? State.DONE : State.AWAITING_SECOND_COPY;
        }

        private CompletableFuture<State> awaitSecondCopy(boolean isConfirmed) {
            if (isConfirmed) {
                return CompletableFuture.completedFuture(State.DONE);
            }
            if (gapSlot == singleCopySlot) {
                throw new UndecidedSlotException(StreamLayout.getSlotKey(view.streamId, gapSlot));
            }
            singleCopySlot = gapSlot;
            return view.startDelay(SECOND_COPY_DELAY_NANOS).thenApply(ignored -> State.PROBING);
        }
    }
}
