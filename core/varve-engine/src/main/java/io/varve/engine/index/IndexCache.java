package io.varve.engine.index;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.varve.engine.flow.RequestMemory;
import io.varve.protocol.runtime.Environment;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The verified index pages and footers of all shards of a node. Thread-safe; a hit takes no lock. Eviction is
 * deterministic: it applies the CLOCK algorithm to the partition that most exceeds its share. Evicted extents move to the
 * {@link DiskCache}, if there is one.
 */
public final class IndexCache {
    private static final int ENTRY_OVERHEAD_BYTES = 160;
    private static final int HEAP_BYTES_PER_MERGED_BYTE = 64;

    /** With the default sizes, the disk admits the same merges as the heap. */
    private static final int DISK_BYTES_PER_MERGED_BYTE = 2048;

    private final long maxBytes;
    private final Map<Extent, Entry> entries = new ConcurrentHashMap<>();
    private final Map<CachePartition, EvictionQueue> queues = new EnumMap<>(CachePartition.class);
    final @Nullable DiskCache disk;
    final WarmBudget heapBudget;
    final WarmBudget diskBudget;
    private long sizeBytes;

    public IndexCache(long maxBytes, Environment environment) {
        this(maxBytes, null, environment);
    }

    public IndexCache(long maxBytes, @Nullable DiskCache disk, Environment environment) {
        checkArgument(maxBytes >= 0, "maxBytes is %s; the minimum is 0", maxBytes);
        this.maxBytes = maxBytes;
        this.disk = disk;
        this.heapBudget = new WarmBudget((long) (maxBytes * CachePartition.COMMIT.share), environment);
        // The ring renews an entry only in its older half.
        this.diskBudget = new WarmBudget(disk == null ? 0 : disk.getCapacityBytes() / 2, environment);
    }

    /** Returns the heap size of the cached data, which is at most {@code maxBytes}. */
    public synchronized long getSizeBytes() {
        return sizeBytes;
    }

    long getMaxBytes() {
        return maxBytes;
    }

    /** Returns the size of the largest merge whose pages are cached. */
    long getMaxCachedMergeBytes() {
        return Math.max(
                maxBytes / HEAP_BYTES_PER_MERGED_BYTE,
                disk == null ? 0 : disk.getCapacityBytes() / DISK_BYTES_PER_MERGED_BYTE);
    }

    /** Returns whether {@code extent} is in the heap or on disk. */
    boolean containsExtent(Extent extent) {
        return entries.containsKey(extent) || (disk != null && disk.containsExtent(extent));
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
            Entry victim = Collections.max(queues.values(), Comparator.comparingDouble(EvictionQueue::getLoad))
                    .selectVictim();
            if (disk != null) {
                disk.putExtent(victim.extent, requireNonNull(victim.bytes));
            }
            removeFromHeap(victim.extent);
        }
    }

    synchronized void remove(Extent extent) {
        removeFromHeap(extent);
        if (disk != null) {
            disk.removeExtent(extent);
        }
    }

    private void removeFromHeap(Extent extent) {
        Entry entry = entries.remove(extent);
        if (entry != null) {
            entry.bytes = null;
            entry.queue.entries.remove(entry);
            addSize(entry.queue, -estimateEntryBytes(extent));
        }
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

        Entry selectVictim() {
            Entry oldest = entries.iterator().next();
            for (int remaining = entries.size(); remaining > 0 && oldest.isReferenced; remaining--) {
                oldest.isReferenced = false;
                entries.remove(oldest);
                entries.add(oldest);
                oldest = entries.iterator().next();
            }
            return oldest;
        }
    }
}
