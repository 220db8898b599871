package io.varve.engine.shard;

import io.varve.protocol.Requests;
import io.varve.protocol.v1.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Bounds the memory of a shard's unanswered requests, and shares it between databases. */
final class Admission {
    /** The memory of one request. {@code database} is null if it counts only toward the totals. */
    record Reservation(@Nullable String database, long byteCount) {}

    /** A shard that holds less than this share of the free memory saves the lookups by database name. */
    private static final double MAX_UNATTRIBUTED_SHARE = 1.0 / 16;

    private static final long CAPACITY_BYTES = 128 << 20;
    private static final long RESERVED_BYTES = 8 << 20;
    private static final int REQUEST_OVERHEAD_BYTES = 1024;

    /** A request is on the heap as received, as parsed and in its segment. */
    private static final int HEAP_COPY_COUNT = 3;

    private final Map<String, Long> bytesByDatabase = new HashMap<>();
    private final AtomicLong freeNodeBytes;
    private long totalBytes;

    /** {@code freeNodeBytes} is the heap that all shards of the node may still use for requests. */
    Admission(AtomicLong freeNodeBytes) {
        this.freeNodeBytes = freeNodeBytes;
    }

    /**
     * Admits a request while its database holds less than is free, so that a flood leaves room for other databases.
     * Returns null otherwise.
     */
    @Nullable
    Reservation tryAcquire(Request request) {
        long freeBytes = Math.min(CAPACITY_BYTES - totalBytes, freeNodeBytes.get() / HEAP_COPY_COUNT);
        long byteCount = getCost(request);
        boolean isAttributed = totalBytes + byteCount > MAX_UNATTRIBUTED_SHARE * freeBytes;
        if (isAttributed && getThresholdBytes(request) >= freeBytes) {
            return null;
        }
        Reservation reservation = new Reservation(isAttributed ? request.getDatabase() : null, byteCount);
        addBytes(reservation.database(), byteCount);
        return reservation;
    }

    void release(Reservation reservation) {
        addBytes(reservation.database(), -reservation.byteCount());
    }

    private long getThresholdBytes(Request request) {
        return Requests.hasReservedCapacity(request)
                ? -RESERVED_BYTES
                : bytesByDatabase.getOrDefault(request.getDatabase(), 0L);
    }

    private void addBytes(@Nullable String database, long byteCount) {
        totalBytes += byteCount;
        freeNodeBytes.addAndGet(-HEAP_COPY_COUNT * byteCount);
        if (database != null) {
            bytesByDatabase.merge(database, byteCount, (held, added) -> held + added == 0 ? null : held + added);
        }
    }

    static long getCost(Request request) {
        return REQUEST_OVERHEAD_BYTES + (long) request.getSerializedSize();
    }
}
