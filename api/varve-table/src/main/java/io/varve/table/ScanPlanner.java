package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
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
        checkArgument(targetBytes > 0, "targetBytes is %s; expected at least 1", targetBytes);
        return () -> new AbstractIterator<>() {
            private final Iterator<BlockInfo> blocks = listBlocks().iterator();

            @Override
            protected @Nullable ScanSplit computeNext() {
                // The bounds have been applied, so a worker needs the filter only to probe a block's rows.
                return blocks.hasNext()
                        ? ScanSplit.takeBlocks(
                                table,
                                matcher.isSelective() ? filter : KeyFilter.getDefaultInstance(),
                                blocks,
                                targetBytes)
                        : endOfData();
            }
        };
    }

    /** Fetches {@code columns} of the blocks, in order and in bounded memory. It filters no rows within a block. */
    public Iterable<RowBlock> scanBlocks(List<Column> columns) {
        return readMatchingBlocks(table, listBlocks(), columns, matcher, scannedBytes);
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

    static Iterable<RowBlock> readMatchingBlocks(
            TableSnapshot table,
            Iterable<BlockInfo> blocks,
            List<Column> columns,
            KeyMatcher matcher,
            LongAdder scannedBytes) {
        Iterable<RowBlock> read = table.readBlocks(blocks, columns, matcher, scannedBytes);
        return matcher.isSelective() ? Iterables.filter(read, RowBlock::mayMatchFilter) : read;
    }
}
