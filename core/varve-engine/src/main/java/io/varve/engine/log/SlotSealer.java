package io.varve.engine.log;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Writes one candidate's seals. */
final class SlotSealer {
    /** Below {@link ShardLayout#SLOTS_PER_DIRECTORY}, so surplus seals lie at most one directory beyond the true one. */
    private static final int MAX_BATCH_SIZE = 128;

    private static final int BATCH_GROWTH_FACTOR = 4;

    private final ShardLog log;
    private final Set<EpochId> ownEpochs = new HashSet<>();

    SlotSealer(ShardLog log) {
        this.log = log;
    }

    /** Returns whether a seal of this candidate names {@code epoch}. */
    boolean isOwnEpoch(EpochId epoch) {
        return ownEpochs.contains(epoch);
    }

    /** Walks from {@code start} to the first seal, writing a seal into each empty slot of batches of growing size. */
    CompletableFuture<Walk> walkToSeal(LogPosition start, int batchSize) {
        return sealBatch(new Walk(start, new ArrayList<>()), batchSize);
    }

    private CompletableFuture<Walk> sealBatch(Walk walk, int batchSize) {
        LogPosition first = walk.getEnd();
        return consumeEntry(
                walk,
                IntStream.range(0, batchSize)
                        .mapToObj(offset -> sealSlot(first.advanceBy(offset)))
                        .toList(),
                0);
    }

    private CompletableFuture<Walk> consumeEntry(
            Walk walk, List<CompletableFuture<Optional<LogEntry>>> batch, int index) {
        return batch.get(index).thenCompose(entry -> {
            entry.ifPresent(walk.entries()::add);
            if (!(entry.orElse(null) instanceof LogEntry.Segment segment)) {
                return CompletableFuture.completedFuture(walk);
            }
            if (segment.nextKeyCount() != segment.position().keyCount()) {
                // The rest of the batch has visited the wrong set of keys.
                return sealBatch(walk, batch.size());
            }
            return index + 1 < batch.size()
                    ? consumeEntry(walk, batch, index + 1)
                    : sealBatch(walk, Math.min(MAX_BATCH_SIZE, BATCH_GROWTH_FACTOR * batch.size()));
        });
    }

    /** Seals a slot unless it is taken, and returns what it holds. The result is empty only if it was trimmed. */
    private CompletableFuture<Optional<LogEntry>> sealSlot(LogPosition position) {

        // R7: a seal that turns out to be false must not name an epoch that comes into use.
        EpochId nextEpoch = new EpochId(
                position.epoch().number() + 1,
                log.store().getEnvironment().getRandom().nextLong());
        ownEpochs.add(nextEpoch);
        LogEntry.Seal seal = new LogEntry.Seal(position, nextEpoch);
        return SlotResolver.resolveSlot(position, keyIndex -> sealKey(seal, keyIndex));
    }

    private CompletableFuture<Optional<LogEntry>> sealKey(LogEntry.Seal seal, int keyIndex) {
        CompletableFuture<Optional<LogEntry>> result = log.writeSeal(seal, keyIndex)
                .thenCompose(isOwn -> isOwn
                        ? CompletableFuture.completedFuture(Optional.of(seal))
                        : log.readKey(seal.position(), keyIndex));

        // Reads beside the write find the old leader's segments sooner than settling a lost write does.
        Runnable earlyRead = () -> {
            if (!result.isDone()) {
                log.readKey(seal.position(), keyIndex)
                        .thenAccept(entry -> entry.ifPresent(ignored -> result.complete(entry)));
            }
        };
        earlyRead.run();
        log.store().getEventLoop().schedule(log.store().getHedgePolicy().getReadLatencyNanos(), earlyRead);
        return result;
    }
}
