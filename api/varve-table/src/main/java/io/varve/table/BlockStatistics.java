package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.varve.client.BlockInfo;
import io.varve.protocol.BlockHeader;
import io.varve.protocol.Limits;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The metadata of a block: its row count, and the bounds of as many columns as fit.
 *
 * @param bounds the least and the greatest sort key, by stored name
 */
record BlockStatistics(int rowCount, Map<String, List<byte[]>> bounds) {
    private static final int MAX_METADATA_BYTES = 4096;
    private static final int MAX_ENTRY_BYTES = 3 + Limits.MAX_NAME_BYTES + 2 * SortKeys.MAX_KEY_BYTES;

    static byte[] computeMetadata(ArrowBlock block) {
        ByteBuffer metadata = ByteBuffer.allocate(MAX_METADATA_BYTES)
                .putInt(BlockHeader.MARKER)
                .putInt(block.getRowCount());
        // The bounds of UUIDs come last, for removeUuidBounds.
        List<ArrowArray> arrays = new ArrayList<>(block.getColumns().values());
        arrays.sort(Comparator.comparing(array -> UuidKeys.isUuid(array.getType())));
        for (ArrowArray array : arrays) {
            if (metadata.remaining() < MAX_ENTRY_BYTES) {
                break;
            }
            List<byte[]> bounds = SortKeys.computeBounds(array);
            if (!bounds.isEmpty()) {
                writeBytes(metadata, array.field().getName().getBytes(UTF_8));
                bounds.forEach(key -> writeBytes(metadata, key));
            }
        }
        return Arrays.copyOf(metadata.array(), metadata.position());
    }

    /** Returns the {@code metadata} of {@link #computeMetadata} as releases before 0.5.0 computed it. */
    static byte[] removeUuidBounds(byte[] metadata) {
        ByteBuffer input = ByteBuffer.wrap(metadata).position(BlockHeader.BYTES);
        while (input.hasRemaining()) {
            int start = input.position();
            List<byte[]> entry = List.of(readBytes(input), readBytes(input), readBytes(input));
            if (UuidKeys.isKey(entry.get(1))) {
                return Arrays.copyOf(metadata, start);
            }
        }
        return metadata;
    }

    /** Returns {@code block}, whose metadata must be valid, with only the row count in it. */
    static BlockInfo removeBounds(BlockInfo block) {
        return BlockInfo.fromDescriptor(block.toDescriptor().toBuilder()
                .setMetadata(ByteString.copyFrom(block.getMetadata(), 0, BlockHeader.BYTES))
                .build());
    }

    static boolean hasHeader(ByteBuffer metadata) {
        return metadata.remaining() >= BlockHeader.BYTES && metadata.getInt() == BlockHeader.MARKER;
    }

    /** Throws {@link IllegalArgumentException} if {@code bytes} are not the metadata of a typed block. */
    static BlockStatistics parseMetadata(byte[] bytes) {
        ByteBuffer metadata = ByteBuffer.wrap(bytes);
        checkArgument(
                hasHeader(metadata),
                "it is a raw block in a typed table: its metadata does not start with 'VTB1' and a row count");
        int rowCount = metadata.getInt();
        checkArgument(rowCount >= 0, "its metadata has the negative row count %s", rowCount);
        Map<String, List<byte[]>> bounds = new HashMap<>();
        try {
            while (metadata.hasRemaining()) {
                bounds.put(new String(readBytes(metadata), UTF_8), List.of(readBytes(metadata), readBytes(metadata)));
            }
        } catch (BufferUnderflowException e) {
            throw new IllegalArgumentException("its metadata ends within the bounds of a column", e);
        }
        return new BlockStatistics(rowCount, bounds);
    }

    /**
     * Like {@link #parseMetadata}, but throws a {@link TableException} that names {@code block}. The row count excludes the marked rows,
     * and can be zero. The bounds may still be those of marked rows.
     */
    static BlockStatistics ofBlock(String table, BlockInfo block) {
        try {
            BlockStatistics stored = parseMetadata(block.getMetadata());
            return new BlockStatistics(stored.rowCount - block.getMarkedRowCount(), stored.bounds);
        } catch (IllegalArgumentException e) {
            throw RowBlock.describeInvalidBlock(table, block, e);
        }
    }

    void checkRowCount(int storedRowCount) {
        checkArgument(storedRowCount == rowCount, "it has %s rows, and its metadata says %s", storedRowCount, rowCount);
    }

    /** Bounds that omit a value would make a query skip it. */
    void checkBounds(ArrowArray array) {
        List<byte[]> claimed = bounds.get(array.field().getName());
        if (claimed != null) {
            List<byte[]> actual = SortKeys.computeBounds(array);
            checkArgument(
                    actual.isEmpty()
                            || (Arrays.compareUnsigned(claimed.get(0), actual.get(0)) <= 0
                                    && Arrays.compareUnsigned(claimed.get(1), actual.get(1)) >= 0),
                    "column '%s' has a value outside the bounds in the block's metadata",
                    array.field().getName());
        }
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
