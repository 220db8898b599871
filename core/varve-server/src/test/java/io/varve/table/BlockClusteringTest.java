package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import io.varve.client.BranchOptions;
import io.varve.client.Database;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VarBinaryVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks how many blocks a query of one key reads after deletes, corrections, compactions and sorts. */
class BlockClusteringTest extends TransactionTestBase {
    private static final TableSchema PADDED_SCHEMA =
            TableSchema.of(SCHEMA.getColumn("id"), SCHEMA.getColumn("value"), new Column("padding", ColumnType.BLOB));
    /** With this padding, a block is full at 100 rows. */
    private static final int PADDING_BYTES = 35_900;

    private static final int ROW_COUNT = 2400;

    @Test
    void deletesAndCompactionDoNotCombineDistantBlocks() {
        appendPaddedRows(listRows(0, ROW_COUNT, 0));
        // Each delete leaves every third block less than half full, so that their copies are not in the order of their
        // ids.
        for (long remainder : List.of(2L, 0L)) {
            getTable()
                    .deleteRows(
                            SCHEMA,
                            List.of(),
                            block -> matchRows(block, row -> row.id() / 100 % 3 == remainder && row.id() % 100 > 30),
                            WriteOptions.DEFAULT);
        }
        assertThat(findMaxBlockCount("id", ROW_COUNT)).isEqualTo(1);

        RewriteResult result = getTable().compactBlocks(WriteOptions.DEFAULT);

        assertThat(result.addedBlockCount()).isLessThan(result.removedBlockCount());
        assertThat(findMaxBlockCount("id", ROW_COUNT)).isEqualTo(1);
    }

    @Test
    void correctionsDoNotWidenTheBlocksOfAppends() {
        appendPaddedRows(listRows(0, ROW_COUNT, 0));
        for (long round = 0; round < 20; round++) {
            appendPaddedRows(List.of(new Row(round, 1), new Row(ROW_COUNT - 1 - round, 1)));
            appendPaddedRows(listRows(ROW_COUNT + 20 * round, ROW_COUNT + 20 * (round + 1), 0));
            getTable().compactBlocks(WriteOptions.DEFAULT);
        }
        assertThat(findMaxBlockCount("id", ROW_COUNT + 400)).isLessThanOrEqualTo(3);
        assertThat(openTable().computeSize().blockCount()).isLessThanOrEqualTo(24 + 10);
    }

    @Test
    void scatteredUpsertsMergeTheirEarlierBlocks() {
        appendPaddedRows(listRows(0, ROW_COUNT, 0));
        Map<Long, Row> expected = new TreeMap<>(Maps.uniqueIndex(readRows(), Row::id));
        Random random = new Random(1);
        for (int round = 1; round <= 20; round++) {
            long value = round;
            List<Row> rows = LongStream.of(random.nextInt(3), 1000 + round, ROW_COUNT - 1 - random.nextInt(30))
                    .mapToObj(id -> new Row(id, value))
                    .toList();
            List<Row> replaced =
                    rows.stream().map(row -> expected.put(row.id(), row)).toList();
            if (round % 7 == 0) {
                // A merge that loses keeps its copy, or is dropped.
                Row other = new Row(1000 + round - 2, 100);
                expected.put(other.id(), other);
                beforeCommits.add(() -> upsertPaddedRows(database, List.of(other)));
            }

            long version = upsertPaddedRows(observedDatabase, rows).version();

            Multimap<ChangedRows.Kind, Row> changes = ArrayListMultimap.create();
            TableChanges.open(database, "t", version - 1)
                    .forEach(changed -> changes.putAll(changed.kind(), readBlock(changed.rows())));
            assertThat(changes.get(ChangedRows.Kind.DELETE)).containsExactlyInAnyOrderElementsOf(replaced);
            assertThat(changes.get(ChangedRows.Kind.INSERT)).isEqualTo(rows);
            assertThat(findMaxBlockCount("id", ROW_COUNT)).isLessThanOrEqualTo(5);
        }
        assertThat(readRows()).containsExactlyInAnyOrderElementsOf(expected.values());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void upsertsOfDifferentKeysOnABranchAndItsParentArePublished(boolean isForkedDuringUpsert) {
        appendPaddedRows(listRows(0, ROW_COUNT, 0));
        for (long round = 1; round <= 3; round++) {
            upsertPaddedRows(database, List.of(new Row(round, 1), new Row(ROW_COUNT - round, 1)));
        }
        Runnable fork = () -> database.createBranch("staging", BranchOptions.DEFAULT);
        if (isForkedDuringUpsert) {
            beforeCommits.add(fork);
        } else {
            fork.run();
        }
        upsertPaddedRows(observedDatabase, List.of(new Row(1, 2)));
        upsertPaddedRows(database.getBranch("staging"), List.of(new Row(2, 3)));

        database.newPublication("staging").commit();

        assertThat(readRows()).hasSize(ROW_COUNT).contains(new Row(1, 2), new Row(2, 3), new Row(3, 1));
    }

    @Test
    void sortOrdersAllRowsBesideACompaction() {
        List<Row> rows = new ArrayList<>(listRandomRows(1, 0, 1000));
        appendPaddedRows(rows);
        appendPaddedRows(List.of(new Row(1000, 5)));
        appendPaddedRows(List.of(new Row(1001, 3)));
        beforeCommits.add(() -> getTable().compactBlocks(WriteOptions.DEFAULT));

        new Table(observedDatabase, "t").sortRows(List.of("value"), WriteOptions.DEFAULT);

        rows.sort(Comparator.comparingLong(Row::value));
        rows.addAll(List.of(new Row(1001, 3), new Row(1000, 5)));
        assertThat(readRows()).isEqualTo(rows);
    }

    @Test
    void compactionStepsFollowTheSortKeyAndEnd() {
        getTable().create(PADDED_SCHEMA, WriteOptions.DEFAULT);
        getTable().setSortKey(List.of("value"), WriteOptions.DEFAULT);
        List<Row> rows = new ArrayList<>();
        for (int round = 0; round < 8; round++) {
            List<Row> added = listRandomRows(round, rows.size(), 400);
            rows.addAll(added);
            appendPaddedRows(added);
            for (int stepCount = 0;
                    CompactionStep.runStep(database, "t", WriteOptions.DEFAULT).hasMore();
                    stepCount++) {
                assertThat(stepCount).isLessThan(20);
            }
        }
        assertThat(getTable().compactBlocks(WriteOptions.DEFAULT).removedBlockCount())
                .isZero();
        assertThat(readRows()).containsExactlyInAnyOrderElementsOf(rows);
        // Without the sort key, all 32 blocks would overlap.
        assertThat(findMaxBlockCount("value", 1000)).isLessThanOrEqualTo(6);
    }

    @Test
    void sortKeyFollowsSchemaChanges() {
        Table table = getTable();
        table.create(PADDED_SCHEMA, WriteOptions.DEFAULT);
        assertThatThrownBy(() -> table.setSortKey(List.of("padding"), WriteOptions.DEFAULT))
                .isInstanceOf(TableException.class)
                .hasMessageContaining("no bounds for its type BLOB");
        table.setSortKey(List.of("value", "id"), WriteOptions.DEFAULT);
        table.renameColumn("value", "amount", WriteOptions.DEFAULT);
        assertThat(openTable().getSortKey()).extracting(Column::name).containsExactly("amount", "id");
        table.dropColumn("id", WriteOptions.DEFAULT);
        table.addColumn(new Column("id", ColumnType.BIGINT), WriteOptions.DEFAULT);
        assertThat(openTable().getSortKey()).extracting(Column::name).containsExactly("amount");
        table.setSortKey(List.of(), WriteOptions.DEFAULT);
        assertThat(openTable().getSortKey()).isEmpty();
    }

    private static List<Row> listRandomRows(long seed, long firstId, int count) {
        Random random = new Random(seed);
        return LongStream.range(firstId, firstId + count)
                .mapToObj(id -> new Row(id, random.nextInt(1000)))
                .toList();
    }

    private Table getTable() {
        return new Table(database, "t");
    }

    private TableSnapshot openTable() {
        return TableSnapshot.open(database.getSnapshot(), "t");
    }

    private int findMaxBlockCount(String column, long keyCount) {
        TableSnapshot table = openTable();
        return LongStream.iterate(25, key -> key < keyCount, key -> key + 50)
                .mapToInt(key -> Iterables.size(table.listBlocks(List.of(new ColumnRange(column, key, key)))))
                .max()
                .orElseThrow();
    }

    private void appendPaddedRows(List<Row> rows) {
        writePaddedRows(rows, vectors -> getTable().append(vectors, WriteOptions.DEFAULT));
    }

    private static RewriteResult upsertPaddedRows(Database target, List<Row> rows) {
        try (TableTransaction transaction = TableTransaction.begin(target, null)) {
            writePaddedRows(rows, transaction.newUpsert("t", PADDED_SCHEMA, KEY)::writeRows);
            return transaction.commit(WriteOptions.DEFAULT);
        }
    }

    private static void writePaddedRows(List<Row> rows, Consumer<VectorSchemaRoot> writer) {
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot vectors = VectorSchemaRoot.create(PADDED_SCHEMA.toArrowSchema(), allocator)) {
            for (int index = 0; index < rows.size(); index++) {
                ((BigIntVector) vectors.getVector(0))
                        .setSafe(index, rows.get(index).id());
                ((BigIntVector) vectors.getVector(1))
                        .setSafe(index, rows.get(index).value());
                ((VarBinaryVector) vectors.getVector(2)).setSafe(index, new byte[PADDING_BYTES]);
            }
            vectors.setRowCount(rows.size());
            writer.accept(vectors);
        }
    }
}
