package io.varve.engine.stream;

import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Raises the trim position of a process's own stream, and deletes the slots below it (S5). Confined to the writer's event loop. */
final class StreamTrimmer {
    private static final Logger LOGGER = LoggerFactory.getLogger(StreamTrimmer.class);

    private final StoreClient store;
    private final StreamWriter writer;
    private final Roots roots;
    private final Duration interval;
    private StreamRecord record;
    private long sweptSlot;
    private long idleRoundCount;

    StreamTrimmer(StoreClient store, StreamWriter writer, StreamRecord record, Roots roots, Duration interval) {
        this.store = store;
        this.writer = writer;
        this.record = record;
        this.roots = roots;
        this.interval = interval;
    }

    void scheduleRound() {
        if (!store.isClosed()) {
            store.getEventLoop().schedule(interval.toNanos(), this::runRound);
        }
    }

    /** Deletion lags one round, so that a reader which has just located a block in a segment rarely misses it. */
    private void runRound() {
        CompletableFuture.allOf(deleteSlots(record), readSuccessorCheckpoints().thenCompose(ignored -> publishTrim()))
                .whenComplete((ignored, error) -> {
                    if (error != null && !store.isClosed()) {
                        LOGGER.warn(
                                "Trimming of '{}' will be retried: {}",
                                StreamLayout.getSlotPrefix(record.streamId()),
                                Futures.unwrapCause(error).toString());
                    }
                    scheduleRound();
                });
    }

    /** Only a successor's root can cover the last sections of an ended epoch. */
    private CompletableFuture<?> readSuccessorCheckpoints() {
        return Futures.collectResults(writer.listReleasedChannels().stream()
                .map(channel -> roots.readCheckpoint(store, channel.getShard()).thenAccept(channel::recordCheckpoint))
                .toList());
    }

    private CompletableFuture<Void> publishTrim() {
        long trimSlot = writer.findFirstNeededSlot();
        if (trimSlot <= record.trimSlot()) {
            return CompletableFuture.completedFuture(null);
        }
        return record.publishTrim(store, trimSlot)
                .thenAccept(swapped -> swapped.ifPresentOrElse(
                        confirmed -> record = confirmed, () -> writer.stopWriting("another process ended it")));
    }

    /** An unchanged range is listed again at doubling ages, because an abandoned copy can arrive late (R1). */
    private CompletableFuture<Void> deleteSlots(StreamRecord confirmed) {
        idleRoundCount = confirmed.trimSlot() == sweptSlot ? idleRoundCount + 1 : 0;
        if (Long.bitCount(idleRoundCount) > 1 || confirmed.trimSlot() == 0) {
            return CompletableFuture.completedFuture(null);
        }
        return SlotListing.listStream(store, confirmed.streamId())
                .thenCompose(listing -> listing.deleteGarbage(confirmed))
                .thenRun(() -> sweptSlot = confirmed.trimSlot());
    }
}
