package io.varve.table;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.primitives.Bytes;
import io.varve.protocol.BlockCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.types.pojo.Schema;

/** The content of a block, which is an Arrow IPC stream of one record batch, and its statistics. */
final class EncodedBlock {
    final byte[] content;
    final byte[] metadata;

    private EncodedBlock(byte[] content) {
        this.content = content;
        metadata = BlockStatistics.computeMetadata(ArrowBlock.parseContent(content, content.length));
    }

    static EncodedBlock encodeRows(VectorSchemaRoot rows) {
        // The first pass only measures, so that the second copies each value once.
        ByteBuffer content = ByteBuffer.allocate(writeStream(rows, bytes -> bytes.position(bytes.limit())));
        writeStream(rows, content::put);
        return new EncodedBlock(content.array());
    }

    /** Returns the same rows under the names of {@code columns}. */
    EncodedBlock renameColumns(List<Column> columns) {
        Schema schema = new Schema(columns.stream().map(Column::toField).toList());
        return new EncodedBlock(Bytes.concat(
                schema.serializeAsMessage(), Arrays.copyOfRange(content, getBatchOffset(), content.length)));
    }

    private int getBatchOffset() {
        ByteBuffer buffer = ByteBuffer.wrap(content);
        return ArrowMessages.readMessageSize(buffer) + buffer.position();
    }

    /** Omits the schema message, whose stored names a repeated run of a job may be unable to look up. */
    String hashRows() {
        int start = getBatchOffset();
        return HexFormat.of()
                .formatHex(BlockCodec.encodeHash(
                                Hashing.xxh3_128().hashBytesTo128Bits(content, start, content.length - start))
                        .toByteArray());
    }

    /** Returns the size of the stream. {@code sink} must consume each buffer fully. */
    private static int writeStream(VectorSchemaRoot rows, Consumer<ByteBuffer> sink) {
        WritableByteChannel channel = new WritableByteChannel() {
            @Override
            public int write(ByteBuffer bytes) {
                int size = bytes.remaining();
                sink.accept(bytes);
                return size;
            }

            @Override
            public boolean isOpen() {
                return true;
            }

            @Override
            public void close() {}
        };
        try (ArrowStreamWriter writer = new ArrowStreamWriter(rows, null, channel)) {
            writer.writeBatch();
            writer.end();
            return Math.toIntExact(writer.bytesWritten());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
