package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.varve.client.BlockInfo;
import io.varve.protocol.v1.KeyFilter;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Finds and reads the blocks of one table that may have the rows of a {@link ScanFilter}. It skips a block by its bounds. If the
 * filter selects single values, it also fetches the filter's columns of a block first, and the others only if a row matches.
 * Thread-safe.
 */
public final class ScanPlanner {
    /** A growing split has this fraction of the bytes before it, so the last one prolongs a scan by little. */
    private static final int SPLIT_GROWTH_DIVISOR = 64;

    private final TableSnapshot table;
    private final KeyFilter filter;
    private final KeyMatcher matcher;
    private final LongAdder scannedBytes = new LongAdder();

    /** For a {@link ScanFilter.TopRows}, this lists the table and reads one column of a few blocks. */
    public ScanPlanner(TableSnapshot table, ScanFilter filter) {
        this.table = table;
        this.filter = new FilterCompiler(table, scannedBytes).compileFilter(filter);
        matcher = KeyMatcher.ofFilter(this.filter);
    }

    /** Returns splits of about {@code targetBytes} stored bytes in block order, while the listing streams. */
    public Iterable<ScanSplit> planSplits(long targetBytes) {
        return planSplits(targetBytes, targetBytes);
    }

    /**
     * Like {@link #planSplits(long)}, with splits that grow from {@code minBytes} to {@code maxBytes}. So a small table occupies many
     * workers, and a large one needs few splits, although its size is unknown until the listing ends.
     */
    public Iterable<ScanSplit> planSplits(long minBytes, long maxBytes) {
        checkArgument(minBytes > 0, "The split size is %s bytes; expected at least 1", minBytes);
        checkArgument(maxBytes >= minBytes, "maxBytes is %s; expected at least %s", maxBytes, minBytes);
        // The bounds have been applied, so a worker needs the filter only to probe a block's rows.
        KeyFilter probeFilter = matcher.isSelective() ? filter : KeyFilter.getDefaultInstance();
        return () -> new AbstractIterator<>() {
            private final Iterator<BlockInfo> blocks = listBlocks().iterator();
            private long plannedBytes;

            @Override
            protected @Nullable ScanSplit computeNext() {
                if (!blocks.hasNext()) {
                    return endOfData();
                }
                long targetBytes = Longs.constrainToRange(plannedBytes / SPLIT_GROWTH_DIVISOR, minBytes, maxBytes);
                ScanSplit split = ScanSplit.takeBlocks(table, probeFilter, blocks, targetBytes);
                plannedBytes += split.getStoredSize();
                return split;
            }
        };
    }

    /** Fetches {@code columns} of the blocks, in order and in bounded memory. It may return rows outside the filter. */
    public Iterable<RowBlock> scanBlocks(List<Column> columns) {
        return skipUnmatchedBlocks(table.readBlocks(listBlocks(), columns, matcher, scannedBytes), matcher);
    }

    /** Returns how many stored bytes this planner and {@link #scanBlocks} have fetched. */
    public long getScannedBytes() {
        return scannedBytes.sum();
    }

    /** Returns the filter in the form that the requests {@code list_blocks} and {@code read_rows} take. */
    public KeyFilter getKeyFilter() {
        return filter;
    }

    private Iterable<BlockInfo> listBlocks() {
        return Iterables.filter(
                table.listBlocks(List.of()),
                block -> matcher.mayMatch(BlockStatistics.ofBlock(table.getName(), block)));
    }

    static Iterable<RowBlock> skipUnmatchedBlocks(Iterable<RowBlock> blocks, KeyMatcher matcher) {
        return matcher.isSelective() ? Iterables.filter(blocks, RowBlock::mayMatchFilter) : blocks;
    }
}
