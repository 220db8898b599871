package io.varve.engine.index;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.engine.flow.RequestMemory;
import io.varve.protocol.runtime.Environment;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The verified index pages and footers of all shards of a node. Thread-safe; a hit takes no lock. Eviction is
 * deterministic: it applies the CLOCK algorithm to the partition that most exceeds its share.
 */
public final class IndexCache {
    private static final int ENTRY_OVERHEAD_BYTES = 160;
    private static final long RESERVATION_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final long maxBytes;
    private final Environment environment;
    private final Map<Extent, Entry> entries = new ConcurrentHashMap<>();
    private final Map<CachePartition, EvictionQueue> queues = new EnumMap<>(CachePartition.class);
    private final Map<String, Reservation> reservationsByShard = new HashMap<>();
    private long sizeBytes;

    public IndexCache(long maxBytes, Environment environment) {
        checkArgument(maxBytes >= 0, "maxBytes is %s; the minimum is 0", maxBytes);
        this.maxBytes = maxBytes;
        this.environment = environment;
    }

    /** Returns the heap size of the cached data, which is at most {@code maxBytes}. */
    public synchronized long getSizeBytes() {
        return sizeBytes;
    }

    long getMaxBytes() {
        return maxBytes;
    }

    @Nullable
    Entry getEntry(Extent extent) {
        return entries.get(extent);
    }

    byte @Nullable [] get(Extent extent) {
        Entry entry = entries.get(extent);
        return entry == null ? null : entry.accessBytes();
    }

    synchronized void put(Extent extent, byte[] bytes, CachePartition partition) {
        Entry entry = new Entry(extent, bytes, queues.computeIfAbsent(partition, EvictionQueue::new));
        if (entries.putIfAbsent(extent, entry) != null) {
            return;
        }
        entry.queue.entries.add(entry);
        addSize(entry.queue, estimateEntryBytes(extent));
        while (sizeBytes > maxBytes) {
            remove(Collections.max(queues.values(), Comparator.comparingDouble(EvictionQueue::getLoad))
                    .selectVictim());
        }
    }

    synchronized void remove(Extent extent) {
        Entry entry = entries.remove(extent);
        if (entry != null) {
            entry.bytes = null;
            entry.queue.entries.remove(entry);
            addSize(entry.queue, -estimateEntryBytes(extent));
        }
    }

    /**
     * Returns how many of {@code requestedBytes} a shard may load ahead of use. Without a node-wide limit, shards that do
     * not fit together would evict and reload each other's data at every checkpoint.
     */
    synchronized long reserveWarmBytes(String shardPrefix, long requestedBytes) {
        long nowNanos = environment.nanoTime();
        reservationsByShard.remove(shardPrefix);
        reservationsByShard
                .values()
                .removeIf(reservation -> nowNanos - reservation.timeNanos > RESERVATION_TIMEOUT_NANOS);
        long capacity = (long) (maxBytes * CachePartition.COMMIT.share);
        long freeBytes = capacity
                - reservationsByShard.values().stream()
                        .mapToLong(Reservation::bytes)
                        .sum();
        long grantedBytes = Math.min(requestedBytes, Math.max(freeBytes, capacity / (reservationsByShard.size() + 1)));
        reservationsByShard.put(shardPrefix, new Reservation(grantedBytes, nowNanos));
        return grantedBytes;
    }

    private static long estimateEntryBytes(Extent extent) {
        return RequestMemory.estimateArrayBytes(extent.size()) + ENTRY_OVERHEAD_BYTES;
    }

    private void addSize(EvictionQueue queue, long deltaBytes) {
        queue.sizeBytes += deltaBytes;
        sizeBytes += deltaBytes;
    }

    /** A cached extent. Holding it does not retain the bytes after their eviction. */
    static final class Entry {
        private final Extent extent;
        private final EvictionQueue queue;

        // Races on these fields are benign: the bytes are immutable, and the flag only affects the eviction order.
        private byte @Nullable [] bytes;
        private boolean isReferenced;

        private Entry(Extent extent, byte[] bytes, EvictionQueue queue) {
            this.extent = extent;
            this.bytes = bytes;
            this.queue = queue;
        }

        /** Records an access and returns the bytes, or null after their eviction. */
        byte @Nullable [] accessBytes() {
            isReferenced = true;
            return bytes;
        }
    }

    private static final class EvictionQueue {
        private final CachePartition partition;
        private final Set<Entry> entries = new LinkedHashSet<>();
        private long sizeBytes;

        EvictionQueue(CachePartition partition) {
            this.partition = partition;
        }

        double getLoad() {
            return sizeBytes / partition.share;
        }

        Extent selectVictim() {
            Entry oldest = entries.iterator().next();
            for (int remaining = entries.size(); remaining > 0 && oldest.isReferenced; remaining--) {
                oldest.isReferenced = false;
                entries.remove(oldest);
                entries.add(oldest);
                oldest = entries.iterator().next();
            }
            return oldest.extent;
        }
    }

    private record Reservation(long bytes, long timeNanos) {}
}
