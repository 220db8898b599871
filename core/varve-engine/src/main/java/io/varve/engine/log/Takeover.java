package io.varve.engine.log;

import io.varve.engine.format.LegacyPosition;
import io.varve.engine.format.LogExtent;
import io.varve.engine.format.LogSection;
import io.varve.engine.state.ShardCounter;
import io.varve.engine.store.Priority;
import io.varve.engine.stream.StreamWriter;
import io.varve.engine.stream.Streams;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One attempt to become a shard's leader: find or force the end of the current epoch, then name the next in the root (S4). */
public final class Takeover {
    private static final long MEMORY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Longer than the backoff between attempts. An older walk could miss a release, which would cost a needless seal. */
    private static final long WALK_REUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ShardLog log;
    private final LogReplica replica;
    private final LogTail tail;
    private final LogWalker walker;
    private final Streams streams;
    private final long suspectedEpoch;
    private final String nodeId;
    private final String nodeAddress;
    private @Nullable RevisionRecord revisionRecord;

    /** Prepares to replace the leader of epoch number {@code suspectedEpoch}, but no later one. */
    public Takeover(
            ShardLog log, LogReplica replica, Streams streams, long suspectedEpoch, String nodeId, String nodeAddress) {
        this.log = log;
        this.replica = replica;
        this.tail = replica.tail;
        this.walker = replica.walker;
        this.streams = streams;
        this.suspectedEpoch = suspectedEpoch;
        this.nodeId = nodeId;
        this.nodeAddress = nodeAddress;
    }

    /** Returns the writer of the new epoch if this node now leads, from the end of the replica and under its root. */
    public CompletableFuture<Optional<StreamWriter>> run() {
        replica.takeoverCount++;
        return start().whenComplete((writer, error) -> replica.takeoverCount--);
    }

    /** Like {@link #run}, if the epoch's release is before the durable {@code endSlot}. It never seals (S12). */
    public CompletableFuture<Optional<StreamWriter>> runAfterRelease(long endSlot) {
        replica.takeoverCount++;
        streams.openWriter().thenCompose(StreamWriter::confirmOpen);
        return (isReleased()
                        ? CompletableFuture.<Void>completedFuture(null)
                        : walker.readEpoch(suspectedEpoch, endSlot))
                .thenCompose(ignored ->
                        isReleased() ? endEpoch() : CompletableFuture.completedFuture(Optional.<StreamWriter>empty()))
                .whenComplete((writer, error) -> replica.takeoverCount--);
    }

    /** Returns the revision record, if this attempt has read it. That spares the new leader a read before its first commit. */
    public Optional<RevisionRecord> findRevisionRecord() {
        return Optional.ofNullable(revisionRecord);
    }

    /** S16: a standby has not read the root, and its swap would succeed on an old copy of the one that it knows. */
    private CompletableFuture<Void> checkRoot() {
        return RevisionRecord.readRecord(log, Priority.FOREGROUND).thenCompose(record -> {
            revisionRecord = record;
            return !record.isAbsent() && record.isAncestorOf(tail.getRoot())
                    ? CompletableFuture.completedFuture(null)
                    : walker.refreshRoot();
        });
    }

    private EpochId getRecordedEpoch() {
        return findRevisionRecord().map(RevisionRecord::epoch).orElse(EpochId.INITIAL);
    }

    private boolean isReleased() {
        return tail.hasRoot()
                && tail.findRelease() != null
                && tail.getRoot().epoch().number() >= suspectedEpoch;
    }

    private CompletableFuture<Optional<StreamWriter>> start() {
        // While the old epoch ends, a new stream is created, or an idle writer learns of its seal.
        streams.openWriter().thenCompose(StreamWriter::confirmOpen);
        // A seal ends all epochs of its stream. Only the stream of the suspected leader itself is sealed without a
        // read.
        return replica.isNearEnd()
                        && (tail.findRelease() != null || tail.getRoot().epoch().number() == suspectedEpoch)
                ? endEpoch()
                : restart();
    }

    /** If slow listings make each walk outlast its attempt, only the next attempt can use it. */
    private CompletableFuture<Optional<StreamWriter>> restart() {
        CompletableFuture<Void> earlierWalk = replica.unusedWalk;
        CompletableFuture<Void> walk = earlierWalk == null || earlierWalk.isCompletedExceptionally()
                ? replica.catchUp()
                : earlierWalk.thenCompose(ignored -> walker.refreshRoot());
        replica.unusedWalk = walk;
        return walk.thenCompose(ignored -> {
            if (log.store().isClosed()) {
                log.store().getEventLoop().schedule(WALK_REUSE_NANOS, () -> replica.forgetWalk(walk));
            } else {
                replica.forgetWalk(walk);
            }
            return endEpoch();
        });
    }

    private CompletableFuture<Optional<StreamWriter>> endEpoch() {
        Root root = tail.getRoot();
        if (root.epoch().number() > suspectedEpoch || log.store().isClosed()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        LogExtent extent = root.findOpenExtent();
        LegacyPosition legacyStart = root.legacyCheckpoint();
        if (extent == null) {
            return legacyStart == null ? publishEpoch(root.epoch(), 0) : sealLegacyLog(root.epoch(), legacyStart);
        }
        streams.scheduleCollection(extent.getStreamId());
        LogSection release = tail.findRelease();
        CompletableFuture<Void> releaseCheck = release == null ? CompletableFuture.allOf() : checkRoot();
        return walker.readClosedExtents(root)
                .thenCompose(ignored ->
                        release == null ? sealExtent(extent) : releaseCheck.thenApply(checked -> release.getSlot() + 1))
                .thenCompose(endSlot -> publishEpoch(root.epoch(), endSlot));
    }

    private CompletableFuture<Long> sealExtent(LogExtent extent) {
        long nextSlot = tail.getNextSlot(extent);
        boolean isNearEnd = replica.isNearEnd();
        CompletableFuture<Long> sealing = walker.callReader(extent, reader -> reader.sealStream(nextSlot, isNearEnd));
        // The records are applied while the seals are in flight.
        replica.getIndex().read(ShardCounter.CLOCK::get);
        CompletableFuture<Void> rootCheck = checkRoot();
        return sealing.thenCompose(
                endSlot -> walker.readExtent(extent, endSlot).thenCombine(rootCheck, (read, checked) -> endSlot));
    }

    private CompletableFuture<Optional<StreamWriter>> sealLegacyLog(EpochId endedEpoch, LegacyPosition start) {
        return walker.walkLegacyLog(start, LegacyWalk::sealLog)
                .thenCompose(walk -> walk.isPresent() ? publishEpoch(endedEpoch, 0) : restart());
    }

    /** The tail holds all of {@code endedEpoch}. The new root keeps the checkpoint of the one that it replaces. */
    private CompletableFuture<Optional<StreamWriter>> publishEpoch(EpochId endedEpoch, long endSlot) {
        // The checkpoints of this node's other shards make room. After its timeout, the attempt fails at the swap.
        if (!log.store().isClosed() && !replica.getMemory().tryReserveLeader()) {
            return CompletableFuture.completedFuture(endedEpoch)
                    .thenComposeAsync(
                            epoch -> publishEpoch(epoch, endSlot),
                            task -> log.store().getEventLoop().schedule(MEMORY_POLL_NANOS, task));
        }
        // A leader cannot start without its clock. Its epoch would never get a checkpoint, so the stream would never be
        // trimmed.
        return replica.readState(ShardCounter.CLOCK::get)
                .thenCompose(ignored -> streams.openWriter())
                .whenCompleteAsync((writer, error) -> {}, log.store().getEventLoop())
                .thenCompose(writer -> {
                    Root root = tail.getRoot();
                    // R7: another candidate has won.
                    if (!root.epoch().equals(endedEpoch)) {
                        return CompletableFuture.completedFuture(Optional.empty());
                    }
                    EpochId epoch = new EpochId(
                            endedEpoch.number() + 1,
                            log.store().getEnvironment().getRandom().nextLong());
                    LogExtent extent = LogExtent.newBuilder()
                            .setEpoch(epoch.number())
                            .setStreamId(writer.getStreamId())
                            .setFirstSlot(writer.getDurableSlot())
                            .setFirstPosition(tail.getEndPosition())
                            .build();
                    return log.swapRoot(
                                    root.withLeader(epoch, nodeId, nodeAddress, endSlot, extent, getRecordedEpoch()),
                                    replica.isNearEnd() ? Priority.CRITICAL : Priority.FOREGROUND)
                            .thenCompose(swapped -> swapped.map(CompletableFuture::completedFuture)
                                    .orElseGet(log::readCurrentRoot))
                            .thenAccept(tail::adoptRoot)
                            .thenCompose(ignored -> tail.getRoot().epoch().equals(epoch)
                                    ? confirmEpoch(epoch, writer)
                                    : publishEpoch(endedEpoch, endSlot));
                });
    }

    /** Only a migration has anything left to read: the seals that the new epoch must record. */
    private CompletableFuture<Optional<StreamWriter>> confirmEpoch(EpochId epoch, StreamWriter writer) {
        return walker.readClosedExtents(tail.getRoot())
                .thenApply(ignored -> tail.getRoot().epoch().equals(epoch) ? Optional.of(writer) : Optional.empty());
    }
}
