package io.varve.trino;

import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.connector.ConnectorSplit;
import java.util.Arrays;
import java.util.Optional;

/** The only split of a {@code count(*)}, which the coordinator answers from the blocks' metadata. */
public record RowCountSplit(long rowCount) implements ConnectorSplit {
    /** Returns one row, in which each column has the count. */
    Page toPage(int columnCount) {
        Block[] blocks = new Block[columnCount];
        Arrays.fill(blocks, new LongArrayBlock(1, Optional.empty(), new long[] {rowCount}));
        return new Page(1, blocks);
    }

    @Override
    public long getRetainedSizeInBytes() {
        return Long.BYTES;
    }
}
