package io.varve.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.RequestIdentity;
import io.varve.client.SupersededException;
import io.varve.client.VarveClient;
import io.varve.protocol.Limits;
import io.varve.protocol.RequestId;
import io.varve.protocol.Transport;
import io.varve.protocol.grpc.GrpcTransport;
import io.varve.protocol.security.Credentials;
import io.varve.server.EmbeddedVarve;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.storage.memory.MemoryObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableTest {
    private static final Column ID = new Column("id", ColumnType.BIGINT);
    private static final Column NAME = new Column("name", ColumnType.VARCHAR);
    private static final TableSchema SCHEMA = TableSchema.of(ID, NAME);

    private final BufferAllocator allocator = new RootAllocator();
    private EmbeddedVarve varve;
    private Database database;
    private Table table;

    @BeforeEach
    void openDatabase(@TempDir Path directory) {
        varve = EmbeddedVarve.open(
                directory, NodeOptions.builder().shardCount(2).build());
        varve.getClient().createDatabase("db");
        database = varve.getClient().getDatabase("db");
        table = new Table(database, "t");
    }

    @AfterEach
    void closeDatabase() {
        varve.close();
        allocator.close();
    }

    @Test
    void cutsLargeAppendIntoBoundedBlocksAndPrunesThem() {
        appendRange(0, 400_000);

        assertThat(readIds(List.of()))
                .isEqualTo(LongStream.range(0, 400_000).boxed().toList());
        assertThat(database.getSnapshot().listBlocks("t"))
                .hasSizeGreaterThan(2)
                .allMatch(block -> block.getUncompressedSize() < Limits.MAX_STORED_BLOCK_BYTES);
        assertThat(readIds(List.of(new ColumnRange("ID", 200_000, 200_001))))
                .contains(200_000L, 200_001L)
                .hasSizeLessThan(200_000);
    }

    @Test
    void blocksDependOnlyOnTheRows() {
        List<CommitResult> commits = new ArrayList<>();
        // The first appender copies every batch at once, the second none, and the third alternates.
        for (int mode = 0; mode < 3; mode++) {
            try (TableAppender appender = table.newAppender(SCHEMA, "job")) {
                int batchSize = List.of(9999, 170_001, 30_011).get(mode);
                for (int first = 0; first < 200_000; first += batchSize) {
                    try (VectorSchemaRoot rows = createRows(first, Math.min(batchSize, 200_000 - first))) {
                        if (mode > 0 && first % mode == 0) {
                            appender.appendImmutableRows(rows);
                        } else {
                            appender.appendRows(rows);
                        }
                    }
                }
                commits.add(appender.commit(WriteOptions.DEFAULT));
            }
        }

        assertThat(commits).extracting(CommitResult::replayed).containsExactly(false, true, true);
        assertThat(commits.get(0).addedBlockCount()).isGreaterThan(1);
    }

    @Test
    void neverPrunesABlockThatHasTheValue() {
        for (int start = -20; start < 20; start += 5) {
            appendRange(start, start + 5);
        }
        for (long id = -20; id < 20; id++) {
            assertThat(readIds(List.of(new ColumnRange("id", id, id))))
                    .hasSize(5)
                    .contains(id);
            assertThat(readIds(List.of(new ColumnRange("id", id - 0.5, id + 0.5))))
                    .contains(id);
            assertThat(readIds(List.of(new ColumnRange("name", createName(id), createName(id)))))
                    .contains(id);
        }
    }

    @Test
    void commitsUnderOlderCompatibleSchemaOnly() {
        table.create(SCHEMA, WriteOptions.DEFAULT);
        try (TableAppender compatible = stageRange(0, 300_000);
                TableAppender incompatible = stageRange(0, 1)) {
            table.addColumn(new Column("day", ColumnType.DATE), WriteOptions.DEFAULT);
            compatible.commit(WriteOptions.DEFAULT);
            assertThat(readIds(List.of())).hasSize(300_000);

            table.drop(WriteOptions.DEFAULT);
            table.create(TableSchema.of(new Column("id", ColumnType.DOUBLE), NAME), WriteOptions.DEFAULT);

            assertThatThrownBy(() -> incompatible.commit(WriteOptions.DEFAULT))
                    .isInstanceOf(TableException.class)
                    .hasMessageContaining("'id' of type BIGINT");
            assertThat(database.getSnapshot().listBlocks("t")).isEmpty();
        }
    }

    @Test
    void deleteKeepsConcurrentAppend() {
        appendRange(0, 4);

        RewriteResult result = deleteOddIds(() -> appendRange(10, 12));

        assertThat(result).isEqualTo(new RewriteResult(3, 2, 1, 1, false, false));
        assertThat(readIds(List.of())).containsExactly(10L, 11L, 0L, 2L);
    }

    @Test
    void deleteRestartsAfterConcurrentCompaction() {
        appendRange(0, 2);
        appendRange(2, 4);

        assertThat(deleteOddIds(() -> table.compactBlocks(WriteOptions.DEFAULT)).deletedRowCount())
                .isEqualTo(2);
        assertThat(readIds(List.of())).containsExactly(0L, 2L);
    }

    @Test
    void deleteKeepsAppendedRowsThatCompactionMerged() {
        appendRange(0, 4);
        RewriteResult result = deleteOddIds(() -> {
            appendRange(3, 6);
            table.compactBlocks(WriteOptions.DEFAULT);
            appendRange(7, 8);
        });
        assertThat(result.deletedRowCount()).isEqualTo(2);
        assertThat(readIds(List.of())).containsExactlyInAnyOrder(0L, 2L, 3L, 4L, 5L, 7L);
    }

    @Test
    void appendDoesNotAdoptRawTableCreatedMeanwhile() {
        try (TableAppender appender = stageRange(0, 1)) {
            database.newCommit().addBlock("t", new byte[1]).commit();
            assertThatThrownBy(() -> appender.commit(WriteOptions.DEFAULT))
                    .isInstanceOf(TableException.class)
                    .hasMessageContaining("raw blocks");
        }
        assertThat(database.getSnapshot().getVersion()).isEqualTo(1);
    }

    @Test
    void identityOfDeleteCoversAttemptAfterConflict() {
        RequestId id = RequestId.generate();
        for (WriteOptions options :
                List.of(WriteOptions.DEFAULT.withRequestId(id), WriteOptions.DEFAULT.withIdempotencyKey("job"))) {
            appendRange(0, 2);
            appendRange(2, 4);
            RewriteResult first = deleteOddIds(options, () -> table.compactBlocks(WriteOptions.DEFAULT));
            assertThat(deleteOddIds(options, () -> {}))
                    .isEqualTo(new RewriteResult(first.version(), 2, 1, 1, true, false));
            assertThat(database.resolve(new RequestIdentity(options.requestId(), options.idempotencyKey()))
                            .commit()
                            .map(CommitResult::version))
                    .contains(first.version());
        }
    }

    @Test
    void resolveStopsAppendThatHasBegun() {
        try (TableAppender appender = table.newAppender(SCHEMA, "job")) {
            database.resolve(RequestIdentity.ofIdempotencyKey("job"));
            assertThatThrownBy(() -> appender.commit(WriteOptions.DEFAULT)).isInstanceOf(SupersededException.class);
        }
        assertThat(database.getSnapshot().getVersion()).isZero();
    }

    @Test
    void compactionRestoresNoConcurrentlyDeletedRow() throws IOException {
        Queue<Runnable> beforeCommits =
                new ArrayDeque<>(List.of(() -> deleteOddIds(() -> {}), () -> appendRange(4, 5)));
        try (NodeServer node = NodeServer.start(
                        new MemoryObjectStore(),
                        HostAndPort.fromParts("127.0.0.1", 0),
                        null,
                        NodeOptions.builder().shardCount(1).build());
                Transport transport = GrpcTransport.forClient(Credentials.NONE);
                VarveClient client = VarveClient.connect(node.getAddress());
                VarveClient compactor = VarveClient.connect(request -> {
                    if (request.hasCommit() && !beforeCommits.isEmpty()) {
                        beforeCommits.remove().run();
                    }
                    return transport.send(
                            node.getAddress(), request, Duration.ofMinutes(1).toNanos());
                })) {
            client.createDatabase("db");
            database = client.getDatabase("db");
            table = new Table(database, "t");
            appendRange(0, 2);
            appendRange(2, 3);
            new Table(compactor.getDatabase("db"), "t").compactBlocks(WriteOptions.DEFAULT);
            assertThat(readIds(List.of())).containsExactlyInAnyOrder(0L, 2L, 4L);
        }
    }

    /** Runs {@code interleaved} after the delete has read its version, and before it commits. */
    private RewriteResult deleteOddIds(Runnable interleaved) {
        return deleteOddIds(WriteOptions.DEFAULT, interleaved);
    }

    private RewriteResult deleteOddIds(WriteOptions options, Runnable interleaved) {
        AtomicBoolean hasRun = new AtomicBoolean();
        return table.deleteRows(
                SCHEMA,
                List.of(),
                block -> {
                    if (!hasRun.getAndSet(true)) {
                        interleaved.run();
                    }
                    List<Long> ids = readBlockIds(block);
                    BitSet matches = new BitSet();
                    IntStream.range(0, ids.size())
                            .filter(row -> ids.get(row) % 2 == 1)
                            .forEach(matches::set);
                    return matches;
                },
                options);
    }

    private void appendRange(long start, long end) {
        try (TableAppender appender = stageRange(start, end)) {
            appender.commit(WriteOptions.DEFAULT);
        }
    }

    private TableAppender stageRange(long start, long end) {
        TableAppender appender = table.newAppender(SCHEMA, null);
        for (long first = start; first < end; first += 9999) {
            try (VectorSchemaRoot rows = createRows(first, (int) Math.min(9999, end - first))) {
                appender.appendRows(rows);
            }
        }
        return appender;
    }

    private VectorSchemaRoot createRows(long firstId, int rowCount) {
        VectorSchemaRoot rows = VectorSchemaRoot.create(SCHEMA.toArrowSchema(), allocator);
        for (int row = 0; row < rowCount; row++) {
            ((BigIntVector) rows.getVector(0)).setSafe(row, firstId + row);
            String name = createName(firstId + row);
            if (name != null) {
                ((VarCharVector) rows.getVector(1)).setSafe(row, name.getBytes(UTF_8));
            }
        }
        rows.setRowCount(rowCount);
        return rows;
    }

    private List<Long> readIds(List<ColumnRange> ranges) {
        List<Long> ids = new ArrayList<>();
        TableSnapshot.open(database.getSnapshot(), "t")
                .scanBlocks(ranges)
                .forEach(block -> ids.addAll(readBlockIds(block)));
        return ids;
    }

    /** Also verifies each row's name. */
    private List<Long> readBlockIds(RowBlock block) {
        try (VectorSchemaRoot rows = block.readRows(List.of(NAME, ID), allocator)) {
            List<Long> ids = new ArrayList<>();
            for (int row = 0; row < rows.getRowCount(); row++) {
                ids.add(((BigIntVector) rows.getVector(1)).get(row));
                assertThat(Objects.toString(rows.getVector(0).getObject(row), null))
                        .isEqualTo(createName(ids.get(row)));
            }
            return ids;
        }
    }

    private static String createName(long id) {
        return id % 7 == 2 ? null : ("é" + id).repeat(Math.floorMod(id, 11));
    }
}
