package io.varve.table;

import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/** Takes the new rows of one append or upsert in a {@link TableTransaction}, which commits and closes it. */
public final class TableWriter {
    private final TableTransaction transaction;
    private final TableEdit edit;
    private final TableSchema schema;
    private final List<Column> storedColumns;
    private final @Nullable UpsertKeys keys;
    private final BlockWriter writer;
    // A key stores the digest of these forever, so their text must not change between releases.
    private final List<String> arguments;
    private long rowCount;

    /** {@code keyColumns} is null for an append. */
    TableWriter(
            TableTransaction transaction,
            TableEdit edit,
            TableSchema schema,
            @Nullable List<String> keyColumns,
            @Nullable String orderColumn) {
        this.transaction = transaction;
        this.edit = edit;
        this.schema = schema;
        storedColumns = edit.mapToStoredColumns(schema);
        keys = keyColumns == null ? null : new UpsertKeys(schema, storedColumns, keyColumns, orderColumn);
        String order = orderColumn == null
                ? ""
                : " order by " + schema.getColumn(orderColumn).name();
        arguments =
                listArguments(keys == null ? "append" : "upsert " + keys.getNames() + order, edit.getName(), schema);
        writer = new BlockWriter(schema, storedColumns, this::addBlock);
    }

    /** Returns a mutable list of the arguments that precede the hashes of the rows. */
    static List<String> listArguments(String operation, String table, TableSchema schema) {
        List<String> arguments = new ArrayList<>(List.of(operation, table));
        schema.columns()
                .forEach(column ->
                        arguments.add(column.name() + "=" + column.type().toSql()));
        return arguments;
    }

    /** Copies {@code rows}, which must have the names, types and column order of the writer's schema. */
    public void writeRows(VectorSchemaRoot rows) {
        copyRows(rows, false);
    }

    /** Like {@link #writeRows}, but copies later and in parallel. The caller may close {@code rows}, and must not change them. */
    public void writeImmutableRows(VectorSchemaRoot rows) {
        copyRows(rows, true);
    }

    public TableSchema getSchema() {
        return schema;
    }

    /** A caller that converts its input to the writer's schema adds the struct fields that the input lacks. Only an upsert reads them. */
    public OmittedFields getOmittedFields() {
        return keys == null ? new OmittedFields() : keys.getOmittedFields();
    }

    public long getRowCount() {
        return rowCount;
    }

    @Nullable
    UpsertKeys getKeys() {
        return keys;
    }

    /** Returns the operation, the table, the columns and, for a repeatable job, the hash of each block's rows. */
    List<String> flushBlocks() {
        writer.flushBlocks();
        return arguments;
    }

    /** Throws {@link TableException} unless {@code base} reads each written column under its written name. */
    void checkColumns(TableSnapshot base) {
        base.checkStoredColumns(schema, storedColumns);
    }

    void close() {
        writer.close();
    }

    private void copyRows(VectorSchemaRoot rows, boolean isImmutable) {
        rowCount += transaction.runStep(() -> {
            writer.writeRows(rows, isImmutable);
            ArrayValidator.checkNewMapKeys(rows, schema);
            return rows.getRowCount();
        });
    }

    private void addBlock(EncodedBlock block) {
        BlockStatistics statistics = BlockStatistics.parseMetadata(block.metadata);
        if (keys != null) {
            keys.addKeys(block, statistics);
        }
        if (transaction.getJob().isRepeatable()) {
            arguments.add(block.hashRows());
        }
        edit.addNewBounds(statistics);
        if (keys == null || keys.getOrderedRows() == null) {
            edit.addNewBlock(block);
        }
    }
}
