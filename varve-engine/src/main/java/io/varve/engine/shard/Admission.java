package io.varve.engine.shard;

import io.varve.protocol.Requests;
import io.varve.protocol.v1.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory of a shard's unanswered requests, and shares it between databases. */
final class Admission {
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

    /** Admits a request while its database holds less than is free, so that a flood leaves room for other databases. */
    boolean tryAcquire(Request request) {
        long freeBytes = Math.min(CAPACITY_BYTES - totalBytes, freeNodeBytes.get() / HEAP_COPY_COUNT);
        long thresholdBytes = Requests.hasReservedCapacity(request)
                ? -RESERVED_BYTES
                : bytesByDatabase.getOrDefault(request.getDatabase(), 0L);
        if (thresholdBytes >= freeBytes) {
            return false;
        }
        addBytes(request.getDatabase(), getCost(request));
        return true;
    }

    void release(Request request) {
        addBytes(request.getDatabase(), -getCost(request));
    }

    private void addBytes(String database, long byteCount) {
        totalBytes += byteCount;
        freeNodeBytes.addAndGet(-HEAP_COPY_COUNT * byteCount);
        bytesByDatabase.merge(database, byteCount, (held, added) -> held + added == 0 ? null : held + added);
    }

    static long getCost(Request request) {
        return REQUEST_OVERHEAD_BYTES + (long) request.getSerializedSize();
    }
}
