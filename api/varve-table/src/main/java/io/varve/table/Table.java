package io.varve.table;

import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.RejectedException;
import io.varve.client.Snapshot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Changes one typed table. It is thread-safe and holds no resources. {@link TableSnapshot} reads it. */
public final class Table {
    public static final int MAX_MERGED_BLOCKS = 10_000;

    private final Database database;
    private final String name;

    public Table(Database database, String name) {
        this.database = database;
        this.name = name;
    }

    /** Creates the table with no rows, or throws {@link TableException} if it exists. */
    public CommitResult create(TableSchema schema, WriteOptions options) {
        Snapshot snapshot = database.getSnapshot();
        if (TableSnapshot.find(snapshot, name).isPresent()) {
            throw new TableException("Table '" + name + "' already exists");
        }
        return options.sendCommit(database.newCommit()
                .expectTablesUnchanged(snapshot.getVersion(), name)
                .setRequiredTableMetadata(name, schema.toMetadata()));
    }

    /** Removes the table, typed or not. Earlier versions keep it. */
    public CommitResult drop(WriteOptions options) {
        return options.sendCommit(database.newCommit().dropTable(name));
    }

    /** Adds a last column, which is null in existing rows. It rewrites no block and disturbs no concurrent append. */
    public CommitResult addColumn(Column column, WriteOptions options) {
        TableSnapshot base = TableSnapshot.open(database.getSnapshot(), name);
        List<Column> columns = new ArrayList<>(base.getSchema().columns());
        columns.add(column);
        return options.sendCommit(database.newCommit()
                .expectTableMetadata(name, base.getMetadata())
                .setRequiredTableMetadata(name, new TableSchema(columns).toMetadata()));
    }

    /**
     * Starts an append of rows that have {@code schema}: any of the table's columns, in any order. With an {@code
     * idempotencyKey}, a later append of the same rows returns the first one's result.
     */
    public TableAppender newAppender(TableSchema schema, @Nullable String idempotencyKey) {
        TableSnapshot base;
        try {
            base = TableSnapshot.find(database.getSnapshot(), name).orElse(null);
        } catch (RejectedException | TableException e) {
            // R11: the failed read proves nothing about an earlier run. The commit of a committed key needs no base.
            if (!TableAppender.resolveKey(database, idempotencyKey)) {
                throw e;
            }
            base = null;
        }
        return new TableAppender(database, name, base, schema, idempotencyKey);
    }

    /**
     * Deletes rows of the latest version, in one new version. Rows that are appended meanwhile are kept.
     *
     * @param schema the columns that {@code matcher} reads, which the table must still have
     * @param ranges ranges that contain every row to delete. Blocks outside them are not read
     * @param matcher returns the indexes of a block's rows to delete. After a concurrent rewrite it is called again
     */
    public RewriteResult deleteRows(
            TableSchema schema, List<ColumnRange> ranges, Function<RowBlock, BitSet> matcher, WriteOptions options) {
        return new TableRewriter(database, name, options).deleteRows(schema, ranges, matcher);
    }

    /** Merges up to {@link #MAX_MERGED_BLOCKS} small blocks in one new version, while appends continue. */
    public RewriteResult compactBlocks(WriteOptions options) {
        return new TableRewriter(database, name, options).compactBlocks();
    }
}
