package io.varve.table;

import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * Writes any number of rows to one table, as one {@link TableTransaction}. An append takes bounded memory. Closing it before
 * the commit discards the rows. Not thread-safe.
 */
public final class TableAppender implements AutoCloseable {
    private final TableTransaction transaction;
    private final TableWriter writer;

    TableAppender(TableTransaction transaction, TableWriter writer) {
        this.transaction = transaction;
        this.writer = writer;
    }

    /** Copies {@code rows}, which must have the names, types and column order of the appender's schema. */
    public void appendRows(VectorSchemaRoot rows) {
        writer.writeRows(rows);
    }

    /** Like {@link #appendRows}, but copies later and in parallel. The caller may close {@code rows}, and must not change them. */
    public void appendImmutableRows(VectorSchemaRoot rows) {
        writer.writeImmutableRows(rows);
    }

    public TableSchema getSchema() {
        return writer.getSchema();
    }

    /** See {@link TableWriter#getOmittedFields}. */
    public OmittedFields getOmittedFields() {
        return writer.getOmittedFields();
    }

    public long getRowCount() {
        return writer.getRowCount();
    }

    /**
     * Commits the rows, and creates the table if it was absent. It also throws what {@link CommitBuilder#commit} does.
     *
     * @param options its key and request id, if any, must be those that {@link Table#newAppender} got
     * @throws TableException if the table lacks a column of the appender's schema, or has another type for it
     */
    public CommitResult commit(WriteOptions options) {
        transaction.commit(options);
        return transaction.getJob().getCommit().orElseThrow();
    }

    @Override
    public void close() {
        transaction.close();
    }
}
