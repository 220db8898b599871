package io.varve.engine.stream;

import io.varve.engine.store.StoreClient;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the durable slot (S14) and the trim position in the record of a process's own stream current, with one swap at a
 * time. Confined to the writer's event loop.
 */
final class RecordPublisher {
    /** Bounds the swaps of a busy stream, whose segments declare their predecessors durable meanwhile. */
    private static final long MIN_SWAP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final StoreClient store;
    private final StreamWriter writer;

    private StreamRecord record;
    private long trimSlot;
    private boolean isPublishing;

    RecordPublisher(StoreClient store, StreamWriter writer, StreamRecord record) {
        this.store = store;
        this.writer = writer;
        this.record = record;
    }

    /** Returns the last record that the store has confirmed. */
    StreamRecord getRecord() {
        return record;
    }

    void raiseTrimSlot(long slot) {
        trimSlot = Math.max(trimSlot, slot);
        publishProgress();
    }

    void publishProgress() {
        long durableSlot = writer.getDurableSlot();
        if (isPublishing || (trimSlot == record.trimSlot() && durableSlot == record.durableSlot())) {
            return;
        }
        isPublishing = true;
        long nextSwapNanos = store.getEnvironment().nanoTime() + MIN_SWAP_INTERVAL_NANOS;
        // The swap fails only once the writer has stopped.
        record.publishProgress(store, trimSlot, durableSlot).thenAccept(swapped -> {
            if (swapped.isEmpty()) {
                writer.stopWriting("another process ended it");
                return;
            }
            record = swapped.get();
            store.getEventLoop().schedule(nextSwapNanos - store.getEnvironment().nanoTime(), () -> {
                isPublishing = false;
                publishProgress();
            });
        });
    }
}
