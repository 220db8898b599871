package io.varve.engine.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Follows the chain, visiting slots in parallel batches of growing size. */
final class LogWalker {
    /** Below {@link ShardLayout#SLOTS_PER_DIRECTORY}, so surplus seals lie at most one directory beyond the true one. */
    private static final int MAX_BATCH_SIZE = 128;

    private static final int BATCH_GROWTH_FACTOR = 4;

    private final Function<LogPosition, CompletableFuture<Optional<LogEntry>>> visitor;
    private final boolean followsSeals;
    private final Supplier<CompletableFuture<LogPosition>> checkpointReader;
    private final Walk walk;
    private final CompletableFuture<Walk> result = new CompletableFuture<>();
    private long checkpointSequence;

    private LogWalker(
            LogPosition start,
            Function<LogPosition, CompletableFuture<Optional<LogEntry>>> visitor,
            boolean followsSeals,
            Supplier<CompletableFuture<LogPosition>> checkpointReader) {
        this.checkpointReader = checkpointReader;
        this.visitor = visitor;
        this.followsSeals = followsSeals;
        this.walk = new Walk(start, new ArrayList<>());
    }

    /**
     * Reads from {@code start} to the first empty slot. Segments with blocks are never trimmed, so an old start could
     * mean reading all history. The walk therefore also ends if the checkpoint is far ahead of it, and is then invalid (R6).
     */
    static CompletableFuture<Walk> walkToGap(ShardLog log, LogPosition start) {
        LogWalker walker = new LogWalker(start, log::readEntry, true, log::readCheckpointPosition);
        walker.visitBatch(2);
        return walker.result;
    }

    /** Walks from {@code start} to the first seal, writing a seal into each empty slot of a batch. */
    static CompletableFuture<Walk> walkToSeal(SlotSealer sealer, LogPosition start, int batchSize) {
        LogWalker walker =
                new LogWalker(start, sealer::sealSlot, false, () -> CompletableFuture.completedFuture(start));
        walker.visitBatch(batchSize);
        return walker.result;
    }

    private void visitBatch(int batchSize) {
        LogPosition first = walk.getEnd();
        if (checkpointSequence - first.sequence() > MAX_BATCH_SIZE) {
            result.complete(walk);
            return;
        }
        if (!walk.entries().isEmpty()) {
            checkpointReader.get().thenAccept(checkpoint -> checkpointSequence = checkpoint.sequence());
        }
        consumeEntry(
                IntStream.range(0, batchSize)
                        .mapToObj(offset -> visitor.apply(first.advanceBy(offset)))
                        .toList(),
                0);
    }

    private void consumeEntry(List<CompletableFuture<Optional<LogEntry>>> batch, int index) {
        batch.get(index).whenComplete((entry, error) -> {
            if (error != null) {
                result.completeExceptionally(error);
                return;
            }
            entry.ifPresent(walk.entries()::add);
            boolean isSeal = entry.orElse(null) instanceof LogEntry.Seal;
            if (entry.isEmpty() || (isSeal && !followsSeals)) {
                result.complete(walk);
            } else if (isSeal) {
                visitBatch(batch.size());
            } else if (index + 1 == batch.size()) {
                visitBatch(Math.min(MAX_BATCH_SIZE, BATCH_GROWTH_FACTOR * batch.size()));
            } else {
                consumeEntry(batch, index + 1);
            }
        });
    }
}
