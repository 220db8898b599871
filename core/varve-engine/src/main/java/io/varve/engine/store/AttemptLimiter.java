package io.varve.engine.store;

import io.varve.engine.store.HedgePolicy.RequestClass;
import io.varve.protocol.runtime.HeapLimits;
import io.varve.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the connections and the memory of a process's attempts on one store (journal/store-attempts.md). Thread-safe.
 *
 * <p>A caller reserves memory for one attempt of its operation, until the operation ends. The <em>surplus</em> is what no caller has
 * reserved: the buffers of the hedges of reads, and what the <em>abandoned</em> attempts of ended operations still hold.
 */
final class AttemptLimiter {
    static final int MAX_BACKGROUND_ATTEMPT_COUNT = 128;

    private static final int MAX_SURPLUS_BYTES = HeapLimits.scaleToHeap(64 << 20);

    /** The permits of each kind are divided among the servers. They are fewer than the connections of an adapter. */
    private enum Kind {
        BACKGROUND_WRITE(MAX_BACKGROUND_ATTEMPT_COUNT, 2),
        OTHER_BACKGROUND(MAX_BACKGROUND_ATTEMPT_COUNT, 2),
        LARGE_WRITE(512, 4),
        LARGE_READ(512, 12);

        final int permitCount;
        final int minServerPermitCount;

        Kind(int permitCount, int minServerPermitCount) {
            this.permitCount = permitCount;
            this.minServerPermitCount = minServerPermitCount;
        }
    }

    /** The index -1 stands for all servers, which a listing or a deletion asks. */
    private record QueueKey(Kind kind, int serverIndex) {}

    private final ObjectStore store;
    private final Map<QueueKey, AttemptQueue> queues = new ConcurrentHashMap<>();

    // Guarded by this. The abandoned groups that are not yet cancelled, oldest first, and the sum of their sizes.
    private final Map<AttemptGroup, Long> uncancelledBytesByGroup = new LinkedHashMap<>();
    private long uncancelledBytes;

    /** Written while holding this. */
    private volatile long surplusBytes;

    AttemptLimiter(ObjectStore store) {
        this.store = store;
    }

    /** Returns null for a small request that someone waits for. */
    @Nullable
    AttemptQueue findQueue(RequestClass request, @Nullable String key) {
        Kind kind;
        if (request.priority() == Priority.BACKGROUND) {
            kind = request.isWrite() && request.isLarge() ? Kind.BACKGROUND_WRITE : Kind.OTHER_BACKGROUND;
        } else if (request.isLarge()) {
            kind = request.isWrite() ? Kind.LARGE_WRITE : Kind.LARGE_READ;
        } else {
            return null;
        }
        int serverIndex = key == null || store.getServerCount() == 1 ? -1 : store.getServerIndex(key);
        return queues.computeIfAbsent(new QueueKey(kind, serverIndex), this::newQueue);
    }

    private AttemptQueue newQueue(QueueKey key) {
        int serverCount = key.serverIndex() < 0 ? 1 : store.getServerCount();
        return new AttemptQueue(
                Math.max(key.kind().minServerPermitCount, key.kind().permitCount / serverCount), this::isOverdrawn);
    }

    /** This lasts only if the adapter cannot cancel its requests. */
    private boolean isOverdrawn() {
        return surplusBytes > 2L * MAX_SURPLUS_BYTES;
    }

    /** Returns whether a read of {@code byteCount} may get a hedge. */
    boolean hasSurplusCapacity(long byteCount) {
        return surplusBytes == 0 || surplusBytes + byteCount <= MAX_SURPLUS_BYTES;
    }

    void changeSurplus(long byteCount) {
        boolean hasRecovered;
        synchronized (this) {
            boolean wasOverdrawn = isOverdrawn();
            surplusBytes += byteCount;
            hasRecovered = wasOverdrawn && !isOverdrawn();
        }
        if (hasRecovered) {
            // The order must not depend on hash codes, or a simulation would not repeat.
            queues.entrySet().stream()
                    .sorted(Map.Entry.comparingByKey(
                            Comparator.comparing(QueueKey::kind).thenComparingInt(QueueKey::serverIndex)))
                    .forEach(entry -> entry.getValue().startAttempts());
        }
    }

    /** Records that {@code group} holds {@code byteCount}, and returns the oldest groups, which the caller must cancel to make room. */
    synchronized List<AttemptGroup> addAbandonedGroup(AttemptGroup group, long byteCount) {
        uncancelledBytesByGroup.put(group, byteCount);
        uncancelledBytes += byteCount;
        List<AttemptGroup> excess = new ArrayList<>();
        for (Iterator<Map.Entry<AttemptGroup, Long>> oldest =
                        uncancelledBytesByGroup.entrySet().iterator();
                uncancelledBytes > MAX_SURPLUS_BYTES / 2; ) {
            Map.Entry<AttemptGroup, Long> entry = oldest.next();
            excess.add(entry.getKey());
            uncancelledBytes -= entry.getValue();
            oldest.remove();
        }
        return excess;
    }

    synchronized void removeAbandonedGroup(AttemptGroup group) {
        Long byteCount = uncancelledBytesByGroup.remove(group);
        uncancelledBytes -= byteCount == null ? 0 : byteCount;
    }
}
