package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.arrow.vector.types.DateUnit;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;

/**
 * The type of a column, by its canonical SQL name, such as {@code BIGINT} or {@code DECIMAL(18,2)}. A type without an Arrow
 * mapping here, such as {@code JSON}, {@code UUID} or {@code INTEGER[]}, is stored as its SQL text.
 */
public record ColumnType(String name) {
    /** What Parquet and Arrow files declare for a column that has only nulls. */
    public static final ColumnType NULL = new ColumnType("\"NULL\"");

    public static final ColumnType BOOLEAN = new ColumnType("BOOLEAN");
    public static final ColumnType BIGINT = new ColumnType("BIGINT");
    public static final ColumnType DOUBLE = new ColumnType("DOUBLE");
    public static final ColumnType VARCHAR = new ColumnType("VARCHAR");
    public static final ColumnType BLOB = new ColumnType("BLOB");
    public static final ColumnType JSON = new ColumnType("JSON");
    public static final ColumnType DATE = new ColumnType("DATE");
    public static final ColumnType TIMESTAMP = new ColumnType("TIMESTAMP");
    public static final ColumnType TIMESTAMP_NS = new ColumnType("TIMESTAMP_NS");
    public static final ColumnType TIMESTAMP_WITH_TIME_ZONE = new ColumnType("TIMESTAMP WITH TIME ZONE");

    private static final Pattern DECIMAL_NAME = Pattern.compile("DECIMAL\\((\\d+),(\\d+)\\)");
    private static final ImmutableMap<String, ArrowType> ARROW_TYPES = ImmutableMap.<String, ArrowType>builder()
            .put(BOOLEAN.name, ArrowType.Bool.INSTANCE)
            .put("TINYINT", new ArrowType.Int(8, true))
            .put("SMALLINT", new ArrowType.Int(16, true))
            .put("INTEGER", new ArrowType.Int(32, true))
            .put(BIGINT.name, new ArrowType.Int(64, true))
            .put("UTINYINT", new ArrowType.Int(8, false))
            .put("USMALLINT", new ArrowType.Int(16, false))
            .put("UINTEGER", new ArrowType.Int(32, false))
            .put("UBIGINT", new ArrowType.Int(64, false))
            .put("FLOAT", new ArrowType.FloatingPoint(FloatingPointPrecision.SINGLE))
            .put(DOUBLE.name, new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE))
            .put(VARCHAR.name, ArrowType.Utf8.INSTANCE)
            .put(BLOB.name, ArrowType.Binary.INSTANCE)
            .put(DATE.name, new ArrowType.Date(DateUnit.DAY))
            .put("TIMESTAMP_S", new ArrowType.Timestamp(TimeUnit.SECOND, null))
            .put("TIMESTAMP_MS", new ArrowType.Timestamp(TimeUnit.MILLISECOND, null))
            .put(TIMESTAMP.name, new ArrowType.Timestamp(TimeUnit.MICROSECOND, null))
            .put(TIMESTAMP_NS.name, new ArrowType.Timestamp(TimeUnit.NANOSECOND, null))
            .put(TIMESTAMP_WITH_TIME_ZONE.name, new ArrowType.Timestamp(TimeUnit.MICROSECOND, "UTC"))
            .buildOrThrow();

    public static ColumnType ofDecimal(int precision, int scale) {
        checkArgument(precision >= 1 && precision <= 38, "precision is %s; expected 1 to 38", precision);
        checkArgument(scale >= 0 && scale <= precision, "scale is %s; expected 0 to %s", scale, precision);
        return new ColumnType("DECIMAL(" + precision + "," + scale + ")");
    }

    /** Returns the type of the vectors that hold the values. */
    public ArrowType getArrowType() {
        Matcher decimal = DECIMAL_NAME.matcher(name);
        return decimal.matches()
                ? new ArrowType.Decimal(Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2)), 128)
                : requireNonNull(ARROW_TYPES.getOrDefault(name, ArrowType.Utf8.INSTANCE));
    }

    /** Returns whether vectors hold the SQL text of values that are not strings. */
    public boolean isTextEncoded() {
        return !equals(VARCHAR) && getArrowType() instanceof ArrowType.Utf8;
    }

    @Override
    public String toString() {
        return name;
    }
}
