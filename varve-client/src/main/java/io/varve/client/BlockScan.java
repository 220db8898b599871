package io.varve.client;

import com.google.common.collect.AbstractIterator;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads blocks ahead of the consumer, within a bounded window, and returns them in order. */
final class BlockScan extends AbstractIterator<Block> {
    /** The window grows as blocks are consumed, so that a scan that stops early wastes few requests. */
    private static final int MIN_WINDOW_BLOCKS = 256;

    private static final int WINDOW_GROWTH_PER_BLOCK = 16;
    private static final int MAX_WINDOW_BLOCKS = 8192;

    /** A scan of 1 GB/s then continues while one store read takes half a second. */
    private static final long MAX_WINDOW_BYTES = 512 << 20;

    /** The blocks at the front of the window are decompressed in parallel, into this fraction of its size. */
    private static final int DECOMPRESSED_SIZE_DIVISOR = 8;

    private record PendingRead(BlockInfo block, Call<Block> call) {}

    private record Decompression(BlockInfo block, Supplier<Block> result) {}

    private final Iterator<BlockInfo> blocks;
    private final Function<BlockInfo, Call<Block>> reader;
    private final Queue<PendingRead> reads = new ArrayDeque<>();
    private final Queue<Decompression> decompressions = new ArrayDeque<>();
    private final long maxWindowBytes =
            Math.min(MAX_WINDOW_BYTES, Runtime.getRuntime().maxMemory() / 16);
    private int maxWindowBlocks = MIN_WINDOW_BLOCKS;
    private long storedBytes;
    private long uncompressedBytes;

    BlockScan(Iterator<BlockInfo> blocks, Function<BlockInfo, Call<Block>> reader) {
        this.blocks = blocks;
        this.reader = reader;
    }

    @Override
    protected @Nullable Block computeNext() {
        while (reads.size() + decompressions.size() < maxWindowBlocks
                && storedBytes < maxWindowBytes
                && blocks.hasNext()) {
            BlockInfo block = blocks.next();
            reads.add(new PendingRead(block, reader.apply(block)));
            storedBytes += block.getStoredSize();
        }
        while (uncompressedBytes < maxWindowBytes / DECOMPRESSED_SIZE_DIVISOR && !reads.isEmpty()) {
            PendingRead read = reads.remove();
            decompressions.add(new Decompression(read.block(), read.call().decodeAhead()));
            uncompressedBytes += read.block().getUncompressedSize();
        }
        Decompression next = decompressions.poll();
        if (next == null) {
            return endOfData();
        }
        storedBytes -= next.block().getStoredSize();
        uncompressedBytes -= next.block().getUncompressedSize();
        maxWindowBlocks = Math.min(MAX_WINDOW_BLOCKS, maxWindowBlocks + WINDOW_GROWTH_PER_BLOCK);
        return next.result().get();
    }
}
