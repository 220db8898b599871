package io.varve.engine.log;

import io.varve.engine.store.StoreClient;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Writes one candidate's seals. */
final class SlotSealer {
    private final ShardLog log;
    private final Set<EpochId> ownEpochs = new HashSet<>();

    SlotSealer(ShardLog log) {
        this.log = log;
    }

    /** Returns whether a seal of this candidate names {@code epoch}. */
    boolean isOwnEpoch(EpochId epoch) {
        return ownEpochs.contains(epoch);
    }

    /** Seals a slot unless it is taken, and returns what it holds. The result is empty only if it was trimmed. */
    CompletableFuture<Optional<LogEntry>> sealSlot(LogPosition position) {
        StoreClient store = log.store();
        // R7: a seal that turns out to be false must not name an epoch that comes into use.
        EpochId nextEpoch = new EpochId(
                position.epoch().number() + 1,
                store.getEnvironment().getRandom().nextLong());
        ownEpochs.add(nextEpoch);
        LogEntry.Seal seal = new LogEntry.Seal(position, nextEpoch);
        CompletableFuture<Optional<LogEntry>> result = log.writeSeal(seal)
                .thenCompose(isOwn ->
                        isOwn ? CompletableFuture.completedFuture(Optional.of(seal)) : log.readEntry(position));

        // Reads beside the write find the old leader's segments sooner than settling a lost write does.
        readEarly(position, result);
        store.getEventLoop().schedule(store.getHedgePolicy().getReadLatencyNanos(), () -> readEarly(position, result));
        return result;
    }

    private void readEarly(LogPosition position, CompletableFuture<Optional<LogEntry>> result) {
        if (!result.isDone()) {
            log.readEntry(position).thenAccept(entry -> entry.ifPresent(ignored -> result.complete(entry)));
        }
    }
}
