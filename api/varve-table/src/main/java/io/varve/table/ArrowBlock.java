package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.vector.TypeLayout;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * Locates the columns in a block's content, which is an Arrow IPC stream of one record batch. Arrow's own reader copies
 * every column, and allocates whatever sizes the content declares.
 */
final class ArrowBlock {
    /** Above what {@link BlockBuilder} writes. It bounds the vector of nulls for a column that a block lacks. */
    private static final int MAX_ROW_COUNT = 1 << 24;

    private final Map<String, ArrowArray> columns = new LinkedHashMap<>();
    private final List<Integer> columnOffsets = new ArrayList<>();
    private final RecordBatch batch = new RecordBatch();
    private final ByteBuffer body;
    private int bufferEnd;
    private int nodeCount;
    private int bufferCount;

    /** Reads only the stream's messages, and no value. Throws {@link IllegalArgumentException} if they are invalid. */
    static ArrowBlock parseContent(byte[] content, int size) {
        try {
            return new ArrowBlock(ByteBuffer.wrap(content, 0, size));
        } catch (IllegalArgumentException e) {
            throw e;
        } catch (RuntimeException e) {
            throw new IllegalArgumentException("the content is not an Arrow IPC stream of one record batch", e);
        }
    }

    private ArrowBlock(ByteBuffer content) {
        Schema schema = ArrowMessages.readSchema(content);
        Message message = ArrowMessages.readMessage(content, MessageHeader.RecordBatch);
        requireNonNull(message.header(batch));
        checkArgument(batch.compression() == null, "the record batch is compressed; expected uncompressed buffers");
        checkArgument(
                batch.length() >= 0 && batch.length() <= MAX_ROW_COUNT,
                "the record batch has %s rows; the limit is %s",
                batch.length(),
                MAX_ROW_COUNT);
        body = content.slice(content.position(), Math.toIntExact(message.bodyLength()));
        for (Field field : schema.getFields()) {
            columnOffsets.add(content.position() + ((bufferEnd + 7) & -8));
            ArrowArray array = readArray(field);
            checkArgument(
                    array.length() == batch.length(),
                    "column '%s' has %s values; expected %s",
                    field.getName(),
                    array.length(),
                    batch.length());
            checkArgument(
                    columns.put(requireNonNull(field.getName()), array) == null,
                    "column '%s' occurs twice",
                    field.getName());
        }
        checkArgument(!columns.isEmpty(), "the record batch has no column");
        content.position(content.position() + body.limit());
        columnOffsets.add(content.position());
        checkArgument(
                !content.hasRemaining() || (ArrowMessages.readMessageSize(content) == 0 && !content.hasRemaining()),
                "the content continues after its first record batch; expected one batch");
    }

    int getRowCount() {
        return (int) batch.length();
    }

    /** Returns the columns by their stored names, in order. */
    Map<String, ArrowArray> getColumns() {
        return columns;
    }

    /** Returns the offset in the content at which each column starts, and then the end of the last. */
    List<Integer> getColumnOffsets() {
        return columnOffsets;
    }

    private ArrowArray readArray(Field field) {
        FieldNode node = batch.nodes(Objects.checkIndex(nodeCount++, batch.nodesLength()));
        Objects.checkFromToIndex(0, node.nullCount(), node.length());
        List<ByteBuffer> buffers = new ArrayList<>();
        for (int count = TypeLayout.getTypeBufferCount(ArrowTypes.getStorageType(field)); count > 0; count--) {
            Buffer buffer = batch.buffers(Objects.checkIndex(bufferCount++, batch.buffersLength()));
            // Overlapping buffers would let a small block expand without bound.
            checkArgument(
                    buffer.length() == 0 || (buffer.offset() >= bufferEnd && buffer.offset() % 8 == 0),
                    "the buffers of the record batch overlap, or are out of order or unaligned");
            int start = buffer.length() == 0 ? bufferEnd : Math.toIntExact(buffer.offset());
            buffers.add(body.slice(start, Math.toIntExact(buffer.length())).order(ByteOrder.LITTLE_ENDIAN));
            bufferEnd = start + (int) buffer.length();
        }
        List<ArrowArray> children = new ArrayList<>();
        field.getChildren().forEach(child -> children.add(readArray(child)));
        return new ArrowArray(field, Math.toIntExact(node.length()), (int) node.nullCount(), buffers, children);
    }
}
