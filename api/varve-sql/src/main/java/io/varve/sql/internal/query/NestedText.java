package io.varve.sql.internal.query;

import io.varve.table.ArrowRows;
import io.varve.table.ColumnType;
import io.varve.table.ColumnType.Kind;
import java.util.UUID;

/** Prints nested values with quotes around the strings that an import would refuse as Python's, such as None. */
final class NestedText {
    /** DuckDB quotes a string that has a comma. No value has the random part, so removing the suffix changes nothing else. */
    private static final String QUOTED_SUFFIX = SqlText.quoteString("," + UUID.randomUUID());

    private NestedText() {}

    /** Returns the text that an import converts back to {@code value}. */
    static String formatForImport(ValueSql value) {
        ColumnType type = value.type();
        if (!type.isNested()
                || !type.containsType(NestedText::isString)
                || type.containsType(part -> part.getKind() == Kind.UNION || ValueSql.isTuple(part))) {
            return value.formatText();
        }
        String marked = value.replaceParts(
                NestedText::isString,
                part -> "regexp_replace(%s::VARCHAR, %s, '\\0' || %s)"
                        .formatted(
                                part.sql(),
                                SqlText.quoteString("^(" + ArrowRows.PYTHON_VALUE_PATTERN + ")$"),
                                QUOTED_SUFFIX));
        return "replace(%s::VARCHAR, %s, '')".formatted(marked, QUOTED_SUFFIX);
    }

    private static boolean isString(ColumnType type) {
        return type.getKind() == Kind.VARCHAR || type.getKind() == Kind.BLOB || type.getKind() == Kind.ENUM;
    }
}
