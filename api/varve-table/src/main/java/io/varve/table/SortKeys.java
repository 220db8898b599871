package io.varve.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.apache.arrow.vector.types.Types;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/** Maps values to short byte strings. Distinct values may share a key, but a greater value never has a smaller key. */
final class SortKeys {
    static final int MAX_KEY_BYTES = 32;

    private static final BigDecimal MIN_LONG = BigDecimal.valueOf(Long.MIN_VALUE);
    private static final BigDecimal MAX_LONG = BigDecimal.valueOf(Long.MAX_VALUE);

    private SortKeys() {}

    /** Returns whether blocks have bounds for a column of {@code type} that follow the order of its values. */
    static boolean hasKeys(ColumnType type) {
        return !type.allowsTextBlocks() && !type.equals(ColumnType.BOOLEAN) && !type.equals(ColumnType.BLOB);
    }

    /** Returns whether rows can be ordered by a column of {@code type}, which needs no bounds. */
    static boolean hasRowKeys(ColumnType type) {
        return hasKeys(type)
                || type.getKind() == ColumnType.Kind.INTEGER
                || type.getKind() == ColumnType.Kind.TIMESTAMP;
    }

    /**
     * Returns a function from the index of a row of {@code arrays}, whose types {@link #hasRowKeys}, to a key that sorts like the
     * row with nulls last. Unlike the keys of bounds, it is not truncated.
     */
    static IntFunction<byte[]> createRowEncoder(List<ArrowArray> arrays) {
        List<IntFunction<byte[]>> encoders =
                arrays.stream().map(SortKeys::createExactEncoder).toList();
        byte[] nullKey = {1};
        return row -> {
            byte[] key = {};
            for (int index = 0; index < encoders.size(); index++) {
                byte[] part = arrays.get(index).isNull(row)
                        ? nullKey
                        : encoders.get(index).apply(row);
                key = index == 0 ? part : Bytes.concat(key, part);
            }
            return key;
        };
    }

    /** Each key starts with a zero, and none is a prefix of another. */
    private static IntFunction<byte[]> createExactEncoder(ArrowArray array) {
        ByteBuffer data = array.getValues();
        if (array.isVariableWidth()) {
            return row -> {
                int start = array.getOffset(row);
                byte[] key = new byte[array.getOffset(row + 1) - start + 2];
                for (int index = 1; index < key.length - 1; index++) {
                    // UTF-8 has no byte 0xff, so this frees the zero to end the string.
                    key[index] = (byte) (data.get(start + index - 1) + 1);
                }
                return key;
            };
        }
        if (array.getType() instanceof ArrowType.Decimal decimal) {
            int wordCount = decimal.getBitWidth() / Long.SIZE;
            return row -> {
                ByteBuffer key = ByteBuffer.allocate(1 + Long.BYTES * wordCount).position(1);
                for (int word = wordCount - 1; word >= 0; word--) {
                    long bits = data.getLong(Long.BYTES * (wordCount * row + word));
                    key.putLong(word == wordCount - 1 ? bits ^ Long.MIN_VALUE : bits);
                }
                return key.array();
            };
        }
        IntToLongFunction reader = switch (Types.getMinorTypeForArrowType(array.getType())) {
            case UINT8 -> row -> data.getLong(8 * row) ^ Long.MIN_VALUE;
            case TIMESTAMPNANOTZ -> row -> data.getLong(8 * row);
            default -> requireNonNull(createKeyReader(array));
        };
        return row -> ByteBuffer.allocate(9)
                .putLong(1, reader.applyAsLong(row) ^ Long.MIN_VALUE)
                .array();
    }

    /** Returns the least and the greatest key of the non-null values, or no keys if the type has none. */
    static List<byte[]> computeBounds(ArrowArray array) {
        if (array.getType() instanceof ArrowType.Utf8) {
            return computeStringBounds(array);
        }
        if (UuidKeys.isUuid(array.getType())) {
            return UuidKeys.computeBounds(array);
        }
        IntToLongFunction reader = createKeyReader(array);
        if (reader == null) {
            return List.of();
        }
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int row = array.length() - 1; row >= 0; row--) {
            if (!array.isNull(row)) {
                long key = reader.applyAsLong(row);
                minimum = Math.min(minimum, key);
                maximum = Math.max(maximum, key);
            }
        }
        return List.of(encodeLong(minimum), encodeLong(maximum));
    }

    /** Returns a function from the index of a non-null value to its key, or null if the type has no keys. */
    static @Nullable IntFunction<byte[]> createKeyEncoder(ArrowArray array) {
        if (array.getType() instanceof ArrowType.Utf8) {
            return row -> truncateKey(array.getBytes(row));
        }
        IntToLongFunction reader = createKeyReader(array);
        return reader == null ? null : row -> encodeLong(reader.applyAsLong(row));
    }

    /** Returns a key above that of any value. */
    static byte[] getMaxKey() {
        byte[] key = new byte[MAX_KEY_BYTES];
        Arrays.fill(key, (byte) 0xff);
        return key;
    }

    /**
     * Returns whether the key of the non-null value at an index is in one of the ascending, disjoint and inclusive ranges, or null if
     * the type has no keys.
     */
    static @Nullable IntPredicate createRangeTest(ArrowArray array, List<byte[]> lowerKeys, List<byte[]> upperKeys) {
        if (array.getType() instanceof ArrowType.Utf8) {
            byte[] data = array.getValues().array();
            int dataOffset = array.getValues().arrayOffset();
            int[] offsets = array.copyOffsets();
            return row -> {
                int start = dataOffset + offsets[row];
                int end = Math.min(dataOffset + offsets[row + 1], start + MAX_KEY_BYTES);
                int index = findFirstIndex(
                        upperKeys.size(), range -> compareKeys(data, start, end, upperKeys.get(range)) <= 0);
                return index < lowerKeys.size() && compareKeys(data, start, end, lowerKeys.get(index)) >= 0;
            };
        }
        if (UuidKeys.isUuid(array.getType())) {
            return row -> {
                byte[] key = UuidKeys.encodeValue(array, row);
                int index = findFirstIndex(
                        upperKeys.size(), range -> compareKeys(key, 0, key.length, upperKeys.get(range)) <= 0);
                return index < lowerKeys.size() && compareKeys(key, 0, key.length, lowerKeys.get(index)) >= 0;
            };
        }
        IntToLongFunction reader = createKeyReader(array);
        if (reader == null) {
            return null;
        }
        long[] lower = lowerKeys.stream()
                .mapToLong(key -> decodeLong(key, Long.MIN_VALUE))
                .toArray();
        long[] upper = upperKeys.stream()
                .mapToLong(key -> decodeLong(key, Long.MAX_VALUE))
                .toArray();
        if (lower.length == 1) {
            return row -> {
                long key = reader.applyAsLong(row);
                return key >= lower[0] && key <= upper[0];
            };
        }
        return row -> {
            long key = reader.applyAsLong(row);
            int index = Arrays.binarySearch(upper, key);
            index = index < 0 ? -index - 1 : index;
            return index < lower.length && lower[index] <= key;
        };
    }

    /** Returns the first index below {@code count} from which on {@code isReached} holds, or else {@code count}. */
    static int findFirstIndex(int count, IntPredicate isReached) {
        int start = 0;
        for (int end = count; start < end; ) {
            int middle = (start + end) >>> 1;
            if (isReached.test(middle)) {
                end = middle;
            } else {
                start = middle + 1;
            }
        }
        return start;
    }

    /** Returns the key of {@code value} in a column of {@code type}, or empty if it has none. */
    static Optional<byte[]> encodeValue(ColumnType type, @Nullable Object value) {
        ArrowType arrowType = type.getArrowType();
        if (value instanceof String text && type.equals(ColumnType.VARCHAR)) {
            return Optional.of(truncateKey(text.getBytes(UTF_8)));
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
        if (value instanceof Instant time && type.equals(ColumnType.DATE)) {
            return Optional.of(encodeLong(Math.floorDiv(
                    time.getEpochSecond(), ChronoUnit.DAYS.getDuration().toSeconds())));
        }
        if (value instanceof Instant time && arrowType instanceof ArrowType.Timestamp timestamp) {
            int scale = switch (timestamp.getUnit()) {
                case SECOND -> 0;
                case MILLISECOND -> 3;
                case MICROSECOND -> 6;
                case NANOSECOND -> 9;
            };
            BigDecimal seconds = BigDecimal.valueOf(time.getEpochSecond()).add(BigDecimal.valueOf(time.getNano(), 9));
            // The key of a time beyond the type's range would pass that of an infinity.
            return seconds.scaleByPowerOfTen(scale).abs().compareTo(MAX_LONG) < 0
                    ? Optional.of(encodeDecimal(seconds, scale))
                    : Optional.empty();
        }
        return Optional.empty();
    }

    private static byte[] truncateKey(byte[] bytes) {
        return Arrays.copyOf(bytes, Math.min(bytes.length, MAX_KEY_BYTES));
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

    private static @Nullable IntToLongFunction createKeyReader(ArrowArray array) {
        ByteBuffer data = array.getValues();
        return switch (Types.getMinorTypeForArrowType(array.getType())) {
            case TINYINT -> row -> data.get(row);
            case SMALLINT -> row -> data.getShort(2 * row);
            case INT, DATEDAY -> row -> data.getInt(4 * row);
            case BIGINT, TIMESTAMPSEC, TIMESTAMPMILLI, TIMESTAMPMICRO, TIMESTAMPNANO, TIMESTAMPMICROTZ ->
                row -> data.getLong(8 * row);
            case UINT1 -> row -> Byte.toUnsignedLong(data.get(row));
            case UINT2 -> row -> Short.toUnsignedLong(data.getShort(2 * row));
            case UINT4 -> row -> Integer.toUnsignedLong(data.getInt(4 * row));
            case UINT8 -> row -> saturateToLong(0, data.getLong(8 * row));
            case FLOAT4 -> row -> toSortableBits(Float.intBitsToFloat(data.getInt(4 * row)));
            case FLOAT8 -> row -> toSortableBits(Double.longBitsToDouble(data.getLong(8 * row)));
            case DECIMAL -> row -> saturateToLong(data.getLong(16 * row + 8), data.getLong(16 * row));
            default -> null;
        };
    }

    private static List<byte[]> computeStringBounds(ArrowArray array) {
        int rowCount = array.length();
        int[] offsets = array.copyOffsets();
        byte[] data = array.getValues().array();
        int dataOffset = array.getValues().arrayOffset();
        byte[] minimum = {(byte) 0xff};
        byte[] maximum = {};
        for (int row = 0; row < rowCount; row++) {
            int start = dataOffset + offsets[row];
            int end = Math.min(dataOffset + offsets[row + 1], start + MAX_KEY_BYTES);
            if (compareKeys(data, start, end, minimum) < 0 && !array.isNull(row)) {
                minimum = Arrays.copyOfRange(data, start, end);
            }
            if (compareKeys(data, start, end, maximum) > 0 && !array.isNull(row)) {
                maximum = Arrays.copyOfRange(data, start, end);
            }
        }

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

    /** A key of another length is an open bound. */
    private static long decodeLong(byte[] key, long openBound) {
        return key.length == Long.BYTES ? Longs.fromByteArray(key) ^ Long.MIN_VALUE : openBound;
    }

    private static byte[] encodeLong(long value) {
        return Longs.toByteArray(value ^ Long.MIN_VALUE);
    }
}
