package io.varve.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.RejectedException;
import io.varve.client.Transaction;
import io.varve.client.VarveClient;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.RequestId;
import io.varve.server.NodeAddresses;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.server.security.SecurityConfig;
import io.varve.storage.memory.MemoryObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node refuses what a typed table could not read. */
class TableValidationTest {
    private static final NodeServer NODE = NodeServer.start(
            new MemoryObjectStore(),
            NodeAddresses.resolve("127.0.0.1:0", null, null),
            SecurityConfig.LOOPBACK_ONLY,
            NodeOptions.builder().shardCount(1).build());
    private static final VarveClient CLIENT = VarveClient.connect(NODE.getAddress());
    private static final Column NAME = new Column("name", ColumnType.VARCHAR);
    private static final Column DOCUMENT = new Column("document", ColumnType.JSON);
    private static final TableSchema SCHEMA = TableSchema.of(NAME, DOCUMENT, new Column("time", ColumnType.TIMESTAMP));
    private static final byte[] ONE_ROW = {'V', 'T', 'B', '1', 0, 0, 0, 1};

    private final BufferAllocator allocator = new RootAllocator();
    private Database database;

    @BeforeEach
    void createTable() {
        database = CLIENT.getDatabase(RequestId.generate().toString());
        CLIENT.createDatabase(database.getName());
        new Table(database, "t").create(SCHEMA, WriteOptions.DEFAULT);
    }

    @AfterEach
    void closeAllocator() {
        allocator.close();
    }

    @AfterAll
    static void closeNode() {
        CLIENT.close();
        NODE.close();
    }

    @Test
    void refusesAnUnreadableBlockOverHttp() throws Exception {
        EncodedBlock valid = encodeText(NAME, "b");
        byte[] notJson = encodeText(new Column("document", ColumnType.VARCHAR), "{").content;

        assertThat(postBlock(encodeNull("name", ArrowType.LargeUtf8.INSTANCE), ONE_ROW))
                .contains("INVALID", "LargeUtf8");
        assertThat(postBlock(encodeNull("time", new ArrowType.Timestamp(TimeUnit.NANOSECOND, null)), ONE_ROW))
                .contains("INVALID", "NANOSECOND");
        assertThat(postBlock(encodeNull("unknown", ArrowType.Utf8.INSTANCE), ONE_ROW))
                .contains("INVALID", "unknown");
        assertThat(postBlock(valid.content, new byte[0])).contains("INVALID", "raw block");
        assertThat(postBlock(valid.content, encodeText(NAME, "a").metadata)).contains("INVALID", "outside the bounds");
        assertThat(postBlock(encodeText(NAME, "a", "b").content, ONE_ROW)).contains("INVALID", "has 2 rows");
        assertThat(postBlock(Bytes.concat(valid.content, valid.content), ONE_ROW))
                .contains("INVALID", "one batch");
        assertThat(postBlock(notJson, ONE_ROW)).contains("INVALID", "JSON value");
        assertThat(database.getSnapshot().listBlocks("t")).isEmpty();
        assertThat(postBlock(valid.content, ONE_ROW)).contains("receipt");
    }

    /** The node has no authentication, so it verifies only the first raw blocks and a sample of the others. */
    @Test
    void validatesEveryTypedBlockOfTrustedCaller() {
        byte[] content = encodeNull("unknown", ArrowType.Utf8.INSTANCE);
        for (int count = 0; count < 20; count++) {
            database.newCommit().addBlock("raw", content).commit();
            assertRefused(expectSchema(database.newCommit()).addBlock("t", content, ONE_ROW), "unknown");
        }
    }

    @Test
    void refusesEverySuppliedFrameWithOtherContent() {
        for (int count = 0; count < 20; count++) {
            database.newCommit().addBlock("raw", new byte[1]).commit();
            assertRefused(
                    database.newCommit()
                            .addBlock(
                                    "raw",
                                    new byte[1],
                                    new byte[0],
                                    content -> BlockCodec.compressContent(new byte[] {1})),
                    "content hash");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 1 << 20})
    void refusesBlockThatIsNoFrame(int size) throws Exception {
        assertThat(postChange(
                        ("\"table\": \"raw\", \"added_blocks\": [{\"data\": \"anVuaw==\", \"content_hash\": \"%s\","
                                        + " \"uncompressed_size\": %s}]")
                                .formatted(encodeBase64(new byte[16]), size)))
                .contains("INVALID", "not a zstd frame");
    }

    @Test
    void refusesASchemaThatCannotReadTheTable() {
        byte[] unknownType =
                TableSchema.of(new Column("v", new ColumnType("JUNK"))).toMetadata();
        byte[] otherType = TableSchema.of(NAME, DOCUMENT, new Column("time", ColumnType.DATE))
                .toMetadata();
        database.newCommit().addBlock("raw", new byte[1]).commit();

        assertRefused(
                database.newCommit().setTableMetadata("u", "varve.table.v1\njunkjunk".getBytes(UTF_8)),
                "schema of table 'u'");
        assertRefused(database.newCommit().setTableMetadata("u", unknownType), "JUNK");
        assertRefused(expectSchema(database.newCommit()).setTableMetadata("t", new byte[1]), "is no schema");
        assertRefused(expectSchema(database.newCommit()).setTableMetadata("t", new byte[0]), "is no schema");
        assertRefused(expectSchema(database.newCommit()).setTableMetadata("t", otherType), "'time'");
        assertRefused(
                expectSchema(database.newCommit())
                        .setTableMetadata("t", TableSchema.of(NAME, DOCUMENT).toMetadata()),
                "'time'");
        assertRefused(database.newCommit().setTableMetadata("raw", SCHEMA.toMetadata()), "may not read its blocks");

        database.newCommit()
                .truncateTable("raw")
                .setTableMetadata("raw", SCHEMA.toMetadata())
                .commit();
        assertRefused(database.newCommit().addBlock("raw", new byte[1]), "has a schema");
    }

    @Test
    void refusesStagedBlocksThatDoNotMatchTheSchema() {
        EncodedBlock otherType = encodeText(new Column("name", ColumnType.BIGINT), "1");
        for (byte[] metadata : List.of(otherType.metadata, new byte[0])) {
            try (Transaction transaction = database.beginTransaction()) {
                transaction.stageBlock("t", otherType.content, metadata);

                assertRefused(expectSchema(transaction.newCommit()), "has a block in batch 0");
            }
        }
    }

    @Test
    void runningAppendSurvivesARenameButNotADrop() {
        Table table = new Table(database, "t");
        try (TableAppender renamed = table.newAppender(TableSchema.of(NAME), null);
                TableAppender dropped = table.newAppender(TableSchema.of(DOCUMENT), null);
                VectorSchemaRoot rows = parseRows(NAME, "a")) {
            renamed.appendRows(rows);
            table.renameColumn("name", "title", WriteOptions.DEFAULT);
            table.dropColumn("document", WriteOptions.DEFAULT);
            table.addColumn(DOCUMENT, WriteOptions.DEFAULT);

            renamed.commit(WriteOptions.DEFAULT);
            assertThatThrownBy(() -> dropped.commit(WriteOptions.DEFAULT)).hasMessageContaining("'document'");
        }
        assertThat(readBlocks("t", new Column("title", ColumnType.VARCHAR))).containsExactly("[a]");
    }

    @Test
    void everyMutatedBlockIsRefusedOrReadable() {
        Column column = new Column(
                "v", new ColumnType("STRUCT(m MAP(VARCHAR, DECIMAL(4,1)[2]), u UNION(b BOOLEAN, i UUID))[]"));
        byte[] schema = TableSchema.of(column).toMetadata();
        TableValidator validator = new TableValidator(ByteString.copyFrom(schema));
        EncodedBlock valid = encodeText(column, "[{'m': {é=[1.5, NULL], k=NULL}, 'u': true}, NULL]", "[]");
        ByteString metadata = ByteString.copyFrom(valid.metadata);
        CommitBuilder commit = database.newCommit().setTableMetadata("u", schema);
        Random random = new Random(1);
        int refusedCount = 0;
        for (int round = 0; round < 3000; round++) {
            byte[] content = valid.content.clone();
            random.ints(2, 0, content.length)
                    .forEach(index -> content[index] = (byte) (random.nextInt() >>> random.nextInt(32)));
            try {
                TableValidator.checkStagedBlock(content, content.length, metadata);
                validator.checkNewBlock(content, content.length, metadata);
                commit.addBlock("u", content, valid.metadata);
            } catch (IllegalArgumentException e) {
                refusedCount++;
            }
        }
        commit.commit();

        assertThat(refusedCount).isBetween(1000, 2990);
        assertThat(readBlocks("u", column)).hasSize(3000 - refusedCount);
    }

    private List<String> readBlocks(String table, Column column) {
        List<String> blocks = new ArrayList<>();
        for (RowBlock block : TableSnapshot.open(database.getSnapshot(), table).scanBlocks(List.of())) {
            try (VectorSchemaRoot rows = block.readRows(List.of(column), allocator)) {
                blocks.add(rows.getVector(0).toString());
            }
        }
        return blocks;
    }

    private static CommitBuilder expectSchema(CommitBuilder commit) {
        return commit.expectTableMetadata("t", SCHEMA.toMetadata());
    }

    private static void assertRefused(CommitBuilder commit, String message) {
        assertThatThrownBy(commit::commit).isInstanceOf(RejectedException.class).hasMessageContaining(message);
    }

    private byte[] encodeNull(String name, ArrowType type) {
        try (VectorSchemaRoot rows =
                VectorSchemaRoot.create(new Schema(List.of(Field.nullable(name, type))), allocator)) {
            rows.setRowCount(1);
            ByteArrayOutputStream content = new ByteArrayOutputStream();
            try (ArrowStreamWriter writer = new ArrowStreamWriter(rows, null, content)) {
                writer.writeBatch();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return content.toByteArray();
        }
    }

    private EncodedBlock encodeText(Column column, String... values) {
        try (VectorSchemaRoot rows = parseRows(column, values)) {
            return EncodedBlock.encodeRows(
                    new BlockSchema(
                            rows.getSchema(),
                            ByteString.copyFrom(rows.getSchema().serializeAsMessage())),
                    rows);
        }
    }

    private VectorSchemaRoot parseRows(Column column, String... values) {
        try (VarCharVector text = new VarCharVector("text", allocator)) {
            for (int index = 0; index < values.length; index++) {
                text.setSafe(index, values[index].getBytes(UTF_8));
            }
            text.setValueCount(values.length);
            return ArrowRows.convertRows(
                    VectorSchemaRoot.of(text), ArrowRows.NO_DICTIONARIES, TableSchema.of(column), allocator);
        }
    }

    private String postBlock(byte[] content, byte[] metadata) throws Exception {
        return postChange(
                "\"table\": \"t\", \"expected_metadata\": \"%s\", \"added_blocks\": [{\"uncompressed_data\": \"%s\", \"metadata\": \"%s\"}]"
                        .formatted(encodeBase64(SCHEMA.toMetadata()), encodeBase64(content), encodeBase64(metadata)));
    }

    private String postChange(String fields) throws Exception {
        String body = "{\"database\": \"%s\", \"request_id\": \"%s\", \"changes\": [{%s}]}"
                .formatted(database.getName(), RequestId.generate(), fields);
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + NODE.getHttpAddress() + "/v1/commit"))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        return HttpClient.newHttpClient()
                .send(request, HttpResponse.BodyHandlers.ofString())
                .body();
    }

    private static String encodeBase64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }
}
