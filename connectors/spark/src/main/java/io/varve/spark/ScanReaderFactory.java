package io.varve.spark;

import java.io.Serializable;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.vectorized.ColumnarBatch;

/** What all tasks of a scan share. */
record ScanReaderFactory(Connection connection, List<ReadColumn> columns) implements PartitionReaderFactory {
    sealed interface ReadColumn extends Serializable permits TableColumn, ChangeColumn {}

    record TableColumn(String name, String typeName, DataType sparkType) implements ReadColumn {}

    @Override
    public boolean supportColumnarReads(InputPartition partition) {
        return true;
    }

    @Override
    public PartitionReader<ColumnarBatch> createColumnarReader(InputPartition partition) {
        return new ScanReader(connection, columns, (ScanPartition) partition);
    }

    @Override
    public PartitionReader<InternalRow> createReader(InputPartition partition) {
        throw new UnsupportedOperationException("Every scan of a Varve table is columnar");
    }
}
