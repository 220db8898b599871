package io.varve.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Job;
import io.varve.protocol.RequestId;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/**
 * Changes one typed table. It is thread-safe and holds no resources. {@link TableSnapshot} reads it. Each change is one
 * {@link Job}, and has its outcomes.
 *
 * <p>The handle binds a column name to its column when it first writes or selects rows by that name. Its later writes follow a rename of
 * that column. If another column takes the name, they and its changes of the schema throw {@link SchemaChangedException}, and only a new handle can use the name.
 */
public final class Table {
    public static final int MAX_MERGED_BLOCKS = 10_000;

    private final Database database;
    private final String name;
    private final ColumnBindings bindings = new ColumnBindings();
    private final BatchAppender batchAppender;

    public Table(Database database, String name) {
        this.database = database;
        this.name = name;
        batchAppender = new BatchAppender(database, name, bindings);
    }

    /** Creates the table with no rows, or throws {@link TableException} if it exists. */
    public CommitResult create(TableSchema schema, WriteOptions options) {
        return commitOnce(
                List.of(
                        "create",
                        name,
                        schema.columns().stream()
                                .map(Table::describeColumn)
                                .toList()
                                .toString()),
                options,
                commit -> database.readLatestVersion(snapshot -> {
                    if (TableSnapshot.find(snapshot, name).isPresent()) {
                        throw new TableException("Table '" + name + "' already exists");
                    }
                    return commit.expectTablesUnchanged(snapshot.getVersion(), name)
                            .setRequiredTableMetadata(name, schema.toMetadata());
                }));
    }

    /** Removes the table, typed or not. Earlier versions keep it. */
    public CommitResult drop(WriteOptions options) {
        return commitOnce(List.of("drop", name), options, commit -> commit.dropTable(name));
    }

    /** Adds a last column, which is null in existing rows. It rewrites no block and disturbs no concurrent append. */
    public CommitResult addColumn(Column column, WriteOptions options) {
        return changeSchema(
                List.of("add-column", name, describeColumn(column)),
                List.of(),
                column.name(),
                options,
                schema -> schema.addColumn(column));
    }

    /** Renames a column. It rewrites no block and disturbs no running append. */
    public CommitResult renameColumn(String oldName, String newName, WriteOptions options) {
        return changeSchema(
                List.of("rename-column", name, oldName, newName),
                List.of(oldName),
                newName,
                options,
                schema -> schema.renameColumn(oldName, newName));
    }

    /** Gives a column a {@code type} to which its own {@link ColumnType#canWidenTo can widen}. It rewrites no block. */
    public CommitResult widenColumn(String column, ColumnType type, WriteOptions options) {
        return changeSchema(
                List.of("widen-column", name, column, type.name()),
                List.of(column),
                null,
                options,
                schema -> schema.widenColumn(column, type));
    }

    /** Removes a column from the schema. Its values stay in each block until a delete or a compaction rewrites that block. */
    public CommitResult dropColumn(String column, WriteOptions options) {
        return changeSchema(
                List.of("drop-column", name, column),
                List.of(column),
                null,
                options,
                schema -> schema.dropColumn(column));
    }

    /**
     * Makes later compactions sort rows by {@code columns}, so that queries can skip blocks by the first. An empty list removes
     * the sort key. It rewrites no block.
     */
    public CommitResult setSortKey(List<String> columns, WriteOptions options) {
        return changeSchema(
                Stream.concat(Stream.of("set-sort-key", name), columns.stream()).toList(),
                columns,
                null,
                options,
                schema -> schema.withSortKey(columns));
    }

    /**
     * Appends {@code rows}, which have any of the table's columns, as one version, and creates the table if it is absent. Up to
     * one block of rows takes one call to the cluster. Keep this object between appends, because it remembers the schema. An
     * interrupt does not end the wait for the outcome.
     *
     * @throws TableException if the table lacks a column of {@code rows}, or has another type for it
     */
    public CommitResult append(VectorSchemaRoot rows, WriteOptions options) {
        return batchAppender.appendWithoutCallbacks(rows, options);
    }

    /**
     * Like {@link #append}. It returns once it has copied {@code rows}, or if they exceed one block, after the commit.
     * Cancelling the future completes it with the outcome that is known then.
     */
    public CompletableFuture<CommitResult> appendAsync(VectorSchemaRoot rows, WriteOptions options) {
        return batchAppender.appendRows(rows, options);
    }

    /**
     * Starts an append of rows that have {@code schema}: any of the table's columns, in any order. With an {@code
     * idempotencyKey}, a later append of the same rows returns the first one's result.
     */
    public TableAppender newAppender(TableSchema schema, @Nullable String idempotencyKey) {
        return newAppender(schema, idempotencyKey, null);
    }

    /** Like {@link #newAppender(TableSchema, String)}, with a {@code requestId} that the caller saved. */
    public TableAppender newAppender(
            TableSchema schema, @Nullable String idempotencyKey, @Nullable RequestId requestId) {
        TableTransaction transaction = beginTransaction(database.newJob(idempotencyKey, requestId));
        return new TableAppender(transaction, transaction.newAppend(name, schema));
    }

    /** Like {@link #newAppender(TableSchema, String)}, for an {@linkplain TableTransaction#newUpsert upsert}. */
    public TableAppender newUpserter(TableSchema schema, List<String> keyColumns, @Nullable String idempotencyKey) {
        TableTransaction transaction = beginTransaction(database.newJob(idempotencyKey, null));
        return new TableAppender(transaction, transaction.newUpsert(name, schema, keyColumns));
    }

    /** Like {@link #newUpserter(TableSchema, List, String)}, with an {@linkplain TableTransaction#newUpsert(String, TableSchema, List, String) order column}. */
    public TableAppender newOrderedUpserter(
            TableSchema schema, List<String> keyColumns, String orderColumn, @Nullable String idempotencyKey) {
        TableTransaction transaction = beginTransaction(database.newJob(idempotencyKey, null));
        return new TableAppender(transaction, transaction.newUpsert(name, schema, keyColumns, orderColumn));
    }

    /** Like {@link #newAppender(TableSchema, String)}, but the commit also deletes the rows that {@code filter} selects. */
    public TableAppender newReplacer(TableSchema schema, RowFilter filter, @Nullable String idempotencyKey) {
        TableTransaction transaction = beginTransaction(database.newJob(idempotencyKey, null));
        transaction.deleteRows(name, filter);
        return new TableAppender(transaction, transaction.newAppend(name, schema));
    }

    /**
     * Deletes rows of the latest version, in one new version. Rows that are appended meanwhile are kept.
     *
     * @param schema the columns that {@code matcher} reads, which the table must still have
     * @param ranges ranges that contain every row to delete. Blocks outside them are not read
     * @param matcher returns the indexes of a block's rows to delete. After a concurrent rewrite it is called again
     * @param options a repeated call with its key or request id returns the first result, whatever its {@code matcher}
     */
    public RewriteResult deleteRows(
            TableSchema schema, List<ColumnRange> ranges, Function<RowBlock, BitSet> matcher, WriteOptions options) {
        try (TableTransaction transaction = beginTransaction(options.newJob(database))) {
            transaction.deleteRows(name, new RowFilter("", schema, ranges, matcher));
            return transaction.commit(options);
        }
    }

    /**
     * Rewrites up to {@link #MAX_MERGED_BLOCKS} blocks in one new version, while appends continue: small ones, and those that
     * overlap in the {@linkplain #setSortKey sort key}.
     */
    public RewriteResult compactBlocks(WriteOptions options) {
        return compactTables(database, List.of(name), options);
    }

    /**
     * Rewrites all rows in the ascending order of {@code columns}, with nulls last, in one new version. Appends continue. A table
     * that does not fit in memory needs its uncompressed size in the temporary directory.
     */
    public RewriteResult sortRows(List<String> columns, WriteOptions options) {
        checkArgument(!columns.isEmpty(), "columns is empty; expected at least one column to sort by");
        try (TableTransaction transaction = new TableTransaction(options.newJob(database))) {
            transaction.sortTable(name, columns);
            return transaction.commit(options);
        }
    }

    /** Like {@link #compactBlocks}, for several {@code tables} in one version. The limit applies to their total. */
    public static RewriteResult compactTables(Database database, List<String> tables, WriteOptions options) {
        try (TableTransaction transaction = new TableTransaction(options.newJob(database))) {
            transaction.compactTables(tables);
            return transaction.commit(options);
        }
    }

    private TableTransaction beginTransaction(Job job) {
        return new TableTransaction(job).useBindings(name, bindings);
    }

    /** The change refers to the columns {@code usedNames}, and gives a column the {@code assignedName}. It follows no rename. */
    private CommitResult changeSchema(
            List<String> arguments,
            List<String> usedNames,
            @Nullable String assignedName,
            WriteOptions options,
            UnaryOperator<StoredSchema> change) {
        AtomicReference<@Nullable StoredSchema> changed = new AtomicReference<>();
        CommitResult result = commitOnce(arguments, options, commit -> {
            TableSnapshot base = database.readLatestVersion(snapshot -> TableSnapshot.open(snapshot, name));
            bindings.checkNames(usedNames, base);
            StoredSchema schema = change.apply(base.getStoredSchema());
            changed.set(schema);
            return commit.expectTableMetadata(name, base.getMetadata())
                    .setRequiredTableMetadata(name, schema.toMetadata());
        });
        StoredSchema schema = changed.get();
        if (assignedName != null && schema != null && !result.replayed()) {
            bindings.recordAssignedName(assignedName, schema);
        }
        return result;
    }

    /** A key stores the digest of {@code arguments} forever, so their text must not change between releases. */
    private CommitResult commitOnce(
            List<String> arguments, WriteOptions options, UnaryOperator<CommitBuilder> changes) {
        Job job = options.newJob(database);
        return job.runOnce(
                        options.addOffsetsTo(arguments),
                        () -> options.applyTo(changes.apply(job.getDatabase().newCommit()))
                                .commit())
                .orElseThrow();
    }

    private static String describeColumn(Column column) {
        return column.name() + "=" + column.type().name();
    }
}
