package io.varve.engine.index;

import static java.util.Objects.requireNonNull;

import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryQueue;
import io.varve.engine.flow.RequestMemory;
import io.varve.engine.store.Priority;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The extents that one {@link Index#read} call has used since its first miss, which stay available to it even if the
 * cache evicts them. They are reserved before they load. A read that gets no memory drops them all, and waits for more.
 */
final class PinnedExtents {
    private static final int MAX_INHERITED_EXTENTS = 2048;

    /** Above this size, the extents are not passed to a later read, and none is loaded on speculation. */
    private static final long MAX_OPTIONAL_BYTES = 64 << 20;

    private static final long IDLE_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Index index;
    private final Map<Extent, byte[]> contents = new HashMap<>();
    private final List<CompletableFuture<?>> loads = new ArrayList<>();

    /** What each extent counts in {@link #pinnedBytes} or {@link #deniedBytes}. */
    private final Map<Extent, Long> countedBytes = new HashMap<>();

    private MemoryQueue.@Nullable Account account;

    /** The size of the contents and of the running loads. */
    private long pinnedBytes;

    private long reservedBytes;

    /** The size of the loads that did not start for lack of memory. */
    private long deniedBytes;

    private long accessedBytes;
    private int attemptCount;
    private boolean isClosed;
    private @Nullable CompletableFuture<Void> runningLoads;

    PinnedExtents(Index index) {
        this.index = index;
    }

    /** Returns the footer of {@code section}, or starts loading it and returns null. */
    byte @Nullable [] getOrLoadFooter(Section section) {
        byte[] footer = section.getCachedFooter(index.cache);
        if (footer == null) {
            footer = contents.get(section.footerExtent);
        } else if (!contents.isEmpty()) {
            pinCachedExtent(section.footerExtent, footer);
        }
        if (footer == null) {
            startLoad(section, List.of(section.footerExtent), CachePartition.forFooter(section.family));
        }
        return footer;
    }

    /** Returns the part {@code extent} of the filter of {@code section}, or starts loading it and returns null. */
    byte @Nullable [] getOrLoadFilter(Section section, Extent extent) {
        byte[] filter = findContent(extent);
        if (filter == null) {
            startLoad(section, List.of(extent), CachePartition.forFooter(section.family));
            // The key probably exists, so this saves a round trip to the store.
            if (section.family.access != Family.Access.POINT && !index.cache.containsExtent(extent)) {
                getOrLoadFooter(section);
            }
        }
        return filter;
    }

    byte @Nullable [] getPage(Extent extent) {
        accessedBytes += extent.size();
        return findContent(extent);
    }

    private byte @Nullable [] findContent(Extent extent) {
        byte[] page = contents.isEmpty() ? null : contents.get(extent);
        if (page == null) {
            page = index.cache.get(extent);
            if (page != null && !contents.isEmpty()) {
                pinCachedExtent(extent, page);
            }
        }
        return page;
    }

    /** Without memory the extent stays unpinned. If the cache evicts it, a later attempt loads it. */
    private void pinCachedExtent(Extent extent, byte[] content) {
        if (!countedBytes.containsKey(extent) && tryPinBytes(extent.size())) {
            countedBytes.put(extent, (long) extent.size());
            contents.put(extent, content);
        }
    }

    /** Drops an extent that no later attempt needs. Further loads reuse its reservation. */
    void unpinExtent(Extent extent) {
        if (!contents.isEmpty() && contents.remove(extent) != null) {
            pinnedBytes -= requireNonNull(countedBytes.remove(extent));
        }
    }

    private boolean tryPinBytes(long byteCount) {
        long missingBytes = pinnedBytes + byteCount - reservedBytes;
        if (missingBytes > 0) {
            if (isClosed || !getAccount().tryAddBytes(missingBytes)) {
                return false;
            }
            reservedBytes += missingBytes;
        }
        pinnedBytes += byteCount;
        return true;
    }

    private MemoryQueue.Account getAccount() {
        if (account == null) {
            account = index.memoryPool.getQueue(MemoryPool.Stage.INDEX_READS).newAccount();
        }
        return account;
    }

    void startLoad(Section section, List<Extent> extents, CachePartition partition) {
        long byteCount = 0;
        for (Extent extent : extents) {
            long loadBytes = estimateLoadBytes(extent);
            byteCount += countedBytes.putIfAbsent(extent, loadBytes) == null ? loadBytes : 0;
        }
        accessedBytes += byteCount;
        if (deniedBytes > 0 || !tryPinBytes(byteCount)) {
            deniedBytes += byteCount;
            return;
        }
        loads.add(index.loader
                .loadExtents(extents, partition, Priority.FOREGROUND)
                .handle((loaded, error) -> {
                    if (error == null) {
                        for (int position = 0; position < extents.size(); position++) {
                            contents.put(extents.get(position), loaded.get(position));
                        }
                    } else if (index.runs.containsSection(section)) {
                        throw new CompletionException(error);
                    }
                    // A section that a merge has replaced may have been deleted, and the next attempt does not read it.
                    return null;
                }));
    }

    /** An extent is in memory twice: first beside the store's reply, and then beside the values that are parsed from it. */
    private static long estimateLoadBytes(Extent extent) {
        return 2 * RequestMemory.estimateArrayBytes(extent.size());
    }

    /** Returns whether these are too many extents to pass to a later read. */
    boolean isFull() {
        return contents.size() > MAX_INHERITED_EXTENTS || isLarge();
    }

    boolean isLarge() {
        return pinnedBytes + deniedBytes > MAX_OPTIONAL_BYTES;
    }

    long getAccessedBytes() {
        return accessedBytes;
    }

    void startAttempt() {
        accessedBytes = 0;
        attemptCount++;
    }

    /** Releases what the next step of a commit would not use. A large extent is a batch that a step has finished. */
    void releaseUnneededExtents() {
        List.copyOf(contents.keySet()).stream()
                .filter(extent -> extent.size() > MemoryPool.SMALL_OWNER_BYTES)
                .forEach(this::unpinExtent);
        if (isFull()) {
            releaseExtents();
        } else if (account != null) {
            account.addBytes(pinnedBytes - reservedBytes);
            reservedBytes = pinnedBytes;
        }
    }

    /**
     * Until the next attempt, gives the memory up for reads that wait for it. That attempt can be blocked by the commit of
     * such a read. No load may be running.
     */
    void scheduleIdleRelease() {
        if (reservedBytes <= MemoryPool.SMALL_OWNER_BYTES) {
            return;
        }
        int idleAttemptCount = attemptCount;
        index.store.getEventLoop().schedule(IDLE_CHECK_INTERVAL_NANOS, () -> {
            if (attemptCount != idleAttemptCount) {
                return;
            }
            if (index.memoryPool.getQueue(MemoryPool.Stage.INDEX_READS).hasWaiters()) {
                releaseExtents();
            } else {
                scheduleIdleRelease();
            }
        });
    }

    boolean hasStartedLoads() {
        return !loads.isEmpty() || deniedBytes > 0;
    }

    /** Returns a future for the loads started since the previous call, and for the memory of those that were denied. */
    CompletableFuture<Void> awaitLoads() {
        CompletableFuture<Void> result = CompletableFuture.allOf(loads.toArray(CompletableFuture<?>[]::new));
        loads.clear();
        runningLoads = result;
        return deniedBytes == 0 ? result : result.thenCompose(ignored -> awaitMemory());
    }

    /** Reads that kept their pages while they wait could block each other. Doubling bounds the number of restarts. */
    private CompletableFuture<Void> awaitMemory() {
        long byteCount = 2 * pinnedBytes + deniedBytes;
        releaseExtents();
        return getAccount().awaitBytes(byteCount, index.store.getEventLoop()).thenRun(() -> {
            reservedBytes += byteCount;
            if (isClosed) {
                releaseExtents();
            }
        });
    }

    /** Releases the memory, once the running loads have ended. */
    void close() {
        isClosed = true;
        if (runningLoads == null) {
            releaseExtents();
        } else {
            runningLoads.whenComplete((ignored, error) -> releaseExtents());
        }
    }

    boolean isClosed() {
        return isClosed;
    }

    private void releaseExtents() {
        contents.clear();
        countedBytes.clear();
        if (account != null) {
            account.addBytes(-reservedBytes);
        }
        reservedBytes = 0;
        pinnedBytes = 0;
        deniedBytes = 0;
    }
}
