package io.varve.table;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;

/** The content of a block, which is an Arrow IPC stream of one record batch, and its statistics. */
final class EncodedBlock {
    final byte[] content;
    final byte[] metadata;

    private EncodedBlock(byte[] content, byte[] metadata) {
        this.content = content;
        this.metadata = metadata;
    }

    /** Encodes and closes {@code rows}, which hold about {@code dataBytes}. */
    static EncodedBlock encodeRows(VectorSchemaRoot rows, long dataBytes) {
        ByteArrayOutputStream content = new ByteArrayOutputStream(
                Math.toIntExact(dataBytes + 512L * rows.getFieldVectors().size()));
        try (rows;
                ArrowStreamWriter writer = new ArrowStreamWriter(rows, null, content)) {
            writer.writeBatch();
            writer.end();
            return new EncodedBlock(content.toByteArray(), BlockStatistics.computeMetadata(rows));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
