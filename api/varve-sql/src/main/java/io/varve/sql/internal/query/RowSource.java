package io.varve.sql.internal.query;

import com.google.common.collect.Iterators;
import io.varve.table.Column;
import io.varve.table.RowBlock;
import java.util.Iterator;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Rows that a query can scan any number of times. */
public interface RowSource {
    /** Consecutive rows, which any thread may read, once. */
    interface Batch {
        /** Returns validated vectors with the layouts of the scanned columns, or null vectors. The caller closes them. */
        VectorSchemaRoot readRows(BufferAllocator allocator);
    }

    /** Starts a scan of {@code columns}, which is empty if the query needs only the row count. */
    Iterator<Batch> scanColumns(List<Column> columns);

    static RowSource ofBlocks(Iterable<RowBlock> blocks) {
        return columns ->
                Iterators.transform(blocks.iterator(), block -> allocator -> block.readStoredRows(columns, allocator));
    }
}
