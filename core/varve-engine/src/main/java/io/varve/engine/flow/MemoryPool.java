package io.varve.engine.flow;

import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.HeapLimits;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Bounds the memory that a node holds for its tenants. The first four stages have a guaranteed eighth each, and all share
 * the rest. The other stages can always use a sixteenth, and their work waits in a {@link MemoryQueue}.
 * An owner may hold no more than stays free, so any number of floods leave room for the others. Thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // One array keeps all counters in one cache line.
public final class MemoryPool {
    /** A use of memory that the other uses must not be able to stop. */
    public enum Stage {
        /** Requests from their arrival until their response exists, and the blocks that they read. */
        REQUESTS,
        /** Requests that delay never sheds; see {@link Requests#isSheddable}. */
        PRIORITY_REQUESTS,
        /** Responses that clients have not read. */
        RESPONSES,
        /** A leader's index entries and log sections that await a checkpoint, and the files that it encodes from them. */
        MEMORY_TABLES,
        /** The log after the checkpoint of shards that the node does not lead. */
        REPLICAS,
        /** The index pages that decisions and queries keep while they load further ones. */
        INDEX_READS,
        /** The running steps of merges, purges, repacking and the rebuilding of packs. */
        MAINTENANCE,
        /** Running plans, copies and compactions of tables, with their own requests. They wait in the {@link TaskQueue}. */
        TABLE_WORK
    }

    /** Sheds a request for which a reservation failed. */
    public static final Response EXHAUSTED_RESPONSE = Failures.newOverloadResponse(
            "The caller's requests in progress hold their whole share of the node's memory");

    private static final int STAGE_COUNT = Stage.values().length;
    private static final int GUARANTEED_STAGE_COUNT = Stage.REPLICAS.ordinal();

    /** An owner of at most this much may also use the last free bytes. */
    public static final long SMALL_OWNER_BYTES = 1 << 20;

    private static final long MAX_RECENT_BLOCK_BYTES = 1 << 30;

    private final ChunkPool chunkPool = new ChunkPool();
    private final RecentBlocks recentBlocks;
    private final long capacityBytes;
    private final long guaranteedBytes;

    /** What large owners leave free. Below this use of a stage, reservations also save the lookups by owner. */
    private final long headroomBytes;

    private final AtomicLongArray usedBytes = new AtomicLongArray(STAGE_COUNT);
    private final List<Map<String, Long>> bytesByOwner = Stream.<Map<String, Long>>generate(ConcurrentHashMap::new)
            .limit(STAGE_COUNT)
            .toList();

    private final LongAdder refusalCount = new LongAdder();

    private final List<MemoryQueue> queues =
            Stream.of(Stage.values()).map(stage -> new MemoryQueue(this, stage)).toList();

    public MemoryPool(long capacityBytes) {
        this.capacityBytes = capacityBytes;
        guaranteedBytes = capacityBytes / GUARANTEED_STAGE_COUNT / 2;
        headroomBytes = guaranteedBytes / 2;
        recentBlocks = new RecentBlocks(Math.min(MAX_RECENT_BLOCK_BYTES, capacityBytes / 4));
    }

    /** Returns whether {@code response} sheds a request like {@link #EXHAUSTED_RESPONSE}, on any node. */
    public static boolean isExhausted(Response response) {
        return response.getFailure()
                .getMessage()
                .equals(EXHAUSTED_RESPONSE.getFailure().getMessage());
    }

    public MemoryQueue getQueue(Stage stage) {
        return queues.get(stage.ordinal());
    }

    /** Returns an empty reservation. {@code owner} is usually a database name. */
    public Reservation newReservation(Stage stage, String owner) {
        return new Reservation(stage, owner, 0);
    }

    /**
     * Returns a further reservation of a request that holds {@code requestBytes} of {@link Stage#REQUESTS}. Those do not count
     * against its owner's share, so it fits wherever one reservation of their sum would.
     */
    public Reservation newFurtherReservation(String owner, long requestBytes) {
        return new Reservation(Stage.REQUESTS, owner, requestBytes);
    }

    /** Returns an empty reservation for a {@code request} that runs long. It has an owner of its own, and so leaves the database's share to its reads and commits. */
    public Reservation newPlanReservation(Request request) {
        return newReservation(Stage.REQUESTS, Requests.getOwner(request) + "\nplans");
    }

    /** Reserves for an owner that counts its own {@code heldBytes}. One reservation always fits in an empty stage. */
    public boolean tryAddBytes(Stage stage, long byteCount, long heldBytes) {
        long minFreeBytes = heldBytes + byteCount <= SMALL_OWNER_BYTES ? 0 : heldBytes + headroomBytes;
        // Testing first keeps a failing large reservation from failing concurrent small ones.
        if (getUsedBytes(stage) > 0 && getFreeBytes(stage) - byteCount < minFreeBytes) {
            refusalCount.increment();
            return false;
        }
        if (usedBytes.getAndAdd(stage.ordinal(), byteCount) > 0 && getFreeBytes(stage) < minFreeBytes) {
            addBytes(stage, -byteCount);
            refusalCount.increment();
            return false;
        }
        return true;
    }

    /** Reserves {@code byteCount} if it fits, or whatever its size if the stage is at most a quarter full. */
    public synchronized boolean tryAddOversizedBytes(Stage stage, long byteCount) {
        long freeBytes = getFreeBytes(stage);
        boolean isReserved = byteCount <= freeBytes || getUsedBytes(stage) <= freeBytes / 3;
        addBytes(stage, isReserved ? byteCount : 0);
        return isReserved;
    }

    /** Charges memory that is already in use, or releases memory if {@code byteCount} is negative. */
    public void addBytes(Stage stage, long byteCount) {
        if (byteCount != 0) {
            usedBytes.addAndGet(stage.ordinal(), byteCount);
        }
    }

    /** Returns the direct memory of packs, whose bytes their owners charge to {@link Stage#MEMORY_TABLES}. */
    public ChunkPool getChunkPool() {
        return chunkPool;
    }

    /** Returns a cache in direct memory, which is not charged to any stage. */
    public RecentBlocks getRecentBlocks() {
        return recentBlocks;
    }

    public long getCapacityBytes() {
        return capacityBytes;
    }

    /** Returns the most that one request can rely on. It gets more only if its stage is empty, which that of a busy node never is. */
    public long getMaxRequestBytes() {
        // A pool can be configured to be smaller than any heap makes it. Its requests then take turns in an empty
        // stage.
        return Math.max(capacityBytes / 2, HeapLimits.MIN_HEAP_BYTES / 4);
    }

    /** Returns the response to a request that needs {@code byteCount} in all, and did not get them. */
    public Response describeRefusal(long byteCount) {
        return byteCount <= getMaxRequestBytes()
                ? EXHAUSTED_RESPONSE
                : describeOversize(byteCount, "Stage the blocks in a transaction");
    }

    /** Returns the response to a blocking task that needs {@code byteCount}, more than {@link #getMaxRequestBytes}. */
    Response describeOversizedTask(long byteCount) {
        return describeOversize(byteCount, "Change fewer rows in one call");
    }

    private Response describeOversize(long byteCount, String remedy) {
        return Failures.newResponse(
                FailureCode.TOO_LARGE,
                "The request needs at least %d MiB of the node's memory; the limit is %d MiB, a quarter of its heap. %s, or give the node a larger heap"
                        .formatted((byteCount >> 20) + 1, getMaxRequestBytes() >> 20, remedy));
    }

    /** Returns the number of failed reservations so far. */
    public long getRefusalCount() {
        return refusalCount.sum();
    }

    public long getUsedBytes(Stage stage) {
        return usedBytes.get(stage.ordinal());
    }

    /** Returns what {@code stage} may still reserve. It is negative if {@link #addBytes} has exceeded the capacity. */
    public long getFreeBytes(Stage stage) {
        long limitBytes = capacityBytes;
        for (int index = 0; index < STAGE_COUNT; index++) {
            limitBytes -= index == stage.ordinal() ? 0 : Math.max(getGuaranteedBytes(index), usedBytes.get(index));
        }
        return Math.max(Math.max(headroomBytes, getGuaranteedBytes(stage.ordinal())), limitBytes) - getUsedBytes(stage);
    }

    private long getGuaranteedBytes(int stageIndex) {
        return stageIndex < GUARANTEED_STAGE_COUNT ? guaranteedBytes : 0;
    }

    /** The memory of one request in one stage. One thread at a time uses it. */
    public final class Reservation {
        private final Stage stage;
        private final String owner;
        private final long requestBytes;
        private long requestedBytes;
        private long reservedBytes;
        private long attributedBytes;

        private Reservation(Stage stage, String owner, long requestBytes) {
            this.stage = stage;
            this.requestBytes = requestBytes;
            this.owner = owner;
        }

        /** Replaces the reserved amount. After a failure, nothing is reserved. */
        public boolean tryResize(long byteCount) {
            release();
            requestedBytes = byteCount;
            if (byteCount == 0) {
                return true;
            }
            boolean isAttributed = getUsedBytes(stage) + byteCount > headroomBytes;
            long heldBytes = isAttributed ? bytesByOwner.get(stage.ordinal()).getOrDefault(owner, 0L) : 0;
            if (!tryAddBytes(stage, byteCount, Math.max(0, heldBytes - requestBytes))) {
                return false;
            }
            reservedBytes = byteCount;
            if (isAttributed) {
                attributeBytes(byteCount);
            }
            return true;
        }

        /** Returns the response to the request of this reservation, after {@link #tryResize} has failed. */
        public Response describeRefusal() {
            return MemoryPool.this.describeRefusal(requestBytes + requestedBytes);
        }

        public void release() {
            addBytes(stage, -reservedBytes);
            reservedBytes = 0;
            if (attributedBytes > 0) {
                attributeBytes(-attributedBytes);
            }
        }

        private void attributeBytes(long byteCount) {
            attributedBytes += byteCount;
            bytesByOwner
                    .get(stage.ordinal())
                    .merge(owner, byteCount, (held, added) -> held + added == 0 ? null : held + added);
        }
    }
}
