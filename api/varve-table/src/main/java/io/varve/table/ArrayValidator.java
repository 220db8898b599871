package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import com.google.common.math.LongMath;
import com.google.common.primitives.Bytes;
import io.varve.protocol.BufferPool;
import io.varve.protocol.runtime.WorkMeter;
import io.varve.table.ColumnType.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/** Checks that an array is well-formed and holds only values of its type. Native code reads it afterwards. */
final class ArrayValidator {
    /** The first instants that DuckDB can print, in microseconds and in nanoseconds. */
    private static final long MIN_MICROS = -9_223_372_022_400_000_000L;

    private static final long MIN_NANOS = -9_223_286_400_000_000_000L;

    /** A report for each value would cost more than the check of a number. */
    private static final int METERED_VALUE_COUNT = 64;

    /** The objects that hold one value of a map's key in a hash set. */
    private static final int KEY_OVERHEAD_BYTES = 160;

    /** SQL finds values of these kinds equal although their bytes differ. */
    private static final Set<Kind> AMBIGUOUS_KEY_KINDS =
            Set.of(Kind.FLOATING_POINT, Kind.INTERVAL, Kind.FORMATTED_TEXT);

    private ArrayValidator() {}

    /** Throws {@link IllegalArgumentException}, which names the column, unless {@code array} holds values of {@code type}. */
    static void checkColumn(ArrowArray array, ColumnType type) {
        ArrowTypes.checkField(array.field(), type);
        try {
            checkBuffers(array);
            checkValues(
                    array, ArrowTypes.holdsSqlText(array.field(), type) ? ColumnType.VARCHAR : type, 0, array.length());
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "column '%s' of type %s has %s".formatted(array.field().getName(), type, e.getMessage()), e);
        }
    }

    /** Checks that every value lies within the buffers of {@code array}, whose offsets have 32 bits. */
    static void checkBuffers(ArrowArray array) {
        if (array.buffers().isEmpty()) {
            return;
        }
        long length = array.length();
        WorkMeter.recordWork(length);
        array.children().forEach(ArrayValidator::checkBuffers);
        checkSize(array.buffers().get(0), array.nullCount() == 0 ? 0 : length);
        if (array.buffers().size() == 1) {
            long childLength = length * array.getOffset(1);
            for (ArrowArray child : array.children()) {
                checkArgument(
                        child.length() >= childLength,
                        "a child array of %s values; expected %s",
                        child.length(),
                        childLength);
            }
        } else if (array.getType() instanceof ArrowType.FixedSizeBinary bytes) {
            // Arrow's layout has a wrong bit width for very wide values.
            checkArgument(bytes.getByteWidth() > 0, "values of %s bytes", bytes.getByteWidth());
            checkSize(array.getValues(), 8 * Math.min(length * bytes.getByteWidth(), Integer.MAX_VALUE));
        } else if (!array.isVariableWidth() && array.children().isEmpty()) {
            checkSize(array.getValues(), length * ArrowTypes.getBitWidth(array.getType()));
        } else if (length > 0) {
            checkSize(array.buffers().get(1), 32 * (length + 1));
            checkOffsets(array);
        }
    }

    private static void checkSize(ByteBuffer buffer, long bitCount) {
        checkArgument(
                8L * buffer.limit() >= bitCount,
                "a buffer of %s bytes; expected %s",
                buffer.limit(),
                (bitCount + 7) / 8);
    }

    private static void checkOffsets(ArrowArray array) {
        int[] offsets = array.copyOffsets();
        int previous = 0;
        int signBits = 0;
        for (int offset : offsets) {
            signBits |= offset | (offset - previous);
            previous = offset;
        }
        checkArgument(signBits >= 0, "decreasing offsets");
        int limit = array.isVariableWidth()
                ? array.getValues().limit()
                : array.children().get(0).length();
        checkArgument(previous <= limit, "the offset %s; expected at most %s", previous, limit);
        if (array.getType() instanceof ArrowType.Utf8 && !isAscii(array.getValues(), offsets[0], previous)) {
            WorkMeter.reserveTemporaryBytes(previous + 4L * offsets.length);
            byte[] text = BufferPool.acquireBuffer(previous);
            array.getValues().get(0, text, 0, previous);
            for (int index = 0; index < array.length(); index++) {
                checkArgument(
                        Utf8.isWellFormed(text, offsets[index], offsets[index + 1] - offsets[index]),
                        "invalid UTF-8 at index %s",
                        index);
            }
            BufferPool.releaseBuffer(text);
        }
    }

    static boolean isAscii(ByteBuffer text, int start, int end) {
        long bits = 0;
        int index = start;
        for (; index + Long.BYTES <= end; index += Long.BYTES) {
            bits |= text.getLong(index);
        }
        for (; index < end; index++) {
            bits |= text.get(index);
        }
        return (bits & 0x8080808080808080L) == 0;
    }

    /** Skips the children of a null, which may hold anything. */
    private static void checkValues(ArrowArray array, ColumnType type, int start, int end) {
        ArrowArray.RangeConsumer check = createCheck(array, type);
        if (check != null) {
            check.acceptRange(start, end);
        }
    }

    private static ArrowArray.@Nullable RangeConsumer createCheck(ArrowArray array, ColumnType type) {
        List<ArrowArray.RangeConsumer> childChecks = new ArrayList<>();
        for (int index = 0; index < array.children().size(); index++) {
            Optional.ofNullable(createCheck(array.children().get(index), type.getChildType(index)))
                    .ifPresent(childChecks::add);
        }
        IntPredicate isValid = hasOnlyUsualValues(array, type) ? null : createPredicate(array, type);
        if (isValid == null && childChecks.isEmpty()) {
            return null;
        }
        ArrowArray.RangeConsumer runCheck = (start, end) -> {
            for (int index = start; isValid != null && index < end; index++) {
                if ((index - start) % METERED_VALUE_COUNT == 0) {
                    WorkMeter.recordWork(Math.min(end - index, METERED_VALUE_COUNT));
                }
                checkArgument(isValid.test(index), "an invalid or out-of-range %s value at index %s", type, index);
            }
            childChecks.forEach(check -> check.acceptRange(array.getOffset(start), array.getOffset(end)));
        };
        return (start, end) -> {
            WorkMeter.recordWork(end - start);
            ArrowArray.forEachRun(array::isNull, start, end, runCheck);
        };
    }

    /** Proves in one pass without branches that all times or decimals are far from their limits, which spares the test of each. */
    private static boolean hasOnlyUsualValues(ArrowArray array, ColumnType type) {
        ByteBuffer values = array.buffers().isEmpty() ? ByteBuffer.allocate(0) : array.getValues();
        int length = array.length();
        long magnitudeBits = 0;
        if (array.getType() instanceof ArrowType.Timestamp) {
            WorkMeter.recordWork(length);
            for (int index = 0; index < length; index++) {
                long value = values.getLong(8 * index);
                magnitudeBits |= value ^ (value >> 63);
            }
            return magnitudeBits < Long.MAX_VALUE / 2 / Math.max(1, ArrowTypes.getUnitNanos(array.getType()) / 1000);
        }
        if (array.getType() instanceof ArrowType.Decimal decimal
                && decimal.getBitWidth() == 128
                && type.getKind() == Kind.DECIMAL) {
            WorkMeter.recordWork(length);
            long highBits = 0;
            for (int index = 0; index < length; index++) {
                long value = values.getLong(16 * index);
                magnitudeBits |= value ^ (value >> 63);
                highBits |= values.getLong(16 * index + 8) ^ (value >> 63);
            }
            return highBits == 0 && magnitudeBits < LongMath.pow(10, Math.min(18, decimal.getPrecision())) - 1;
        }
        return false;
    }

    /** Returns null if every value of the layout is valid. */
    private static @Nullable IntPredicate createPredicate(ArrowArray array, ColumnType type) {
        ByteBuffer values = array.getValues();
        if (type.isTextEncoded()) {
            return index ->
                    TextFormats.applyToText(array.getValueBuffer(index), text -> TextFormats.isValidText(text, type));
        }
        if (type.getArrowType() instanceof ArrowType.Decimal) {
            return createRangePredicate(array, FixedPoint.ofType(type));
        }
        return switch (type.getKind()) {
            case DATE -> index -> values.getInt(4 * index) != Integer.MIN_VALUE;
            case TIME -> {
                long maximum = 86_400_000_000_000L / ArrowTypes.getUnitNanos(type.getArrowType());
                yield index -> Long.compareUnsigned(values.getLong(8 * index), maximum) <= 0;
            }
            case TIMESTAMP -> createTimestampPredicate(values, ArrowTypes.getUnitNanos(type.getArrowType()));
            case INTERVAL -> index -> values.getLong(16 * index + 8) % 1000 == 0;
            case MAP -> index -> hasDistinctKeys(array, type, index, /* comparesAsSql= */ false);
            case UNION -> index -> hasOnlyTaggedMember(array.children(), index);
            default -> null;
        };
    }

    private static IntPredicate createRangePredicate(ArrowArray array, FixedPoint range) {
        ByteBuffer values = array.getValues();
        long maximum = range.maximum()
                .unscaledValue()
                .min(BigInteger.valueOf(Long.MAX_VALUE))
                .longValue();
        return index -> {
            if (range.byteWidth() == 16) {
                long lowBits = values.getLong(16 * index);
                if (values.getLong(16 * index + 8) == lowBits >> 63 && lowBits <= maximum && lowBits >= -maximum) {
                    return true;
                }
            }
            byte[] bytes = array.getBytes(index);
            Bytes.reverse(bytes);
            return range.isInRange(new BigDecimal(new BigInteger(bytes), range.scale()));
        };
    }

    private static IntPredicate createTimestampPredicate(ByteBuffer values, long unitNanos) {
        long minimum = unitNanos == 1 ? MIN_NANOS : MIN_MICROS / (unitNanos / 1000);
        long maximum = Long.MAX_VALUE / Math.max(1, unitNanos / 1000);
        return index -> {
            long value = values.getLong(8 * index);
            return (value >= minimum && value <= maximum) || Math.abs(value) == Long.MAX_VALUE;
        };
    }

    private static boolean hasOnlyTaggedMember(List<ArrowArray> children, int index) {
        int selected = 1 + Byte.toUnsignedInt(children.get(0).getValues().get(index));
        return !children.get(0).isNull(index)
                && selected < children.size()
                && IntStream.range(1, children.size())
                        .allMatch(member ->
                                member == selected || children.get(member).isNull(index));
    }

    /**
     * Throws {@link TableException} for a map within {@code rows} whose keys differ only in their bytes. Only new rows get
     * this check, so that stored ones can still be read and rewritten.
     */
    static void checkNewMapKeys(VectorSchemaRoot rows, TableSchema schema) {
        for (int index = 0; index < schema.columns().size(); index++) {
            checkNewMapKeys(rows.getVector(index), schema.columns().get(index));
        }
    }

    static void checkNewMapKeys(FieldVector vector, Column column) {
        if (column.type().containsType(ArrayValidator::hasAmbiguousKeyType)
                && hasEqualMapKeys(ArrowArray.ofVector(vector), column.type(), 0, vector.getValueCount())) {
            throw new TableException(
                    "Column '%s' has a map with keys that SQL finds equal, such as 0.0 and -0.0, or with a null key"
                            .formatted(column.name()));
        }
    }

    private static boolean hasAmbiguousKeyType(ColumnType type) {
        return type.getKind() == Kind.MAP
                && type.getChildType(0)
                        .getChildType(0)
                        .containsType(part -> AMBIGUOUS_KEY_KINDS.contains(part.getKind()));
    }

    private static boolean hasEqualMapKeys(ArrowArray array, ColumnType type, int start, int end) {
        WorkMeter.recordWork(end - start);
        return !array.children().isEmpty()
                && IntStream.range(start, end)
                        .filter(index -> !array.isNull(index))
                        .anyMatch(index -> (type.getKind() == Kind.MAP
                                        && !hasDistinctKeys(array, type, index, /* comparesAsSql= */ true))
                                || IntStream.range(0, array.children().size())
                                        .anyMatch(child -> hasEqualMapKeys(
                                                array.children().get(child),
                                                type.getChildType(child),
                                                array.getOffset(index),
                                                array.getOffset(index + 1))));
    }

    /** Returns equal objects for the scalars that SQL finds equal: both zeros, all NaNs, all spellings, and a month and 30 days. */
    private static Object readSqlValue(ArrowArray array, ColumnType type, int index) {
        if (type.getKind() == Kind.FORMATTED_TEXT) {
            return TextFormats.applyToText(array.getValueBuffer(index), text -> TextFormats.normalizeText(text, type));
        }
        ByteBuffer values = array.getValues();
        if (array.getType() instanceof ArrowType.FloatingPoint) {
            return ByteBuffer.wrap(
                    requireNonNull(SortKeys.createKeyEncoder(array)).apply(index));
        }
        return array.getType() instanceof ArrowType.Interval
                ? Duration.ofDays(30L * values.getInt(16 * index) + values.getInt(16 * index + 4))
                        .plusNanos(values.getLong(16 * index + 8))
                : readBytes(array, index);
    }

    private static Object readBytes(ArrowArray array, int index) {
        return ByteBuffer.wrap(array.getBytes(index));
    }

    private static boolean hasDistinctKeys(ArrowArray map, ColumnType type, int index, boolean comparesAsSql) {
        ArrowArray entries = map.children().get(0);
        ArrowArray keys = entries.children().get(0);
        WorkMeter.reserveTemporaryBytes(estimateKeyBytes(keys, map.getOffset(index), map.getOffset(index + 1)));
        Set<Object> distinctKeys = new HashSet<>();
        return IntStream.range(map.getOffset(index), map.getOffset(index + 1))
                .allMatch(entry -> !entries.isNull(entry)
                        && !keys.isNull(entry)
                        && distinctKeys.add(readKey(keys, type.getChildType(0).getChildType(0), entry, comparesAsSql)));
    }

    private static long estimateKeyBytes(ArrowArray array, int start, int end) {
        if (start == end) {
            return 0;
        }
        long byteCount = (long) KEY_OVERHEAD_BYTES * (end - start)
                + (array.isVariableWidth() ? array.getOffset(end) - array.getOffset(start) : 0);
        for (ArrowArray child : array.children()) {
            byteCount += estimateKeyBytes(child, array.getOffset(start), array.getOffset(end));
        }
        return byteCount;
    }

    private static Object readKey(ArrowArray array, ColumnType type, int index, boolean comparesAsSql) {
        WorkMeter.recordWork(0);
        if (array.isNull(index)) {
            return Kind.NULL;
        }
        if (array.children().isEmpty()) {
            return comparesAsSql ? readSqlValue(array, type, index) : readBytes(array, index);
        }
        return IntStream.range(0, array.children().size())
                .boxed()
                .flatMap(child -> IntStream.range(array.getOffset(index), array.getOffset(index + 1))
                        .mapToObj(childIndex -> readKey(
                                array.children().get(child), type.getChildType(child), childIndex, comparesAsSql)))
                .toList();
    }
}
