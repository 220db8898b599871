package io.varve.engine.log;

import static java.util.Objects.requireNonNull;

import io.varve.engine.format.LegacyPosition;
import io.varve.engine.format.LogExtent;
import io.varve.engine.format.LogSection;
import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.stream.Redaction;
import io.varve.engine.stream.StreamLayout;
import io.varve.engine.stream.StreamReader;
import io.varve.engine.stream.Streams;
import io.varve.protocol.runtime.Futures;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Extends a {@link LogTail} from the store (S4). Confined to the shard's event loop. */
final class LogWalker {
    private record StreamTail(long slot, boolean isEnd) {}

    private interface TailSearch {
        CompletableFuture<Long> findTail(StreamReader reader, long knownSlot);
    }

    private final ShardLog log;
    private final Streams streams;
    private final LogTail tail;
    private final ReplicaMemory memory;
    private CompletableFuture<Void> firstRootRead = CompletableFuture.completedFuture(null);

    /** The seals of the log of format version 1. Null until that log has been read to its final end. */
    private @Nullable List<LegacyWalk.Seal> legacySeals;

    LogWalker(ShardLog log, Streams streams, LogTail tail, ReplicaMemory memory) {
        this.memory = memory;
        this.log = log;
        this.streams = streams;
        this.tail = tail;
    }

    CompletableFuture<Void> awaitFirstRoot() {
        if (!tail.hasRoot() && firstRootRead.isDone()) {
            firstRootRead = refreshRoot();
        }
        return tail.hasRoot() ? CompletableFuture.completedFuture(null) : firstRootRead;
    }

    CompletableFuture<Void> refreshRoot() {
        return log.readCurrentRoot().thenAccept(tail::adoptCurrentRoot);
    }

    /** Reads every section that is durable now. {@code isStreaming} tells whether the leader keeps the tail current. */
    CompletableFuture<Void> walkToEnd(boolean isStreaming) {
        return walkToEnd((reader, nextSlot) -> reader.findTail(nextSlot, isStreaming));
    }

    /** Like {@link #walkToEnd}, with the weaker evidence of {@link StreamReader#pollTail}. */
    CompletableFuture<Void> pollToEnd() {
        return walkToEnd(StreamReader::pollTail);
    }

    private CompletableFuture<Void> walkToEnd(TailSearch search) {
        return awaitFirstRoot().thenCompose(ignored -> {
            Root root = tail.getRoot();
            // No successor had written when this call began if a later root has no claim, or the epoch has not ended.
            CompletableFuture<Void> rootRead = refreshRoot();
            return readClosedExtents(root)
                    .thenCompose(closed -> readOpenExtent(root, search))
                    .thenCompose(end ->
                            rootRead.thenRun(() -> end.ifPresent(slot -> tail.endEpoch(root.epoch(), slot))))
                    .thenApply(read -> tail.getRoot().epoch().equals(root.epoch()))
                    .exceptionallyCompose(error -> checkOutdated(root, error))
                    .thenCompose(isValid -> isValid ? CompletableFuture.completedFuture(null) : walkToEnd(false));
        });
    }

    /** Returns false if a later checkpoint may explain {@code error}, and fails with it otherwise. */
    private CompletableFuture<Boolean> checkOutdated(Root root, Throwable error) {
        if (!(Futures.unwrapCause(error) instanceof CorruptObjectException)) {
            return CompletableFuture.failedFuture(error);
        }
        return refreshRoot()
                .thenCompose(ignored -> tail.getRoot().getCheckpoint() > root.getCheckpoint()
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(error));
    }

    /** Reads the log up to the open extent of {@code root}. */
    CompletableFuture<Void> readClosedExtents(Root root) {
        CompletableFuture<Void> result = readLegacyLog();
        for (int index = 0; index + 1 < root.extents().size(); index++) {
            LogExtent extent = root.extents().get(index);
            long endPosition = root.extents().get(index + 1).getFirstPosition();
            result = result.thenCompose(ignored -> tail.getEndPosition() >= endPosition
                    ? CompletableFuture.completedFuture(null)
                    : readExtent(extent, extent.getEndSlot()).thenRun(() -> checkReached(extent, endPosition)));
        }
        return result;
    }

    /** Returns the slot before which the epoch of {@code root} has ended, if it has (S3). */
    private CompletableFuture<OptionalLong> readOpenExtent(Root root, TailSearch search) {
        LogExtent extent = root.findOpenExtent();
        if (extent == null || tail.findRelease() != null) {
            return CompletableFuture.completedFuture(tail.findReleasedEnd());
        }
        long nextSlot = tail.getNextSlot(extent);
        return callReader(
                        extent,
                        reader -> search.findTail(reader, nextSlot)
                                .thenApply(slot -> new StreamTail(slot, reader.endsAt(slot))))
                .thenCompose(streamTail -> readExtent(extent, streamTail.slot()).thenApply(ignored -> {
                    checkReached(extent, tail.getDiscardedPosition());
                    return streamTail.isEnd() ? OptionalLong.of(streamTail.slot()) : tail.findReleasedEnd();
                }));
    }

    /** Reads the root and, if it still names the epoch with the number {@code epoch}, the log before the durable {@code endSlot}. */
    CompletableFuture<Void> readEpoch(long epoch, long endSlot) {
        return refreshRoot().thenCompose(ignored -> {
            Root root = tail.getRoot();
            LogExtent extent = root.findOpenExtent();
            return extent == null || extent.getEpoch() != epoch
                    ? CompletableFuture.completedFuture(null)
                    : readClosedExtents(root).thenCompose(closed -> readExtent(extent, endSlot));
        });
    }

    /** Reads the missing sections of {@code extent} before the durable {@code endSlot}. The tail holds all earlier extents. */
    CompletableFuture<Void> readExtent(LogExtent extent, long endSlot) {
        // A takeover can overtake a walk. The tail has then forgotten its progress in extent, and would read it again
        // (I4).
        boolean isComplete = tail.getRoot().extents().stream()
                .anyMatch(later ->
                        later.getEpoch() > extent.getEpoch() && tail.getEndPosition() >= later.getFirstPosition());
        return isComplete ? CompletableFuture.completedFuture(null) : readExtent(extent, endSlot, memory.newReplay());
    }

    /** If {@code replay} gets too little memory, the extent is read again after a wait for the measured amount. */
    private CompletableFuture<Void> readExtent(LogExtent extent, long endSlot, ReplicaMemory.Replay replay) {
        return readSections(extent, endSlot, replay)
                .whenComplete((ignored, error) -> replay.release())
                .thenCompose(ignored -> replay.isComplete()
                        ? CompletableFuture.completedFuture(null)
                        : replay.awaitRetry(log.store().getEventLoop())
                                .thenCompose(retry -> retryExtent(extent, endSlot, retry)));
    }

    /** During the wait, another leader's checkpoint may have covered {@code extent}. */
    private CompletableFuture<Void> retryExtent(LogExtent extent, long endSlot, ReplicaMemory.Replay retry) {
        return refreshRoot()
                .thenCompose(ignored -> tail.getRoot().extents().get(0).getEpoch() > extent.getEpoch()
                        ? CompletableFuture.<Void>completedFuture(null)
                        : readExtent(extent, endSlot, retry))
                .whenComplete((ignored, error) -> retry.release());
    }

    private CompletableFuture<Void> readSections(LogExtent extent, long endSlot, ReplicaMemory.Replay replay) {
        Predicate<LogSection> filter = section -> section.getShard() == log.shard()
                && section.getEpoch() == extent.getEpoch()
                && replay.tryAddSection(section);
        long nextSlot = tail.getNextSlot(extent);
        return callReader(extent, reader -> reader.readSections(filter, nextSlot, endSlot))
                // S4: only a root that is read after the trim position covers the skipped slots.
                // R37 requires the same for redacted sections.
                .thenCompose(result -> (result.isPartial()
                                        || result.sections().stream().anyMatch(Redaction::isRedacted)
                                ? refreshRoot()
                                : CompletableFuture.<Void>completedFuture(null))
                        .thenRun(() -> {
                            if (!replay.isComplete()) {
                                return;
                            }
                            for (LogSection section : result.sections()) {
                                checkReached(extent, section.getFirstPosition());
                                tail.addSection(section);
                            }
                            tail.recordProgress(extent.getEpoch(), endSlot);
                        }));
    }

    private void checkReached(LogExtent extent, long position) {
        if (tail.getEndPosition() < position) {
            throw new CorruptObjectException(
                    StreamLayout.getRecordKey(extent.getStreamId()),
                    "belongs to a stream that lacks the log positions " + tail.getEndPosition() + " to " + position
                            + " of shard " + log.shard());
        }
    }

    <T> CompletableFuture<T> callReader(LogExtent extent, Function<StreamReader, CompletableFuture<T>> call) {
        return streams.callReader(extent.getStreamId(), log.store().getEventLoop(), call);
    }

    /** Returns the seals after the checkpoint, if that is still in the log of format version 1. */
    List<LegacyWalk.Seal> getLegacySeals() {
        return tail.getRoot().legacyCheckpoint() == null ? List.of() : requireNonNull(legacySeals, "legacySeals");
    }

    private CompletableFuture<Void> readLegacyLog() {
        Root root = tail.getRoot();
        LegacyPosition start = root.legacyCheckpoint();
        long closedPosition =
                root.extents().isEmpty() ? 0 : root.extents().get(0).getFirstPosition();
        if (start == null || (legacySeals != null && tail.getEndPosition() >= closedPosition)) {
            return CompletableFuture.completedFuture(null);
        }
        return walkLegacyLog(start, LegacyWalk::walkToGap).thenCompose(result -> {
            if (result.isEmpty()) {
                return readLegacyLog();
            }
            LegacyWalk walk = result.get();
            if (walk.getEnd().getEpoch().getNumber()
                            < (root.extents().isEmpty()
                                    ? root.epoch().number()
                                    : start.getEpoch().getNumber() + 1)
                    || walk.getEnd().getSequence() < closedPosition) {
                throw new MissingObjectException(walk.getEndKey());
            }
            if (!root.extents().isEmpty()) {
                legacySeals = walk.getSeals();
            }
            return CompletableFuture.completedFuture(null);
        });
    }

    /** Runs {@code action} on a new walk, and adds its sections. The result is empty if a checkpoint has passed {@code start} (R6). */
    CompletableFuture<Optional<LegacyWalk>> walkLegacyLog(
            LegacyPosition start, Function<LegacyWalk, CompletableFuture<Void>> action) {
        return walkLegacyLog(start, action, memory.newReplay());
    }

    /** If {@code replay} gets too little memory, the log is read again after a wait for the measured amount. */
    private CompletableFuture<Optional<LegacyWalk>> walkLegacyLog(
            LegacyPosition start, Function<LegacyWalk, CompletableFuture<Void>> action, ReplicaMemory.Replay replay) {
        LegacyWalk walk = new LegacyWalk(
                log,
                start,
                section -> section.getFirstPosition() >= tail.getEndPosition() && replay.tryAddSection(section));
        return action.apply(walk)
                .thenCompose(ignored -> refreshRoot())
                .thenApply(ignored -> {
                    boolean isValid = Objects.equals(start, tail.getRoot().legacyCheckpoint());
                    if (isValid && replay.isComplete()) {
                        walk.getSections().forEach(tail::addSection);
                    }
                    return Optional.of(walk).filter(valid -> isValid);
                })
                .whenComplete((result, error) -> replay.release())
                .thenCompose(result -> result.isEmpty() || replay.isComplete()
                        ? CompletableFuture.completedFuture(result)
                        : replay.awaitRetry(log.store().getEventLoop())
                                .thenCompose(retry -> walkLegacyLog(start, LegacyWalk::walkToGap, retry)));
    }
}
