package io.varve.spark;

import io.varve.table.ColumnType;
import io.varve.table.TableException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.function.IntFunction;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/**
 * The views of one vector of fixed-width values. Each converts a value when Spark reads it, so one that Spark cannot hold fails only
 * a query that uses it. Spark also copies the primitive values under nulls, which may be any bits.
 */
final class FixedWidthColumns {
    private static final long NANOS_PER_HOUR = 3_600_000_000_000L;

    private final FieldVector vector;
    private final ColumnType columnType;
    private final DataType sparkType;
    private final String columnName;
    private final long address;

    FixedWidthColumns(FieldVector vector, ColumnType columnType, DataType sparkType, String columnName) {
        this.vector = vector;
        this.columnType = columnType;
        this.sparkType = sparkType;
        this.columnName = columnName;
        address = vector.getDataBufferAddress();
    }

    ColumnVector createColumn() {
        return switch (columnType.getKind()) {
            case INTEGER -> createIntegerColumn();
            case DECIMAL ->
                ((DecimalType) sparkType).precision() <= Decimal.MAX_LONG_DIGITS()
                        ? new ShortDecimalColumn()
                        : new LongDecimalColumn();
            case DATE -> sparkType.equals(DataTypes.DateType) ? new DateColumn() : new PrimitiveColumn();
            case TIMESTAMP -> sparkType.equals(DataTypes.LongType) ? new PrimitiveColumn() : new TimestampColumn();
            case TIME -> new TextColumn(this::formatTime);
            case UUID ->
                new TextColumn(index -> new UUID(
                                Long.reverseBytes(readLong(2L * index)), Long.reverseBytes(readLong(2L * index + 1)))
                        .toString());
            case INTERVAL -> new TextColumn(this::formatInterval);
            default -> new PrimitiveColumn();
        };
    }

    private ColumnVector createIntegerColumn() {
        if (sparkType.equals(DataTypes.StringType)) {
            return new TextColumn(index -> readUnscaledValue(index).toString());
        }
        if (sparkType instanceof DecimalType) {
            return new LongDecimalColumn();
        }
        return ((ArrowType.Int) columnType.getArrowType()).getIsSigned() ? new PrimitiveColumn() : new UnsignedColumn();
    }

    private long readLong(long wordIndex) {
        return Platform.getLong(null, address + 8 * wordIndex);
    }

    private BigInteger readUnscaledValue(int index) {
        int width = ((BaseFixedWidthVector) vector).getTypeWidth();
        byte[] bigEndian = new byte[width];
        for (int offset = 0; offset < width; offset++) {
            bigEndian[width - 1 - offset] = Platform.getByte(null, address + (long) width * index + offset);
        }
        return columnType.getArrowType() instanceof ArrowType.Int
                ? new BigInteger(1, bigEndian)
                : new BigInteger(bigEndian);
    }

    private String formatTime(int index) {
        boolean hasNanos = ((ArrowType.Time) columnType.getArrowType()).getUnit() == TimeUnit.NANOSECOND;
        return formatClock(readLong(index) * (hasNanos ? 1 : 1000));
    }

    /** Gives the text of Varve's SQL. Spark has a type with months, days and microseconds too, but no sink accepts it. */
    private String formatInterval(int index) {
        int months = (int) readLong(2L * index);
        int days = (int) (readLong(2L * index) >> 32);
        long nanos = readLong(2L * index + 1);
        StringJoiner text = new StringJoiner(" ");
        addUnits(text, months / 12, "year");
        addUnits(text, months % 12, "month");
        addUnits(text, days, "day");
        if (nanos != 0 || text.length() == 0) {
            text.add((nanos < 0 ? "-" : "") + formatClock(Math.abs(nanos)));
        }
        return text.toString();
    }

    private static void addUnits(StringJoiner text, long count, String unit) {
        if (count != 0) {
            text.add(count + " " + unit + (Math.abs(count) == 1 ? "" : "s"));
        }
    }

    /** The hours can exceed 23. */
    private static String formatClock(long nanos) {
        long hours = nanos / NANOS_PER_HOUR;
        String rest = DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.ofNanoOfDay(nanos % NANOS_PER_HOUR));
        return (hours < 10 ? "0" : "") + hours + rest.substring(2);
    }

    private TableException describeValue(String value, String alternativeType) {
        return new TableException(
                "Column '%s' has the %s value %s, which Spark's %s cannot hold. Give the reader a schema with %s in its place"
                        .formatted(columnName, columnType, value, sparkType.sql(), alternativeType));
    }

    private final class PrimitiveColumn extends ArrowColumn {
        PrimitiveColumn() {
            super(vector, sparkType);
        }

        @Override
        public boolean getBoolean(int index) {
            return readBit(address, index);
        }

        @Override
        public byte getByte(int index) {
            return Platform.getByte(null, address + index);
        }

        @Override
        public short getShort(int index) {
            return Platform.getShort(null, address + 2L * index);
        }

        @Override
        public int getInt(int index) {
            return Platform.getInt(null, address + 4L * index);
        }

        @Override
        public long getLong(int index) {
            return readLong(index);
        }

        @Override
        public float getFloat(int index) {
            return Float.intBitsToFloat(getInt(index));
        }

        @Override
        public double getDouble(int index) {
            return Double.longBitsToDouble(readLong(index));
        }
    }

    /** Spark reads each value as the signed type of twice its width. */
    private final class UnsignedColumn extends ArrowColumn {
        UnsignedColumn() {
            super(vector, sparkType);
        }

        @Override
        public short getShort(int index) {
            return (short) Byte.toUnsignedInt(Platform.getByte(null, address + index));
        }

        @Override
        public int getInt(int index) {
            return Short.toUnsignedInt(Platform.getShort(null, address + 2L * index));
        }

        @Override
        public long getLong(int index) {
            return Integer.toUnsignedLong(Platform.getInt(null, address + 4L * index));
        }
    }

    private final class ShortDecimalColumn extends ArrowColumn {
        ShortDecimalColumn() {
            super(vector, sparkType);
        }

        @Override
        public @Nullable Decimal getDecimal(int index, int precision, int scale) {
            return isNullAt(index) ? null : Decimal.createUnsafe(readLong(2L * index), precision, scale);
        }
    }

    private final class LongDecimalColumn extends ArrowColumn {
        LongDecimalColumn() {
            super(vector, sparkType);
        }

        @Override
        public @Nullable Decimal getDecimal(int index, int precision, int scale) {
            if (isNullAt(index)) {
                return null;
            }
            BigDecimal value = new BigDecimal(readUnscaledValue(index), scale);
            if (value.precision() > precision) {
                throw describeValue(value.toPlainString(), "STRING");
            }
            return Decimal.apply(value, precision, scale);
        }
    }

    private final class DateColumn extends ArrowColumn {
        DateColumn() {
            super(vector, sparkType);
        }

        @Override
        public int getInt(int index) {
            int days = Platform.getInt(null, address + 4L * index);
            if (Math.abs(days) == Integer.MAX_VALUE && !isNullAt(index)) {
                throw describeValue(days > 0 ? "infinity" : "-infinity", "INT");
            }
            return days;
        }
    }

    /** The range of every unit fits Spark's microseconds. */
    private final class TimestampColumn extends ArrowColumn {
        private final TimeUnit unit = ((ArrowType.Timestamp) columnType.getArrowType()).getUnit();
        private final long microsPerUnit =
                unit == TimeUnit.SECOND ? 1_000_000 : unit == TimeUnit.MILLISECOND ? 1000 : 1;

        TimestampColumn() {
            super(vector, sparkType);
        }

        @Override
        public long getLong(int index) {
            long count = readLong(index);
            if (Math.abs(count) == Long.MAX_VALUE && !isNullAt(index)) {
                throw describeValue(count > 0 ? "infinity" : "-infinity", "BIGINT");
            }
            if (unit != TimeUnit.NANOSECOND) {
                return count * microsPerUnit;
            }
            if (count % 1000 != 0 && !isNullAt(index)) {
                throw describeValue(
                        LocalDateTime.ofEpochSecond(0, 0, ZoneOffset.UTC)
                                .plusNanos(count)
                                .toString(),
                        "BIGINT");
            }
            return count / 1000;
        }
    }

    private final class TextColumn extends ArrowColumn {
        private final IntFunction<String> formatter;

        TextColumn(IntFunction<String> formatter) {
            super(vector, sparkType);
            this.formatter = formatter;
        }

        @Override
        public @Nullable UTF8String getUTF8String(int index) {
            return isNullAt(index) ? null : UTF8String.fromString(formatter.apply(index));
        }
    }
}
