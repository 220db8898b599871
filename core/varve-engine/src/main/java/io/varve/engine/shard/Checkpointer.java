package io.varve.engine.shard;

import io.varve.engine.format.IndexManifest;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexWriter;
import io.varve.engine.log.LogPosition;
import io.varve.engine.log.LogWriter;
import io.varve.engine.log.Root;
import io.varve.engine.reclaim.Sweeper;
import io.varve.engine.store.Priority;
import io.varve.protocol.runtime.Futures;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Moves a leader's memory table into index files and publishes them in the root. */
final class Checkpointer implements Sweeper.Checkpoints {
    private static final long TRIGGER_BYTES = 8 << 20;
    private static final double TRIGGER_BACKLOG = 0.25;

    /** Replaying fewer segments than this costs less than a checkpoint, so a quiet shard waits longer. */
    private static final int BUSY_SEGMENT_COUNT = 32;

    private static final int QUIET_INTERVAL_FACTOR = 6;

    private final Epoch epoch;
    private final IndexWriter indexWriter;
    private final IndexPressure pressure;
    private final long intervalNanos;
    private Root root;
    private IndexManifest unsettledManifest;
    private long lastCheckpointNanos;
    /** Completed by the next checkpoint that starts. */
    private CompletableFuture<Root> nextCheckpoint = new CompletableFuture<>();

    private boolean isRequested;

    Checkpointer(Epoch epoch, IndexWriter indexWriter, IndexPressure pressure, Root root, Duration interval) {
        this.pressure = pressure;
        this.epoch = epoch;
        this.indexWriter = indexWriter;
        this.intervalNanos = interval.toNanos();
        this.root = root;
        this.unsettledManifest = root.manifest();
        // Shards that start together must not checkpoint together.
        this.lastCheckpointNanos = epoch.getEnvironment().nanoTime()
                - epoch.getEnvironment().getRandom().nextLong(intervalNanos);
    }

    @Override
    public Root getRoot() {
        return root;
    }

    @Override
    public Set<String> getNeededFiles() {
        Set<String> files = new HashSet<>(indexWriter.getLiveFiles());
        files.addAll(IndexWriter.getFiles(root.manifest()));
        files.addAll(IndexWriter.getFiles(unsettledManifest));
        return files;
    }

    @Override
    public CompletableFuture<Root> requestCheckpoint() {
        isRequested = true;
        return nextCheckpoint;
    }

    /** Writes a checkpoint if one is due. Calls must not overlap. */
    CompletableFuture<Void> checkpointIfDue() {
        long nowNanos = epoch.getEnvironment().nanoTime();
        if (!isRequested && !isDue(nowNanos - lastCheckpointNanos)) {
            return CompletableFuture.completedFuture(null);
        }
        lastCheckpointNanos = nowNanos;
        CompletableFuture<Root> published = nextCheckpoint;
        nextCheckpoint = new CompletableFuture<>();
        isRequested = false;
        LogWriter writer = epoch.getWriter();
        writer.cutSegment();
        LogPosition position = writer.getOpenPosition();
        indexWriter.freezeMemoryTable();
        return writer.awaitDurable(position.sequence())
                .thenCompose(ignored -> indexWriter.flushFrozenTable())
                .thenCompose(ignored -> publishCheckpoint(position))
                .thenRun(() -> published.complete(root))
                .exceptionally(error -> {
                    epoch.end("the checkpoint failed: " + Futures.unwrapCause(error));
                    return null;
                });
    }

    private boolean isDue(long elapsedNanos) {
        Index index = epoch.getIndex();
        // Measuring also returns the last flushed table's bytes to the node, which an idle shard would otherwise keep.
        double memoryBacklog = pressure.measureMemoryBacklog();
        long segmentCount =
                epoch.getWriter().getAppendedSequence() - root.checkpoint().sequence();
        if (segmentCount == 0) {
            return elapsedNanos >= intervalNanos && !index.getManifest().equals(root.manifest());
        }
        return index.getMemoryTableBytes() >= TRIGGER_BYTES
                || memoryBacklog >= TRIGGER_BACKLOG
                || elapsedNanos >= intervalNanos * (segmentCount >= BUSY_SEGMENT_COUNT ? 1 : QUIET_INTERVAL_FACTOR);
    }

    private CompletableFuture<Void> publishCheckpoint(LogPosition position) {
        unsettledManifest = epoch.getIndex().getManifest();
        // R7: the token is that of this leader's own last swap, so the root of another epoch is never replaced.
        return epoch.getLog()
                .swapRoot(root.withCheckpoint(position, unsettledManifest), Priority.BACKGROUND)
                .thenAccept(swapped -> {
                    root = swapped.orElseThrow(() -> epoch.end("another writer swapped the root"));
                    epoch.getListener().onRootSwapped(root);
                });
    }
}
