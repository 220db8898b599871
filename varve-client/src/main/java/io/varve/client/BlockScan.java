package io.varve.client;

import com.google.common.collect.AbstractIterator;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads blocks ahead of the consumer, within a bounded window, and returns them in order. */
final class BlockScan extends AbstractIterator<Block> {
    private static final int MAX_WINDOW_BLOCKS = 256;
    private static final long MAX_WINDOW_BYTES = 128 << 20;

    private record PendingRead(Call<Block> call, int storedSize) {}

    private final Iterator<BlockInfo> blocks;
    private final Function<BlockInfo, Call<Block>> reader;
    private final Queue<PendingRead> window = new ArrayDeque<>();
    private final long maxWindowBytes =
            Math.min(MAX_WINDOW_BYTES, Runtime.getRuntime().maxMemory() / 16);
    private long windowBytes;

    BlockScan(Iterator<BlockInfo> blocks, Function<BlockInfo, Call<Block>> reader) {
        this.blocks = blocks;
        this.reader = reader;
    }

    @Override
    protected @Nullable Block computeNext() {
        // Blocks stay compressed until they are returned, so their stored size bounds the memory.
        while (window.size() < MAX_WINDOW_BLOCKS && windowBytes < maxWindowBytes && blocks.hasNext()) {
            BlockInfo block = blocks.next();
            window.add(new PendingRead(reader.apply(block), block.getStoredSize()));
            windowBytes += block.getStoredSize();
        }
        PendingRead read = window.poll();
        if (read == null) {
            return endOfData();
        }
        windowBytes -= read.storedSize();
        return read.call().awaitResult();
    }
}
