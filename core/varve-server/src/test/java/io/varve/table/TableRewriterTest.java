package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.VerifyException;
import io.varve.client.BlockInfo;
import io.varve.client.Database;
import io.varve.client.ExpiryRule;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.util.Text;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableRewriterTest extends TransactionTestBase {
    private static final int BLOCK_COUNT = 6;

    @Test
    void compactionKeepsAllRowsWhenItsVersionExpiresDuringTheScan() {
        List<Row> expected = appendBlocks();

        try (VarveClient client = connectWithExpiryAtLastBlock()) {
            RewriteResult result = new Table(getDatabase(client), "t").compactBlocks(WriteOptions.DEFAULT);
            assertThat(result.removedBlockCount()).isEqualTo(BLOCK_COUNT);
        }

        assertThat(readRows()).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void upsertReplacesExactlyItsKeysWhenItsVersionExpiresDuringTheScan() {
        List<Row> expected = appendBlocks();
        List<Row> upserted = LongStream.range(0, BLOCK_COUNT)
                .mapToObj(index -> new Row(2 * index, 1))
                .toList();
        expected.replaceAll(row -> row.id() % 2 == 0 ? new Row(row.id(), 1) : row);

        try (VarveClient client = connectWithExpiryAtLastBlock()) {
            assertThat(upsertRows(getDatabase(client), upserted).deletedRowCount())
                    .isEqualTo(BLOCK_COUNT);
        }

        assertThat(readRows()).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void refusesRewriteWhoseCopiesAreMissing() {
        appendBlocks();
        try (PendingBlocks blocks = new PendingBlocks(database.newJob(null, null))) {
            TableEdit edit = new TableEdit(database, "t", blocks);
            edit.addFilter(selectIds(0, 1));
            edit.readBase(database.getSnapshot(), /* mayCreate= */ false);
            TableRewriter rewriter = new TableRewriter(database, blocks);
            rewriter.rewriteTables(List.of(edit), /* keepsNewRows= */ false);
            blocks.discardCopies(0);

            assertThatThrownBy(() -> rewriter.rewriteTables(List.of(edit), /* keepsNewRows= */ false))
                    .isInstanceOf(VerifyException.class)
                    .hasMessageContaining("removes 2 rows, but copied 0 and deleted 1");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsCopiesOfLargeBlocksWhenCompactionMergesSmallOnes(boolean isUpsert) {
        int rowCount = 800_000;
        appendRows(database, listRows(0, rowCount, 0));
        long largeBlockCount =
                TableSnapshot.open(database.getSnapshot(), "t").computeSize().blockCount();
        appendRows(database, listRows(rowCount, rowCount + 2, 0));
        for (long id : List.of(rowCount + 2L, rowCount + 3L, rowCount + 4L)) {
            beforeCommits.add(() -> {
                appendRows(database, listRows(id, id + 1, 0));
                new Table(database, "t").compactBlocks(WriteOptions.DEFAULT);
            });
        }
        Predicate<Row> isSelected = row -> row.id() % 100_000 == 0;
        List<Row> upserted = isUpsert
                ? listRows(0, rowCount + 1, 1).stream().filter(isSelected).toList()
                : List.of();
        RewriteResult result = isUpsert ? upsertRows(observedDatabase, upserted) : deleteRows(isSelected);
        assertThat(beforeCommits).isEmpty();
        assertThat(result.deletedRowCount()).isEqualTo(9);
        assertThat(observedRequests)
                .filteredOn(request ->
                        request.hasReadBlock() && request.getReadBlock().getBlockId() <= largeBlockCount)
                .size()
                .isEqualTo(largeBlockCount);
        List<Row> expected = new ArrayList<>();
        listRows(0, rowCount + 5, 0).stream().filter(isSelected.negate()).forEach(expected::add);
        expected.addAll(upserted);
        assertThat(readRows().equals(expected))
                .as("the other rows remain, in order")
                .isTrue();
    }

    @Test
    void restartedDeleteKeepsRowsThatReplacedItsBlock() {
        appendRows(database, listRows(1, 2, 0));
        beforeCommits.add(() -> {
            try (TableTransaction transaction = TableTransaction.begin(database, null)) {
                writeRows(transaction.newAppend("source", SCHEMA), listRows(2, 3, 0));
                transaction.commit(WriteOptions.DEFAULT);
            }
            Snapshot snapshot = database.getSnapshot();
            BlockInfo newer = snapshot.listBlocks("source").toList().get(0);
            database.newCommit()
                    .expectTableMetadata("t", snapshot.getTable("t").getMetadata())
                    .removeBlock("t", 1)
                    .addBlock("t", snapshot.readBlock("source", newer.getId()), newer.getMetadata())
                    .commit();
        });
        assertThat(deleteRows(row -> true).deletedRowCount()).isZero();
        assertThat(readRows()).containsExactly(new Row(2, 0));
    }

    @Test
    void restartedDeleteKeepsNewerRowsWhoseColumnWasRecreated() {
        appendRows(database, listRows(1, 2, 0));
        Column note = new Column("note", ColumnType.BIGINT);
        beforeCommits.add(() -> {
            Table table = new Table(database, "t");
            table.addColumn(note, WriteOptions.DEFAULT);
            try (TableTransaction transaction = TableTransaction.begin(database, null)) {
                writeRows(transaction.newAppend("t", TableSchema.of(SCHEMA.getColumn("id"), note)), listRows(2, 3, 2));
                transaction.commit(WriteOptions.DEFAULT);
            }
            table.compactBlocks(WriteOptions.DEFAULT);
            table.dropColumn("note", WriteOptions.DEFAULT);
            table.addColumn(note, WriteOptions.DEFAULT);
        });
        RewriteResult result = new Table(observedDatabase, "t")
                .deleteRows(SCHEMA, List.of(), block -> BitSet.valueOf(new long[] {-1}), WriteOptions.DEFAULT);
        assertThat(result.deletedRowCount()).isEqualTo(1);
        assertThat(TableSnapshot.open(database.getSnapshot(), "t").scanBlocks(List.of(new ColumnRange("id", 2, 2))))
                .hasSize(1);
    }

    private RewriteResult deleteRows(Predicate<Row> isSelected) {
        return new Table(observedDatabase, "t")
                .deleteRows(SCHEMA, List.of(), block -> matchRows(block, isSelected), WriteOptions.DEFAULT);
    }

    private List<Row> appendBlocks() {
        for (long index = 0; index < BLOCK_COUNT; index++) {
            appendRows(database, listRows(2 * index, 2 * index + 2, 0));
        }
        return new ArrayList<>(listRows(0, 2 * BLOCK_COUNT, 0));
    }

    private Database getDatabase(VarveClient client) {
        return client.getDatabase(database.getName());
    }

    /** The first read of the last block fails, after the reads of all other blocks have succeeded. */
    private VarveClient connectWithExpiryAtLastBlock() {
        AtomicBoolean isExpired = new AtomicBoolean();
        List<CompletableFuture<Void>> reads = LongStream.range(1, BLOCK_COUNT)
                .mapToObj(blockId -> new CompletableFuture<Void>())
                .toList();
        return VarveClient.connect(request -> {
            long blockId = request.getReadBlock().getBlockId();
            if (blockId == BLOCK_COUNT && !isExpired.getAndSet(true)) {
                return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
                        .thenRunAsync(this::expireLatestVersion, task -> new Thread(task).start())
                        .thenCompose(unused -> sendRequest(request));
            }
            return sendRequest(request).whenComplete((response, error) -> {
                if (blockId > 0 && blockId < BLOCK_COUNT) {
                    reads.get((int) blockId - 1).complete(null);
                }
            });
        });
    }

    private void expireLatestVersion() {
        database.newCommit().addBlock("raw", new byte[] {1}).commit();
        database.expireVersions(ExpiryRule.keepVersions(1));
    }

    @ParameterizedTest
    @CsvSource({
        "TIME WITH TIME ZONE, 12:00:00.50+01:00, 12:00:00.5+01",
        "TIME WITH TIME ZONE, 12:00:00.0-00, 12:00:00+00",
        "BIGNUM, -007, -7",
        "JSON, {\"id\":\"a b\"}, { \"id\": \"a b\" }",
        "JSON, \"Z\u00fcrich/\\n\", \"Z\\u00fcrich\\/\\u000a\""
    })
    void upsertReplacesKeyInAnotherSpelling(String type, String firstText, String secondText) {
        TableSchema schema = TableSchema.of(new Column("id", new ColumnType(type)));
        for (String text : List.of(firstText, secondText)) {
            try (BufferAllocator allocator = new RootAllocator();
                    VectorSchemaRoot rows = VectorSchemaRoot.create(schema.toArrowSchema(), allocator);
                    TableAppender upserter = new Table(database, "t").newUpserter(schema, KEY, null)) {
                ((VarCharVector) rows.getVector(0)).setSafe(0, new Text(text));
                rows.setRowCount(1);
                upserter.appendRows(rows);
                upserter.commit(WriteOptions.DEFAULT);
            }
        }
        assertThat(TableSnapshot.open(database.getSnapshot(), "t").computeSize().rowCount())
                .isEqualTo(1);
    }

    @Test
    void readsColumnWhoseNameHasAnotherCase() {
        appendRows(database, listRows(0, 1, 7));
        new Table(database, "t").renameColumn("value", "Value", WriteOptions.DEFAULT);
        assertThat(readRows()).containsExactly(new Row(0, 7));
    }
}
