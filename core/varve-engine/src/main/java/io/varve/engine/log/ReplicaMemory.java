package io.varve.engine.log;

import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.engine.flow.MemoryQueue;
import io.varve.engine.flow.RequestMemory;
import io.varve.engine.format.LogSection;
import io.varve.engine.index.IndexOptions;
import io.varve.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;

/**
 * Charges a replica's log tail and memory table to its node (journal/bugs/bug-unbounded-log-tails.md). Confined to the
 * shard's event loop, except where noted.
 */
public final class ReplicaMemory {
    private static final int SECTION_OVERHEAD_BYTES = 200;

    /** A record is in the tail, and any read or takeover copies it to a memory table. */
    private static final int COPY_COUNT = 2;

    private final MemoryPool pool;
    private final MemoryQueue.Account account;
    private long tailBytes;
    private long tableBytes;
    private long chargedBytes;

    /** What a takeover has reserved for the leader that it is about to start. */
    private long takeoverBytes;

    /** Whether a leader or a takeover charges the tail to the stage of the memory tables. */
    private boolean isLeading;

    ReplicaMemory(MemoryPool pool) {
        this.pool = pool;
        this.account = pool.getQueue(Stage.REPLICAS).newAccount();
    }

    static long estimateSectionBytes(LogSection section) {
        return SECTION_OVERHEAD_BYTES
                + RequestMemory.estimateArrayBytes(section.getRecords().size())
                + (long) Integer.BYTES * section.getBlockSizesCount();
    }

    /** Returns what a leader needs for its memory tables, the same records in its log tail, and their flush. */
    public static long estimateLeaderBytes(long tableBytes, long tailBytes, IndexOptions options) {
        // A record joins the tail only when it is durable.
        return tableBytes + Math.max(tableBytes, tailBytes) + options.estimateFlushBytes(tableBytes);
    }

    public long getTailBytes() {
        return tailBytes;
    }

    /** Returns whether the replays of other shards wait until this replica is discarded. Thread-safe. */
    public boolean isBlockingReplays() {
        return account.isBlockingWaiters();
    }

    /** Records whether a leader accounts for the tail, and ends the reservation of a takeover. */
    public void setLeading(boolean value) {
        isLeading = value;
        updateCharge();
        pool.addBytes(Stage.MEMORY_TABLES, -takeoverBytes);
        takeoverBytes = 0;
    }

    /** Reserves what a leader needs for the tail, until {@link #setLeading}. */
    boolean tryReserveLeader() {
        if (isLeading) {
            return true;
        }
        long byteCount = estimateLeaderBytes(Math.max(tableBytes, tailBytes), tailBytes, IndexOptions.DEFAULT);
        if (byteCount <= MemoryPool.SMALL_OWNER_BYTES) {
            return true;
        }
        if (pool.tryAddOversizedBytes(Stage.MEMORY_TABLES, byteCount)) {
            setLeading(true);
            takeoverBytes = byteCount;
        }
        return isLeading;
    }

    void setTailBytes(long byteCount) {
        tailBytes = byteCount;
        updateCharge();
    }

    void setTableBytes(long byteCount) {
        tableBytes = byteCount;
        updateCharge();
    }

    /** Standbys leave half of the stage to replays.  */
    boolean hasRoomForUpdate(LogSection section) {
        return pool.getUsedBytes(Stage.REPLICAS) + COPY_COUNT * estimateSectionBytes(section)
                <= pool.getFreeBytes(Stage.REPLICAS);
    }

    Replay newReplay() {
        return new Replay(0);
    }

    private void updateCharge() {
        long byteCount = isLeading ? tableBytes : tailBytes + Math.max(tailBytes, tableBytes);
        long deltaBytes = byteCount - chargedBytes;
        chargedBytes = byteCount;
        account.addBytes(deltaBytes);
    }

    /** The memory of the sections that one read of a stream collects. Thread-safe. */
    final class Replay {
        private long reservedBytes;
        private long requiredBytes;
        private boolean isReleased;

        private Replay(long reservedBytes) {
            this.reservedBytes = reservedBytes;
        }

        /** Returns whether the read may keep {@code section}. After one refusal, it only measures the remaining ones. */
        synchronized boolean tryAddSection(LogSection section) {
            boolean wasComplete = isComplete();
            requiredBytes += COPY_COUNT * estimateSectionBytes(section);
            if (wasComplete && !isComplete() && account.tryAddBytes(requiredBytes - reservedBytes)) {
                reservedBytes = requiredBytes;
            }
            return isComplete();
        }

        synchronized boolean isComplete() {
            return requiredBytes <= reservedBytes;
        }

        /** Waits for the memory of a replay that can keep all sections that this one measured. */
        synchronized CompletableFuture<Replay> awaitRetry(EventLoop eventLoop) {
            long byteCount = requiredBytes;
            return account.awaitBytes(byteCount, eventLoop).thenApply(ignored -> new Replay(byteCount));
        }

        synchronized void release() {
            account.addBytes(isReleased ? 0 : -reservedBytes);
            isReleased = true;
        }
    }
}
