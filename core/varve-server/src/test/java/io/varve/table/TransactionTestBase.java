package io.varve.table;

import com.google.common.net.HostAndPort;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.protocol.Transport;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.storage.memory.MemoryObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Gives each test a database on one node, for tables of an id and a value. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Execution(ExecutionMode.SAME_THREAD)
abstract class TransactionTestBase {
    static final TableSchema SCHEMA =
            TableSchema.of(new Column("id", ColumnType.BIGINT), new Column("value", ColumnType.BIGINT));
    static final List<String> KEY = List.of("id");

    record Row(long id, long value) {}

    /** Each runs just before one commit of {@link #observedDatabase} is sent. */
    final Queue<Runnable> beforeCommits = new ConcurrentLinkedQueue<>();

    final Queue<Request> observedRequests = new ConcurrentLinkedQueue<>();
    Database database;
    Database observedDatabase;

    private CompletableFuture<Void> runningAction = CompletableFuture.allOf();

    @AutoClose
    private NodeServer node;

    @AutoClose
    private final Transport transport = GrpcTransport.forClient(Credentials.NONE);

    @AutoClose
    VarveClient client;

    @AutoClose
    private VarveClient observedClient;

    @BeforeAll
    void startNode() throws IOException {
        node = NodeServer.start(
                new MemoryObjectStore(),
                HostAndPort.fromParts("127.0.0.1", 0),
                null,
                NodeOptions.builder().shardCount(1).build());
        client = VarveClient.connect(node.getAddress());
        observedClient = VarveClient.connect(request -> {
            observedRequests.add(request);
            return (request.hasCommit() ? startNextAction() : CompletableFuture.allOf())
                    .thenCompose(unused -> sendRequest(request));
        });
    }

    /** A slow action makes the client re-send its commit. That copy must neither overtake the action nor start the next one. */
    private synchronized CompletableFuture<Void> startNextAction() {
        Runnable action = runningAction.isDone() ? beforeCommits.poll() : null;
        if (action != null) {
            runningAction = CompletableFuture.runAsync(action, task -> new Thread(task).start());
            return runningAction;
        }
        return runningAction.isDone() ? CompletableFuture.allOf() : runningAction;
    }

    String getAddress() {
        return node.getAddress();
    }

    CompletableFuture<Response> sendRequest(Request request) {
        return transport.send(node.getAddress(), request, Duration.ofMinutes(1).toNanos());
    }

    @BeforeEach
    void createDatabase() {
        String name = UUID.randomUUID().toString();
        client.createDatabase(name);
        database = client.getDatabase(name);
        observedDatabase = observedClient.getDatabase(name);
        beforeCommits.clear();
        observedRequests.clear();
    }

    /** Returns the rows with the ids from {@code start} to before {@code end}. */
    static List<Row> listRows(long start, long end, long value) {
        return LongStream.range(start, end).mapToObj(id -> new Row(id, value)).toList();
    }

    static RewriteResult appendRows(Database target, List<Row> rows) {
        try (TableTransaction transaction = TableTransaction.begin(target, null)) {
            writeRows(transaction.newAppend("t", SCHEMA), rows);
            return transaction.commit(WriteOptions.DEFAULT);
        }
    }

    static RewriteResult upsertRows(Database target, List<Row> rows) {
        try (TableTransaction transaction = TableTransaction.begin(target, null)) {
            writeRows(transaction.newUpsert("t", SCHEMA, KEY), rows);
            return transaction.commit(WriteOptions.DEFAULT);
        }
    }

    static void writeRows(TableWriter writer, List<Row> rows) {
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot vectors =
                        VectorSchemaRoot.create(writer.getSchema().toArrowSchema(), allocator)) {
            for (int index = 0; index < rows.size(); index++) {
                ((BigIntVector) vectors.getVector(0))
                        .setSafe(index, rows.get(index).id());
                if (vectors.getFieldVectors().size() > 1) {
                    ((BigIntVector) vectors.getVector(1))
                            .setSafe(index, rows.get(index).value());
                }
            }
            vectors.setRowCount(rows.size());
            writer.writeRows(vectors);
        }
    }

    /** Selects the ids from {@code start} to before {@code end}. */
    static RowFilter selectIds(long start, long end) {
        return new RowFilter(
                start + ".." + end,
                SCHEMA,
                List.of(new ColumnRange("id", start, end - 1)),
                block -> matchRows(block, row -> row.id() >= start && row.id() < end));
    }

    static BitSet matchRows(RowBlock block, Predicate<Row> isSelected) {
        List<Row> rows = readBlock(block);
        return IntStream.range(0, rows.size())
                .filter(index -> isSelected.test(rows.get(index)))
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    List<Row> readRows() {
        return readRows(database.getSnapshot(), "t");
    }

    static List<Row> readRows(Snapshot snapshot, String table) {
        List<Row> rows = new ArrayList<>();
        TableSnapshot.find(snapshot, table)
                .ifPresent(found -> found.scanBlocks(List.of()).forEach(block -> rows.addAll(readBlock(block))));
        return rows;
    }

    static List<Row> readBlock(RowBlock block) {
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = block.readRows(SCHEMA.columns(), allocator)) {
            return IntStream.range(0, rows.getRowCount())
                    .mapToObj(row -> new Row(
                            ((BigIntVector) rows.getVector(0)).get(row), ((BigIntVector) rows.getVector(1)).get(row)))
                    .toList();
        }
    }
}
