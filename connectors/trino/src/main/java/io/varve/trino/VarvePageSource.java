package io.varve.trino;

import com.google.common.base.Stopwatch;
import io.trino.spi.Page;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.connector.SourcePage;
import io.varve.table.RowBlock;
import io.varve.table.ScanSplit;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.jspecify.annotations.Nullable;

/** Reads one split on a worker. It fetches all blocks at once, and decodes one at a time on the calling thread. */
final class VarvePageSource implements ConnectorPageSource {
    private final ScanSplit split;
    private final PageConverter converter;
    private final ClientPool.Lease lease;
    private final MemoryContext memory;
    private final BufferAllocator allocator = new RootAllocator();
    private final LongAdder fetchedBytes = new LongAdder();
    private final Stopwatch readTime = Stopwatch.createUnstarted();
    private final Queue<Page> pages = new ArrayDeque<>();
    private @Nullable Iterator<RowBlock> blocks;
    private boolean isFinished;

    /** Closes {@code lease} with itself. */
    VarvePageSource(ScanSplit split, PageConverter converter, ClientPool.Lease lease, MemoryContext memory) {
        this.split = split;
        this.converter = converter;
        this.lease = lease;
        this.memory = memory;
    }

    @Override
    public @Nullable SourcePage getNextSourcePage() {
        if (pages.isEmpty()) {
            readTime.start();
            isFinished = !VarveErrorCode.convertErrors(this::readNextBlock);
            readTime.stop();
        }
        Page page = pages.poll();
        return page == null ? null : SourcePage.create(page);
    }

    @Override
    public boolean isFinished() {
        return isFinished;
    }

    @Override
    public long getCompletedBytes() {
        return fetchedBytes.sum();
    }

    @Override
    public long getReadTimeNanos() {
        return readTime.elapsed(TimeUnit.NANOSECONDS);
    }

    @Override
    public void close() {
        isFinished = true;
        lease.close();
        memory.setBytes(0);
        allocator.close();
    }

    /** Returns false at the end of the split. */
    private boolean readNextBlock() {
        if (blocks == null) {
            blocks = split.readBlocks(lease.getClient(), converter.getColumns(), fetchedBytes)
                    .iterator();
        }
        if (!blocks.hasNext()) {
            return false;
        }
        pages.addAll(converter.convertBlock(blocks.next(), allocator));
        memory.setBytes(fetchedBytes.sum()
                + pages.stream().mapToLong(Page::getRetainedSizeInBytes).sum());
        return true;
    }
}
