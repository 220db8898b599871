package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.varve.client.BlockChange;
import io.varve.client.BlockInfo;
import io.varve.client.Database;
import io.varve.client.TableDiff;
import io.varve.client.VersionInfo;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upserts that mark rows, and the rewrites that race with them. */
class MarkTest extends TransactionTestBase {
    /** Fills four blocks, so that a rewrite stages its copies. */
    private static final int LARGE_ROW_COUNT = 800_000;

    @Test
    void upsertMarksRowsAndRewritesNoBlock() {
        appendRows(database, listRows(0, 4, 0));

        RewriteResult result = upsertRows(database, List.of(new Row(1, 1), new Row(9, 1)));

        assertThat(result).isEqualTo(new RewriteResult(2, 1, 0, 1, false, false));
        assertThat(readRows())
                .containsExactly(new Row(0, 0), new Row(2, 0), new Row(3, 0), new Row(1, 1), new Row(9, 1));
        assertThat(readRows(database.getSnapshot(1), "t")).isEqualTo(listRows(0, 4, 0));
        assertThat(TableSnapshot.open(database.getSnapshot(), "t").computeSize().rowCount())
                .isEqualTo(5);
        assertThat(getLastChange().markedBlockIds()).containsExactly(1L);
        assertThat(getLastChange().rowsUnchanged()).isFalse();
    }

    @Test
    void diffCountsMarkedRowsInBothDirections() {
        appendRows(database, listRows(0, 4, 0));
        upsertRows(database, listRows(1, 3, 1));

        TableDiff forward = database.diff(1, 2).listTables().get(0);
        TableDiff backward = database.diff(2, 1).listTables().get(0);

        assertThat(List.of(
                        forward.addedBlockCount(),
                        forward.removedBlockCount(),
                        forward.markedRowCount(),
                        forward.unmarkedRowCount()))
                .containsExactly(1L, 0L, 2L, 0L);
        assertThat(backward.unmarkedRowCount()).isEqualTo(2);
        BlockChange marked = database.diff(1, 2).listBlocks("t").iterator().next();
        assertThat(marked.block().getMarkedRows().stream()).containsExactly(1, 2);
        assertThat(marked.previous().orElseThrow().getMarkedRowCount()).isZero();
    }

    @Test
    void upsertsOfDifferentKeysInOneBlockDoNotConflict() {
        appendRows(database, listRows(0, 3, 0));
        beforeCommits.add(() -> upsertRows(database, List.of(new Row(0, 1), new Row(2, 1))));

        upsertRows(observedDatabase, List.of(new Row(1, 2)));

        assertThat(countCommits()).isOne();
        // No row of the first block is left.
        assertThat(readRows()).containsExactly(new Row(0, 1), new Row(2, 1), new Row(1, 2));
        new Table(database, "t").compactBlocks(WriteOptions.DEFAULT);
        assertThat(readRows()).containsExactlyInAnyOrder(new Row(0, 1), new Row(2, 1), new Row(1, 2));
        assertThat(countMarks()).isZero();
    }

    @Test
    void upsertThatLosesToCompactionReadsOnlyTheNewBlock() {
        appendRows(database, listRows(0, LARGE_ROW_COUNT, 0));
        appendRows(database, listRows(-4, -2, 0));
        appendRows(database, listRows(-2, 0, 0));
        beforeCommits.add(() -> {
            new Table(database, "t").compactBlocks(WriteOptions.DEFAULT);
            observedRequests.clear();
        });

        assertThat(upsertRows(observedDatabase, List.of(new Row(-3, 1), new Row(7, 1)))
                        .deletedRowCount())
                .isEqualTo(2);

        assertThat(listReadBlockIds()).containsOnly(7L);
        assertThat(readRows())
                .hasSize(LARGE_ROW_COUNT + 4)
                .filteredOn(row -> row.id() == -3)
                .containsExactly(new Row(-3, 1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"marks", "sort", "delete"})
    void rewriteThatLosesToUpsertsInheritsTheirMarksWithoutARead(String rewrite) {
        // Descending ids, so that a sort moves every row.
        appendRows(
                database,
                LongStream.range(0, LARGE_ROW_COUNT)
                        .mapToObj(index -> new Row(LARGE_ROW_COUNT - 1 - index, 0))
                        .toList());
        upsertIds(id -> id % 50_000 == 3, 1);
        beforeCommits.add(() -> {
            upsertIds(id -> id % 100_000 == 5 || id == 200_000, 2);
            observedRequests.clear();
        });
        beforeCommits.add(() -> upsertIds(id -> id == LARGE_ROW_COUNT - 1 || id == 1, 3));
        Table table = new Table(observedDatabase, "t");

        RewriteResult result = switch (rewrite) {
            case "marks" -> MarkedRows.removeRows(observedDatabase, List.of("t"), WriteOptions.DEFAULT);
            case "sort" -> table.sortRows(KEY, WriteOptions.DEFAULT);
            default ->
                table.deleteRows(
                        SCHEMA,
                        List.of(),
                        block -> matchRows(block, row -> row.id() % 100_000 == 0),
                        WriteOptions.DEFAULT);
        };

        boolean isDelete = rewrite.equals("delete");
        assertThat(listReadBlockIds()).isEmpty();
        assertThat(result.deletedRowCount()).isEqualTo(isDelete ? 7 : 0);
        assertThat(getLastChange().rowsUnchanged()).isEqualTo(!isDelete);
        assertThat(countMarks()).isEqualTo(isDelete ? 10 : 11);
        long[] expected = new long[LARGE_ROW_COUNT];
        long[] actual = new long[LARGE_ROW_COUNT];
        for (int id = 0; id < LARGE_ROW_COUNT; id++) {
            long value = id == LARGE_ROW_COUNT - 1 || id == 1
                    ? 3
                    : id % 100_000 == 5 || id == 200_000 ? 2 : id % 50_000 == 3 ? 1 : 0;
            expected[id] = isDelete && id % 100_000 == 0 && value == 0 ? 0 : 10 + value;
        }
        readRows().forEach(row -> actual[(int) row.id()] += 10 + row.value());
        assertThat(Arrays.mismatch(actual, expected))
                .as("the first id that differs")
                .isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"merge", "sort", "delete"})
    void rewriteCommitsAlthoughAnUpsertPrecedesEachAttempt(String rewrite) {
        for (int start = 900; start >= 0; start -= 100) {
            appendRows(database, listRows(start, start + 100, 0));
        }
        upsertIds(id -> id < 1000 && id % 100 == 1, 1);
        for (int attempt = 2; attempt < 10; attempt++) {
            int remainder = attempt;
            beforeCommits.add(() -> upsertIds(id -> id < 1000 && id % 100 == remainder, remainder));
        }
        Table table = new Table(observedDatabase, "t");

        switch (rewrite) {
            case "merge" -> table.compactBlocks(WriteOptions.DEFAULT);
            case "sort" -> table.sortRows(KEY, WriteOptions.DEFAULT);
            default ->
                table.deleteRows(
                        SCHEMA, List.of(), block -> matchRows(block, row -> row.id() % 100 == 0), WriteOptions.DEFAULT);
        }

        assertThat(countCommits()).isEqualTo(2);
        assertThat(readRows())
                .containsExactlyInAnyOrderElementsOf(LongStream.range(0, 1000)
                        .filter(id -> id % 100 != 0 || !rewrite.equals("delete"))
                        .mapToObj(id -> new Row(id, id % 100 <= 3 ? id % 100 : 0))
                        .toList());
    }

    @Test
    void changesOfAnUpsertCanOmitAllButTheKeyOfItsDeletedRows() {
        appendRows(
                database,
                LongStream.range(0, LARGE_ROW_COUNT)
                        .mapToObj(id -> new Row(id, id * id * id % 1_000_003))
                        .toList());
        upsertIds(id -> id % 300_000 == 1, 8);

        List<ChangedRows> changes =
                ImmutableList.copyOf(TableChanges.open(observedDatabase, "t", 1).withDeleteColumns(KEY));

        List<Long> deletedIds = new ArrayList<>();
        for (ChangedRows changed : changes.subList(0, changes.size() - 1)) {
            try (BufferAllocator allocator = new RootAllocator();
                    VectorSchemaRoot rows = changed.rows().readRows(SCHEMA.columns(), allocator)) {
                assertThat(rows.getRowCount()).isOne();
                assertThat(rows.getVector("value").isNull(0)).isTrue();
                deletedIds.add(((BigIntVector) rows.getVector("id")).get(0));
            }
        }
        assertThat(deletedIds).containsExactly(1L, 300_001L, 600_001L);
        assertThat(readBlock(changes.get(3).rows())).hasSize(3).allMatch(row -> row.value() == 8);
        assertThat(observedRequests)
                .filteredOn(request -> request.getReadBlock().getVersion() == 1)
                .isNotEmpty()
                .allMatch(request -> request.getReadBlock().getRangesCount() == 1);
    }

    @Test
    void compactionCopiesAgainTheRowsThatARestoreUnmarked() {
        appendRows(database, listRows(0, 4, 0));
        upsertRows(database, listRows(1, 2, 1));
        beforeCommits.add(() -> database.newRestore(1).commit());

        MarkedRows.removeRows(observedDatabase, List.of("t"), WriteOptions.DEFAULT);

        assertThat(readRows()).isEqualTo(listRows(0, 4, 0));
    }

    @Test
    void upsertReplacesTheRowThatARestoreUnmarked() {
        appendRows(database, listRows(0, 4, 0));
        upsertRows(database, listRows(1, 2, 1));
        beforeCommits.add(() -> database.newRestore(1).commit());

        upsertRows(observedDatabase, listRows(1, 2, 2));

        assertThat(readRows()).containsExactly(new Row(0, 0), new Row(2, 0), new Row(3, 0), new Row(1, 2));
    }

    @Test
    void upsertRewritesABlockWhoseVectorWouldGrowTooLarge() {
        appendRows(database, listRows(0, 10_000, 0));
        assertThat(upsertRows(database, listRows(0, MarkBudget.MAX_BLOCK_ROW_COUNT, 1))
                        .removedBlockCount())
                .isZero();

        assertThat(upsertRows(database, listRows(9999, 10_000, 1)).removedBlockCount())
                .isOne();

        assertThat(countMarks()).isZero();
        assertThat(readRows())
                .hasSize(10_000)
                .filteredOn(row -> row.value() == 1)
                .hasSize(MarkBudget.MAX_BLOCK_ROW_COUNT + 1);
    }

    @Test
    void compactionAppliesOnlyManyMarksOfAFullBlock() {
        appendRows(database, listRows(0, 400_000, 0));
        upsertIds(id -> id < 1500 || id == 399_999, 1);

        new Table(database, "t").compactBlocks(WriteOptions.DEFAULT);

        assertThat(countMarks()).isOne();
        assertThat(MarkedRows.removeAllRows(database, ""))
                .hasValue(database.getSnapshot().getVersion());
        assertThat(countMarks()).isZero();
        assertThat(readRows()).hasSize(400_000);
    }

    @Test
    @Tag("slow")
    void removalLeavesAVersionWithoutMarksAlthoughAnUpsertRacesWithEachRewrite() {
        appendRows(database, listRows(0, 100, 0));
        upsertRows(database, listRows(0, 1, 1));
        List<CompletableFuture<?>> upserts = new ArrayList<>();
        for (int count = 0; count < 20; count++) {
            beforeCommits.add(() -> {
                int id = upserts.size() + 1;
                upserts.add(CompletableFuture.runAsync(
                        () -> upsertRows(database, listRows(id, id + 1, 1)), task -> new Thread(task).start()));
                // A paused upsert does not end before the rewrite.
                Iterables.getLast(upserts)
                        .copy()
                        .completeOnTimeout(null, 1, TimeUnit.SECONDS)
                        .join();
            });
        }

        long version = MarkedRows.removeAllRows(observedDatabase, "").orElseThrow();

        assertThat(database.getSnapshot(version).listBlocks("t").toList())
                .allMatch(block -> block.getMarkedRowCount() == 0);
        upserts.forEach(CompletableFuture::join);
        assertThat(readRows()).hasSize(100).filteredOn(row -> row.value() == 1).hasSize(upserts.size() + 1);
    }

    @Test
    void orderColumnKeepsTheNewestRowOfEachKey() {
        appendRows(database, List.of(new Row(1, 5), new Row(2, 5), new Row(3, 5), new Row(4, 1), new Row(4, 9)));

        RewriteResult result = upsertInOrder(
                database, new Row(1, 4), new Row(2, 5), new Row(3, 7), new Row(3, 6), new Row(4, 5), new Row(5, 0));

        assertThat(result.deletedRowCount()).isEqualTo(2);
        assertThat(readRows())
                .containsExactly(
                        new Row(1, 5), new Row(4, 1), new Row(4, 9), new Row(2, 5), new Row(3, 7), new Row(5, 0));
    }

    @Test
    void orderColumnSkipsARowThatAConcurrentUpsertOutdated() {
        appendRows(database, listRows(0, 4, 0));
        beforeCommits.add(() -> upsertInOrder(database, new Row(1, 9)));

        upsertInOrder(observedDatabase, new Row(1, 5), new Row(2, 5));

        assertThat(readRows()).containsExactly(new Row(0, 0), new Row(3, 0), new Row(1, 9), new Row(2, 5));
    }

    @Test
    void stagedUpsertWithAnOrderColumnReplacesItsBlocksAfterAConflict() {
        appendRows(database, listRows(0, 10_000, 0));
        beforeCommits.add(() -> upsertInOrder(database, new Row(7, 9), new Row(400_000, 9)));

        RewriteResult result =
                upsertInOrder(observedDatabase, listRows(5, 500_000, 1).toArray(Row[]::new));

        assertThat(result.deletedRowCount()).isEqualTo(9994);
        assertThat(readRows())
                .hasSize(500_000)
                .filteredOn(row -> row.value() != 1)
                .extracting(Row::id)
                .containsExactlyInAnyOrder(0L, 1L, 2L, 3L, 4L, 7L, 400_000L);
    }

    @Test
    void refusesAnOrderColumnBesideADelete() {
        try (TableTransaction transaction = TableTransaction.begin(database, null)) {
            transaction.deleteRows("t", selectIds(0, 1));

            assertThatThrownBy(() -> transaction.newUpsert("t", SCHEMA, KEY, "value"))
                    .hasMessageContaining("cannot have an order column");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, Limits.MAX_DECLARED_ROWS_PER_COMMIT + 1})
    void changesOfADeleteReadItsCopiesOnlyIfItHasManyRows(int deletedCount) {
        appendRows(database, listRows(0, 60_000, 0));
        upsertRows(database, listRows(0, 1, 1));
        new Table(database, "t")
                .deleteRows(
                        SCHEMA,
                        List.of(),
                        block -> matchRows(block, row -> row.id() >= 1 && row.id() <= deletedCount),
                        WriteOptions.DEFAULT);

        List<ChangedRows> changes = ImmutableList.copyOf(TableChanges.open(observedDatabase, "t", 2));

        assertThat(changes).singleElement().extracting(ChangedRows::kind).isEqualTo(ChangedRows.Kind.DELETE);
        assertThat(readBlock(changes.get(0).rows())).isEqualTo(listRows(1, deletedCount + 1, 0));
        assertThat(Set.copyOf(listReadBlockIds())).isEqualTo(deletedCount == 3 ? Set.of(1L) : Set.of(1L, 3L));
    }

    private static RewriteResult upsertInOrder(Database target, Row... rows) {
        try (TableTransaction transaction = TableTransaction.begin(target, null)) {
            writeRows(transaction.newUpsert("t", SCHEMA, KEY, "value"), List.of(rows));
            return transaction.commit(WriteOptions.DEFAULT);
        }
    }

    private void upsertIds(LongPredicate isSelected, long value) {
        upsertRows(
                database,
                LongStream.range(0, LARGE_ROW_COUNT)
                        .filter(isSelected)
                        .mapToObj(id -> new Row(id, value))
                        .toList());
    }

    private int countMarks() {
        return database.getSnapshot().listBlocks("t").stream()
                .mapToInt(BlockInfo::getMarkedRowCount)
                .sum();
    }

    private long countCommits() {
        return observedRequests.stream()
                .filter(Request::hasCommit)
                .map(Request::getCommit)
                .distinct()
                .count();
    }

    private List<Long> listReadBlockIds() {
        return observedRequests.stream()
                .filter(Request::hasReadBlock)
                .map(request -> request.getReadBlock().getBlockId())
                .toList();
    }

    private VersionInfo.Change getLastChange() {
        return database.listHistory().limit(1).toList().get(0).changes().get(0);
    }
}
