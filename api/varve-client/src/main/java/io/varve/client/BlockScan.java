package io.varve.client;

import com.google.common.collect.AbstractIterator;
import io.varve.client.internal.flow.ScanWindow;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads blocks ahead of the consumer, within a bounded window, and returns them in order. */
final class BlockScan extends AbstractIterator<Block> {
    /** A scan of 1 GB/s then continues while one store read takes half a second. */
    private static final long MAX_WINDOW_BYTES = 512 << 20;

    /** The blocks at the front of the window are decompressed in parallel, into this fraction of its size. */
    private static final int DECOMPRESSED_SIZE_DIVISOR = 8;

    private record PendingRead(
            BlockInfo block, Call<Block> call, int startBlockCount, CompletableFuture<Long> latencyNanos) {}

    private record Decompression(PendingRead read, Supplier<Block> result) {}

    private final Iterator<BlockInfo> blocks;
    private final Function<BlockInfo, Call<Block>> reader;
    private final Queue<PendingRead> reads = new ArrayDeque<>();
    private final Queue<Decompression> decompressions = new ArrayDeque<>();
    private final long maxWindowBytes =
            Math.min(MAX_WINDOW_BYTES, Runtime.getRuntime().maxMemory() / 16);
    private final ScanWindow window = new ScanWindow();
    private final LongSupplier clock;
    private long storedBytes;
    private long uncompressedBytes;

    BlockScan(Iterator<BlockInfo> blocks, Function<BlockInfo, Call<Block>> reader, LongSupplier clock) {
        this.clock = clock;
        this.blocks = blocks;
        this.reader = reader;
    }

    @Override
    protected @Nullable Block computeNext() {
        while (reads.size() + decompressions.size() < window.getBlockCount()
                && storedBytes < maxWindowBytes
                && blocks.hasNext()) {
            BlockInfo block = blocks.next();
            Call<Block> call = reader.apply(block);
            reads.add(new PendingRead(block, call, window.getBlockCount(), call.measureLatency(clock)));
            storedBytes += block.getStoredSize();
        }
        while (uncompressedBytes < maxWindowBytes / DECOMPRESSED_SIZE_DIVISOR && !reads.isEmpty()) {
            PendingRead read = reads.remove();
            decompressions.add(new Decompression(read, read.call().decodeAhead()));
            uncompressedBytes += read.block().getUncompressedSize();
        }
        Decompression next = decompressions.poll();
        if (next == null) {
            return endOfData();
        }
        storedBytes -= next.read().block().getStoredSize();
        uncompressedBytes -= next.read().block().getUncompressedSize();
        Block block = next.result().get();
        window.recordRead(
                next.read().startBlockCount(), next.read().latencyNanos().join());
        return block;
    }
}
