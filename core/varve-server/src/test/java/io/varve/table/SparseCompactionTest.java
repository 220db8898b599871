package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.varve.client.BlockInfo;
import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.QueuedWork;
import io.varve.engine.flow.ShedException;
import io.varve.protocol.runtime.SystemEnvironment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.Test;

/** A rewrite adds the nulls of absent columns only where they are few. */
class SparseCompactionTest extends TransactionTestBase {
    private static final TableSchema IDS = TableSchema.of(SCHEMA.columns().get(0));

    @Test
    void rowsWithFewOfManyColumnsDoNotGrow() {
        createTable(200);
        List<Row> expected = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
            boolean hasValues = index % 2 == 0;
            List<Row> rows = listRows(5000L * index, 5000L * index + 5000, hasValues ? 7 : -1);
            appendColumns(hasValues ? SCHEMA : IDS, rows);
            expected.addAll(rows);
        }
        long bytesBefore = sumUncompressedBytes();

        assertThat(listMergedCounts()).containsExactly(3, 3);
        assertThat(sumUncompressedBytes()).isLessThanOrEqualTo(bytesBefore);
        assertThat(ImmutableList.sortedCopyOf(Comparator.comparingLong(Row::id), readNullableRows()))
                .isEqualTo(expected);
    }

    @Test
    void smallBlocksWithDifferentColumnsMergeIntoOne() {
        createTable(200);
        appendColumns(SCHEMA, listRows(0, 3, 7));
        appendColumns(IDS, listRows(3, 6, -1));
        assertThat(new Table(database, "t").compactBlocks(WriteOptions.DEFAULT).addedBlockCount())
                .isEqualTo(1);
        assertThat(readNullableRows())
                .containsExactlyElementsOf(Iterables.concat(listRows(0, 3, 7), listRows(3, 6, -1)));
    }

    @Test
    void keepsRowsOfManyColumnSetsAndOfDroppedColumns() {
        createTable(200);
        for (int index = 0; index < 12; index++) {
            appendColumns(TableSchema.of(new Column("extra" + index % 6, ColumnType.BIGINT)), listRows(0, 1000, 0));
        }
        new Table(database, "t").dropColumn("extra0", WriteOptions.DEFAULT);
        assertThat(listMergedCounts()).containsExactly(2, 2, 2, 2, 2, 2);
        assertThat(TableSnapshot.open(database.getSnapshot(), "t").computeSize().rowCount())
                .isEqualTo(12_000);
    }

    @Test
    void blocksOfANarrowTableAllMergeInOrder() {
        List<Row> expected = appendAroundFullRow(2);
        assertThat(listMergedCounts()).containsExactly(3);
        assertThat(readNullableRows()).isEqualTo(expected);
    }

    @Test
    void blocksThatCannotMergeMakeNoVersion() {
        appendAroundFullRow(200);
        assertThat(listMergedCounts()).containsExactly(2);
        assertThat(readNullableRows()).hasSize(20_000);
    }

    @Test
    void deleteKeepsTheOrderOfBlocksWithDifferentColumns() {
        List<Row> expected = appendAroundFullRow(200);
        appendColumns(SCHEMA, listRows(20_000, 20_002, 7));
        appendColumns(IDS, listRows(20_002, 30_000, -1));
        expected.addAll(listRows(20_000, 20_002, 7));
        expected.addAll(listRows(20_002, 30_000, -1));
        expected.removeIf(row -> Set.of(0L, 10_000L, 10_001L, 20_000L, 20_002L).contains(row.id()));
        new Table(database, "t")
                .deleteRows(IDS, List.of(), block -> BitSet.valueOf(new long[] {1}), WriteOptions.DEFAULT);
        assertThat(readNullableRows()).isEqualTo(expected);
    }

    @Test
    void automaticStepReservesAndReleasesItsMemory() {
        createTable(0);
        appendColumns(SCHEMA, listRows(0, 50_000, 7));
        appendColumns(SCHEMA, listRows(50_000, 100_000, 7));
        try (SystemEnvironment environment = new SystemEnvironment("compaction-test", 1, 1)) {
            FlowControl flowControl = new FlowControl(environment, 64 << 20);
            MemoryPool pool = flowControl.memoryPool();
            pool.addBytes(MemoryPool.Stage.REQUESTS, 62 << 20);
            assertThatThrownBy(() -> runStep(flowControl, 1)).hasCauseInstanceOf(ShedException.class);
            assertThat(pool.getUsedBytes(MemoryPool.Stage.TABLE_WORK)).isZero();
            pool.addBytes(MemoryPool.Stage.REQUESTS, -(62 << 20));
            assertThat(runStep(flowControl, 60)).isEqualTo(new CompactionStep(2, 1, false));
            assertThat(pool.getUsedBytes(MemoryPool.Stage.TABLE_WORK)).isZero();
        }
        assertThat(readRows()).isEqualTo(listRows(0, 100_000, 7));
    }

    @Test
    void stepThatExceedsThePoolRunsOnlyAlone() {
        createTable(0);
        appendColumns(SCHEMA, listRows(0, 50_000, 7));
        appendColumns(SCHEMA, listRows(50_000, 100_000, 7));
        long version = database.getSnapshot().getVersion();
        try (SystemEnvironment environment = new SystemEnvironment("compaction-test", 1, 1)) {
            FlowControl flowControl = new FlowControl(environment, 4 << 20);
            MemoryPool pool = flowControl.memoryPool();
            pool.addBytes(MemoryPool.Stage.TABLE_WORK, 1);
            assertThatThrownBy(() -> runStep(flowControl, 1)).hasCauseInstanceOf(ShedException.class);
            assertThat(pool.getUsedBytes(MemoryPool.Stage.TABLE_WORK)).isEqualTo(1);
            assertThat(database.getSnapshot().getVersion()).isEqualTo(version);

            pool.addBytes(MemoryPool.Stage.TABLE_WORK, -1);
            pool.addBytes(MemoryPool.Stage.REQUESTS, 1);
            assertThat(runStep(flowControl, 60)).isEqualTo(new CompactionStep(2, 1, false));
            assertThat(pool.getUsedBytes(MemoryPool.Stage.TABLE_WORK)).isZero();
            assertThat(pool.getUsedBytes(MemoryPool.Stage.REQUESTS)).isEqualTo(1);
        }
        assertThat(readRows()).isEqualTo(listRows(0, 100_000, 7));
    }

    private CompactionStep runStep(FlowControl flowControl, int timeoutSeconds) {
        return flowControl
                .newTask(database.getName(), QueuedWork.Lane.BULK, TimeUnit.SECONDS.toNanos(timeoutSeconds))
                .runBlocking(0, () -> CompactionStep.runStep(database, "t", WriteOptions.DEFAULT))
                .join();
    }

    private List<Row> appendAroundFullRow(int extraColumnCount) {
        createTable(extraColumnCount);
        List<List<Row>> blocks =
                List.of(listRows(0, 10_000, -1), listRows(10_000, 10_001, 7), listRows(10_001, 20_000, -1));
        blocks.forEach(rows -> appendColumns(rows.size() == 1 ? SCHEMA : IDS, rows));
        return Lists.newArrayList(Iterables.concat(blocks));
    }

    /** Compacts until that makes no version, or ten times, and returns the removed block counts. */
    private List<Integer> listMergedCounts() {
        return Stream.generate(() -> new Table(database, "t")
                        .compactBlocks(WriteOptions.DEFAULT)
                        .removedBlockCount())
                .limit(10)
                .takeWhile(count -> count > 0)
                .toList();
    }

    private void createTable(int extraColumnCount) {
        List<Column> columns = new ArrayList<>(SCHEMA.columns());
        IntStream.range(0, extraColumnCount)
                .forEach(index -> columns.add(new Column("extra" + index, ColumnType.BIGINT)));
        new Table(database, "t").create(new TableSchema(columns), WriteOptions.DEFAULT);
    }

    private void appendColumns(TableSchema schema, List<Row> rows) {
        try (TableTransaction transaction = TableTransaction.begin(database, null)) {
            writeRows(transaction.newAppend("t", schema), rows);
            transaction.commit(WriteOptions.DEFAULT);
        }
    }

    private long sumUncompressedBytes() {
        return database.getSnapshot().listBlocks("t").stream()
                .mapToLong(BlockInfo::getUncompressedSize)
                .sum();
    }

    /** Reads a null value as -1. */
    private List<Row> readNullableRows() {
        List<Row> result = new ArrayList<>();
        for (RowBlock block : TableSnapshot.open(database.getSnapshot(), "t").scanBlocks(List.of())) {
            try (BufferAllocator allocator = new RootAllocator();
                    VectorSchemaRoot rows = block.readRows(SCHEMA.columns(), allocator)) {
                BigIntVector values = (BigIntVector) rows.getVector(1);
                for (int row = 0; row < rows.getRowCount(); row++) {
                    result.add(new Row(
                            ((BigIntVector) rows.getVector(0)).get(row), values.isNull(row) ? -1 : values.get(row)));
                }
            }
        }
        return result;
    }
}
