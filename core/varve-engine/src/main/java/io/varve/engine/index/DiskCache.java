package io.varve.engine.index;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the extents that an {@link IndexCache} evicts in a ring on local disk, so that filters which outgrow the heap cost a commit
 * no store request. Thread-safe. See journal/disk-cache.md.
 *
 * <p>The disk is not trusted. A read counts only if it matches the extent's checksum, which comes from the store, so a damaged,
 * overwritten or failed read is a miss and never an absent key (R8).
 */
public final class DiskCache implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskCache.class);
    private static final int THREAD_COUNT = 4;
    private static final int FREE_SPACE_DIVISOR = 4;

    /** The least part of the ring that an entry takes. It limits the entries' heap to under 1% of the ring's size. */
    private static final int MIN_SLOT_BYTES = 16 << 10;

    /** Beyond this size of queued reads and writes, the disk is too slow to be of use. */
    private static final long MAX_PENDING_BYTES = 16 << 20;

    private final ScratchFile file;
    private final long capacityBytes;
    private final Executor executor;
    private final AtomicBoolean hasLoggedFailure = new AtomicBoolean();

    @GuardedBy("this")
    private final Map<Extent, Entry> entries = new HashMap<>();

    /** In the order of their positions, removed ones included. */
    @GuardedBy("this")
    private final Queue<Entry> slots = new ArrayDeque<>();

    @GuardedBy("this")
    private long endPosition;

    @GuardedBy("this")
    private long pendingBytes;

    /** {@code executor} runs the blocking calls of {@code file}. */
    DiskCache(ScratchFile file, long capacityBytes, Executor executor) {
        this.file = file;
        this.capacityBytes = capacityBytes;
        this.executor = executor;
    }

    /** Returns a cache of at most {@code maxBytes} and a quarter of the free space in {@code directory}, unless that is no writable disk. */
    public static Optional<DiskCache> open(Path directory, long maxBytes) {
        if (maxBytes == 0) {
            return Optional.empty();
        }
        try {
            FileStore fileStore = Files.getFileStore(directory);
            if (fileStore.type().equals("tmpfs") || fileStore.type().equals("ramfs")) {
                LOGGER.info("The index has no disk cache, because '{}' is in memory", directory);
                return Optional.empty();
            }
            long capacityBytes = Math.min(maxBytes, fileStore.getUsableSpace() / FREE_SPACE_DIVISOR);
            return Optional.of(new DiskCache(ScratchFile.create(directory), capacityBytes, newExecutor()));
        } catch (IOException e) {
            LOGGER.warn(
                    "The index has no disk cache, because no file can be created in '{}': {}", directory, e.toString());
            return Optional.empty();
        }
    }

    private static Executor newExecutor() {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                THREAD_COUNT,
                THREAD_COUNT,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                new ThreadFactoryBuilder()
                        .setNameFormat("varve-disk-cache-%d")
                        .setDaemon(true)
                        .build());
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }

    long getCapacityBytes() {
        return capacityBytes;
    }

    /** Returns the part of the capacity that an extent of {@code byteCount} takes. */
    static long computeSlotBytes(int byteCount) {
        return Math.max(MIN_SLOT_BYTES, byteCount);
    }

    synchronized boolean containsExtent(Extent extent) {
        return entries.containsKey(extent);
    }

    /** Starts to write {@code bytes}, unless the cache has them or is busy. */
    synchronized void putExtent(Extent extent, byte[] bytes) {
        long slotBytes = computeSlotBytes(bytes.length);
        if (entries.containsKey(extent) || slotBytes > capacityBytes || pendingBytes + slotBytes > MAX_PENDING_BYTES) {
            return;
        }
        long lapRemainder = capacityBytes - endPosition % capacityBytes;
        Entry entry = new Entry(extent, endPosition + (slotBytes > lapRemainder ? lapRemainder : 0), bytes);
        endPosition = entry.position + slotBytes;
        while (!slots.isEmpty() && slots.element().position < endPosition - capacityBytes) {
            Entry overwritten = slots.remove();
            entries.remove(overwritten.extent, overwritten);
        }
        slots.add(entry);
        entries.put(extent, entry);
        pendingBytes += slotBytes;
        executor.execute(() -> writeEntry(entry, bytes));
    }

    /** Returns null if the cache lacks {@code extent} or is busy. The future is empty after a failure, and can complete on any thread. */
    synchronized @Nullable CompletableFuture<Optional<byte[]>> readExtent(Extent extent) {
        Entry entry = entries.get(extent);
        if (entry != null && entry.unwrittenBytes != null) {
            return CompletableFuture.completedFuture(Optional.of(entry.unwrittenBytes));
        }
        if (entry == null || pendingBytes + computeSlotBytes(extent.size()) > MAX_PENDING_BYTES) {
            return null;
        }
        pendingBytes += computeSlotBytes(extent.size());
        // The task must run even if the caller completes the result first.
        return CompletableFuture.supplyAsync(() -> readEntry(entry), executor).copy();
    }

    synchronized void removeExtent(Extent extent) {
        entries.remove(extent);
    }

    private void writeEntry(Entry entry, byte[] bytes) {
        boolean isWritten = false;
        try {
            file.writeBytes(entry.position % capacityBytes, entry.position, bytes);
            isWritten = true;
        } catch (IOException e) {
            logFailure(e);
        } finally {
            finishCall(entry, isWritten);
        }
    }

    private Optional<byte[]> readEntry(Entry entry) {
        Optional<byte[]> content = Optional.empty();
        try {
            content = Optional.of(file.readBytes(entry.position % capacityBytes, entry.position, entry.extent.size()))
                    .filter(bytes -> ByteArrays.computeChecksum(bytes) == entry.extent.checksum());
        } catch (IOException e) {
            logFailure(e);
        } finally {
            finishCall(entry, content.isPresent());
        }
        return content;
    }

    /** An entry that is read in the older half of the ring is dropped, so that its next eviction from the heap renews it. */
    private synchronized void finishCall(Entry entry, boolean isIntact) {
        pendingBytes -= computeSlotBytes(entry.extent.size());
        if (!isIntact || (entry.unwrittenBytes == null && entry.position < endPosition - capacityBytes / 2)) {
            entries.remove(entry.extent, entry);
        }
        entry.unwrittenBytes = null;
    }

    private void logFailure(IOException error) {
        if (!hasLoggedFailure.getAndSet(true)) {
            LOGGER.warn("The index reads from the store what its disk cache cannot hold: {}", error.toString());
        }
    }

    /** Frees the file. Later reads miss. */
    @Override
    public void close() {
        hasLoggedFailure.set(true);
        file.close();
    }

    private static final class Entry {
        private final Extent extent;

        /** Counts the bytes of all laps of the ring, so no two entries have the same. */
        private final long position;

        private byte @Nullable [] unwrittenBytes;

        Entry(Extent extent, long position, byte[] bytes) {
            this.extent = extent;
            this.position = position;
            this.unwrittenBytes = bytes;
        }
    }
}
