package io.varve.table;

import io.varve.client.BlockInfo;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;

/** One block of a scan. Its content may still be in transit. Thread-safe. */
public final class RowBlock {
    private final BlockInfo info;
    private final int rowCount;
    private final Supplier<byte[]> content;

    RowBlock(BlockInfo info, Supplier<byte[]> content) {
        this.info = info;
        this.content = content;
        rowCount = BlockStatistics.getRowCount(info);
    }

    public BlockInfo getInfo() {
        return info;
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns {@code columns} of all rows, with nulls for a column that the block lacks. The caller closes the result. */
    public VectorSchemaRoot readRows(List<Column> columns, BufferAllocator allocator) {
        try (ArrowStreamReader reader = new ArrowStreamReader(new ByteArrayInputStream(content.get()), allocator)) {
            VectorSchemaRoot stored = reader.getVectorSchemaRoot();
            if (!reader.loadNextBatch() || stored.getRowCount() != rowCount) {
                throw new IOException("expected a record batch of " + rowCount + " rows");
            }
            List<FieldVector> vectors = new ArrayList<>();
            for (Column column : columns) {
                FieldVector vector = column.toField().createVector(allocator);
                FieldVector source = stored.getVector(column.name());
                if (source == null) {
                    vector.setValueCount(rowCount);
                } else {
                    source.makeTransferPair(vector).splitAndTransfer(0, rowCount);
                }
                vectors.add(vector);
            }
            return new VectorSchemaRoot(
                    vectors.stream().map(FieldVector::getField).toList(), vectors, rowCount);
        } catch (IOException e) {
            throw new TableException("Block " + info.getId() + " is not a valid Arrow stream: " + e.getMessage(), e);
        }
    }
}
