package io.varve.sql.internal.importer;

import com.google.common.base.Ascii;
import io.varve.sql.internal.query.SqlText;
import io.varve.sql.internal.query.ValueSql;
import io.varve.table.ArrowRows;
import io.varve.table.ColumnType;
import io.varve.table.ColumnType.Kind;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.jspecify.annotations.Nullable;

/**
 * Builds the SQL expression that converts a file's column exactly, or fails the query. Its result has the form of {@link
 * ValueSql#formatForArrow}, in which a nested value may still be text.
 *
 * @param failurePrefix starts the query's error message, which ends with the hexadecimal text of the value
 */
record ValueConverter(String failurePrefix, @Nullable String dateFormat) {
    static String formatNull(ColumnType target) {
        return target.equals(ColumnType.BLOB) ? "NULL::BLOB" : "NULL::VARCHAR";
    }

    String formatColumn(SourceColumn source, ColumnType target) {
        ColumnType type = source.type();
        if (type == null || type.equals(target) || source.value().equals(SqlText.quoteName(source.name()))) {
            return formatConversion(source, target);
        }
        // A computed value may call error(), which DuckDB refuses within the TRY of a conversion.
        return SqlText.formatBinding(
                "varve_source", source.value(), formatPart(new ValueSql("varve_source", type), target));
    }

    /** Guards the {@code conversion} of another program's file, in which the bits of DuckDB's infinities are finite times. */
    static String refuseInfiniteTimes(SourceColumn source, String conversion) {
        ColumnType type = source.type();
        List<ColumnType> timeTypes = List.of(ColumnType.TIMESTAMP_NS, ColumnType.TIMESTAMPTZ_NS);
        if (type == null || !type.containsType(timeTypes::contains)) {
            return conversion;
        }
        return "CASE WHEN %s THEN error(%s) ELSE %s END"
                .formatted(
                        timeTypes.stream()
                                .map(timeType -> new ValueSql(source.value(), type)
                                        .formatAnyPart(timeType, part -> part.sql() + " IN ('infinity', '-infinity')"))
                                .collect(Collectors.joining(" OR ")),
                        SqlText.quoteString(
                                "column '" + source.name()
                                        + "' has the first or the last time of the nanosecond range, which SQL would read as an infinity"),
                        conversion);
    }

    private String formatConversion(SourceColumn source, ColumnType target) {
        ColumnType type = source.type();
        if (ColumnType.NULL.equals(type)) {
            return formatNull(target);
        }
        if (target.equals(type)) {
            return new ValueSql(source.value(), target).formatForArrow();
        }
        if (type != null
                && type.containsType(ColumnType.BLOB::equals)
                && !target.containsType(ColumnType.BLOB::equals)) {
            return formatDecoded(new ValueSql(source.value(), type), target);
        }
        if (target.equals(ColumnType.VARCHAR)) {
            return source.formatText();
        }
        if (type != null && target.equals(ColumnType.BLOB)) {
            // Only a format without a binary type spells bytes as escapes, and no other value is the bytes of its text.
            return type.equals(ColumnType.VARCHAR) || type.equals(ColumnType.JSON)
                    ? "encode(" + source.formatText() + ")"
                    : formatRefusal(new ValueSql(source.value(), type), target);
        }
        String isPresent = source.formatText() + (source.isEmptyNull() ? " <> ''" : " IS NOT NULL");
        if (target.isNested()) {
            boolean isJson = ColumnType.JSON.equals(type) || (source.requiredKinds() & ValueKind.JSON) != 0;
            if (type != null && type.isNested()) {
                return formatNested(new ValueSql(source.value(), type), target);
            }
            String text = "CASE WHEN %s THEN %s END"
                    .formatted(isPresent, isJson ? markAsJson(source.formatText()) : source.formatText());
            return type == null ? text : refuseChangedNumbers(new ValueSql(source.value(), type), target, text);
        }
        String converted = target.equals(ColumnType.NULL) ? "NULL" : formatScalar(source, target);
        return "coalesce(%s, CASE WHEN %s THEN %s END)"
                .formatted(
                        new ValueSql("(" + converted + ")", target).formatForArrow(),
                        isPresent,
                        formatFailure(source.formatText()));
    }

    /** Reads the bytes within {@code value} as UTF-8 text, which some writers of Parquet do not mark as such. */
    private String formatDecoded(ValueSql value, ColumnType target) {
        if (value.type().containsType(part -> part.getKind() == Kind.UNION)) {
            return formatRefusal(value, target);
        }
        ValueSql decoded = new ValueSql(
                value.replaceParts(ColumnType.BLOB::equals, part -> "TRY(decode(" + part.sql() + "))"),
                value.type().mapTypes(part -> part.equals(ColumnType.BLOB) ? ColumnType.VARCHAR : part));
        return "CASE WHEN %s THEN %s ELSE %s END"
                .formatted(
                        value.formatAnyPart(
                                ColumnType.BLOB,
                                part -> "(%1$s IS NOT NULL AND TRY(decode(%1$s)) IS NULL)".formatted(part.sql())),
                        formatFailure(value.formatText()),
                        formatPart(decoded, target));
    }

    /** Returns an expression that fails unless {@code value} is null. */
    private String formatRefusal(ValueSql value, ColumnType target) {
        return "CASE WHEN %s IS NOT NULL THEN %s ELSE %s END"
                .formatted(value.sql(), formatFailure(value.formatText()), formatNull(target));
    }

    private String formatFailure(String text) {
        return "error(%s || hex(%s))".formatted(failurePrefix, text);
    }

    private String formatNested(ValueSql value, ColumnType target) {
        ColumnType type = value.type();
        if (type.hasElements()
                && target.hasElements()
                && (type.getKind() == Kind.MAP) == (target.getKind() == Kind.MAP)) {
            return value.mapChildren((element, index) -> formatPart(element, target.getChildType(0)));
        }
        List<String> names = listFieldNames(type);
        List<String> targetNames = listFieldNames(target);
        // A union's tag is the position of its member.
        boolean hasMatchingFields =
                target.getKind() == Kind.UNION ? targetNames.equals(names) : targetNames.containsAll(names);
        if (type.hasElements() || target.hasElements() || !hasMatchingFields) {
            // JSON text does not tell bytes from the text of their escapes.
            return target.containsType(ColumnType.BLOB::equals)
                    ? formatRefusal(value, target)
                    : refuseChangedNumbers(value, target, markAsJson(value.formatJson()));
        }
        return value.formatStruct(target.getChildren(), index -> {
            int sourceIndex = names.indexOf(targetNames.get(index));
            return sourceIndex < 0
                    ? formatNull(target.getChildType(index))
                    : formatPart(value.getField(sourceIndex), target.getChildType(index));
        });
    }

    /** Returns the {@code text} of {@code value}, or fails if {@code target} would read another number from it. */
    private String refuseChangedNumbers(ValueSql value, ColumnType target, String text) {
        return new ScalarPairs(this::formatIsChangedByText)
                .formatAnyPair(value, target)
                .map(isChanged -> "CASE WHEN %s THEN %s ELSE %s END"
                        .formatted(isChanged, formatFailure(value.formatText()), text))
                .orElse(text);
    }

    private Optional<String> formatIsChangedByText(ValueSql value, ColumnType target) {
        boolean isFromFloat = value.type().getKind() == Kind.FLOATING_POINT;
        boolean isToFloat = target.getKind() == Kind.FLOATING_POINT;
        if (!isNumber(value.type())
                || !isNumber(target)
                || !(isFromFloat || isToFloat)
                || value.type().equals(target)) {
            return Optional.empty();
        }
        SourceColumn source = SourceColumn.ofTyped("part", value);
        String parsed = isFromFloat && isToFloat
                ? "TRY_CAST(%s AS %s)".formatted(value.formatText(), target)
                : new TextParser(source, null).formatConversion(target);
        return Optional.of("(%1$s) IS NOT NULL AND (%1$s) IS DISTINCT FROM (%2$s)"
                .formatted(parsed, formatScalar(source, target)));
    }

    private static String markAsJson(String text) {
        return "(" + SqlText.quoteString(ArrowRows.JSON_TEXT_PREFIX) + " || " + text + ")";
    }

    private String formatPart(ValueSql part, ColumnType target) {
        return formatConversion(SourceColumn.ofTyped("part", part), target);
    }

    private static List<String> listFieldNames(ColumnType type) {
        return type.getChildren().stream()
                .map(field -> Ascii.toLowerCase(field.name()))
                .toList();
    }

    /** Returns an expression that is null unless the conversion is exact. */
    private String formatScalar(SourceColumn source, ColumnType target) {
        ColumnType type = source.type();
        if (type != null
                && ((isNumber(type) && target.getKind() == Kind.UUID) || (isDateTime(type) && isNumber(target)))) {
            // Only their texts can coincide, as for 32 digits or an infinity.
            return "NULL::" + target;
        }
        boolean isText = type == null || type.getArrowType() instanceof ArrowType.Utf8;
        TextParser parser = new TextParser(source, isText ? dateFormat : null);
        String parsed = parser.formatConversion(target);
        if (parser.readsIsoDates() && isDateTime(target)) {
            // An export also has infinities and years that ISO 8601 does not cover.
            return "coalesce(%1$s, CASE WHEN TRY(%2$s::%3$s::VARCHAR) = %2$s THEN TRY_CAST(%2$s AS %3$s) END)"
                    .formatted(parsed, source.formatText(), target);
        }
        if (type == null
                || !isNumber(type)
                || !isNumber(target)
                || (type.getKind() != Kind.FLOATING_POINT && target.getKind() != Kind.FLOATING_POINT)) {
            return parsed;
        }
        // The shortest text of a float is not its value: 123456792 prints as 123456790.
        String value = source.value();
        if (type.getKind() == Kind.DECIMAL) {
            return "CASE WHEN %1$s <> trunc(%1$s) OR TRY_CAST(%2$s AS HUGEINT) = %1$s::HUGEINT THEN %2$s END"
                    .formatted(value, parsed);
        }
        if (target.getKind() == Kind.DECIMAL) {
            return "CASE WHEN %1$s = trunc(%1$s) THEN TRY_CAST(TRY_CAST(%1$s AS HUGEINT) AS %2$s) ELSE %3$s END"
                    .formatted(value, target, parsed);
        }
        return "CASE WHEN TRY_CAST(TRY_CAST(%1$s AS %2$s) AS %3$s) = %1$s THEN TRY_CAST(%1$s AS %2$s) END"
                .formatted(value, target, type);
    }

    static boolean isNumber(ColumnType type) {
        return EnumSet.of(Kind.INTEGER, Kind.DECIMAL, Kind.FLOATING_POINT).contains(type.getKind());
    }

    private static boolean isDateTime(ColumnType type) {
        return type.getKind() == Kind.DATE || type.getKind() == Kind.TIMESTAMP;
    }
}
