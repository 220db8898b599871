package io.varve.sql.internal.importer;

import io.varve.sql.internal.query.ValueSql;
import io.varve.table.ColumnType;
import org.jspecify.annotations.Nullable;

/**
 * A column of an input file. The strings are SQL expressions over the file's relation.
 *
 * @param type the type of {@code value}, or null if the file declares none and {@code value} is text
 * @param json the value as JSON
 * @param isEmptyNull whether the empty string is null in a column that cannot hold it, as in CSV
 * @param excludedKinds the bits of {@link ValueKind} that type inference must treat as plain text
 * @param requiredKinds the bits of {@link ValueKind} that the column is known to have
 */
record SourceColumn(
        String name,
        String value,
        @Nullable ColumnType type,
        String json,
        boolean hasDecimalComma,
        boolean isEmptyNull,
        int excludedKinds,
        int requiredKinds) {
    static SourceColumn ofTyped(String name, ValueSql value) {
        return value.type().equals(ColumnType.VARCHAR)
                ? new SourceColumn(
                        name, value.sql(), value.type(), "TRY_CAST(" + value.sql() + " AS JSON)", false, false, ~0, 0)
                : new SourceColumn(
                        name,
                        value.sql(),
                        value.type(),
                        value.formatJson(),
                        false,
                        false,
                        value.type().equals(ColumnType.BLOB) ? ~0 : 0,
                        0);
    }

    String formatText() {
        return type == null ? value : new ValueSql(value, type).formatText();
    }

    /** Swaps both separators, so that a point in a column with decimal commas is not read as a decimal point. */
    String formatNumberText() {
        return hasDecimalComma ? "translate(" + value + ", ',.', '.,')" : formatText();
    }
}
