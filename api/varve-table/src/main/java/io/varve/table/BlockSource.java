package io.varve.table;

import io.varve.client.BlockInfo;
import io.varve.protocol.BufferPool;
import io.varve.protocol.runtime.WorkMeter;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The content of one block, which stays compressed except just before and during a read. Thread-safe. */
final class BlockSource {
    private final BlockInfo info;
    private final CompletableFuture<ColumnFetch.FetchedContent> stored;
    private final AtomicReference<@Nullable CompletableFuture<ByteBuffer>> prefetched = new AtomicReference<>();

    BlockSource(BlockInfo info, CompletableFuture<ColumnFetch.FetchedContent> stored) {
        this.info = info;
        this.stored = stored;
    }

    BlockInfo getInfo() {
        return info;
    }

    /** Prepares the next {@link #acquireContent} on another thread. */
    void decompressAhead() {
        prefetched.set(stored.thenApplyAsync(
                fetched -> fetched.mayMatchFilter() ? decompressContent(fetched) : ByteBuffer.allocate(0),
                ForkJoinPool.commonPool()));
    }

    /** Waits for the stored bytes. {@link #acquireContent} reports a failure. */
    void awaitFetch() {
        stored.handle((content, error) -> true).join();
    }

    /** Waits like {@link #awaitFetch}. */
    boolean mayMatchFilter() {
        return stored.handle((content, error) -> error != null || content.mayMatchFilter())
                .join();
    }

    /** The caller releases the array of the result to the {@link BufferPool}. */
    ByteBuffer acquireContent() {
        CompletableFuture<ByteBuffer> content = prefetched.getAndSet(null);
        try {
            return content == null ? decompressContent(stored.join()) : content.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private ByteBuffer decompressContent(ColumnFetch.FetchedContent fetched) {
        WorkMeter.reserveTemporaryBytes(info.getUncompressedSize());
        byte[] buffer = BufferPool.acquireBuffer(info.getUncompressedSize());
        return ByteBuffer.wrap(buffer, 0, fetched.decompressInto(buffer));
    }
}
