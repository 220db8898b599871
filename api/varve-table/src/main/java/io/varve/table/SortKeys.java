package io.varve.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.varve.protocol.BufferPool;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import org.apache.arrow.memory.util.MemoryUtil;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/** Maps values to short byte strings. Distinct values may share a key, but a greater value never has a smaller key. */
final class SortKeys {
    static final int MAX_KEY_BYTES = 32;

    private static final BigDecimal MIN_LONG = BigDecimal.valueOf(Long.MIN_VALUE);
    private static final BigDecimal MAX_LONG = BigDecimal.valueOf(Long.MAX_VALUE);

    private SortKeys() {}

    /** Returns the least and the greatest key of the non-null values, or no keys if the type has none. */
    static List<byte[]> computeBounds(FieldVector vector) {
        if (vector instanceof VarCharVector strings) {
            return computeStringBounds(strings);
        }
        IntToLongFunction reader = createKeyReader(vector);
        if (reader == null) {
            return List.of();
        }
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        long validity = vector.getValidityBufferAddress();
        for (int row = vector.getValueCount() - 1; row >= 0; row--) {
            if ((MemoryUtil.getByte(validity + (row >> 3)) & (1 << (row & 7))) != 0) {
                long key = reader.applyAsLong(row);
                minimum = Math.min(minimum, key);
                maximum = Math.max(maximum, key);
            }
        }
        return List.of(encodeLong(minimum), encodeLong(maximum));
    }

    /** Returns the key of {@code value} in a column of {@code type}, or empty if it has none. */
    static Optional<byte[]> encodeValue(ColumnType type, @Nullable Object value) {
        ArrowType arrowType = type.getArrowType();
        if (value instanceof String text && type.equals(ColumnType.VARCHAR)) {
            byte[] bytes = text.getBytes(UTF_8);
            return Optional.of(Arrays.copyOf(bytes, Math.min(bytes.length, MAX_KEY_BYTES)));
        }
        if (value instanceof Number number) {
            return encodeNumber(arrowType, number);
        }
        if (value instanceof LocalDate date) {
            return type.equals(ColumnType.DATE)
                    ? Optional.of(encodeLong(date.toEpochDay()))
                    : encodeValue(type, date.atStartOfDay());
        }
        if (value instanceof LocalDateTime time) {
            return encodeValue(type, time.toInstant(ZoneOffset.UTC));
        }
        if (value instanceof Instant time && arrowType instanceof ArrowType.Timestamp timestamp) {
            int scale = switch (timestamp.getUnit()) {
                case SECOND -> 0;
                case MILLISECOND -> 3;
                case MICROSECOND -> 6;
                case NANOSECOND -> 9;
            };
            return Optional.of(encodeDecimal(
                    BigDecimal.valueOf(time.getEpochSecond()).add(BigDecimal.valueOf(time.getNano(), 9)), scale));
        }
        return Optional.empty();
    }

    private static Optional<byte[]> encodeNumber(ArrowType type, Number number) {
        if (type instanceof ArrowType.FloatingPoint) {
            return Optional.of(encodeLong(toSortableBits(number.doubleValue())));
        }
        if (!Double.isFinite(number.doubleValue())
                || !(type instanceof ArrowType.Int || type instanceof ArrowType.Decimal)) {
            return Optional.empty();
        }
        return Optional.of(encodeDecimal(
                new BigDecimal(number.toString()), type instanceof ArrowType.Decimal decimal ? decimal.getScale() : 0));
    }

    private static @Nullable IntToLongFunction createKeyReader(FieldVector vector) {
        // ArrowBuf checks its bounds and reference count at every access, which takes most of the time here.
        long data = vector.getDataBufferAddress();
        return switch (vector.getMinorType()) {
            case TINYINT -> row -> MemoryUtil.getByte(data + row);
            case SMALLINT -> row -> MemoryUtil.getShort(data + 2L * row);
            case INT, DATEDAY -> row -> MemoryUtil.getInt(data + 4L * row);
            case BIGINT, TIMESTAMPSEC, TIMESTAMPMILLI, TIMESTAMPMICRO, TIMESTAMPNANO, TIMESTAMPMICROTZ ->
                row -> MemoryUtil.getLong(data + 8L * row);
            case UINT1 -> row -> Byte.toUnsignedLong(MemoryUtil.getByte(data + row));
            case UINT2 -> row -> Short.toUnsignedLong(MemoryUtil.getShort(data + 2L * row));
            case UINT4 -> row -> Integer.toUnsignedLong(MemoryUtil.getInt(data + 4L * row));
            case UINT8 -> row -> saturateToLong(0, MemoryUtil.getLong(data + 8L * row));
            case FLOAT4 -> row -> toSortableBits(Float.intBitsToFloat(MemoryUtil.getInt(data + 4L * row)));
            case FLOAT8 -> row -> toSortableBits(Double.longBitsToDouble(MemoryUtil.getLong(data + 8L * row)));
            case DECIMAL ->
                row -> saturateToLong(MemoryUtil.getLong(data + 16L * row + 8), MemoryUtil.getLong(data + 16L * row));
            default -> null;
        };
    }

    private static List<byte[]> computeStringBounds(VarCharVector vector) {
        int rowCount = vector.getValueCount();
        int[] offsets = new int[rowCount + 1];
        BlockBuilder.viewOffsets(vector, 0, offsets.length).get(offsets);
        byte[] data = BufferPool.acquireBuffer(offsets[rowCount]);
        vector.getDataBuffer().getBytes(0, data, 0, offsets[rowCount]);
        byte[] minimum = {(byte) 0xff};
        byte[] maximum = {};
        for (int row = 0; row < rowCount; row++) {
            int start = offsets[row];
            int end = Math.min(offsets[row + 1], start + MAX_KEY_BYTES);
            if (compareKeys(data, start, end, minimum) < 0 && !vector.isNull(row)) {
                minimum = Arrays.copyOfRange(data, start, end);
            }
            if (compareKeys(data, start, end, maximum) > 0 && !vector.isNull(row)) {
                maximum = Arrays.copyOfRange(data, start, end);
            }
        }
        BufferPool.releaseBuffer(data);
        return List.of(minimum, maximum);
    }

    /** Most keys differ within a few bytes, for which {@link Arrays#compareUnsigned} is several times slower. */
    private static int compareKeys(byte[] data, int start, int end, byte[] key) {
        int length = Math.min(end - start, key.length);
        for (int index = 0; index < length; index++) {
            if (data[start + index] != key[index]) {
                return Byte.compareUnsigned(data[start + index], key[index]);
            }
        }
        return end - start - key.length;
    }

    /** Follows SQL, in which the two zeros are equal and NaN is the greatest value. */
    private static long toSortableBits(double value) {
        long bits = value == 0 ? 0 : Double.doubleToLongBits(value);
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }

    private static long saturateToLong(long highBits, long lowBits) {
        if (highBits == lowBits >> 63) {
            return lowBits;
        }
        return highBits < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    private static byte[] encodeDecimal(BigDecimal value, int scale) {
        return encodeLong(
                value.scaleByPowerOfTen(scale).max(MIN_LONG).min(MAX_LONG).longValue());
    }

    private static byte[] encodeLong(long value) {
        return Longs.toByteArray(value ^ Long.MIN_VALUE);
    }
}
