package io.varve.table;

import io.varve.client.BlockInfo;
import io.varve.protocol.BufferPool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.util.ByteArrayReadableSeekableByteChannel;

/** One block of a scan. Its content may still be in transit. Thread-safe. */
public final class RowBlock {
    private final BlockInfo info;
    private final int rowCount;
    private final BlockSource source;

    RowBlock(BlockSource source) {
        this.source = source;
        info = source.getInfo();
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
        byte[] content = source.acquireContent();
        try (ArrowStreamReader reader =
                new ArrowStreamReader(new ByteArrayReadableSeekableByteChannel(content), allocator)) {
            VectorSchemaRoot stored = reader.getVectorSchemaRoot();
            if (!reader.loadNextBatch()
                    || stored.getRowCount() != rowCount
                    || reader.bytesRead() > info.getUncompressedSize()) {
                throw new IOException("expected a record batch of " + rowCount + " rows");
            }
            List<FieldVector> vectors = new ArrayList<>();
            for (Column column : columns) {
                FieldVector vector = column.toField().createVector(allocator);
                FieldVector values = stored.getVector(column.name());
                if (values == null) {
                    vector.setValueCount(rowCount);
                } else {
                    values.makeTransferPair(vector).splitAndTransfer(0, rowCount);
                }
                vectors.add(vector);
            }
            return new VectorSchemaRoot(
                    vectors.stream().map(FieldVector::getField).toList(), vectors, rowCount);
        } catch (IOException e) {
            throw new TableException("Block " + info.getId() + " is not a valid Arrow stream: " + e.getMessage(), e);
        } finally {
            BufferPool.releaseBuffer(content);
        }
    }
}
