package io.varve.engine.shard;

import io.varve.engine.format.IndexManifest;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexWriter;
import io.varve.engine.log.LogWriter;
import io.varve.engine.log.RevisionRecord;
import io.varve.engine.log.Root;
import io.varve.engine.reclaim.Sweeper;
import io.varve.engine.store.Priority;
import io.varve.protocol.runtime.Futures;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Moves a leader's memory table into index files and publishes them in the root. Confined to the shard's event loop.
 *
 * <p>A checkpoint has five steps. It stores the packs that earlier epochs left in their segments. It closes the open
 * packs and freezes the memory table at the last appended position. It waits until that position is durable, and then
 * for the index files and the packs. It swaps the root. Finally it raises the revision record, and only then lets the
 * stream trim the covered slots (S16).
 *
 * <p>Invariant: a root names a checkpoint only after the store holds all its records and inline blocks outside the
 * stream (S5), and it replaces only this leader's own root (R7). A failure between the freeze and the swap ends the
 * epoch.
 *
 * <p>For example, the table is frozen at position 500, and commits continue in a new table. If the leader dies before
 * the swap, its successor replays the log from the previous checkpoint, and a sweep deletes the unused files. After the
 * swap, it replays only the decisions after 500.
 */
final class Checkpointer implements Sweeper.Checkpoints {
    private static final long TRIGGER_BYTES = 8 << 20;
    private static final double TRIGGER_BACKLOG = 0.25;
    private static final long PRESSURE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Replaying fewer bytes than this costs less than a checkpoint, so a quiet shard waits longer. */
    private static final long BUSY_BYTES = 2 << 20;

    /** A process without the log tail must read every retained slot of the stream, whichever shards filled it. */
    private static final int MAX_RETAINED_SLOT_COUNT = 1024;

    private static final int QUIET_INTERVAL_FACTOR = 6;

    /** A handover releases the epoch well within this time after its target's claim. */
    private static final long CLAIMED_EPOCH_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Epoch epoch;
    private final IndexWriter indexWriter;
    private final IndexPressure pressure;
    private final long intervalNanos;
    private Root root;
    private IndexManifest pendingManifest;
    private long lastCheckpointNanos;
    /** Completed by the next checkpoint that starts. */
    private CompletableFuture<Root> nextCheckpoint = new CompletableFuture<>();

    private boolean isRequested;
    private CompletableFuture<Void> lastAttempt = CompletableFuture.completedFuture(null);

    /** A failed checkpoint can leave its memory table frozen, so no other may follow it. */
    private boolean hasFailed;

    /** Until the next swap, the stored root names the previous leader, and this epoch only as its successor (S19). */
    private boolean isEarlyClaimStored;

    private long recordedRevision;
    private CompletableFuture<Void> revisionWrite = CompletableFuture.completedFuture(null);

    /** Random, so that the checkpoints of a stream's shards drift apart. */
    private double intervalFactor;

    Checkpointer(Epoch epoch, IndexWriter indexWriter, IndexPressure pressure, EpochStart start, Duration interval) {
        this.pressure = pressure;
        this.epoch = epoch;
        this.indexWriter = indexWriter;
        this.intervalNanos = interval.toNanos();
        this.root = start.root();
        this.isEarlyClaimStored = start.claim().isEarly();
        this.intervalFactor = epoch.getEnvironment().getRandom().nextDouble(0.5, 1);
        this.pendingManifest = root.manifest();
        // Shards that start together must not checkpoint together.
        this.lastCheckpointNanos = epoch.getEnvironment().nanoTime()
                - epoch.getEnvironment().getRandom().nextLong(intervalNanos);
        // RevisionGate records the epoch's first root.
        this.recordedRevision = root.revision();
    }

    /** S16: only trimming waits for this write, and the next call of {@link #checkpointIfDue} repeats it after a failure. */
    private void recordRevision() {
        long revision = root.revision();
        long checkpoint = root.getCheckpoint();
        if (recordedRevision < revision && revisionWrite.isDone()) {
            revisionWrite = RevisionRecord.recordRoot(epoch.getLog(), root, Priority.BACKGROUND)
                    .thenCompose(isRecorded -> isRecorded
                            ? CompletableFuture.allOf()
                            : endReplacedEpoch(RevisionGate.FOREIGN_RECORD_REASON))
                    .thenRun(() -> {
                        recordedRevision = revision;
                        epoch.getWriter().recordCheckpoint(checkpoint);
                    });
            revisionWrite.thenRun(this::recordRevision);
        }
    }

    @Override
    public Root getRoot() {
        return root;
    }

    @Override
    public Set<String> getNeededFiles() {
        Set<String> files = new HashSet<>(indexWriter.getLiveFiles());
        files.addAll(IndexWriter.getFiles(root.manifest()));
        files.addAll(IndexWriter.getFiles(pendingManifest));
        return files;
    }

    @Override
    public CompletableFuture<Root> requestCheckpoint() {
        isRequested = true;
        return nextCheckpoint;
    }

    /** Writes a checkpoint if one is due. Calls must not overlap. */
    CompletableFuture<Void> checkpointIfDue() {
        recordRevision();
        long nowNanos = epoch.getEnvironment().nanoTime();
        if (!isRequested && !isDue(nowNanos - lastCheckpointNanos)) {
            if (!isEarlyClaimStored) {
                return CompletableFuture.completedFuture(null);
            }
            lastAttempt = swapRoot(root.withNextRevision());
            return lastAttempt;
        }
        // This can fail on a damaged segment, so it precedes the freeze, which cannot be undone.
        CompletableFuture<Void> packFlush = epoch.getPacker().flushInheritedPacks();
        expediteUnderPressure(packFlush);
        lastAttempt = packFlush.thenCompose(
                ignored -> epoch.isActive() ? writeCheckpoint() : CompletableFuture.completedFuture(null));
        return lastAttempt;
    }

    /** The memory tables keep growing until {@code packFlush} completes, so the pressure may begin only during it. */
    private void expediteUnderPressure(CompletableFuture<Void> packFlush) {
        if (packFlush.isDone() || !epoch.isActive()) {
            return;
        }
        if (pressure.measureMemoryBacklog() >= TRIGGER_BACKLOG || pressure.isNodeAboveWatermark()) {
            epoch.getPacker().expediteInheritedPacks();
        } else {
            epoch.getLog().store().getEventLoop().schedule(PRESSURE_POLL_NANOS, () -> expediteUnderPressure(packFlush));
        }
    }

    /** Waits for the checkpoint in progress. Every later one covers the decisions so far. */
    CompletableFuture<Void> awaitCurrentCheckpoint() {
        return lastAttempt.exceptionally(error -> null);
    }

    /** Covers the whole log of a released epoch. The swap fails if a successor has replaced the root (R7). */
    CompletableFuture<Void> writeFinalCheckpoint() {
        return lastAttempt
                .exceptionally(error -> null)
                .thenCompose(ignored -> {
                    epoch.getPacker().expediteInheritedPacks();
                    return epoch.getPacker().flushInheritedPacks();
                })
                .thenCompose(ignored -> hasFailed ? lastAttempt : writeCheckpoint());
    }

    private CompletableFuture<Void> writeCheckpoint() {
        lastCheckpointNanos = epoch.getEnvironment().nanoTime();
        intervalFactor = epoch.getEnvironment().getRandom().nextDouble(0.75, 1);
        CompletableFuture<Root> published = nextCheckpoint;
        nextCheckpoint = new CompletableFuture<>();
        isRequested = false;
        LogWriter writer = epoch.getWriter();
        epoch.saveDurablePosition();
        epoch.getPacker().closePacks();
        long position = writer.getAppendedPosition();
        long slot = writer.startCheckpoint();
        CompletableFuture<Void> packsStored = epoch.getPacker().awaitOwnPacks();
        indexWriter.freezeMemoryTable();
        return writer.awaitDurable(position)
                .thenCompose(ignored -> CompletableFuture.allOf(indexWriter.flushFrozenTable(), packsStored))
                .thenCompose(ignored -> publishCheckpoint(position, slot))
                .thenRun(() -> published.complete(root))
                .exceptionally(error -> {
                    hasFailed = true;
                    epoch.endLeadership("the checkpoint failed: " + Futures.unwrapCause(error));
                    return null;
                });
    }

    private boolean isDue(long elapsedNanos) {
        Index index = epoch.getIndex();
        // Measuring also returns the last flushed table's bytes to the node, which an idle shard would otherwise keep.
        double memoryBacklog = pressure.measureMemoryBacklog();
        if (epoch.getWriter().getAppendedPosition() == root.getCheckpoint()) {
            return elapsedNanos >= intervalNanos && !index.getManifest().equals(root.manifest());
        }
        boolean isBusy = index.getMemoryTableBytes() >= BUSY_BYTES
                || root.hasClosedZonalExtent()
                || epoch.getWriter().countRetainedSlots() >= intervalFactor * MAX_RETAINED_SLOT_COUNT;
        // A short log can wait, and the index file would delay the commits on a saturated link.
        boolean isIntervalOver = isBusy
                ? elapsedNanos >= intervalNanos
                : elapsedNanos >= intervalNanos * intervalFactor * QUIET_INTERVAL_FACTOR
                        && !epoch.getWriter().isLinkSaturated();
        return index.getMemoryTableBytes() >= TRIGGER_BYTES
                || memoryBacklog >= TRIGGER_BACKLOG
                || pressure.isNodeAboveWatermark()
                || isIntervalOver;
    }

    private CompletableFuture<Void> publishCheckpoint(long position, long slot) {
        pendingManifest = epoch.getIndex().getManifest();
        return swapRoot(root.withCheckpoint(position, slot, pendingManifest));
    }

    /** R7: the token is that of this leader's own last swap, so the root of another epoch is never replaced. */
    private CompletableFuture<Void> swapRoot(Root next) {
        return epoch.getLog().swapRoot(next, Priority.UNHEDGED).thenCompose(swapped -> {
            if (swapped.isEmpty()) {
                return endReplacedEpoch("another writer swapped the root");
            }
            root = swapped.get();
            isEarlyClaimStored = false;
            epoch.getListener().onRootSwapped(root);
            recordRevision();
            return CompletableFuture.allOf();
        });
    }

    /** Ends the epoch, and fails. If a successor has only claimed the shard, a handover first gets the time to release it in order. */
    private CompletableFuture<Void> endReplacedEpoch(String reason) {
        return epoch.getLog()
                .readRoot()
                .handle((stored, error) ->
                        error == null && stored.epoch().equals(root.epoch()) && stored.claim() != null)
                .thenCompose(isClaimed -> CompletableFuture.runAsync(
                        () -> {
                            throw epoch.endLeadership(reason);
                        },
                        task -> epoch.getLog()
                                .store()
                                .getEventLoop()
                                .schedule(isClaimed ? CLAIMED_EPOCH_NANOS : 0, task)));
    }
}
