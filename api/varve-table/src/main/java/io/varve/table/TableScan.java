package io.varve.table;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.MapMaker;
import io.varve.client.BlockInfo;
import io.varve.client.Snapshot;
import io.varve.protocol.runtime.WorkMeter;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fetches and decompresses blocks in parallel, ahead of the consumer, and returns them in order. Under a {@link WorkMeter}, each block is reserved
 * from before its fetch until the consumer asks for the next one.
 */
final class TableScan extends AbstractIterator<RowBlock> {
    private static final int MAX_WINDOW_BLOCKS = 256;
    private static final long MAX_STORED_BYTES =
            Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 32);
    /** Only the front of the window is decompressed, so that a few buffers serve the whole scan. */
    private static final long MAX_UNCOMPRESSED_BYTES = MAX_STORED_BYTES / 4;

    /** An engine runs a scan on each core, whatever its heap, so those scans share these bytes. */
    private static final long MAX_SHARED_STORED_BYTES = Runtime.getRuntime().maxMemory() / 8;

    /** A node reserves the window, so a smaller one lets more plans run at once. */
    private static final long MAX_METERED_BYTES = 32 << 20;

    /** The heap of a fetch besides the block's bytes. */
    private static final int FETCH_OVERHEAD_BYTES = 4 << 10;

    /** The unfinished scans of splits. Nothing closes an abandoned scan, so it leaves when its blocks are collected. */
    private static final Set<TableScan> SPLIT_SCANS =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    private final Snapshot snapshot;
    private final String table;
    private final StoredSchema schema;
    private final Set<String> columnNames;
    private final Set<String> storedNames;
    private final Iterator<BlockInfo> blocks;
    private final KeyMatcher filter;
    private final LongAdder fetchedBytes;
    private final boolean decompressesAhead;
    private final Queue<BlockSource> fetches = new ArrayDeque<>();
    private final Queue<BlockSource> decompressions = new ArrayDeque<>();
    private @Nullable Function<BlockInfo, BitSet> rowSelector;
    private final boolean isMetered = WorkMeter.isMetered();
    private long storedBytes;
    private long returnedBytes;
    private long uncompressedBytes;

    TableScan(
            Snapshot snapshot,
            String table,
            StoredSchema schema,
            Set<String> columnNames,
            Iterator<BlockInfo> blocks,
            KeyMatcher filter,
            LongAdder fetchedBytes,
            boolean decompressesAhead) {
        this.decompressesAhead = decompressesAhead;
        // The probe would decompress blocks on other threads, which escape the meter.
        this.filter = isMetered ? KeyMatcher.ALL_ROWS : filter;
        this.fetchedBytes = fetchedBytes;
        this.columnNames = columnNames;
        storedNames = columnNames.stream()
                .flatMap(name -> schema.getStoredColumns(name).stream())
                .map(Column::name)
                .collect(Collectors.toSet());
        this.schema = schema;
        this.snapshot = snapshot;
        this.table = table;
        this.blocks = blocks;
    }

    /** Makes a scan without a filter return only the stored rows of each block that {@code selector} returns. */
    TableScan selectRows(Function<BlockInfo, BitSet> selector) {
        rowSelector = selector;
        return this;
    }

    @Override
    protected @Nullable RowBlock computeNext() {
        WorkMeter.releaseBytes(returnedBytes);
        long maxStoredBytes = isMetered ? Math.min(MAX_METERED_BYTES, WorkMeter.getMaxBytes() / 16) : MAX_STORED_BYTES;
        if (!decompressesAhead) {
            SPLIT_SCANS.add(this);
            maxStoredBytes = Math.min(maxStoredBytes, 1 + MAX_SHARED_STORED_BYTES / Math.max(1, SPLIT_SCANS.size()));
        }
        while (fetches.size() + decompressions.size() < MAX_WINDOW_BLOCKS
                && storedBytes < maxStoredBytes
                && blocks.hasNext()) {
            BlockInfo block = blocks.next();
            WorkMeter.reserveBytes(weighBlock(block));
            fetches.add(new BlockSource(block, startFetch(block)));
            storedBytes += weighBlock(block);
        }
        while (uncompressedBytes < MAX_UNCOMPRESSED_BYTES && !fetches.isEmpty()) {
            BlockSource block = fetches.remove();
            if (decompressesAhead && !columnNames.isEmpty() && !isMetered) {
                block.decodeAhead(fetched -> findOmittedRows(block.getInfo(), fetched.matchingRows()));
            }
            decompressions.add(block);
            uncompressedBytes += block.getInfo().getUncompressedSize();
        }
        BlockSource block = decompressions.poll();
        if (block == null) {
            SPLIT_SCANS.remove(this);
            return endOfData();
        }
        returnedBytes = weighBlock(block.getInfo());
        storedBytes -= returnedBytes;
        uncompressedBytes -= block.getInfo().getUncompressedSize();
        BitSet matchingRows = filter.isSelective()
                ? block.awaitFetch().map(FetchedContent::matchingRows).orElse(null)
                : null;
        return new RowBlock(table, schema, columnNames, block, findOmittedRows(block.getInfo(), matchingRows));
    }

    private long weighBlock(BlockInfo block) {
        if (!isMetered) {
            return block.getStoredSize();
        }
        return BlockMemory.estimateBytes(block)
                + (columnNames.isEmpty() ? 0 : FETCH_OVERHEAD_BYTES + block.getStoredSize());
    }

    private BitSet findOmittedRows(BlockInfo block, @Nullable BitSet matchingRows) {
        BitSet omittedRows = block.getMarkedRows();
        BitSet selectedRows = rowSelector == null ? matchingRows : rowSelector.apply(block);
        if (selectedRows != null) {
            int storedCount = BlockStatistics.ofBlock(table, block).rowCount() + block.getMarkedRowCount();
            omittedRows.or(RowIndexes.invert(selectedRows, storedCount));
        }
        return omittedRows;
    }

    private CompletableFuture<FetchedContent> startFetch(BlockInfo block) {
        if (columnNames.isEmpty()) {
            return CompletableFuture.completedFuture(FetchedContent.ofWholeBlock(0, content -> {}));
        }
        BlockFetch fetch = new BlockFetch(snapshot, table, block, fetchedBytes);
        return columnNames.size() == schema.schema().columns().size() && !filter.isSelective() && rowSelector == null
                ? fetch.fetchBlock()
                : fetch.fetchColumns(storedNames, filter);
    }
}
