package io.varve.engine.shard;

import io.varve.engine.block.Packer;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.engine.index.Index;
import io.varve.engine.index.IndexOptions;
import io.varve.engine.index.IndexWriter;
import io.varve.engine.log.ReplicaMemory;
import java.util.function.LongSupplier;

/** Measures how far a leader's checkpoints and merges are behind its commits. Confined to the event loop. */
final class IndexPressure {
    /** Also bounds the log that a standby holds and that a takeover replays. */
    private static final long MAX_MEMORY_TABLE_BYTES = 128 << 20;

    /** Every lookup tests each run of its family. A family of 100 million entries has about 11 once merges end. */
    private static final int MAX_RUN_COUNT = 48;

    /** All shards share the node's counter, so a shard reserves ahead and most commits do not write it. */
    private static final double RESERVATION_FACTOR = 1.01;

    private final Index index;
    private final Packer packer;
    private final LongSupplier tailBytes;
    private final IndexOptions options;
    private final IndexWriter indexWriter;
    private final MemoryPool memoryPool;
    private long chargedBytes;
    private boolean isClosed;

    IndexPressure(Epoch epoch, IndexWriter indexWriter, IndexOptions options, MemoryPool memoryPool) {
        this.index = epoch.getIndex();
        this.packer = epoch.getPacker();
        this.tailBytes = epoch.getListener()::getTailBytes;
        this.options = options;
        this.indexWriter = indexWriter;
        this.memoryPool = memoryPool;
    }

    /** Returns the larger backlog as a fraction of its limit. From 1 on, the shard must add no more to it. */
    double measureBacklog() {
        return isClosed
                ? 0
                : Math.max(measureMemoryBacklog(), (double) indexWriter.getMergingRunCount() / MAX_RUN_COUNT);
    }

    /** A shard may hold as much as the node has free, so one whose checkpoints hang leaves room for the others. */
    double measureMemoryBacklog() {
        if (isClosed) {
            return 0;
        }
        long tableBytes = index.getMemoryTableBytes();
        long byteCount = ReplicaMemory.estimateLeaderBytes(tableBytes, tailBytes.getAsLong(), options)
                + packer.getBufferedBytes();
        long reservationBytes = (long) (byteCount * RESERVATION_FACTOR);
        if (chargedBytes < byteCount || chargedBytes > reservationBytes) {
            chargeBytes(reservationBytes);
        }
        return Math.max(
                (double) (tableBytes + packer.getBufferedBytes()) / MAX_MEMORY_TABLE_BYTES,
                (double) byteCount / Math.max(1, memoryPool.getFreeBytes(Stage.MEMORY_TABLES)));
    }

    /** Reserves for a decision with {@code recordBytes}, until the next measurement. */
    boolean tryReserveDecision(long recordBytes) {
        if (recordBytes <= MemoryPool.SMALL_OWNER_BYTES) {
            return true;
        }
        long byteCount = ReplicaMemory.estimateLeaderBytes(recordBytes, recordBytes, options);
        boolean isReserved = memoryPool.tryAddOversizedBytes(Stage.MEMORY_TABLES, byteCount);
        chargedBytes += isReserved ? byteCount : 0;
        return isReserved;
    }

    /** Returns whether the memory tables of all shards together use more than half of their limit. */
    boolean isNodeAboveWatermark() {
        return memoryPool.getUsedBytes(Stage.MEMORY_TABLES) > memoryPool.getFreeBytes(Stage.MEMORY_TABLES);
    }

    void close() {
        isClosed = true;
        chargeBytes(0);
    }

    private void chargeBytes(long byteCount) {
        memoryPool.addBytes(Stage.MEMORY_TABLES, byteCount - chargedBytes);
        chargedBytes = byteCount;
    }
}
