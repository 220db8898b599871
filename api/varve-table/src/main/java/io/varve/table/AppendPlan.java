package io.varve.table;

import io.varve.client.TransactionWriter;
import io.varve.client.VarveClient;
import io.varve.protocol.v1.TransactionHandle;
import java.io.Serializable;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** What a task of a {@link DistributedAppend} needs, apart from a client. Processes of one release can exchange it. Immutable. */
public final class AppendPlan implements Serializable {
    private static final long serialVersionUID = 1;

    private final String database;
    private final String table;
    private final TransactionHandle transaction;
    private final List<WrittenColumn> columns;
    private final boolean hashesRows;

    record WrittenColumn(String name, String sourceType, String storedName, String storedType)
            implements Serializable {}

    AppendPlan(
            String database,
            String table,
            TransactionHandle transaction,
            List<WrittenColumn> columns,
            boolean hashesRows) {
        this.database = database;
        this.table = table;
        this.transaction = transaction;
        this.columns = columns;
        this.hashesRows = hashesRows;
    }

    static List<WrittenColumn> describeColumns(TableSchema source, List<Column> stored) {
        return IntStream.range(0, stored.size())
                .mapToObj(index -> new WrittenColumn(
                        source.columns().get(index).name(),
                        source.columns().get(index).type().name(),
                        stored.get(index).name(),
                        stored.get(index).type().name()))
                .toList();
    }

    /** Starts a part. {@code writerId} must not be zero, and must differ from that of every other attempt of any task. */
    public AppendPartWriter newWriter(VarveClient client, long writerId) {
        return new AppendPartWriter(
                new TransactionWriter(client.getDatabase(database), transaction, writerId),
                table,
                new TableSchema(mapColumns(column -> new Column(column.name(), new ColumnType(column.sourceType())))),
                new TableSchema(mapColumns(column -> new Column(column.name(), new ColumnType(column.storedType())))),
                mapColumns(column -> new Column(column.storedName(), new ColumnType(column.storedType()))),
                hashesRows);
    }

    private List<Column> mapColumns(Function<WrittenColumn, Column> mapper) {
        return columns.stream().map(mapper).toList();
    }
}
