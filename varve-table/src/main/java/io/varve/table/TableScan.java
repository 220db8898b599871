package io.varve.table;

import com.google.common.collect.AbstractIterator;
import io.varve.client.BlockInfo;
import io.varve.client.Snapshot;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Fetches and decompresses blocks in parallel, ahead of the consumer, and returns them in order. */
final class TableScan extends AbstractIterator<RowBlock> {
    private static final int MAX_WINDOW_BLOCKS = 256;
    private static final long MAX_WINDOW_BYTES =
            Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16);

    private final Snapshot snapshot;
    private final String table;
    private final Iterator<BlockInfo> blocks;
    private final Queue<RowBlock> window = new ArrayDeque<>();
    private long windowBytes;

    TableScan(Snapshot snapshot, String table, Iterator<BlockInfo> blocks) {
        this.snapshot = snapshot;
        this.table = table;
        this.blocks = blocks;
    }

    @Override
    protected @Nullable RowBlock computeNext() {
        while (window.size() < MAX_WINDOW_BLOCKS && windowBytes < MAX_WINDOW_BYTES && blocks.hasNext()) {
            BlockInfo block = blocks.next();
            CompletableFuture<byte[]> content = snapshot.readBlockAsync(table, block.getId());
            window.add(new RowBlock(block, () -> awaitContent(content)));
            windowBytes += block.getUncompressedSize();
        }
        RowBlock block = window.poll();
        if (block == null) {
            return endOfData();
        }
        windowBytes -= block.getInfo().getUncompressedSize();
        return block;
    }

    private static byte[] awaitContent(CompletableFuture<byte[]> content) {
        try {
            return content.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
