package io.varve.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.varve.client.AlreadyCommittedException;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.ExpiryRule;
import io.varve.client.OffsetConflictException;
import io.varve.client.Outcome;
import io.varve.client.RequestIdentity;
import io.varve.client.SupersededException;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Requests;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.v1.Request;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.storage.memory.MemoryObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchAppendTest {
    private static final WriteOptions KEYED = WriteOptions.DEFAULT.withIdempotencyKey("job");

    private final BufferAllocator allocator = new RootAllocator();
    private final List<Request.OperationCase> operations = new CopyOnWriteArrayList<>();
    private volatile Function<Request, CompletableFuture<?>> beforeRequest =
            request -> CompletableFuture.completedFuture(null);
    private final GrpcTransport transport = GrpcTransport.forClient(Credentials.NONE);
    private final NodeServer node = NodeServer.start(
            new MemoryObjectStore(),
            HostAndPort.fromString("127.0.0.1:0"),
            null,
            NodeOptions.builder().shardCount(1).build());
    private final VarveClient client = VarveClient.connect(request -> {
        if (!request.hasGetClusterStatus()) {
            operations.add(request.getOperationCase());
        }
        return beforeRequest
                .apply(request)
                .thenCompose(ignored -> transport.send(node.getAddress(), request, Requests.getTimeoutNanos(request)));
    });
    private final Database database = client.getDatabase("db");
    private final Table table = new Table(database, "t");

    BatchAppendTest() {
        client.createDatabase("db");
    }

    @AfterEach
    void closeDatabase() {
        client.close();
        transport.close();
        node.close();
        allocator.close();
    }

    @Test
    void appendsWithOneCall() {
        appendValue(table, "a", "1", WriteOptions.DEFAULT);
        operations.clear();

        appendValue(table, "a", "2", WriteOptions.DEFAULT.withOffset("source", 0, 1));
        appendValue(new Table(database, "t"), "a", "3", WriteOptions.DEFAULT);

        assertThat(operations).containsExactly(Request.OperationCase.COMMIT, Request.OperationCase.COMMIT);
        assertThatThrownBy(() -> appendValue(table, "a", "4", WriteOptions.DEFAULT.withOffset("source", 0, 1)))
                .isInstanceOf(OffsetConflictException.class);
        assertThat(readColumn("a")).containsExactly("1", "2", "3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"append", "create", "addColumn"})
    void survivesExpiryOfTheVersionWhoseSchemaItReads(String operation) {
        appendValue(table, "a", "1", WriteOptions.DEFAULT);
        table.addColumn(new Column("b", ColumnType.VARCHAR), WriteOptions.DEFAULT);
        AtomicBoolean hasExpired = new AtomicBoolean();
        beforeRequest = request -> request.hasListBlocks() && !hasExpired.getAndSet(true)
                ? CompletableFuture.runAsync(
                        () -> {
                            database.newCommit().createTableIfAbsent("other").commit();
                            database.expireVersions(ExpiryRule.keepVersions(1));
                        },
                        task -> new Thread(task).start())
                : CompletableFuture.completedFuture(null);

        switch (operation) {
            case "append" -> appendValue(table, "a", "2", WriteOptions.DEFAULT);
            case "create" -> new Table(database, "u").create(createSchema("a"), WriteOptions.DEFAULT);
            default -> table.addColumn(new Column("c", ColumnType.VARCHAR), WriteOptions.DEFAULT);
        }

        assertThat(database.getSnapshot().getVersion()).isEqualTo(4);
    }

    @Test
    void newHandleUsesColumnThatTookAName() {
        appendValue(table, "a", "1", WriteOptions.DEFAULT);
        table.renameColumn("a", "b", WriteOptions.DEFAULT);
        table.addColumn(new Column("a", ColumnType.VARCHAR), WriteOptions.DEFAULT);
        assertThatThrownBy(() -> appendValue(table, "a", "2", KEYED)).isInstanceOf(SchemaChangedException.class);
        Table reopened = new Table(database, "t");
        appendValue(reopened, "a", "2", KEYED);
        operations.clear();
        appendValue(reopened, "a", "3", WriteOptions.DEFAULT);

        assertThat(operations).containsExactly(Request.OperationCase.COMMIT);
        assertThat(readColumn("a")).containsExactly("null", "2", "3");
        assertThat(readColumn("b")).containsExactly("1", "null", "null");
    }

    @Test
    void followsRenameWhileItsCommitIsInTransit() {
        appendValue(table, "a", "1", WriteOptions.DEFAULT);
        CompletableFuture<Void> rename = new CompletableFuture<>();
        beforeRequest = request ->
                request.hasCommit() && request.getCommit().getChanges(0).getAddedBlocksCount() > 0
                        ? rename
                        : CompletableFuture.allOf();

        try (VectorSchemaRoot rows = createRows("a", "2")) {
            CompletableFuture<?> append = table.appendAsync(rows, WriteOptions.DEFAULT);
            table.renameColumn("a", "b", WriteOptions.DEFAULT);
            rename.complete(null);
            append.join();
        }

        assertThat(readColumn("b")).containsExactly("1", "2");
    }

    @Test
    void sharesKeysWithTheStreamingAppender() {
        WriteOptions options = KEYED.withOffset("source", 0, 1);
        appendValue(table, "a", "1", options);

        try (TableAppender appender = table.newAppender(createSchema("a"), "job");
                VectorSchemaRoot rows = createRows("a", "1")) {
            appender.appendRows(rows);
            assertThat(appender.commit(options).replayed()).isTrue();
        }
        assertThatThrownBy(() -> appendValue(table, "a", "2", options)).isInstanceOf(AlreadyCommittedException.class);
    }

    @Test
    void refusesRowsWhoseStoredNameBelongsToAnotherColumnOfANewTable() {
        appendValue(table, "a", "1", WriteOptions.DEFAULT);
        table.renameColumn("a", "b", WriteOptions.DEFAULT);

        try (TableAppender appender = table.newAppender(createSchema("b"), null);
                VectorSchemaRoot rows = createRows("b", "2")) {
            appender.appendRows(rows);
            table.drop(WriteOptions.DEFAULT);
            appendValue(table, "a", "3", WriteOptions.DEFAULT);
            assertThatThrownBy(() -> appender.commit(WriteOptions.DEFAULT)).hasMessageContaining("replaced");
        }
        assertThat(readColumn("a")).containsExactly("3");
    }

    @Test
    void appendsMoreThanOneBlock() {
        String value = "x".repeat(BlockBuilder.TARGET_BYTES);
        try (VectorSchemaRoot rows = createRows("a", "1")) {
            ((VarCharVector) rows.getVector(0)).setSafe(1, value.getBytes(UTF_8));
            rows.setRowCount(2);
            assertThat(table.append(rows, KEYED).addedBlockCount()).isEqualTo(2);
        }
        assertThat(readColumn("a")).containsExactly("1", value);
    }

    @Test
    void refusesUnknownColumnAndRawTable() {
        appendValue(table, "a", "1", WriteOptions.DEFAULT);
        database.newCommit().addBlock("raw", new byte[1]).commit();

        assertThatThrownBy(() -> appendValue(table, "b", "2", KEYED))
                .isInstanceOf(TableException.class)
                .hasMessageContaining("no column 'b'");
        assertThatThrownBy(() -> appendValue(new Table(database, "raw"), "a", "2", WriteOptions.DEFAULT))
                .isInstanceOf(TableException.class)
                .hasMessageContaining("raw blocks");
        appendValue(table, "a", "2", KEYED);
        assertThat(readColumn("a")).containsExactly("1", "2");
    }

    @Test
    void resolveBetweenAttemptsStopsTheRun() {
        beforeRequest = request -> request.hasGetSnapshot()
                ? database.resolveAsync(RequestIdentity.ofIdempotencyKey("job"))
                : CompletableFuture.completedFuture(null);

        assertThatThrownBy(() -> appendValue(table, "a", "1", KEYED)).isInstanceOf(SupersededException.class);
        assertThat(database.getSnapshot().getVersion()).isZero();
    }

    @Test
    void nodeEncodesOrRefusesDamagedRows() {
        TableSchema schema = TableSchema.of(new Column(
                "a", new ColumnType("STRUCT(n DECIMAL(9,2), t TIMESTAMP, m MAP(VARCHAR, BOOLEAN), f FLOAT[2])[]")));
        byte[] valid;
        try (VectorSchemaRoot text =
                        createRows("a", "[{'n': 1.5, 't': '2027-01-08', 'm': {x=true}, 'f': [1, 2]}, NULL]");
                VectorSchemaRoot rows = ArrowRows.convertRows(text, ArrowRows.NO_DICTIONARIES, schema, allocator)) {
            valid = BlockBuilder.encodeBlocks(rows, schema.columns(), allocator).get(0).content;
        }
        assertThat(RowCodec.encodeRows(ByteString.EMPTY, ByteString.copyFrom(valid))
                        .getBlocks(0)
                        .getContentHash())
                .isEqualTo(BlockCodec.hashContent(valid));

        Random random = new Random(1);
        int refusedCount = 0;
        for (int trial = 0; trial < 3000; trial++) {
            byte[] damaged = valid.clone();
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt(trial % 3 == 0 ? 32 : 256);
            try {
                RowCodec.encodeRows(
                        ByteString.copyFrom(trial % 2 == 0 ? new byte[0] : schema.toMetadata()),
                        ByteString.copyFrom(damaged));
            } catch (IllegalArgumentException e) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isGreaterThan(1000);
    }

    @Test
    void cancelledAppendReportsItsIdentity() {
        CompletableFuture<Void> sent = new CompletableFuture<>();
        beforeRequest = request -> {
            if (request.hasCommit()) {
                sent.complete(null);
                return new CompletableFuture<>();
            }
            return CompletableFuture.completedFuture(null);
        };
        CompletableFuture<CommitResult> append = appendNothingAsync();
        sent.join();

        assertThat(append.cancel(true)).isFalse();

        assertThat(append.handle((result, error) -> error).getNow(null))
                .isInstanceOfSatisfying(
                        UncertainOutcomeException.class,
                        e -> assertThat(database.resolve(e.request()).state()).isEqualTo(Outcome.State.CANCELLED));
    }

    @Test
    void appendThatIsCancelledBetweenAttemptsSendsNoOtherCommit() {
        CompletableFuture<Void> requested = new CompletableFuture<>();
        CompletableFuture<Void> released = new CompletableFuture<>();
        beforeRequest = request -> request.hasGetSnapshot() && requested.complete(null)
                ? released
                : CompletableFuture.completedFuture(null);
        // The table is absent, so the first attempt conflicts.
        CompletableFuture<CommitResult> append = appendNothingAsync();
        requested.join();

        append.cancel(true);
        released.complete(null);

        assertThat(append.handle((result, error) -> error).join()).isInstanceOf(UncertainOutcomeException.class);
        appendNothingAsync().join();
        assertThat(database.getSnapshot().getVersion()).isOne();
    }

    private CompletableFuture<CommitResult> appendNothingAsync() {
        TableSchema schema = TableSchema.of(new Column("id", ColumnType.BIGINT));
        try (VectorSchemaRoot rows = VectorSchemaRoot.create(schema.toArrowSchema(), allocator)) {
            return table.appendAsync(rows, WriteOptions.DEFAULT);
        }
    }

    private void appendValue(Table target, String column, String value, WriteOptions options) {
        try (VectorSchemaRoot rows = createRows(column, value)) {
            target.append(rows, options);
        }
    }

    private static TableSchema createSchema(String column) {
        return TableSchema.of(new Column(column, ColumnType.VARCHAR));
    }

    private VectorSchemaRoot createRows(String column, String value) {
        VectorSchemaRoot rows = VectorSchemaRoot.create(createSchema(column).toArrowSchema(), allocator);
        ((VarCharVector) rows.getVector(0)).setSafe(0, value.getBytes(UTF_8));
        rows.setRowCount(1);
        return rows;
    }

    private List<String> readColumn(String column) {
        List<String> values = new ArrayList<>();
        for (RowBlock block : TableSnapshot.open(database.getSnapshot(), "t").scanBlocks(List.of())) {
            try (VectorSchemaRoot rows = block.readRows(createSchema(column).columns(), allocator)) {
                values.add(String.valueOf(rows.getVector(0).getObject(0)));
            }
        }
        return values;
    }
}
