package io.varve.tools.model;

import com.google.common.collect.Lists;
import io.varve.client.CommitResult;
import io.varve.client.Snapshot;
import io.varve.sql.VarveSql;
import io.varve.table.Column;
import io.varve.table.ColumnType;
import io.varve.table.DroppedColumns;
import io.varve.table.SchemaChangedException;
import io.varve.table.Table;
import io.varve.table.TableSchema;
import io.varve.table.TableSnapshot;
import io.varve.table.TableTransaction;
import io.varve.table.WriteOptions;
import io.varve.tools.model.DatabaseState.TableState;
import io.varve.tools.model.RowChange.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.jspecify.annotations.Nullable;

/** Changes and queries typed tables, and records each result with its meaning in the model. */
final class TableActions {
    static final List<String> TABLES = List.of("events", "users");
    private static final List<String> OPTIONAL_COLUMNS = List.of("a", "b", "c");
    private static final int KEY_COUNT = 8000;
    private static final int MAX_ROW_COUNT = 3000;
    private static final int MAX_PAYLOAD_BYTES = 4_000_000;

    private final ModelClient client;
    private final Tenant tenant;

    /** Each remembers a schema, which other clients make outdated. */
    private final Map<String, Table> tables = new HashMap<>();

    TableActions(ModelClient client) {
        this.client = client;
        tenant = client.tenant();
    }

    /** Commits a transaction on one table or both, and sometimes queries the new version at once. */
    void commitTransaction() {
        Snapshot snapshot = client.getLatestSnapshot();
        List<String> names = client.random().nextInt(5) == 0 ? TABLES : List.of(client.drawElement(TABLES));
        List<RowChange> changes = names.stream()
                .map(name ->
                        drawChange(snapshot, name, client.drawElement(List.of(Kind.values())), client.drawByteCount()))
                .toList();
        long offset = snapshot.getOffset(DatabaseState.OFFSET_NAME);
        boolean hasOffset = client.random().nextInt(4) == 0;
        WriteOptions options = hasOffset
                ? client.drawOptions().withOffset(DatabaseState.OFFSET_NAME, offset, offset + 1)
                : client.drawOptions();
        TransactionModel model = new TransactionModel(changes, snapshot.getVersion(), tenant::isAppended);
        if (changes.stream().noneMatch(RowChange::selectsRows)) {
            changes.forEach(change -> tenant.recordPlainAppend(change.rows()));
        }
        boolean isImport = changes.size() == 1
                && changes.get(0).writesRows()
                && client.random().nextInt(12) == 0;
        client.runJob(options, () -> {
                    if (isImport) {
                        return changes.get(0).importFile(client.getDatabase(), options);
                    }
                    try (TableTransaction transaction = TableTransaction.begin(
                            client.getDatabase(), options.idempotencyKey(), options.requestId())) {
                        changes.forEach(change -> change.addTo(transaction));
                        return transaction.commit(options);
                    }
                })
                .ifPresent(result -> {
                    if (!hasOffset
                            && result.removedBlockCount() == 0
                            && changes.stream().noneMatch(RowChange::writesRows)) {
                        tenant.history.recordCheck(
                                changes.toString(), result.version(), states -> model.findDeletedIds(states, 0));
                        return;
                    }
                    tenant.history.recordCommit(changes + " -> " + result, result.version(), earlier -> {
                        DatabaseState state = model.computeState(earlier, result.deletedRowCount());
                        return hasOffset ? state.advanceOffset(offset) : state;
                    });
                    changes.forEach(
                            change -> client.report().countEvent((isImport ? "import." : "commit.") + change.kind()));
                    if (client.random().nextInt(6) == 0) {
                        queryColumns(result.version(), changes.get(0));
                    }
                });
    }

    /** Sends many small appends at once, which gives compaction its work, and cancels some. */
    void appendBatches() {
        Snapshot snapshot = client.getLatestSnapshot();
        String name = client.drawElement(TABLES);
        List<Runnable> completions = new ArrayList<>();
        for (RowChange change : Stream.generate(
                        () -> drawChange(snapshot, name, Kind.APPEND, client.drawLogUniform(64 << 10)))
                .limit(client.drawLogUniform(24))
                .toList()) {
            tenant.recordPlainAppend(change.rows());
            CompletableFuture<CommitResult> append;
            try (BufferAllocator allocator = new RootAllocator();
                    VectorSchemaRoot vectors = change.rows().createVectors(allocator)) {
                append = getTable(name).appendAsync(vectors, client.drawOptions());
            }
            completions.add(() -> {
                if (client.random().nextInt(20) == 0) {
                    append.cancel(true);
                }
                if (append.handle((result, error) -> error instanceof SchemaChangedException)
                        .join()) {
                    tables.remove(name);
                }
                client.runJob(WriteOptions.DEFAULT, () -> ModelClient.toResult(append.join()))
                        .ifPresent(result -> {
                            tenant.history.recordCommit(
                                    change.toString(),
                                    result.version(),
                                    earlier -> change.applyTo(DatabaseState.getLatest(earlier), Set.of()));
                            client.report().countEvent("commit.batch_append");
                        });
            });
        }
        completions.forEach(Runnable::run);
    }

    void compactTable() {
        String name = client.drawElement(TABLES);
        WriteOptions options = client.drawOptions();
        boolean removesDroppedColumns = client.random().nextInt(4) == 0;
        client.runJob(
                        options,
                        () -> removesDroppedColumns
                                ? DroppedColumns.removeValues(client.getDatabase(), name, options)
                                : getTable(name).compactBlocks(options))
                .filter(result -> result.removedBlockCount() > 0)
                .ifPresent(result -> {
                    tenant.history.recordCommit("compact " + name, result.version(), DatabaseState::getLatest);
                    client.report().countEvent("commit.compaction");
                });
    }

    void changeColumn() {
        String name = client.drawElement(TABLES);
        Table table = getTable(name);
        TableSchema schema =
                TableSnapshot.open(client.getLatestSnapshot(), name).getSchema();
        Column added = new Column(client.drawElement(OPTIONAL_COLUMNS), TypedRows.INTEGER);
        Column column = schema.findColumn(added.name())
                .filter(optional -> client.random().nextInt(4) > 0)
                .orElseGet(() -> client.drawElement(schema.columns()));
        boolean isOptional = OPTIONAL_COLUMNS.contains(column.name());
        if (schema.findColumn(added.name()).isEmpty() && client.random().nextBoolean()) {
            changeTable(
                    name,
                    "add_column",
                    options -> table.addColumn(added, options),
                    state -> new TableState(
                            Stream.concat(state.columns().stream(), Stream.of(added))
                                    .toList(),
                            state.rows()));
        } else if (column.type().equals(TypedRows.INTEGER) && client.random().nextBoolean()) {
            changeTable(
                    name,
                    "widen_column",
                    options -> table.widenColumn(column.name(), ColumnType.BIGINT, options),
                    state -> replaceColumn(state, column.name(), old -> new Column(old.name(), ColumnType.BIGINT)));
        } else if (isOptional) {
            changeTable(
                    name,
                    "drop_column",
                    options -> table.dropColumn(column.name(), options),
                    state -> new TableState(
                            state.columns().stream()
                                    .filter(old -> !old.name().equals(column.name()))
                                    .toList(),
                            List.copyOf(Lists.transform(state.rows(), row -> row.withoutValue(column.name())))));
        } else {
            String newName = TypedRows.getRole(column.name()) + "_" + tenant.allocateIds(1);
            changeTable(
                    name,
                    "rename_column",
                    options -> table.renameColumn(column.name(), newName, options),
                    state -> replaceColumn(state, column.name(), old -> new Column(newName, old.type())));
        }
    }

    void dropTable() {
        String name = client.drawElement(TABLES);
        changeTable(name, "drop_table", getTable(name)::drop, null);
    }

    private Table getTable(String name) {
        return tables.computeIfAbsent(name, key -> new Table(client.getDatabase(), name));
    }

    /** A null {@code change} drops the table. */
    private void changeTable(
            String name,
            String event,
            Function<WriteOptions, CommitResult> call,
            @Nullable UnaryOperator<TableState> change) {
        WriteOptions options = client.drawOptions();
        client.runJob(options, () -> ModelClient.toResult(call.apply(options))).ifPresent(result -> {
            tenant.history.recordCommit(event + " " + name, result.version(), earlier -> {
                DatabaseState state = DatabaseState.getLatest(earlier);
                return change == null ? state.withTable(name, null) : state.changeTable(name, change);
            });
            client.report().countEvent("commit." + event);
        });
    }

    private static TableState replaceColumn(TableState state, String name, UnaryOperator<Column> change) {
        return new TableState(
                state.columns().stream()
                        .map(column -> column.name().equals(name) ? change.apply(column) : column)
                        .toList(),
                state.rows());
    }

    private RowChange drawChange(Snapshot snapshot, String table, Kind kind, int byteCount) {
        TableSchema schema = TableSnapshot.find(snapshot, table)
                .map(TableSnapshot::getSchema)
                .orElse(TypedRows.INITIAL_SCHEMA);
        if (kind == Kind.APPEND && client.random().nextInt(4) == 0) {
            schema = new TableSchema(schema.columns().stream()
                    .filter(column -> !OPTIONAL_COLUMNS.contains(column.name()))
                    .toList());
        }
        int rowCount = client.drawLogUniform(
                kind == Kind.APPEND ? Math.min(MAX_ROW_COUNT, 1 + byteCount / 32) : MAX_ROW_COUNT);
        return new RowChange(
                kind,
                table,
                new TypedRows(
                        schema,
                        tenant.allocateIds(rowCount),
                        client.random().nextInt(KEY_COUNT - rowCount),
                        rowCount,
                        Math.min(MAX_PAYLOAD_BYTES, byteCount / rowCount)));
    }

    /** Selects the keys of {@code change} by SQL, which fetches only two columns of the blocks that can have them. */
    private void queryColumns(long version, RowChange change) {
        Snapshot snapshot = client.getDatabase().getSnapshot(version);
        TableSchema schema = TableSnapshot.open(snapshot, change.table()).getSchema();
        TypedRows rows = change.rows();
        String query = "SELECT count(*), coalesce(sum(\"%s\"), 0)::BIGINT FROM %s WHERE %s"
                .formatted(
                        TypedRows.findColumn(schema, Row.ID).name(),
                        change.table(),
                        rows.formatKeyCondition(
                                TypedRows.findColumn(schema, Row.KEY).name()));
        VarveSql.runQuery(
                snapshot,
                query,
                (columns, result) -> tenant.history.recordRead(
                        query, version, result.iterator().next().toString(), state -> {
                            List<Row> selected = new RowChange(Kind.DELETE, change.table(), rows).selectRows(state);
                            long idSum = selected.stream()
                                    .mapToLong(row -> row.getValue(Row.ID))
                                    .sum();
                            return List.of(selected.size(), idSum).toString();
                        }));
        client.report().countEvent("read.sql");
    }
}
