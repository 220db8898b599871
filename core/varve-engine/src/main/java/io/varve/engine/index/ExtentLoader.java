package io.varve.engine.index;

import static java.util.Objects.requireNonNull;

import io.varve.engine.store.CorruptObjectException;
import io.varve.engine.store.MissingObjectException;
import io.varve.engine.store.Priority;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.ByteRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads and verifies extents. Adjacent extents share a store request, and so do concurrent loads of one extent. */
final class ExtentLoader {
    /** Larger ranges are split, because parallel requests transfer them sooner. */
    private static final int MAX_REQUEST_BYTES = 2 << 20;

    /** One store request returns more extents than this at a lower cost than the disk. */
    private static final int MAX_DISK_EXTENT_COUNT = 16;

    /** After this time, the store probably answers before the disk. */
    private static final long DISK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final StoreClient store;
    private final IndexCache cache;
    private final Map<Extent, CompletableFuture<byte[]>> pendingReads = new HashMap<>();

    ExtentLoader(StoreClient store, IndexCache cache) {
        this.store = store;
        this.cache = cache;
    }

    CompletableFuture<SectionFooter> loadFooter(Section section, Priority priority) {
        return loadExtents(List.of(section.footerExtent), CachePartition.forFooter(section.family), priority)
                .thenApply(contents -> new SectionFooter(contents.get(0)));
    }

    /** Like {@link #readExtents}, and adds the contents to the cache. */
    CompletableFuture<List<byte[]>> loadExtents(List<Extent> extents, CachePartition partition, Priority priority) {
        return readExtents(extents, priority).thenApply(contents -> {
            for (int index = 0; index < extents.size(); index++) {
                cache.put(extents.get(index), contents.get(index), partition);
            }
            return contents;
        });
    }

    /** Returns the contents of {@code extents}, which belong to one file, from the cache or else from the store. */
    CompletableFuture<List<byte[]>> readExtents(List<Extent> extents, Priority priority) {
        List<CompletableFuture<byte[]>> contents = new ArrayList<>();
        List<Extent> range = new ArrayList<>();
        for (Extent extent : extents) {
            byte[] cached = cache.get(extent);
            CompletableFuture<byte[]> content =
                    cached == null ? pendingReads.get(extent) : CompletableFuture.completedFuture(cached);
            if (content == null && extents.size() <= MAX_DISK_EXTENT_COUNT) {
                content = readFromDisk(extent, priority);
            }
            if (content == null) {
                if (!range.isEmpty() && !canExtendRange(range, extent)) {
                    readRange(range, priority);
                    range = new ArrayList<>();
                }
                range.add(extent);
                content = new CompletableFuture<>();
                pendingReads.put(extent, content);
            }
            contents.add(content);
        }
        if (!range.isEmpty()) {
            readRange(range, priority);
        }
        return Futures.collectResults(contents);
    }

    /** Returns null if the disk cannot supply {@code extent}. If it fails or stalls, the store does. */
    private @Nullable CompletableFuture<byte[]> readFromDisk(Extent extent, Priority priority) {
        CompletableFuture<Optional<byte[]>> read = cache.disk == null ? null : cache.disk.readExtent(extent);
        if (read == null) {
            return null;
        }
        CompletableFuture<byte[]> content = new CompletableFuture<>();
        pendingReads.put(extent, content);
        EventLoop eventLoop = store.getEventLoop();
        Cancellable timer = eventLoop.schedule(DISK_TIMEOUT_NANOS, () -> read.complete(Optional.empty()));
        read.whenCompleteAsync(
                (bytes, error) -> {
                    timer.cancel();
                    if (error == null && bytes.isPresent()) {
                        pendingReads.remove(extent);
                        content.complete(bytes.get());
                    } else {
                        readRange(List.of(extent), priority);
                    }
                },
                eventLoop);
        return content;
    }

    private static boolean canExtendRange(List<Extent> range, Extent extent) {
        return range.get(range.size() - 1).getEnd() == extent.offset()
                && extent.getEnd() - range.get(0).offset() <= MAX_REQUEST_BYTES;
    }

    private void readRange(List<Extent> range, Priority priority) {
        Extent first = range.get(0);
        int size = range.get(range.size() - 1).getEnd() - first.offset();
        store.readObject(
                        first.objectKey(),
                        new ByteRange.Slice(first.offset(), size),
                        priority,
                        object -> splitRange(range, size, object.bytes().duplicate()))
                .thenApply(contents -> contents.orElseThrow(() -> new MissingObjectException(first.objectKey())))
                .whenComplete((contents, error) -> {
                    // Completion restarts readers, which must not find the rest of this range still pending.
                    List<CompletableFuture<byte[]>> reads = range.stream()
                            .map(extent -> requireNonNull(pendingReads.remove(extent)))
                            .toList();
                    for (int index = 0; index < reads.size(); index++) {
                        if (error == null) {
                            reads.get(index).complete(contents.get(index));
                        } else {
                            reads.get(index).completeExceptionally(error);
                        }
                    }
                });
    }

    private static List<byte[]> splitRange(List<Extent> range, int expectedSize, ByteBuffer bytes) {
        String key = range.get(0).objectKey();
        if (bytes.remaining() != expectedSize) {
            throw new CorruptObjectException(
                    key, "is truncated: read " + bytes.remaining() + " bytes of " + expectedSize);
        }
        List<byte[]> contents = new ArrayList<>();
        for (Extent extent : range) {
            byte[] content = new byte[extent.size()];
            bytes.get(content);
            if (ByteArrays.computeChecksum(content) != extent.checksum()) {
                throw new CorruptObjectException(
                        key, "has a checksum mismatch in " + extent.size() + " bytes at offset " + extent.offset());
            }
            contents.add(content);
        }
        return contents;
    }
}
