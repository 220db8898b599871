package io.varve.engine.stream;

import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Raises the trim position of a process's own stream, and deletes the slots below it (S5). Confined to the writer's event loop. */
final class StreamTrimmer {
    private static final Logger LOGGER = LoggerFactory.getLogger(StreamTrimmer.class);

    /** A listing has thousands of keys on a busy stream. An erasure waits for it only after a late copy. */
    private static final int ROUNDS_PER_LISTING = 12;

    private static final long FINAL_ROUND_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long FINAL_TRIM_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A successor writes its first checkpoint well within this time. */
    private static final long SUCCESSOR_CHECKPOINT_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final StoreClient store;
    private final StreamWriter writer;
    private final RecordPublisher publisher;
    private final Roots roots;
    private final Duration interval;
    private final IntConsumer stallListener;
    private final Map<StreamChannel, Long> releaseNanosByChannel = new HashMap<>();

    private long sweptSlot = StreamLayout.FIRST_SLOT;
    private long idleRoundCount;
    private int roundsUntilListing = ROUNDS_PER_LISTING;

    /** {@code stallListener} receives a shard that has left the stream and still keeps it from being trimmed. */
    StreamTrimmer(
            StoreClient store,
            StreamWriter writer,
            RecordPublisher publisher,
            Roots roots,
            Duration interval,
            IntConsumer stallListener) {
        this.stallListener = stallListener;
        this.store = store;
        this.writer = writer;
        this.publisher = publisher;
        this.roots = roots;
        this.interval = interval;
    }

    void scheduleRound() {
        if (!store.isClosed()) {
            store.getEventLoop().schedule(interval.toNanos(), this::runRound);
        }
    }

    /** Completes when the record is trimmed to the durable slot, or after a timeout. Other stopping nodes may have to checkpoint first. */
    CompletableFuture<Void> trimAllSlots() {
        long startNanos = store.getEnvironment().nanoTime();
        return Futures.repeatWhile(
                () -> raiseTrimSlot()
                        .thenApply(ignored -> !isTrimmed()
                                && store.getEnvironment().nanoTime() - startNanos < FINAL_TRIM_TIMEOUT_NANOS),
                task -> store.getEventLoop().schedule(FINAL_ROUND_DELAY_NANOS, task));
    }

    private boolean isTrimmed() {
        return publisher.getRecord().trimSlot() >= writer.getDurableSlot();
    }

    private CompletableFuture<Void> raiseTrimSlot() {
        return readSuccessorCheckpoints().thenRun(() -> publisher.raiseTrimSlot(writer.findFirstNeededSlot()));
    }

    /** Deletion lags one round, so that a reader which has just located a block in a segment rarely misses it. */
    private void runRound() {
        CompletableFuture.allOf(deleteSlots(publisher.getRecord()), raiseTrimSlot())
                .whenComplete((ignored, error) -> {
                    if (error != null && !store.isClosed()) {
                        LOGGER.warn(
                                "Trimming of '{}' will be retried: {}",
                                StreamLayout.getSlotPrefix(writer.getStreamId()),
                                Futures.unwrapCause(error).toString());
                    }
                    reportStalledShards();
                    scheduleRound();
                });
    }

    private void reportStalledShards() {
        long nowNanos = store.getEnvironment().nanoTime();
        List<StreamChannel> channels = writer.listReleasedChannels();
        releaseNanosByChannel.keySet().retainAll(Set.copyOf(channels));
        for (StreamChannel channel : channels) {
            long releaseNanos = releaseNanosByChannel.computeIfAbsent(channel, ignored -> nowNanos);
            if (nowNanos - releaseNanos >= SUCCESSOR_CHECKPOINT_TIMEOUT_NANOS) {
                stallListener.accept(channel.getShard());
            }
        }
    }

    /** Only a successor's root can cover the last sections of an ended epoch. */
    private CompletableFuture<?> readSuccessorCheckpoints() {
        return Futures.collectResults(writer.listReleasedChannels().stream()
                .map(channel -> roots.readCheckpoint(store, channel.getShard()).thenAccept(channel::recordCheckpoint))
                .toList());
    }

    /** An abandoned copy can arrive after its deletion (R1). So an empty stream is listed at doubling ages, and any other rarely. */
    private CompletableFuture<Void> deleteSlots(StreamRecord confirmed) {
        idleRoundCount = writer.getDurableSlot() == sweptSlot ? idleRoundCount + 1 : 0;
        sweptSlot = confirmed.trimSlot();
        CompletableFuture<Void> deletion = writer.deleteWrittenSlots(sweptSlot);
        roundsUntilListing -= idleRoundCount == 0 ? 1 : 0;
        if (sweptSlot > StreamLayout.FIRST_SLOT && (roundsUntilListing <= 0 || Long.bitCount(idleRoundCount) == 1)) {
            deletion = deletion.thenCompose(ignored ->
                            SlotListing.listStream(store, confirmed.streamId(), Slots.MAX_DELETED_SLOT_COUNT))
                    .thenCompose(listing -> listing.deleteGarbage(confirmed))
                    .thenRun(() -> roundsUntilListing = ROUNDS_PER_LISTING);
        }
        return deletion.whenComplete((ignored, error) -> roundsUntilListing = error == null ? roundsUntilListing : 0);
    }
}
