package io.varve.sql.internal.query;

import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.ColumnType.Kind;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.arrow.vector.types.pojo.ArrowType;

/** Builds SQL expressions over a value of any type, including the values nested in it. */
public record ValueSql(String sql, ColumnType type) {
    public static ValueSql ofColumn(Column column) {
        return new ValueSql(SqlText.quoteName(column.name()), column.type());
    }

    /** Returns {@code type} with VARCHAR in place of the null type. */
    public static ColumnType replaceNullType(ColumnType type) {
        return type.mapTypes(part -> part.equals(ColumnType.NULL) ? ColumnType.VARCHAR : part);
    }

    /** Returns the value in a form that DuckDB exports to Arrow exactly, and that {@link ArrowRows#convertRows} accepts. */
    public String formatForArrow() {
        return replaceParts(ValueSql::needsTextForArrow, part -> part.sql + "::VARCHAR");
    }

    /** DuckDB's Arrow export overflows 128-bit integers and long intervals, and drops the offset of a time. */
    private static boolean needsTextForArrow(ColumnType type) {
        return type.isTextEncoded() || isHugeInteger(type) || type.getKind() == Kind.INTERVAL;
    }

    static boolean isHugeInteger(ColumnType type) {
        return type.getKind() == Kind.INTEGER && type.getArrowType() instanceof ArrowType.Decimal;
    }

    /** Returns SQL text, or JSON if that would omit the tag of a union. */
    public String formatText() {
        return type.containsType(part -> part.getKind() == Kind.UNION) ? formatJson() : sql + "::VARCHAR";
    }

    /** Returns JSON text, or null for null. DuckDB's {@code to_json} passes floats and the numbers in JSON through doubles. */
    public String formatJson() {
        return switch (type.getKind()) {
            case BOOLEAN, INTEGER -> sql + "::VARCHAR";
            case DECIMAL -> "regexp_replace(" + sql + "::VARCHAR, '^(-?)[.]', '\\10.')";
            case FLOATING_POINT ->
                "to_json(" + sql + (type.equals(ColumnType.FLOAT) ? "::VARCHAR::DOUBLE" : "") + ")::VARCHAR";
            case JSON -> "translate(" + sql + ", '\r\n', '  ')";
            case LIST, ARRAY ->
                formatUnlessNull("concat('[', array_to_string(%s, ','), ']')"
                        .formatted(mapElements(ValueSql::formatJsonOrNull)));
            case MAP ->
                formatUnlessNull("concat('{', array_to_string(%s, ','), '}')"
                        .formatted(mapElements(entry ->
                                formatJsonEntry(NestedText.formatForImport(entry.getField(0)), entry.getField(1)))));
            case STRUCT ->
                formatUnlessNull(
                        isTuple(type)
                                ? "concat('[', %s, ']')"
                                        .formatted(joinFields(
                                                0,
                                                ", ',', ",
                                                index -> getField(index).formatJsonOrNull()))
                                : "concat('{', %s, '}')".formatted(joinFields(0, ", ',', ", this::formatJsonField)));
            case UNION ->
                "('{' || CASE %s %s END || '}')"
                        .formatted(
                                getField(0).sql,
                                joinFields(1, " ", index -> "WHEN " + (index - 1) + " THEN " + formatJsonField(index)));
            case UNSUPPORTED -> formatUnsupportedJson();
            default -> "to_json(" + sql + "::VARCHAR)::VARCHAR";
        };
    }

    private String formatUnsupportedJson() {
        ColumnType structure = ColumnType.parseQueryType(type.name());
        if (structure.isNested()) {
            return new ValueSql(sql, structure).formatJson();
        }
        return type.name().contains("VARIANT") || type.name().contains("DECIMAL")
                ? formatUnlessNull(sql + "::VARIANT::JSON::VARCHAR")
                : "to_json(" + sql + ")::VARCHAR";
    }

    static boolean isTuple(ColumnType type) {
        return type.getKind() == Kind.STRUCT && type.name().startsWith("TUPLE(");
    }

    /** Returns one member of a JSON object. {@code key} is an expression of type VARCHAR. */
    static String formatJsonEntry(String key, ValueSql value) {
        return "concat(to_json(%s)::VARCHAR, ':', %s)".formatted(key, value.formatJsonOrNull());
    }

    /** Replaces the outermost parts of the value whose types satisfy {@code isReplaced}. A union becomes a tagged struct. */
    public String replaceParts(Predicate<ColumnType> isReplaced, Function<ValueSql, String> replacement) {
        if (isReplaced.test(type)) {
            return replacement.apply(this);
        }
        if (!type.containsType(isReplaced.or(part -> part.getKind() == Kind.UNION))) {
            return sql;
        }
        return mapChildren((child, index) -> child.replaceParts(isReplaced, replacement));
    }

    /** Rebuilds a nested value from what {@code mapper} returns for each child. An array becomes a list. */
    public String mapChildren(BiFunction<ValueSql, Integer, String> mapper) {
        if (!type.hasElements()) {
            return formatStruct(type.getChildren(), index -> mapper.apply(getField(index), index));
        }
        String elements = mapElements(element -> mapper.apply(element, 0));
        return type.getKind() == Kind.MAP ? "map_from_entries(" + elements + ")" : elements;
    }

    /** Returns a struct with the names of {@code fields}, which is null if this value is. */
    public String formatStruct(List<Column> fields, IntFunction<String> values) {
        return formatUnlessNull(IntStream.range(0, fields.size())
                .mapToObj(index -> SqlText.quoteString(fields.get(index).name()) + ": " + values.apply(index))
                .collect(Collectors.joining(", ", "{", "}")));
    }

    /** Returns a condition that is true if any part of the value has {@code partType} and satisfies {@code condition}. */
    public String formatAnyPart(ColumnType partType, Function<ValueSql, String> condition) {
        if (type.equals(partType)) {
            return condition.apply(this);
        }
        if (!type.containsType(partType::equals)) {
            return "false";
        }
        return type.hasElements()
                ? "list_contains(" + mapElements(element -> element.formatAnyPart(partType, condition)) + ", true)"
                : "(" + joinFields(0, " OR ", index -> getField(index).formatAnyPart(partType, condition)) + ")";
    }

    /** Returns an estimate of the value's size in bytes. */
    public String formatSize() {
        if (type.isNested()) {
            return type.hasElements()
                    ? "4 + coalesce(list_sum(" + mapElements(ValueSql::formatSize) + "), 0)"
                    : "list_sum(["
                            + joinFields(0, ", ", index -> getField(index).formatSize()) + "])";
        }
        if (type.equals(ColumnType.BLOB)) {
            return "4 + coalesce(octet_length(" + sql + "), 0)";
        }
        // DuckDB fails internally on the text of a null-typed field.
        return type.getArrowType() instanceof ArrowType.Utf8 && type.getKind() != Kind.NULL
                ? "4 + coalesce(strlen(" + sql + "::VARCHAR), 0)"
                : "8";
    }

    /** Returns the child at {@code index} of a struct or a union. */
    public ValueSql getField(int index) {
        String name = isTuple(type)
                ? Integer.toString(index + 1)
                : SqlText.quoteString(type.getChildren().get(index).name());
        String field = type.getKind() == Kind.STRUCT
                ? "struct_extract(" + sql + ", " + name + ")"
                : index == 0 ? "enum_code(union_tag(" + sql + "))" : "union_extract(" + sql + ", " + name + ")";
        return new ValueSql(field, type.getChildType(index));
    }

    private String mapElements(Function<ValueSql, String> mapper) {
        // An inner type has a shorter name, so nested lambdas have distinct parameters.
        String element = "varve_element" + type.toSql().length();
        return "list_transform(%s, lambda %s: %s)"
                .formatted(
                        type.getKind() == Kind.MAP ? "map_entries(" + sql + ")" : sql,
                        element,
                        mapper.apply(new ValueSql(element, type.getChildType(0))));
    }

    private String joinFields(int firstIndex, String separator, IntFunction<String> formatter) {
        return IntStream.range(firstIndex, type.getChildren().size())
                .mapToObj(formatter)
                .collect(Collectors.joining(separator));
    }

    private String formatJsonField(int index) {
        return formatJsonEntry(SqlText.quoteString(type.getChildren().get(index).name()), getField(index));
    }

    private String formatJsonOrNull() {
        return "coalesce(" + formatJson() + ", 'null')";
    }

    private String formatUnlessNull(String result) {
        return "(CASE WHEN " + sql + " IS NOT NULL THEN " + result + " END)";
    }
}
