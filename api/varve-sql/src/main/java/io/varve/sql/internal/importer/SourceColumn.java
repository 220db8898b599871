package io.varve.sql.internal.importer;

import io.varve.sql.internal.query.SqlText;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import org.jspecify.annotations.Nullable;

/**
 * A column of an input file. The strings are SQL expressions over the file's relation.
 *
 * @param type the type of {@code value}, or null if the file declares none and {@code value} is text
 * @param json the value as JSON
 * @param excludedKinds the bits of {@link ValueKind} that type inference must treat as plain text
 * @param requiredKinds the bits of {@link ValueKind} that the column is known to have
 */
record SourceColumn(
        String name,
        String value,
        @Nullable ColumnType type,
        String json,
        boolean hasDecimalComma,
        int excludedKinds,
        int requiredKinds) {
    static SourceColumn ofTyped(Column column) {
        String value = SqlText.quoteName(column.name());
        return column.type().equals(ColumnType.VARCHAR)
                ? new SourceColumn(column.name(), value, column.type(), "TRY_CAST(" + value + " AS JSON)", false, ~0, 0)
                : new SourceColumn(column.name(), value, column.type(), "to_json(" + value + ")", false, 0, 0);
    }

    String formatText() {
        return type == null ? value : value + "::VARCHAR";
    }

    /** Swaps both separators, so that a point in a column with decimal commas is not read as a decimal point. */
    String formatNumberText() {
        return hasDecimalComma ? "translate(" + value + ", ',.', '.,')" : formatText();
    }
}
