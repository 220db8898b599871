package io.varve.sql;

import io.varve.client.CommitResult;
import io.varve.table.TableSchema;
import java.util.Optional;

/**
 * The result of an import.
 *
 * @param blankRowCount the blank CSV records, which are not imported
 * @param createdSchema the table's schema, if this call created the table
 */
public record ImportResult(
        CommitResult commit, long rowCount, long blankRowCount, Optional<TableSchema> createdSchema) {}
