package io.varve.spark;

import static java.util.Objects.requireNonNull;

import io.varve.spark.ScanReaderFactory.ReadColumn;
import io.varve.spark.ScanReaderFactory.TableColumn;
import io.varve.table.ChangedRows;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.spark.sql.connector.metric.CustomTaskMetric;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.jspecify.annotations.Nullable;

/** Returns each block of a partition as one batch, whose memory is valid until the next. */
final class ScanReader implements PartitionReader<ColumnarBatch> {
    private final BufferAllocator allocator = new RootAllocator();
    private final LongAdder fetchedBytes = new LongAdder();
    private final List<Column> tableColumns = new ArrayList<>();
    private final List<ReadColumn> columns;
    private final ScanPartition partition;
    private final ClientLease lease;
    private @Nullable Iterator<ChangedRows> blocks;
    private @Nullable VectorSchemaRoot rows;
    private @Nullable ColumnarBatch batch;

    ScanReader(Connection connection, List<ReadColumn> columns, ScanPartition partition) {
        this.columns = columns;
        this.partition = partition;
        for (ReadColumn column : columns) {
            if (column instanceof TableColumn read) {
                tableColumns.add(new Column(read.name(), new ColumnType(read.typeName())));
            }
        }
        lease = ClientLease.acquire(connection);
    }

    @Override
    public boolean next() {
        releaseRows();
        if (blocks == null) {
            blocks = partition.readBlocks(lease.getClient(), tableColumns, fetchedBytes);
        }
        if (!blocks.hasNext()) {
            return false;
        }
        ChangedRows changed = blocks.next();
        rows = changed.rows().readStoredRows(tableColumns, allocator);
        ColumnVector[] vectors = new ColumnVector[columns.size()];
        int tableIndex = 0;
        for (int index = 0; index < vectors.length; index++) {
            if (columns.get(index) instanceof TableColumn read) {
                Column column = tableColumns.get(tableIndex);
                vectors[index] = ColumnVectors.wrapVector(
                        rows.getVector(tableIndex++), column.type(), read.sparkType(), column.name());
            } else {
                vectors[index] = ((ChangeColumn) columns.get(index)).createVector(changed);
            }
        }
        batch = new ColumnarBatch(vectors, rows.getRowCount());
        return true;
    }

    @Override
    public ColumnarBatch get() {
        return requireNonNull(batch);
    }

    @Override
    public CustomTaskMetric[] currentMetricsValues() {
        return new CustomTaskMetric[] {FetchedBytesMetric.describeValue(fetchedBytes.sum())};
    }

    @Override
    public void close() {
        lease.close();
        releaseRows();
        allocator.close();
    }

    private void releaseRows() {
        if (rows != null) {
            rows.close();
        }
        rows = null;
        batch = null;
    }
}
