package io.varve.table;

import io.varve.client.BlockInfo;
import io.varve.client.RejectedException;
import io.varve.client.StoredBlock;
import io.varve.protocol.BufferPool;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The content of one block, which stays compressed except just before and during a read. Thread-safe. */
final class BlockSource {
    private final BlockInfo info;
    private final CompletableFuture<StoredBlock> stored;
    private final AtomicReference<@Nullable CompletableFuture<byte[]>> prefetched = new AtomicReference<>();

    BlockSource(BlockInfo info, CompletableFuture<StoredBlock> stored) {
        this.info = info;
        this.stored = stored;
    }

    BlockInfo getInfo() {
        return info;
    }

    /** Prepares the next {@link #acquireContent} on another thread. */
    void decompressAhead() {
        prefetched.set(stored.thenApplyAsync(this::decompressContent, ForkJoinPool.commonPool()));
    }

    /** Returns an array that starts with the content. The caller releases it to the {@link BufferPool}. */
    byte[] acquireContent() {
        CompletableFuture<byte[]> content = prefetched.getAndSet(null);
        try {
            return content == null ? decompressContent(stored.join()) : content.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private byte[] decompressContent(StoredBlock block) {
        byte[] buffer = BufferPool.acquireBuffer(info.getUncompressedSize());
        try {
            block.decompressInto(buffer);
        } catch (RejectedException e) {
            // The node has verified the stored bytes, so the block was already invalid when it was committed.
            throw new IllegalArgumentException(e.getMessage(), e);
        }
        return buffer;
    }
}
