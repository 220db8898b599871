package io.varve.sql.internal.importer;

import io.varve.table.ColumnType;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.function.BiConsumer;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/** What type inference knows about a column's values: their {@link ValueKind} bits, and the digit counts of its numbers. */
record ColumnProfile(int kinds, int maxIntegerDigits, int minScale, int maxScale) {
    static final ColumnProfile EMPTY = new ColumnProfile(0, 0, Integer.MAX_VALUE, 0);

    /** The aggregates over {@link #formatValueProfile} that {@link #fromAggregates} reads. */
    static final String AGGREGATES =
            "bit_or(kind) AS kinds, max(strlen(split_part(digits, '.', 1))) AS max_integer_digits, "
                    + "min(if(digits <> '', strlen(split_part(digits, '.', 2)), " + Integer.MAX_VALUE
                    + ")) AS min_scale, "
                    + "max(strlen(split_part(digits, '.', 2))) AS max_scale";

    private static final ColumnType TIME = new ColumnType("TIME");

    /** Codes such as 12E3 look like numbers. Programs write an upper-case exponent with a point or a sign. */
    private static final String CODE = "\\d+E\\d+|\\d\\d+e\\d+";
    /** As in DuckDB, a date with slashes starts an inferred timestamp only if the time has seconds. */
    private static final String SLASHED_MINUTES = "[^:]*/[^:]*:[^:]*";

    /**
     * Returns a condition that holds for the values that convert to {@code type} exactly, but would have changed the choice of
     * {@code type} if they had been in the sample.
     */
    static String formatContradiction(SourceColumn column, ColumnType type, @Nullable String dateFormat) {
        String text = column.formatText();
        char separator = column.hasDecimalComma() ? ',' : '.';
        String hasExponent = "(contains(%1$s, 'e') OR contains(%1$s, 'E'))".formatted(text);
        if (type.getArrowType() instanceof ArrowType.Decimal decimal && decimal.getScale() > 0) {
            return "%s OR %s NOT LIKE '%%%s%s'".formatted(hasExponent, text, separator, "_".repeat(decimal.getScale()));
        }
        if (type.equals(ColumnType.BIGINT) || type.getArrowType() instanceof ArrowType.Decimal) {
            return "%s OR contains(%s, '%s')".formatted(hasExponent, text, separator);
        }
        if (type.equals(ColumnType.DOUBLE)) {
            return hasExponent + " AND " + TextParser.formatMatch(text, CODE) + " OR " + formatIsRoundedInteger(text);
        }
        if (type.equals(ColumnType.DATE)) {
            return "contains(%s, ':')".formatted(text);
        }
        return type.getArrowType() instanceof ArrowType.Timestamp && dateFormat == null
                ? "contains(%1$s, '/') AND %1$s SIMILAR TO '%2$s'".formatted(text, SLASHED_MINUTES)
                : "false";
    }

    /** Returns the select list that describes one value of {@code column}. */
    static String formatValueProfile(SourceColumn column, @Nullable String dateFormat) {
        TextParser parser = new TextParser(column, dateFormat);
        String number = column.formatNumberText();
        String exceedsDouble = "if(%s IS NULL OR %s, %s, 0)"
                .formatted(
                        parser.formatConversion(ColumnType.DOUBLE),
                        formatIsRoundedInteger(number),
                        ValueKind.EXCEEDS_DOUBLE);
        StringBuilder kind = new StringBuilder("CASE WHEN %1$s IS NULL THEN 0 WHEN %1$s = '' THEN %2$s"
                .formatted(column.formatText(), ValueKind.BLANK));
        kind.append(" WHEN %s THEN if(contains(%s, '.') OR TRY_CAST(%s AS BIGINT) IS NULL, %s, %s) | %s"
                .formatted(
                        TextParser.formatMatch(number, TextParser.POSITIONAL_NUMBER),
                        number,
                        number,
                        ValueKind.DECIMAL,
                        ValueKind.INTEGER,
                        exceedsDouble));
        kind.append(" WHEN %s THEN if(%s, %s, %s | %s)"
                .formatted(
                        TextParser.formatMatch(number, TextParser.ANY_NUMBER),
                        TextParser.formatMatch(number, CODE),
                        ValueKind.TEXT,
                        ValueKind.FLOATING,
                        exceedsDouble));
        BiConsumer<ColumnType, Object> addCase = (type, result) ->
                kind.append(" WHEN %s IS NOT NULL THEN %s".formatted(parser.formatConversion(type), result));
        if (dateFormat == null) {
            kind.append(
                    " WHEN %s SIMILAR TO '%s' THEN %s".formatted(column.formatText(), SLASHED_MINUTES, ValueKind.TEXT));
        }
        addCase.accept(
                ColumnType.DATE,
                "if(contains(%s, ':'), %s, %s)".formatted(column.formatText(), ValueKind.TIMESTAMP, ValueKind.DATE));
        addCase.accept(ColumnType.TIMESTAMP, ValueKind.TIMESTAMP);
        addCase.accept(ColumnType.TIMESTAMP_WITH_TIME_ZONE, ValueKind.TIMESTAMP_WITH_OFFSET);
        addCase.accept(ColumnType.TIMESTAMP_NS, ValueKind.TIMESTAMP_NANOS);
        addCase.accept(ColumnType.TIMESTAMPTZ_NS, ValueKind.TIMESTAMP_NANOS_WITH_OFFSET);
        addCase.accept(TIME, ValueKind.TIME);
        addCase.accept(ColumnType.BOOLEAN, ValueKind.BOOLEAN);
        return "%s ELSE %s END AS kind, trim(%s, ' -') AS digits".formatted(kind, ValueKind.TEXT, number);
    }

    /** A long integer that ends in zeros can print like a double, and still differ from it. */
    private static String formatIsRoundedInteger(String text) {
        return "CASE WHEN strlen(%1$s) > 15 AND %2$s THEN TRY_CAST(TRY_CAST(%1$s AS DOUBLE) AS HUGEINT) <> TRY_CAST(%1$s AS HUGEINT) END"
                .formatted(text, TextParser.formatMatch(text, "-?\\d+"));
    }

    static ColumnProfile fromAggregates(SourceColumn column, ResultSet row) throws SQLException {
        int kinds = row.getInt("kinds");
        return new ColumnProfile(
                ((kinds & column.excludedKinds()) == 0 ? kinds : ValueKind.TEXT) | column.requiredKinds(),
                row.getInt("max_integer_digits"),
                row.getInt("min_scale"),
                row.getInt("max_scale"));
    }

    ColumnProfile merge(ColumnProfile other) {
        return new ColumnProfile(
                kinds | other.kinds,
                Math.max(maxIntegerDigits, other.maxIntegerDigits),
                Math.min(minScale, other.minScale),
                Math.max(maxScale, other.maxScale));
    }

    boolean hasValues() {
        return !hasOnly(0);
    }

    /** Returns the most specific type that holds every value exactly. */
    ColumnType selectType() {
        if (hasAny(ValueKind.JSON)) {
            return ColumnType.JSON;
        }
        if (!hasValues()) {
            return ColumnType.VARCHAR;
        }
        if (hasOnly(ValueKind.NUMERIC)) {
            return selectNumericType();
        }
        if (hasOnly(ValueKind.DATE)) {
            return ColumnType.DATE;
        }
        if (hasOnly(ValueKind.DATE | ValueKind.TIMESTAMP | ValueKind.TIMESTAMP_NANOS)) {
            return hasAny(ValueKind.TIMESTAMP_NANOS) ? ColumnType.TIMESTAMP_NS : ColumnType.TIMESTAMP;
        }
        if (hasOnly(ValueKind.TIMESTAMP_WITH_OFFSET | ValueKind.TIMESTAMP_NANOS_WITH_OFFSET)) {
            return hasAny(ValueKind.TIMESTAMP_NANOS_WITH_OFFSET)
                    ? ColumnType.TIMESTAMPTZ_NS
                    : ColumnType.TIMESTAMP_WITH_TIME_ZONE;
        }
        return switch (kinds & ~ValueKind.BLANK) {
            case ValueKind.TIME -> TIME;
            case ValueKind.BOOLEAN -> ColumnType.BOOLEAN;
            default -> ColumnType.VARCHAR;
        };
    }

    private ColumnType selectNumericType() {
        if (!hasAny(ValueKind.DECIMAL | ValueKind.FLOATING)) {
            return ColumnType.BIGINT;
        }
        int precision = maxIntegerDigits + maxScale;
        // A fixed number of decimals, as in prices, marks exact quantities. Doubles print with one decimal too.
        boolean needsDecimal =
                hasAny(ValueKind.EXCEEDS_DOUBLE) || (minScale == maxScale && maxScale != 1 && maxScale <= 10);
        if (needsDecimal && !hasAny(ValueKind.FLOATING) && precision <= 38) {
            return ColumnType.ofDecimal(precision <= 18 ? 18 : 38, maxScale);
        }
        return hasAny(ValueKind.EXCEEDS_DOUBLE) ? ColumnType.VARCHAR : ColumnType.DOUBLE;
    }

    private boolean hasAny(int mask) {
        return (kinds & mask) != 0;
    }

    private boolean hasOnly(int mask) {
        return !hasAny(~(mask | ValueKind.BLANK));
    }
}
