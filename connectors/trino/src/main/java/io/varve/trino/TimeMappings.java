package io.varve.trino;

import com.google.common.math.LongMath;
import io.trino.spi.block.Block;
import io.trino.spi.block.Fixed12Block;
import io.trino.spi.block.IntArrayBlock;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.RowBlock;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.DateTimeEncoding;
import io.trino.spi.type.DateType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.TimeType;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Timestamps;
import io.varve.table.ArrowArray;
import io.varve.table.ColumnType;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Optional;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;

/** The mappings of dates, times and intervals. Trino has no infinities and no 24:00:00. */
final class TimeMappings {
    /** Trino's intervals have either months or milliseconds, and a day of an interval need not have 24 hours. */
    private static final RowType INTERVAL = RowType.rowType(
            RowType.field("months", IntegerType.INTEGER),
            RowType.field("days", IntegerType.INTEGER),
            RowType.field("microseconds", BigintType.BIGINT));

    /** Trino packs these into 52 bits, beside the time zone. */
    private static final long MAX_ZONED_MILLIS = (1L << 51) - 1;

    private static final int MAX_OFFSET_SECONDS = 14 * 3600;

    private TimeMappings() {}

    static TypeMapping mapTime(ColumnType type) {
        return switch (type.getArrowType()) {
            case ArrowType.Date _ -> new TypeMapping(DateType.DATE, TimeMappings::convertDates);
            case ArrowType.Time time ->
                new TypeMapping(
                        TimeType.createTimeType(getPrecision(time.getUnit())),
                        (array, rows) ->
                                convertTimes(array, rows, LongMath.pow(10, 12 - getPrecision(time.getUnit()))));
            case ArrowType.Timestamp timestamp ->
                mapTimestamp(getPrecision(timestamp.getUnit()), timestamp.getTimezone() != null);
            default -> new TypeMapping(INTERVAL, TimeMappings::convertIntervals);
        };
    }

    /** Returns Trino's packed form of a text such as {@code 12:30:00.5+05:30}. */
    static long parseTimeWithOffset(String text) {
        if (text.startsWith("24")) {
            throw new UnsupportedValueException(text);
        }
        int offsetStart = Math.max(text.indexOf('+'), text.indexOf('-'));
        int offsetSeconds = ZoneOffset.of(text.substring(offsetStart)).getTotalSeconds();
        if (offsetSeconds % 60 != 0 || Math.abs(offsetSeconds) > MAX_OFFSET_SECONDS) {
            throw new UnsupportedValueException(text);
        }
        return DateTimeEncoding.packTimeWithTimeZone(
                LocalTime.parse(text.substring(0, offsetStart)).toNanoOfDay(), offsetSeconds / 60);
    }

    private static int getPrecision(TimeUnit unit) {
        return switch (unit) {
            case SECOND -> 0;
            case MILLISECOND -> 3;
            case MICROSECOND -> 6;
            case NANOSECOND -> 9;
        };
    }

    private static TypeMapping mapTimestamp(int precision, boolean hasZone) {
        if (hasZone) {
            return new TypeMapping(
                    TimestampWithTimeZoneType.createTimestampWithTimeZoneType(precision),
                    (array, rows) -> convertZonedTimestamps(array, rows, LongMath.pow(10, precision - 3)));
        }
        TimestampType type = TimestampType.createTimestampType(precision);
        return type.isShort()
                ? new TypeMapping(
                        type, (array, rows) -> convertShortTimestamps(array, rows, LongMath.pow(10, 6 - precision)))
                : new TypeMapping(type, TimeMappings::convertNanosecondTimestamps);
    }

    private static Block convertDates(ArrowArray array, RowSelection rows) {
        int[] values = rows.readInts(array);
        for (int value : values) {
            if (Math.abs(value) == Integer.MAX_VALUE) {
                throw describeInfinity(value);
            }
        }
        return new IntArrayBlock(values.length, rows.getValidity(), values);
    }

    private static Block convertTimes(ArrowArray array, RowSelection rows, long picosPerUnit) {
        long[] values = rows.readLongs(array, 1);
        for (int position = 0; position < values.length; position++) {
            values[position] *= picosPerUnit;
            if (values[position] == Timestamps.PICOSECONDS_PER_DAY) {
                throw new UnsupportedValueException("24:00:00");
            }
        }
        return new LongArrayBlock(values.length, rows.getValidity(), values);
    }

    /** Every finite timestamp of a valid block fits in microseconds. */
    private static Block convertShortTimestamps(ArrowArray array, RowSelection rows, long microsPerUnit) {
        long[] values = readFiniteTimestamps(array, rows);
        for (int position = 0; microsPerUnit != 1 && position < values.length; position++) {
            values[position] *= microsPerUnit;
        }
        return new LongArrayBlock(values.length, rows.getValidity(), values);
    }

    private static Block convertNanosecondTimestamps(ArrowArray array, RowSelection rows) {
        long[] nanos = readFiniteTimestamps(array, rows);
        int[] values = new int[3 * nanos.length];
        for (int position = 0; position < nanos.length; position++) {
            Fixed12Block.encodeFixed12(
                    Math.floorDiv(nanos[position], 1000),
                    1000 * Math.floorMod(nanos[position], 1000),
                    values,
                    position);
        }
        return new Fixed12Block(nanos.length, rows.getValidity(), values);
    }

    private static Block convertZonedTimestamps(ArrowArray array, RowSelection rows, long unitsPerMilli) {
        long[] times = readFiniteTimestamps(array, rows);
        long picosPerUnit = Timestamps.PICOSECONDS_PER_MILLISECOND / unitsPerMilli;
        int[] values = new int[3 * times.length];
        for (int position = 0; position < times.length; position++) {
            long millis = Math.floorDiv(times[position], unitsPerMilli);
            if (millis > MAX_ZONED_MILLIS || millis < -MAX_ZONED_MILLIS - 1) {
                throw new UnsupportedValueException(Instant.ofEpochMilli(millis));
            }
            Fixed12Block.encodeFixed12(
                    DateTimeEncoding.packDateTimeWithZone(millis, TimeZoneKey.UTC_KEY),
                    (int) ((times[position] - millis * unitsPerMilli) * picosPerUnit),
                    values,
                    position);
        }
        return new Fixed12Block(times.length, rows.getValidity(), values);
    }

    private static long[] readFiniteTimestamps(ArrowArray array, RowSelection rows) {
        long[] values = rows.readLongs(array, 1);
        for (long value : values) {
            if (Math.abs(value) == Long.MAX_VALUE) {
                throw describeInfinity(value);
            }
        }
        return values;
    }

    private static UnsupportedValueException describeInfinity(long value) {
        return new UnsupportedValueException(value > 0 ? "infinity" : "-infinity");
    }

    /** The first word of a value has the months and then the days, and the second the nanoseconds. */
    private static Block convertIntervals(ArrowArray array, RowSelection rows) {
        int rowCount = rows.getRowCount();
        long[] words = rows.readLongs(array, 2);
        int[] months = new int[rowCount];
        int[] days = new int[rowCount];
        long[] micros = new long[rowCount];
        for (int position = 0; position < rowCount; position++) {
            months[position] = (int) words[2 * position];
            days[position] = (int) (words[2 * position] >> 32);
            micros[position] = words[2 * position + 1] / 1000;
        }
        Optional<long[]> validity = rows.getValidity();
        return RowBlock.fromNotNullSuppressedFieldBlocks(rowCount, validity, new Block[] {
            new IntArrayBlock(rowCount, validity, months),
            new IntArrayBlock(rowCount, validity, days),
            new LongArrayBlock(rowCount, validity, micros)
        });
    }
}
