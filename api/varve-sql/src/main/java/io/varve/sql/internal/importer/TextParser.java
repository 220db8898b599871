package io.varve.sql.internal.importer;

import com.google.common.base.Ascii;
import io.varve.sql.internal.query.SqlText;
import io.varve.sql.internal.query.ValueSql;
import io.varve.table.ColumnType;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/**
 * Builds SQL expressions that convert text to a type, and that are null unless the conversion is exact. DuckDB's own casts
 * round, and drop leading zeros, times of day and offsets. Each expression first tries a cheap test for canonical text.
 */
record TextParser(SourceColumn column, @Nullable String dateFormat) {
    /** A plus sign or a leading zero marks an identifier, such as a telephone number or a postal code. */
    static final String POSITIONAL_NUMBER = "-?((0|[1-9]\\d*)(\\.\\d+)?|\\.\\d+)";

    static final String ANY_NUMBER = POSITIONAL_NUMBER + "([eE][-+]?\\d+)?|(?i:nan|-?inf(inity)?)";
    private static final String DATE = "\\d{4}(-\\d\\d-|/\\d\\d/)\\d\\d";
    private static final String OFFSET = "(Z| UTC|" + DateFormat.OFFSET + ")";
    private static final Pattern UNSEPARATED_FORMAT = Pattern.compile("(?=.*%[Yymd]%[Yymd])(%[YymdHMS]|[^%])*");

    String formatConversion(ColumnType type) {
        String text = column.formatText();
        ArrowType arrowType = type.getArrowType();
        if (type.equals(ColumnType.VARCHAR)) {
            return text;
        }
        if (type.equals(ColumnType.JSON)) {
            return column.json();
        }
        if (type.equals(ColumnType.BOOLEAN)) {
            return "CASE lower(trim(%s)) WHEN 'true' THEN true WHEN 'false' THEN false END".formatted(text);
        }
        if (arrowType instanceof ArrowType.Int) {
            return formatFixedPoint(type, 0);
        }
        if (arrowType instanceof ArrowType.Decimal decimal) {
            return formatFixedPoint(type, decimal.getScale());
        }
        if (arrowType instanceof ArrowType.FloatingPoint) {
            return formatFloatingPoint(type);
        }
        if (type.equals(ColumnType.DATE) || arrowType instanceof ArrowType.Timestamp) {
            return formatDateTime(type);
        }
        if (type.getKind() == ColumnType.Kind.TIME) {
            return formatIf(
                    formatMatch(text, formatTimePattern(type.name().equals("TIME") ? 6 : 9, true)),
                    formatCast(text, type));
        }
        String cast = formatCast(text, type);
        return formatIf(type.name().equals("UUID") ? "true" : cast + "::VARCHAR = " + text, cast);
    }

    /** Under a format such as %Y-%d-%m, the other reading of the same digits would mix two orders in one column. */
    boolean readsIsoDates() {
        return dateFormat == null || !dateFormat.matches("%Y[-/]%-?d[-/]%-?m.*");
    }

    /** Allows spaces around the value. */
    static String formatMatch(String text, String pattern) {
        return "regexp_full_match(%s, ' *(%s) *')".formatted(text, pattern);
    }

    private String formatFixedPoint(ColumnType type, int scale) {
        String text = column.formatNumberText();
        String cast = formatCast(text, type);
        return "CASE WHEN %2$s::VARCHAR = %1$s THEN %2$s WHEN %3$s THEN %2$s WHEN %4$s THEN %2$s END"
                .formatted(
                        text,
                        cast,
                        formatMatch(text, "-?(0|[1-9]\\d*)(\\.\\d{0," + scale + "}0*)?"),
                        formatDigitsEqual(text, new ValueSql(cast, type)));
    }

    private String formatFloatingPoint(ColumnType type) {
        String text = column.formatNumberText();
        String cast = formatCast(text, type);
        int exactDigitCount = type.equals(ColumnType.DOUBLE) ? 15 : 6;
        return "CASE WHEN strlen(%1$s) <= %3$s AND %4$s THEN %2$s WHEN %2$s::VARCHAR = %1$s THEN %2$s WHEN %5$s THEN %2$s END"
                .formatted(
                        text,
                        cast,
                        exactDigitCount,
                        formatMatch(text, POSITIONAL_NUMBER),
                        formatDigitsEqual(text, new ValueSql(cast, type)));
    }

    private String formatDateTime(ColumnType type) {
        String text = column.formatText();
        boolean hasOffset = type.equals(ColumnType.TIMESTAMP_WITH_TIME_ZONE) || type.equals(ColumnType.TIMESTAMPTZ_NS);
        String time = switch (type.name()) {
            case "DATE" -> "00:00(:00(\\.0+)?)?";
            case "TIMESTAMP_S" -> formatTimePattern(0, false);
            case "TIMESTAMP_MS" -> formatTimePattern(3, false);
            case "TIMESTAMP_NS", "TIMESTAMPTZ_NS" -> formatTimePattern(9, false);
            default -> formatTimePattern(6, false);
        };
        String iso = !readsIsoDates()
                ? "NULL::" + type
                : formatIf(
                        formatMatch(text, DATE + "([T ]" + time + ")" + (hasOffset ? OFFSET : "?")),
                        formatCast(text, type));
        if (dateFormat == null || hasOffset != Ascii.toLowerCase(dateFormat).contains("%z")) {
            return iso;
        }
        String parsed = "varve_parsed";
        // DuckDB's functions and comparisons do not accept that type.
        boolean hasZonedNanoseconds = hasOffset && dateFormat.contains("%n");
        // strptime reads words such as 'epoch' as the year 1900, and lets %Y match fewer than four digits.
        String isExact =
                "%s AND regexp_matches(%s, '\\d') AND (year(%3$s) >= 1000 OR contains(%2$s, lpad(year(%3$s)::VARCHAR, 4, '0')))"
                        .formatted(
                                hasZonedNanoseconds
                                        ? formatCast(parsed, type) + "::VARCHAR = " + parsed + "::VARCHAR"
                                        : "TRY(" + formatCast(parsed, type) + " = " + parsed + ")",
                                text,
                                hasZonedNanoseconds ? parsed + "::TIMESTAMPTZ" : parsed);
        if (UNSEPARATED_FORMAT.matcher(dateFormat).matches()) {
            // Without separators, a short field takes digits of the next: 271225 would be 2712-02-05.
            isExact += " AND strftime(%s, %s) = trim(%s)".formatted(parsed, SqlText.quoteString(dateFormat), text);
        }
        return "coalesce(%s, %s)"
                .formatted(
                        SqlText.formatBinding(
                                parsed,
                                new DateFormat(dateFormat).formatParse(text),
                                formatIf(isExact, formatCast(parsed, type))),
                        iso);
    }

    private static String formatTimePattern(int fractionDigitCount, boolean requiresSeconds) {
        return "\\d\\d:\\d\\d(:\\d\\d(\\.\\d{0," + fractionDigitCount + "}0*)?)" + (requiresSeconds ? "" : "?");
    }

    /** Tests that {@code number} prints with the significant digits of {@code text}. */
    private static String formatDigitsEqual(String text, ValueSql number) {
        UnaryOperator<String> digits = value -> "trim(regexp_replace(" + value + ", '[eE].*|\\D', '', 'g'), '0')";
        return "CASE WHEN %s THEN %s = %s END"
                .formatted(formatMatch(text, ANY_NUMBER), digits.apply(text), digits.apply(number.formatText()));
    }

    private static String formatCast(String value, ColumnType type) {
        return type.isTextEncoded()
                ? "TRY(cast_to_type(%s, %s))".formatted(value, SqlText.formatTypedNull(type.name()))
                : "TRY_CAST(%s AS %s)".formatted(value, type);
    }

    private static String formatIf(String condition, String value) {
        return "CASE WHEN " + condition + " THEN " + value + " END";
    }
}
