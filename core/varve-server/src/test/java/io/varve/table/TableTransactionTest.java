package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.AlreadyCommittedException;
import io.varve.client.Database;
import io.varve.client.NotFoundException;
import io.varve.client.OffsetConflictException;
import io.varve.client.Snapshot;
import io.varve.protocol.v1.Request;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class TableTransactionTest extends TransactionTestBase {
    private static final TableSchema NARROW_SCHEMA =
            TableSchema.of(new Column("id", new ColumnType("INTEGER")), new Column("value", ColumnType.BIGINT));

    @Test
    void changesSeveralTablesInOneVersionOnce() {
        appendRows(database, listRows(0, 4, 0));

        RewriteResult first = commitMixedTransaction("job", 2, 0);

        assertThat(first).isEqualTo(new RewriteResult(2, 3, 1, 3, false, false));
        assertThat(readRows()).containsExactlyInAnyOrder(new Row(2, 0), new Row(3, 1), new Row(4, 1));
        assertThat(database.getSnapshot().getOffset("source")).isEqualTo(10);
        assertThat(commitMixedTransaction("job", 2, 0)).isEqualTo(new RewriteResult(2, 3, 1, 3, true, false));
        assertThatThrownBy(() -> commitMixedTransaction("job", 3, 0)).isInstanceOf(AlreadyCommittedException.class);
        assertThatThrownBy(() -> commitMixedTransaction("job", 2, 10)).isInstanceOf(AlreadyCommittedException.class);
        assertThatThrownBy(() -> commitMixedTransaction("other", 2, 0)).isInstanceOf(OffsetConflictException.class);
        assertThat(readRows(database.getSnapshot(), "log")).containsExactly(new Row(9, 9));
    }

    @Test
    void concurrentInsertsOfOneKeyLeaveOneRow() {
        // The first race is for the creation of the table. In the second, a compaction hides the inserted block.
        beforeCommits.add(() -> upsertRows(database, listRows(0, 1, 1)));
        beforeCommits.add(() -> {
            upsertRows(database, listRows(5, 6, 1));
            new Table(database, "t").compactBlocks(WriteOptions.DEFAULT);
        });

        assertThat(upsertRows(observedDatabase, listRows(5, 6, 2)).deletedRowCount())
                .isOne();

        assertThat(readRows()).containsExactlyInAnyOrder(new Row(0, 1), new Row(5, 2));
    }

    @Test
    void upsertReplacesRowThatRestoreBroughtBack() {
        appendRows(database, listRows(5, 6, 1));
        deleteIds(database, 5, 6);
        beforeCommits.add(() -> database.newRestore(1).commit());

        upsertRows(observedDatabase, listRows(5, 6, 2));

        assertThat(readRows()).containsExactly(new Row(5, 2));
    }

    @Test
    void disjointWorkCausesNoConflictAndNoRead() {
        for (long start = 0; start < 50; start += 10) {
            appendRows(database, listRows(start, start + 10, 0));
        }
        beforeCommits.add(() -> {
            upsertRows(database, listRows(45, 55, 1));
            upsertRows(database, listRows(15, 16, 1));
            deleteIds(database, 30, 35);
            appendRows(database, List.of(new Row(-1, 1), new Row(100, 1)));
        });

        RewriteResult result = upsertRows(observedDatabase, List.of(new Row(3, 2), new Row(23, 2)));

        assertThat(result.deletedRowCount()).isEqualTo(2);
        assertThat(result.removedBlockCount()).isZero();
        assertThat(observedRequests.stream()
                        .filter(Request::hasCommit)
                        .map(Request::getCommit)
                        .distinct())
                .hasSize(1);
        assertThat(observedRequests.stream()
                        .filter(Request::hasReadBlock)
                        .map(request -> request.getReadBlock().getBlockId()))
                .containsOnly(1L, 3L);
    }

    @Test
    void restartedDeleteKeepsRowsUpsertedMeanwhile() {
        for (boolean compacts : List.of(false, true)) {
            upsertRows(database, listRows(0, 4, 0));
            beforeCommits.add(() -> {
                upsertRows(database, List.of(new Row(1, 0), new Row(2, 1)));
                if (compacts) {
                    new Table(database, "t").compactBlocks(WriteOptions.DEFAULT);
                }
            });

            deleteIds(observedDatabase, 0, 4);

            assertThat(readRows()).containsExactlyInAnyOrder(new Row(1, 0), new Row(2, 1));
        }
    }

    @Test
    void stagedUpsertContinuesOrRollsBackAfterConflicts() {
        appendRows(database, listRows(0, 100, 0));
        beforeCommits.add(() -> upsertRows(database, List.of(new Row(-1, 1), new Row(200, 1))));
        beforeCommits.add(() -> deleteIds(database, 0, 10));
        beforeCommits.add(() -> deleteIds(database, 10, 20));

        assertThat(upsertRows(observedDatabase, listRows(50, 300_000, 2)).deletedRowCount())
                .isEqualTo(51);

        assertThat(readRows().stream().collect(Collectors.groupingBy(Row::value, Collectors.counting())))
                .isEqualTo(Map.of(0L, 30L, 1L, 1L, 2L, 299_950L));
        assertThat(observedRequests.stream()
                        .filter(Request::hasBeginTransaction)
                        .map(Request::getRequestId)
                        .distinct())
                .hasSize(1);
    }

    @Test
    @Tag("slow")
    void largeUpsertReplacesWholeAndPartialBlocks() {
        SplittableRandom random = new SplittableRandom(1);
        List<Row> rows = LongStream.range(0, 2_000_000)
                .mapToObj(id -> new Row(id, random.nextLong()))
                .toList();
        LongPredicate isReplaced = id -> (id >= 100_000 && id < 600_000) || id == 1_999_000;
        appendRows(database, rows);

        RewriteResult result = upsertRows(
                database,
                LongStream.range(0, rows.size())
                        .filter(isReplaced)
                        .mapToObj(id -> new Row(id, 0))
                        .toList());

        assertThat(result.deletedRowCount()).isEqualTo(500_001);
        // The last block keeps its one replaced row, marked.
        assertThat(result.removedBlockCount()).isEqualTo(3);
        assertThat(readRows().stream()
                        .sorted(Comparator.comparingLong(Row::id))
                        .mapToLong(Row::value)
                        .toArray())
                .isEqualTo(rows.stream()
                        .mapToLong(row -> isReplaced.test(row.id()) ? 0 : row.value())
                        .toArray());
    }

    @Test
    void refusesUpsertThatWouldLoseValues() {
        appendRows(database, listRows(0, 2, 7));

        assertThatThrownBy(() -> upsertRows(database, List.of(new Row(1, 1), new Row(2, 1), new Row(1, 2))))
                .isInstanceOf(TableException.class)
                .hasMessageContaining("Row 3");
        try (TableTransaction transaction = TableTransaction.begin(database, null)) {
            writeRows(transaction.newUpsert("t", TableSchema.of(SCHEMA.getColumn("id")), KEY), listRows(1, 2, 0));
            assertThatThrownBy(() -> transaction.commit(WriteOptions.DEFAULT))
                    .hasMessageContaining("lacks column 'value'");
        }
        assertThat(readRows()).isEqualTo(listRows(0, 2, 7));
    }

    @Test
    void refusesDeleteAfterOwnRows() {
        try (TableTransaction transaction = TableTransaction.begin(database, null)) {
            transaction.newAppend("t", SCHEMA);
            assertThatThrownBy(() -> transaction.deleteRows("t", selectIds(0, 1)))
                    .hasMessageContaining("deletes must come first");
        }
    }

    @Test
    void upsertFollowsItsKeyColumnThroughRenames() {
        appendRows(database, List.of(new Row(1, 2), new Row(2, 1)));
        Table table = new Table(database, "t");
        beforeCommits.add(() -> {
            table.renameColumn("id", "old", WriteOptions.DEFAULT);
            table.renameColumn("value", "id", WriteOptions.DEFAULT);
            table.renameColumn("old", "value", WriteOptions.DEFAULT);
        });

        upsertRows(observedDatabase, listRows(1, 2, 9));

        assertThat(readRows()).containsExactlyInAnyOrder(new Row(9, 1), new Row(1, 2));
    }

    @Test
    void replacementFollowsRenamedColumnWhoseNameIsReused() {
        appendRows(database, listRows(0, 3, 0));
        Table table = new Table(database, "t");
        try (TableTransaction transaction = TableTransaction.begin(database, null)) {
            transaction.deleteRows("t", selectIds(0, 2));
            writeRows(transaction.newAppend("t", SCHEMA), listRows(0, 1, 1));
            table.renameColumn("id", "key", WriteOptions.DEFAULT);
            table.addColumn(new Column("id", ColumnType.VARCHAR), WriteOptions.DEFAULT);

            assertThat(transaction.commit(WriteOptions.DEFAULT).deletedRowCount())
                    .isEqualTo(2);
        }

        table.dropColumn("id", WriteOptions.DEFAULT);
        table.renameColumn("key", "id", WriteOptions.DEFAULT);
        assertThat(readRows()).containsExactlyInAnyOrder(new Row(0, 1), new Row(2, 0));
    }

    @Test
    void upsertMatchesKeysOfColumnThatWasWidenedMeanwhile() {
        Table table = new Table(database, "t");
        table.create(NARROW_SCHEMA, WriteOptions.DEFAULT);
        try (TableTransaction transaction = TableTransaction.begin(database, null)) {
            writeNarrowRow(transaction.newUpsert("t", NARROW_SCHEMA, KEY), 1, 9);
            table.widenColumn("id", ColumnType.BIGINT, WriteOptions.DEFAULT);
            appendRows(database, listRows(0, 3, 0));

            transaction.commit(WriteOptions.DEFAULT);
        }

        assertThat(readRows()).containsExactlyInAnyOrder(new Row(0, 0), new Row(1, 9), new Row(2, 0));
    }

    @Test
    void refusesUpsertThatReadsKeyOutsideItsType() {
        Table table = new Table(database, "t");
        table.create(NARROW_SCHEMA, WriteOptions.DEFAULT);
        table.widenColumn("id", ColumnType.BIGINT, WriteOptions.DEFAULT);
        appendRows(database, List.of(new Row((1L << 32) + 1, 0)));
        try (TableTransaction transaction = TableTransaction.begin(database, null)) {
            writeNarrowRow(transaction.newUpsert("t", NARROW_SCHEMA, KEY), 1, 9);

            assertThatThrownBy(() -> transaction.commit(WriteOptions.DEFAULT))
                    .isInstanceOf(TableException.class)
                    .hasMessageContaining("was widened");
        }
    }

    @Test
    void droppedTableIsNotCreatedByDeleteThatSelectedNothing() {
        appendRows(database, listRows(0, 1, 0));
        try (TableTransaction transaction = TableTransaction.begin(database, null)) {
            transaction.deleteRows("t", selectIds(5, 6));
            writeRows(transaction.newAppend("log", SCHEMA), listRows(0, 1, 0));
            new Table(database, "t").drop(WriteOptions.DEFAULT);

            assertThatThrownBy(() -> transaction.commit(WriteOptions.DEFAULT)).isInstanceOf(NotFoundException.class);
        }

        assertThat(database.getSnapshot().listTables()).isEmpty();
    }

    @Test
    void refusesAppendWhoseStoredColumnWentToAnotherColumnAfterRestore() {
        ColumnType integer = new ColumnType("INTEGER");
        Table table = new Table(database, "t");
        table.create(TableSchema.of(new Column("id", integer), new Column("value", integer)), WriteOptions.DEFAULT);
        table.widenColumn("id", ColumnType.BIGINT, WriteOptions.DEFAULT);
        try (TableTransaction transaction = TableTransaction.begin(database, null)) {
            writeRows(transaction.newAppend("t", TableSchema.of(SCHEMA.getColumn("id"))), listRows(7, 8, 0));
            database.newRestore(1).commit();
            table.widenColumn("value", ColumnType.BIGINT, WriteOptions.DEFAULT);

            assertThatThrownBy(() -> transaction.commit(WriteOptions.DEFAULT)).isInstanceOf(TableException.class);
        }
    }

    @Test
    void refusesAppendWhoseTableWasTruncatedWithAnotherSchema() {
        Column value = SCHEMA.getColumn("value");
        Table table = new Table(database, "t");
        table.create(TableSchema.of(value), WriteOptions.DEFAULT);
        table.renameColumn("value", "id", WriteOptions.DEFAULT);
        new Table(database, "template").create(SCHEMA, WriteOptions.DEFAULT);
        Snapshot snapshot = database.getSnapshot();
        try (TableTransaction transaction = TableTransaction.begin(database, null)) {
            writeRows(transaction.newAppend("t", TableSchema.of(SCHEMA.getColumn("id"))), listRows(7, 8, 0));
            database.newCommit()
                    .expectTableMetadata("t", TableSnapshot.open(snapshot, "t").getMetadata())
                    .truncateTable("t")
                    .setTableMetadata(
                            "t", TableSnapshot.open(snapshot, "template").getMetadata())
                    .commit();

            assertThatThrownBy(() -> transaction.commit(WriteOptions.DEFAULT)).isInstanceOf(TableException.class);
        }
    }

    @Test
    void refusesUpsertWhoseTableWasCreatedWithSwappedColumns() {
        Table table = new Table(database, "t");
        try (TableTransaction transaction = TableTransaction.begin(database, null)) {
            writeRows(transaction.newUpsert("t", SCHEMA, KEY), listRows(1, 2, 100));
            appendRows(database, listRows(1, 2, 200));
            table.renameColumn("id", "old", WriteOptions.DEFAULT);
            table.renameColumn("value", "id", WriteOptions.DEFAULT);
            table.renameColumn("old", "value", WriteOptions.DEFAULT);

            assertThatThrownBy(() -> transaction.commit(WriteOptions.DEFAULT)).isInstanceOf(TableException.class);
        }
    }

    private static void writeNarrowRow(TableWriter writer, int id, long value) {
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = VectorSchemaRoot.create(NARROW_SCHEMA.toArrowSchema(), allocator)) {
            ((IntVector) rows.getVector(0)).setSafe(0, id);
            ((BigIntVector) rows.getVector(1)).setSafe(0, value);
            rows.setRowCount(1);
            writer.writeRows(rows);
        }
    }

    private RewriteResult commitMixedTransaction(String key, long deletedEnd, long offset) {
        try (TableTransaction transaction = TableTransaction.begin(database, key)) {
            transaction.deleteRows("t", selectIds(0, deletedEnd));
            writeRows(transaction.newUpsert("t", SCHEMA, KEY), listRows(3, 5, 1));
            writeRows(transaction.newAppend("log", SCHEMA), listRows(9, 10, 9));
            return transaction.commit(WriteOptions.DEFAULT.withOffset("source", offset, offset + 10));
        }
    }

    private static void deleteIds(Database target, long start, long end) {
        RowFilter filter = selectIds(start, end);
        new Table(target, "t").deleteRows(SCHEMA, filter.ranges(), filter.matcher(), WriteOptions.DEFAULT);
    }
}
