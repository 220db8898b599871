package io.varve.spark;

import io.varve.table.AppendPart;
import io.varve.table.AppendPartWriter;
import io.varve.table.AppendPlan;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingDataWriterFactory;
import org.apache.spark.sql.types.StructType;

/** Stages the rows of one attempt of a task. They count only if the driver commits the {@link Result} of this very attempt. */
final class TaskWriter implements DataWriter<InternalRow> {
    private final ClientLease lease;
    private final RowBuffer buffer;
    private final AppendPartWriter writer;

    /** Spark may send it with Kryo, which handles neither records nor Protocol Buffers. */
    static final class Result implements WriterCommitMessage {
        private final byte[] part;

        Result(AppendPart part) {
            this.part = part.toBytes();
        }

        AppendPart getPart() {
            return AppendPart.fromBytes(part);
        }
    }

    record Factory(Connection connection, StructType schema, AppendPlan plan)
            implements DataWriterFactory, StreamingDataWriterFactory {
        /** Each attempt has its own {@code taskId}. The partition comes first, so that the table keeps the order of the rows. */
        @Override
        public DataWriter<InternalRow> createWriter(int partitionId, long taskId) {
            return new TaskWriter(this, (partitionId + 1L) << 32 | Integer.toUnsignedLong((int) taskId));
        }

        @Override
        public DataWriter<InternalRow> createWriter(int partitionId, long taskId, long epochId) {
            return createWriter(partitionId, taskId);
        }
    }

    private TaskWriter(Factory factory, long writerId) {
        lease = ClientLease.acquire(factory.connection());
        writer = factory.plan().newWriter(lease.getClient(), writerId);
        buffer = new RowBuffer(factory.schema(), writer.createRows());
    }

    @Override
    public void write(InternalRow row) {
        buffer.addRow(row);
        if (buffer.isFull()) {
            flushBuffer();
        }
    }

    @Override
    public WriterCommitMessage commit() {
        flushBuffer();
        return new Result(writer.finishPart());
    }

    /** The driver discards the blocks that this attempt has staged. */
    @Override
    public void abort() {}

    @Override
    public void close() {
        try (lease;
                writer) {
            buffer.close();
        }
    }

    private void flushBuffer() {
        writer.writeRows(buffer.getRows());
        buffer.clearRows();
    }
}
