package io.varve.table;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SortKeys} of UUIDs. A block of release 0.1.0 holds them as text, with the bounds of that text. So a key starts with a byte
 * that no UTF-8 has, and each filter also selects all text.
 */
final class UuidKeys {
    private static final byte PREFIX = (byte) 0xfe;
    private static final int VALUE_BYTES = 16;

    private UuidKeys() {}

    static boolean isUuid(ArrowType type) {
        return type instanceof ArrowType.FixedSizeBinary bytes && bytes.getByteWidth() == VALUE_BYTES;
    }

    static boolean isKey(byte[] key) {
        return key.length == 1 + VALUE_BYTES && key[0] == PREFIX;
    }

    /** Returns the inclusive range of the keys of all text. */
    static List<byte[]> getTextRange() {
        return List.of(new byte[0], new byte[] {PREFIX - 1});
    }

    /** A bound that is no {@link UUID} is open. */
    static List<byte[]> encodeRange(ColumnRange range) {
        return List.of(encodeBound(range.lowerBound(), 0), encodeBound(range.upperBound(), -1));
    }

    static byte[] encodeValue(ArrowArray array, int row) {
        byte[] key = new byte[1 + VALUE_BYTES];
        key[0] = PREFIX;
        array.getValues().get(VALUE_BYTES * row, key, 1, VALUE_BYTES);
        return key;
    }

    /** Returns no keys if all values are null. */
    static List<byte[]> computeBounds(ArrowArray array) {
        List<byte[]> bounds = List.of();
        for (int row = 0; row < array.length(); row++) {
            if (!array.isNull(row)) {
                byte[] key = encodeValue(array, row);
                if (bounds.isEmpty()) {
                    bounds = List.of(key, key);
                } else if (Arrays.compareUnsigned(key, bounds.get(0)) < 0) {
                    bounds = List.of(key, bounds.get(1));
                } else if (Arrays.compareUnsigned(key, bounds.get(1)) > 0) {
                    bounds = List.of(bounds.get(0), key);
                }
            }
        }
        return bounds;
    }

    private static byte[] encodeBound(@Nullable Object bound, long openBits) {
        UUID value = bound instanceof UUID given ? given : new UUID(openBits, openBits);
        return ByteBuffer.allocate(1 + VALUE_BYTES)
                .put(PREFIX)
                .putLong(value.getMostSignificantBits())
                .putLong(value.getLeastSignificantBits())
                .array();
    }
}
