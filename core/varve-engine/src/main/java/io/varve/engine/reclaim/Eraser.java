package io.varve.engine.reclaim;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.varve.engine.block.BlockRegistry;
import io.varve.engine.block.SharedUploads;
import io.varve.engine.block.SweepSchedule;
import io.varve.engine.catalog.DatabaseFamily;
import io.varve.engine.catalog.ErasureQueue;
import io.varve.engine.format.ErasureEntry;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.KeyRange;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.engine.state.ShardCounter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Removes every copy of released entries and blocks from the store, and then ends their erasures (R16). One purge
 * serves all queued databases. Confined to the event loop.
 *
 * <p>An erasure is an {@link ErasureEntry}, which passes through four states. It is queued until the journals of
 * earlier transactions are removed and a batch starts. In the batch, it waits for a checkpoint, the deletion of earlier
 * segments, and the purge of the index files. With an upload generation, it waits until that generation is retired and
 * repacked. With a sweep time, it waits for the sweeps.
 *
 * <p>Invariant: an entry advances only after the previous step has finished, and its deletion is what completes the
 * erasure. The batch is only in memory, so a new leader repeats an unfinished one.
 *
 * <p>For example, a re-sent commit has uploaded a block twice, and its version later expires. No index entry names the
 * second copy. So the erasure outlasts the purge, until the upload generation that was current then is retired, and a
 * sweep has deleted that copy.
 */
public final class Eraser {
    /** The families whose values hold tenant data. Their keys start with the database. */
    private static final ImmutableList<Family> PURGED_FAMILIES = ImmutableList.<Family>builder()
            .addAll(DatabaseFamily.listPurgedFamilies())
            .add(Family.JOURNALS)
            .build();

    /** Bounds the cost of frequent expiries. */
    private static final int SWEEP_INTERVALS_BETWEEN_PURGES = 4;
    /** Segments of format version 1 are repacked after this many decisions even without an erasure, which bounds the work of the next one. */
    private static final int MAX_SEGMENT_BACKLOG = 50_000;
    /** A longer pass continues in the next round, so that it does not hold up releases. */
    private static final int MAX_REPACK_STEPS = 500;

    /** The erasures that wait for {@code repacker} to finish the segments of format version 1, and for {@code segmentDeletion} in the streams. */
    private record Batch(
            List<ErasureQueue.Item> items,
            long checkpoint,
            Repacker repacker,
            CompletableFuture<Void> segmentDeletion) {}

    private record ShardProgress(long timeMillis, long segmentBacklog, long segmentDeletionMillis) {}

    private final ReclaimContext context;
    private final Sweeper.Checkpoints checkpoints;
    private final Sweeper sweeper;
    private final LongSupplier journalCleanupMillis;
    private final long purgeIntervalMillis;
    private long nextPurgeMillis;
    private long segmentDeletionMillis;
    private boolean hasResumedBatch;
    private @Nullable Batch unfinishedBatch;

    /** {@code journalCleanupMillis} returns a shard time before which all closed transactions have lost their journals. */
    public Eraser(
            ReclaimContext context,
            Sweeper.Checkpoints checkpoints,
            Sweeper sweeper,
            LongSupplier journalCleanupMillis,
            Duration sweepInterval) {
        this.context = context;
        this.checkpoints = checkpoints;
        this.sweeper = sweeper;
        this.journalCleanupMillis = journalCleanupMillis;
        this.purgeIntervalMillis = SWEEP_INTERVALS_BETWEEN_PURGES * sweepInterval.toMillis();
    }

    /** Advances each queued erasure. {@code isRepacked} tells whether every object that is queued for repacking was repacked. */
    CompletableFuture<Void> runRound(boolean isRepacked) {
        List<ErasureQueue.Item> items = new ArrayList<>();
        return context.repeatSteps(() -> context.stateMachine()
                        .runDecision(decision -> advanceItems(decision, Iterables.getLast(items, null)))
                        .thenApply(items::addAll))
                .thenCompose(ignored -> context.stateMachine()
                        .runDecision(decision -> new ShardProgress(
                                decision.getLeaseTimeMillis(),
                                decision.getLogPosition() - ShardCounter.REPACKED_POSITION.get(decision.getView()),
                                ShardCounter.SEGMENT_DELETION_TIME.get(decision.getView()))))
                .thenCompose(progress -> {
                    segmentDeletionMillis = progress.segmentDeletionMillis();
                    items.removeIf(item -> item.entry().hasUploadGeneration()
                            || item.entry().getReleaseTimeMs() >= journalCleanupMillis.getAsLong());
                    if (unfinishedBatch != null) {
                        return continueBatch(unfinishedBatch, isRepacked)
                                .thenCompose(ignored -> purgeBesideStalledBatch(items, progress.timeMillis()));
                    }
                    List<ErasureQueue.Item> resumedItems =
                            items.stream().filter(this::isInherited).toList();
                    // Only once, because a damaged object can keep these items queued, and the others need their purge
                    // too.
                    if (!hasResumedBatch && !resumedItems.isEmpty()) {
                        hasResumedBatch = true;
                        return startBatch(resumedItems, /* awaitsSegments= */ false, isRepacked);
                    }
                    if (progress.timeMillis() < nextPurgeMillis
                            || (items.isEmpty() && progress.segmentBacklog() < MAX_SEGMENT_BACKLOG)) {
                        return CompletableFuture.completedFuture(null);
                    }
                    nextPurgeMillis = progress.timeMillis() + purgeIntervalMillis;
                    return startBatch(items, /* awaitsSegments= */ !items.isEmpty(), isRepacked);
                });
    }

    private CompletableFuture<Void> startBatch(
            List<ErasureQueue.Item> items, boolean awaitsSegments, boolean isRepacked) {
        return checkpoints
                .requestCheckpoint()
                .thenCompose(
                        root -> continueBatch(createBatch(items, root.getCheckpoint(), awaitsSegments), isRepacked));
    }

    /** A restore waits only for the purge of the index, which must not depend on the deletion of segments in a failed zone. */
    private CompletableFuture<Void> purgeBesideStalledBatch(List<ErasureQueue.Item> items, long timeMillis) {
        items.removeIf(item -> item.entry().getIsIndexPurged());
        if (unfinishedBatch == null || items.isEmpty() || timeMillis < nextPurgeMillis) {
            return CompletableFuture.completedFuture(null);
        }
        nextPurgeMillis = timeMillis + purgeIntervalMillis;
        return checkpoints.requestCheckpoint().thenCompose(root -> purgeDatabases(items, /* isRepacked= */ false));
    }

    /** Returns the next page of the queue, and advances its purged items through the sweeps. */
    private List<ErasureQueue.Item> advanceItems(Decision decision, ErasureQueue.@Nullable Item previous) {
        IndexView view = decision.getView();
        List<ErasureQueue.Item> items = ErasureQueue.listItems(view, previous, context.getStepEntryCount());
        Supplier<Long> repackedHorizon = Suppliers.memoize(() -> SharedUploads.findRepackedHorizon(view));
        for (ErasureQueue.Item item : items) {
            ErasureEntry entry = item.entry();
            if (entry.hasSweepTimeMs()) {
                if (SweepSchedule.isSweptUntil(decision, entry.getSweepTimeMs())) {
                    item.deleteEntry(decision.getBatch());
                }
            } else if (entry.hasUploadGeneration() && entry.getUploadGeneration() < repackedHorizon.get()) {
                item.replaceEntry(
                        decision.getBatch(),
                        entry.toBuilder().setSweepTimeMs(SweepSchedule.getSingleSweepMillis(decision)));
            }
        }
        return items;
    }

    /** A segment that is kept for its blocks also keeps its records, and the index does not tell whose those are. */
    private Batch createBatch(List<ErasureQueue.Item> items, long checkpoint, boolean awaitsSegments) {
        return new Batch(
                items,
                checkpoint,
                new Repacker(context, BlockRegistry::findSegments),
                awaitsSegments
                        ? context.streams().awaitSegmentDeletion(context.log().shard())
                        : CompletableFuture.completedFuture(null));
    }

    /** After a failure, the next batch starts from the first remaining segment. */
    private CompletableFuture<Void> continueBatch(Batch batch, boolean isRepacked) {
        unfinishedBatch = null;
        return batch.repacker().runSteps(MAX_REPACK_STEPS).thenCompose(hasEnded -> {
            if (!hasEnded || !batch.segmentDeletion().isDone()) {
                unfinishedBatch = batch;
                return CompletableFuture.completedFuture(null);
            }
            return context.stateMachine()
                    .runDecision(decision -> {
                        ShardCounter.REPACKED_POSITION.set(decision.getBatch(), batch.checkpoint());
                        return batch.items();
                    })
                    .thenCompose(items ->
                            purgeDatabases(items, isRepacked && batch.repacker().isComplete()));
        });
    }

    private CompletableFuture<Void> purgeDatabases(List<ErasureQueue.Item> items, boolean isRepacked) {
        if (items.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        List<KeyRange> ranges = items.stream()
                .map(ErasureQueue.Item::database)
                .distinct()
                .map(Keys::encode)
                .map(key -> new KeyRange(key, Keys.getPrefixEnd(key)))
                .toList();
        return context.indexWriter()
                .purgeRanges(PURGED_FAMILIES, ranges)
                .thenCompose(ignored -> checkpoints.requestCheckpoint())
                .thenCompose(ignored -> sweeper.sweepCheckpoint(
                        /* waitsForReaders= */ items.stream().noneMatch(this::isInherited)))
                .thenCompose(ignored -> recordPurge(items, isRepacked));
    }

    /** An earlier leader has not lasted for the whole of {@code item}, and this one may not outlast a sweep interval either. */
    private boolean isInherited(ErasureQueue.Item item) {
        return item.entry().getReleaseTimeMs() < segmentDeletionMillis;
    }

    private CompletableFuture<Void> recordPurge(List<ErasureQueue.Item> items, boolean isRepacked) {
        if (!isRepacked && items.stream().allMatch(item -> item.entry().getIsIndexPurged())) {
            return CompletableFuture.completedFuture(null);
        }
        Iterator<List<ErasureQueue.Item>> pages =
                Lists.partition(items, context.getStepEntryCount()).iterator();
        return context.repeatSteps(() -> {
            List<ErasureQueue.Item> page = pages.next();
            return context.stateMachine().runDecision(decision -> {
                if (!isRepacked) {
                    page.forEach(item -> item.replaceEntry(
                            decision.getBatch(), item.entry().toBuilder().setIsIndexPurged(true)));
                    return pages.hasNext();
                }
                // A refused or re-sent commit can have uploaded a further copy of a block.
                long generation = context.uploadGenerations().acquireGeneration(decision.getView());
                page.forEach(item -> item.replaceEntry(
                        decision.getBatch(), item.entry().toBuilder().setUploadGeneration(generation)));
                return pages.hasNext();
            });
        });
    }
}
