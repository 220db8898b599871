package io.varve.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.varve.client.BlockInfo;
import io.varve.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** The metadata of a block: its row count, and the bounds of as many columns as fit. */
final class BlockStatistics {
    private static final int FORMAT_MARKER = 0x56544231; // "VTB1"
    private static final int HEADER_BYTES = 8;
    private static final int MAX_METADATA_BYTES = 4096;
    private static final int MAX_ENTRY_BYTES = 3 + Limits.MAX_NAME_BYTES + 2 * SortKeys.MAX_KEY_BYTES;

    private BlockStatistics() {}

    static byte[] computeMetadata(VectorSchemaRoot rows) {
        ByteBuffer metadata =
                ByteBuffer.allocate(MAX_METADATA_BYTES).putInt(FORMAT_MARKER).putInt(rows.getRowCount());
        for (FieldVector vector : rows.getFieldVectors()) {
            if (metadata.remaining() < MAX_ENTRY_BYTES) {
                break;
            }
            List<byte[]> bounds = SortKeys.computeBounds(vector);
            if (!bounds.isEmpty()) {
                writeBytes(metadata, vector.getName().getBytes(UTF_8));
                bounds.forEach(key -> writeBytes(metadata, key));
            }
        }
        return Arrays.copyOf(metadata.array(), metadata.position());
    }

    static int getRowCount(BlockInfo block) {
        return openMetadata(block).getInt();
    }

    /** Returns false only if {@code block} has no value of {@code column} in {@code range}. */
    static boolean mayOverlap(BlockInfo block, Column column, ColumnRange range) {
        ByteBuffer metadata = openMetadata(block).position(HEADER_BYTES);
        while (metadata.hasRemaining()) {
            String name = new String(readBytes(metadata), UTF_8);
            byte[] minimum = readBytes(metadata);
            byte[] maximum = readBytes(metadata);
            if (name.equals(column.name())) {
                byte[] lowerKey =
                        SortKeys.encodeValue(column.type(), range.lowerBound()).orElse(maximum);
                byte[] upperKey =
                        SortKeys.encodeValue(column.type(), range.upperBound()).orElse(minimum);
                return Arrays.compareUnsigned(lowerKey, maximum) <= 0 && Arrays.compareUnsigned(upperKey, minimum) >= 0;
            }
        }
        return true;
    }

    private static ByteBuffer openMetadata(BlockInfo block) {
        ByteBuffer metadata = ByteBuffer.wrap(block.getMetadata());
        if (metadata.remaining() < HEADER_BYTES || metadata.getInt() != FORMAT_MARKER) {
            throw new TableException(
                    "Block %d, added in version %d, is a raw block in a typed table; remove it to read the table"
                            .formatted(block.getId(), block.getAddedVersion()));
        }
        return metadata;
    }

    private static void writeBytes(ByteBuffer buffer, byte[] bytes) {
        buffer.put((byte) bytes.length).put(bytes);
    }

    private static byte[] readBytes(ByteBuffer buffer) {
        byte[] bytes = new byte[Byte.toUnsignedInt(buffer.get())];
        buffer.get(bytes);
        return bytes;
    }
}
