package io.varve.sql;

import io.varve.client.CommitResult;
import io.varve.table.TableSchema;
import java.util.Optional;

/**
 * The result of an import.
 *
 * @param replacedRowCount the existing rows that an upsert key or a replace condition selected
 * @param blankRowCount the blank CSV records, which are not imported
 * @param createdSchema the table's schema, if this call created the table
 * @param skippedRowCount the rows, among {@code rowCount}, for whose key an order column found a newer row
 */
public record ImportResult(
        CommitResult commit,
        long rowCount,
        long replacedRowCount,
        long blankRowCount,
        Optional<TableSchema> createdSchema,
        long skippedRowCount) {
    /** Describes an import without an order column. */
    public ImportResult(
            CommitResult commit,
            long rowCount,
            long replacedRowCount,
            long blankRowCount,
            Optional<TableSchema> createdSchema) {
        this(commit, rowCount, replacedRowCount, blankRowCount, createdSchema, 0);
    }
}
