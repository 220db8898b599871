package io.varve.table;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.primitives.Bytes;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.runtime.WorkMeter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.message.ArrowBuffer;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.jspecify.annotations.Nullable;

/** The content of a block, which is an Arrow IPC stream of one record batch, and its statistics. */
final class EncodedBlock {
    /** A marker and the size of the message. The stream ends with a size of zero. */
    private static final int MESSAGE_PREFIX_BYTES = 8;

    final byte[] content;
    final byte[] metadata;

    private byte @Nullable [] frame;

    private EncodedBlock(byte[] content) {
        this.content = content;
        metadata = BlockStatistics.computeMetadata(ArrowBlock.parseContent(content, content.length));
    }

    static EncodedBlock encodeRows(BlockSchema schema, VectorSchemaRoot rows) {
        return new EncodedBlock(encodeContent(schema, rows));
    }

    static byte[] encodeContent(BlockSchema schema, VectorSchemaRoot rows) {
        try (ArrowRecordBatch batch = RecordBatches.unloadRows(rows)) {
            ByteBuffer message = MessageSerializer.serializeMetadata(batch, IpcOption.DEFAULT);
            int messageSize = (message.remaining() + 7) & -8;
            int bodyOffset = schema.message().size() + MESSAGE_PREFIX_BYTES + messageSize;
            int endOffset = Math.toIntExact(bodyOffset + batch.computeBodyLength());
            WorkMeter.reserveBytes(endOffset + MESSAGE_PREFIX_BYTES);
            byte[] content = new byte[endOffset + MESSAGE_PREFIX_BYTES];
            ByteBuffer.wrap(content)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .put(schema.message().asReadOnlyByteBuffer())
                    .putInt(MessageSerializer.IPC_CONTINUATION_TOKEN)
                    .putInt(messageSize)
                    .put(message)
                    .putInt(endOffset, MessageSerializer.IPC_CONTINUATION_TOKEN);
            for (int index = 0; index < batch.getBuffers().size(); index++) {
                ArrowBuffer range = batch.getBuffersLayout().get(index);
                batch.getBuffers().get(index).getBytes(0, content, bodyOffset + (int) range.getOffset(), (int)
                        range.getSize());
            }
            return content;
        }
    }

    /** Compresses the content on the calling thread, for {@link #getCompressor}. */
    void compressAhead() {
        WorkMeter.recordWork(content.length);
        frame = BlockSections.compressContent(content);
    }

    /** Returns the function from the content to its stored form. */
    UnaryOperator<byte[]> getCompressor() {
        byte[] compressed = frame;
        return compressed == null ? BlockSections::compressContent : unused -> compressed;
    }

    /** Returns the same rows under the names of {@code columns}. */
    EncodedBlock renameColumns(List<Column> columns) {
        return new EncodedBlock(Bytes.concat(
                BlockSchema.ofColumns(columns).message().toByteArray(),
                Arrays.copyOfRange(content, getBatchOffset(), content.length)));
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
}
