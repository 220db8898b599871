package io.varve.engine.reclaim;

import io.varve.engine.flow.MemoryPool;
import io.varve.engine.index.IndexOptions;
import io.varve.engine.index.IndexWriter;
import io.varve.engine.log.ShardLog;
import io.varve.engine.state.StateMachine;
import io.varve.engine.stream.Streams;
import io.varve.protocol.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The parts of a leader that release, repacking and erasure share. Confined to the shard's event loop. */
public record ReclaimContext(
        ShardLog log,
        Streams streams,
        StateMachine stateMachine,
        UploadGenerations uploadGenerations,
        IndexWriter indexWriter,
        IndexOptions options,
        MemoryPool memoryPool,
        BooleanSupplier isIndexBacklogged) {
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    /** Gives 1,024 entries a step with default pages, and many steps in simulations with tiny ones. */
    private static final int PAGE_BYTES_PER_STEP_ENTRY = 16;

    int getStepEntryCount() {
        return Math.max(1, options.pageBytes() / PAGE_BYTES_PER_STEP_ENTRY);
    }

    /** Runs {@code step} until it returns false. Pauses leave most of the event loop and the log to commits. */
    CompletableFuture<Void> repeatSteps(Supplier<CompletableFuture<Boolean>> step) {
        return Futures.repeatWhile(step, this::scheduleStep);
    }

    /** A step adds to the memory table, so it waits for checkpoints as a commit does. */
    private void scheduleStep(Runnable step) {
        log.store().getEventLoop().schedule(PAUSE_NANOS, () -> {
            if (isIndexBacklogged.getAsBoolean()) {
                scheduleStep(step);
            } else {
                step.run();
            }
        });
    }
}
