package io.varve.engine.shard;

import io.varve.protocol.Requests;
import io.varve.protocol.v1.Request;
import java.util.HashMap;
import java.util.Map;

/** Bounds the memory of a shard's unanswered requests, and shares it between databases. */
final class Admission {
    private static final long CAPACITY_BYTES = 128 << 20;
    private static final long RESERVED_BYTES = 8 << 20;
    private static final int REQUEST_OVERHEAD_BYTES = 1024;

    private final Map<String, Long> bytesByDatabase = new HashMap<>();
    private long totalBytes;

    /** Admits a request while its database holds less than is free, so that a flood leaves room for other databases. */
    boolean tryAcquire(Request request) {
        long freeBytes = CAPACITY_BYTES - totalBytes;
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
        bytesByDatabase.merge(database, byteCount, (held, added) -> held + added == 0 ? null : held + added);
    }

    static long getCost(Request request) {
        return REQUEST_OVERHEAD_BYTES + (long) request.getSerializedSize();
    }
}
