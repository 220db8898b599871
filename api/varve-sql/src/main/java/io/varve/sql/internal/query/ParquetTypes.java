package io.varve.sql.internal.query;

import io.varve.table.Column;
import io.varve.table.ColumnType;
import java.util.List;
import java.util.stream.Collectors;

/** How a Parquet export stores the types that DuckDB's writer would round, or that other programs could not read. */
public final class ParquetTypes {
    /** With a column's name, the key of the file metadata that holds the column's SQL type. */
    public static final String TYPE_KEY_PREFIX = "varve.type.";

    private static final ColumnType HUGE_DECIMAL = ColumnType.ofDecimal(38, 0);

    private ParquetTypes() {}

    /** Returns the type with which DuckDB reads an exported column of {@code type}. */
    public static ColumnType getFileType(ColumnType type) {
        return type.mapTypes(part -> switch (part.getKind()) {
            // A Parquet interval has unsigned milliseconds, and a Parquet time has no offset.
            case INTERVAL, ENUM, FORMATTED_TEXT, NULL, UNSUPPORTED -> ColumnType.VARCHAR;
            case INTEGER -> ValueSql.isHugeInteger(part) ? HUGE_DECIMAL : part;
            case TIMESTAMP -> part.name().matches("TIMESTAMP_M?S") ? ColumnType.TIMESTAMP : part;
            // DuckDB writes a null array with elements, which Arrow's reader refuses.
            case ARRAY -> ColumnType.ofList(part.getChildType(0));
            case UNION -> ColumnType.ofStruct(part.getChildren());
            default -> part;
        });
    }

    /** Returns the select list entry that converts {@code column} to its file type. */
    static String formatColumn(Column column) {
        return formatValue(ValueSql.ofColumn(column), column.name()) + " AS " + SqlText.quoteName(column.name());
    }

    static String formatMetadata(List<Column> columns) {
        return columns.stream()
                .map(column -> SqlText.quoteString(TYPE_KEY_PREFIX + column.name()) + ": "
                        + SqlText.quoteString(column.type()))
                .collect(Collectors.joining(", ", "{", "}"));
    }

    private static String formatValue(ValueSql value, String columnName) {
        ColumnType fileType = getFileType(value.type());
        if (fileType.equals(value.type())) {
            return value.sql();
        }
        if (value.type().isNested()) {
            return value.mapChildren((child, index) -> formatValue(child, columnName));
        }
        if (!ValueSql.isHugeInteger(value.type())) {
            return value.sql() + "::" + fileType;
        }
        String message = SqlText.quoteString("Parquet holds integers of up to 38 digits; export column '" + columnName
                + "' in another format, because it has the value ");
        return "CASE WHEN strlen(ltrim(%1$s::VARCHAR, '-')) > 38 THEN error(%2$s || %1$s) ELSE %1$s::%3$s END"
                .formatted(value.sql(), message, fileType);
    }
}
