package io.varve.engine.stream;

import io.varve.engine.format.LogSection;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one stream for all shards of a process, which share one {@link TailWalker}, one {@link SealAttempt} and the
 * evidence in one {@link StreamView}. Confined to the event loop of its store client.
 *
 * <p>To this reader, the stream is open, being sealed, or ended. While it is open, {@link #findTail} needs a walk.
 * After a seal has started, a walk first waits briefly for its result. Once the end is known, {@link #findTail} needs
 * no store request.
 *
 * <p>Invariant: concurrent callers share a walk only if it starts after their calls, so the result of {@link #findTail}
 * includes every slot that was durable before the call. A durable slot that is missing and not trimmed is an error, and
 * never the end (S4).
 *
 * <p>For example, a shard reads slots 10 to 19, and slot 12 is empty. The reader reads the record again. If the trim
 * position is now 15, it returns the sections of slots 15 to 19 as partial, and the caller needs a later root. If it is
 * still 10, the read fails with a {@link MissingObjectException}.
 */
public final class StreamReader {
    /** A seal takes about half as long. Reads must not depend on it, because the store may refuse writes (P5). */
    private static final long SEAL_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A running node ends a stream with a failed zone well within this time. */
    private static final long UNDECIDED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(18);

    private static final long MAX_LISTING_AGE_NANOS = TimeUnit.MINUTES.toNanos(1);

    /**
     * The sections of one epoch in a range of slots.
     *
     * @param isPartial whether trimmed slots were skipped, whose sections only a root that is read afterwards covers
     */
    public record Sections(List<LogSection> sections, boolean isPartial) {}

    private final StreamView view;
    private final TailWalker walker;
    private final boolean isReadOnly;
    private final SharedBarrier tailBarrier;
    private final SharedBarrier pollBarrier;
    private @Nullable Long listedNanos;
    private @Nullable CompletableFuture<Long> sealing;

    /** A walk waits for this, because the end that a seal publishes answers it without a request (I4). */
    private CompletableFuture<?> sealWait = CompletableFuture.allOf();

    /** Since when every walk has found an undecided slot. Later callers do not wait for it again. */
    private @Nullable Long undecidedSinceNanos;

    StreamReader(StoreClient store, long streamId, SegmentCache cache, boolean isReadOnly) {
        this.view = new StreamView(store, streamId, cache);
        this.walker = new TailWalker(view, isReadOnly);
        this.isReadOnly = isReadOnly;
        this.tailBarrier = SharedBarrier.newSerialBarrier(store, this::walkToDecidedTail);
        this.pollBarrier = SharedBarrier.newSerialBarrier(store, this::probeOrWalkToTail);
    }

    /**
     * Returns a slot before which all slots are durable, and no later one was when this was called.
     *
     * @param knownSlot a slot before which the caller knows all to be durable
     * @param isRecent whether the writer has just reported {@code knownSlot}
     */
    public CompletableFuture<Long> findTail(long knownSlot, boolean isRecent) {
        if (isRecent) {
            walker.recordReport(knownSlot);
        }
        addKnownSlot(knownSlot, isRecent);
        return (view.hasEnded() ? CompletableFuture.allOf() : tailBarrier.awaitCheck())
                .thenApply(ignored -> view.getDurableSlot());
    }

    /**
     * Like {@link #findTail}, but it lists the tail only once a minute, because a listing costs as much as twelve reads. In between, a
     * lost segment that the record does not cover hides the later ones (S15).
     */
    public CompletableFuture<Long> pollTail(long knownSlot) {
        addKnownSlot(knownSlot, false);
        return view.hasEnded() || !isListingRecent()
                ? findTail(knownSlot, false)
                : pollBarrier.awaitCheck().thenApply(ignored -> view.getDurableSlot());
    }

    private boolean isListingRecent() {
        return listedNanos != null && view.store.getEnvironment().nanoTime() - listedNanos < MAX_LISTING_AGE_NANOS;
    }

    private CompletableFuture<Void> probeOrWalkToTail() {
        return walker.probeTail()
                .exceptionally(error -> false)
                .thenCompose(isFound -> isFound ? CompletableFuture.allOf() : tailBarrier.awaitCheck());
    }

    /** Stops the writer, and returns the published end of the stream. The parameters are those of {@link #findTail}. */
    public CompletableFuture<Long> sealStream(long knownSlot, boolean isRecent) {
        addKnownSlot(knownSlot, isRecent);
        if (sealing == null || sealing.isCompletedExceptionally()) {
            sealing = SealAttempt.sealStream(view, isRecent);
            sealWait = CompletableFuture.anyOf(sealing.exceptionally(error -> 0L), view.startDelay(SEAL_WAIT_NANOS));
        }
        return sealing.thenApply(endSlot -> {
            if (endSlot < view.getDurableSlot()) {
                throw new CorruptObjectException(
                        StreamLayout.getRecordKey(view.streamId),
                        "ends its stream at slot " + endSlot + ", but the slots before " + view.getDurableSlot()
                                + " were durable");
            }
            return endSlot;
        });
    }

    private void addKnownSlot(long knownSlot, boolean isRecent) {
        view.advanceDurableSlot(knownSlot);
        if (isRecent) {
            view.prefetchSegments(knownSlot);
        }
    }

    /**
     * Reads the sections from {@code firstSlot} to before {@code endSlot}. Those slots are durable. {@code filter} gets the
     * sections of each segment when it arrives, in any order, so that the others are not kept.
     */
    public CompletableFuture<Sections> readSections(Predicate<LogSection> filter, long firstSlot, long endSlot) {
        view.advanceDurableSlot(endSlot);
        return view.loadRecord()
                .thenCompose(
                        ignored -> readBatches(filter, firstSlot, endSlot, new Sections(new ArrayList<>(), false)));
    }

    private CompletableFuture<Sections> readBatches(
            Predicate<LogSection> filter, long nextSlot, long endSlot, Sections earlier) {
        if (nextSlot >= endSlot) {
            return CompletableFuture.completedFuture(earlier);
        }
        if (nextSlot < view.getTrimSlot()) {
            return readBatches(filter, view.getTrimSlot(), endSlot, new Sections(new ArrayList<>(), true));
        }
        long batchEnd = Math.min(endSlot, nextSlot + StreamView.MAX_READ_COUNT);
        return Futures.collectResults(LongStream.range(nextSlot, batchEnd)
                        .mapToObj(slot -> view.readSegment(slot)
                                .thenApply(segment -> segment.map(footer -> footer.getSectionsList().stream()
                                        .filter(filter)
                                        .toList())))
                        .toList())
                .thenCompose(segments -> {
                    int missingIndex = segments.indexOf(Optional.<List<LogSection>>empty());
                    if (missingIndex >= 0) {
                        return checkTrimmed(nextSlot + missingIndex)
                                .thenCompose(ignored -> readBatches(filter, nextSlot, endSlot, earlier));
                    }
                    segments.forEach(segment -> earlier.sections().addAll(segment.orElseThrow()));
                    return readBatches(filter, batchEnd, endSlot, earlier);
                });
    }

    private CompletableFuture<Void> checkTrimmed(long missingSlot) {
        return view.refreshRecord().thenRun(() -> {
            if (view.getTrimSlot() <= missingSlot) {
                throw new MissingObjectException(StreamLayout.getSlotKey(view.streamId, missingSlot));
            }
        });
    }

    private CompletableFuture<Void> walkToDecidedTail() {
        return sealWait.thenCompose(ignored -> view.hasEnded() ? CompletableFuture.allOf() : walker.walkToTail())
                .exceptionallyCompose(this::resolveUndecidedSlot)
                .thenRun(() -> {
                    undecidedSinceNanos = null;
                    listedNanos = view.store.getEnvironment().nanoTime();
                });
    }

    /** S10: only a published end decides a slot on which the available zones disagree. Other errors are passed on. */
    private CompletableFuture<Void> resolveUndecidedSlot(Throwable error) {
        if (!(Futures.unwrapCause(error) instanceof UndecidedSlotException)) {
            return CompletableFuture.failedFuture(error);
        }
        return view.refreshRecord()
                .thenCompose(ignored -> isReadOnly && !view.hasEnded()
                        ? awaitOtherSealer(error)
                        : sealStream(0, false).thenAccept(endSlot -> {}));
    }

    private CompletableFuture<Void> awaitOtherSealer(Throwable error) {
        long nowNanos = view.store.getEnvironment().nanoTime();
        if (undecidedSinceNanos == null) {
            undecidedSinceNanos = nowNanos;
        }
        return nowNanos - undecidedSinceNanos >= UNDECIDED_TIMEOUT_NANOS
                ? CompletableFuture.failedFuture(error)
                : view.startDelay(TimeUnit.SECONDS.toNanos(1)).thenCompose(ignored -> walkToDecidedTail());
    }

    /** Returns whether {@code slot} is known to be the published end. */
    public boolean endsAt(long slot) {
        return view.hasEnded() && view.getRecord().endSlot() == slot;
    }

    boolean isIdle() {
        return tailBarrier.isIdle() && pollBarrier.isIdle();
    }
}
