package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test has 20 blocks of 3,000 rows, with ascending ids and random values. */
class ScanPlannerTest extends TransactionTestBase {
    private static final int BLOCK_ROW_COUNT = 3000;

    private final LongAdder fetchedBytes = new LongAdder();

    @BeforeEach
    void appendBlocks() {
        Random random = new Random(1);
        for (long block = 0; block < 20; block++) {
            appendRows(
                    database,
                    LongStream.range(block * BLOCK_ROW_COUNT, (block + 1) * BLOCK_ROW_COUNT)
                            .mapToObj(id -> new Row(id, random.nextLong()))
                            .toList());
        }
    }

    @Test
    void splitsTheBlocksOfRanges() {
        ScanPlanner planner = createPlanner(
                new ScanFilter.AnyOf(List.of(new ColumnRange("id", 2999, 9000), new ColumnRange("id", 59_999, null))));

        // A block has about 24 KB.
        List<ScanSplit> splits = transferSplits(planner, 40_000);

        assertThat(splits)
                .extracting(split -> listBlockIds(split.readBlocks(client, SCHEMA.columns(), fetchedBytes)))
                .containsExactly(List.of(1L, 2L), List.of(3L, 4L), List.of(20L));
        assertThat(fetchedBytes.sum())
                .isEqualTo(splits.stream().mapToLong(ScanSplit::getStoredSize).sum());
    }

    @Test
    void splitKeepsItsVersionAndItsMarkedRows() {
        upsertRows(database, List.of(new Row(1, 0), new Row(59_999, 0)));
        List<Row> expectedRows = readRows();
        List<ScanSplit> splits = transferSplits(createPlanner(ScanFilter.ALL_ROWS), 100_000);
        upsertRows(database, List.of(new Row(2, 0)));

        assertThat(splits.stream().flatMap(split -> readSplit(split).stream()))
                .containsExactlyInAnyOrderElementsOf(expectedRows);
        assertThat(splits.stream().mapToLong(ScanSplit::getRowCount).sum()).isEqualTo(20 * BLOCK_ROW_COUNT);
    }

    @Test
    void splitOmitsTheBoundsOfItsBlocks() {
        assertThat(transferSplits(createPlanner(ScanFilter.ALL_ROWS), Long.MAX_VALUE))
                .singleElement()
                .satisfies(split -> assertThat(split.toBytes()).hasSizeLessThan(20 * 64));
    }

    @Test
    void arraysIncludeMarkedRowsThatTheStoredIndexesOmit() {
        upsertRows(database, List.of(new Row(1, 0)));
        RowBlock block = createPlanner(ScanFilter.ALL_ROWS)
                .scanBlocks(SCHEMA.columns())
                .iterator()
                .next();

        try (BufferAllocator allocator = new RootAllocator()) {
            List<Long> ids = block.readArrays(
                    SCHEMA.columns(),
                    allocator,
                    arrays -> block.getStoredIndexes().stream()
                            .limit(3)
                            .mapToObj(index -> arrays.get(0)
                                    .orElseThrow()
                                    .values()
                                    .getValues()
                                    .getLong(Long.BYTES * index))
                            .toList());
            assertThat(ids).containsExactly(0L, 2L, 3L);
            assertThat(allocator.getPeakMemoryAllocation()).isZero();
        }
    }

    @Test
    void truncatedSplitIsRefused() {
        byte[] bytes = transferSplits(createPlanner(ScanFilter.ALL_ROWS), 40_000)
                .get(0)
                .toBytes();
        for (int size = 0; size < bytes.length; size++) {
            byte[] prefix = Arrays.copyOf(bytes, size);
            assertThatIllegalArgumentException().isThrownBy(() -> ScanSplit.fromBytes(prefix));
        }
    }

    @Test
    void findsTopRowsOfATableWithoutOrder() {
        List<Long> expectedIds = readRows().stream()
                .sorted(Comparator.comparingLong(Row::value))
                .limit(5)
                .map(row -> 1 + row.id() / BLOCK_ROW_COUNT)
                .distinct()
                .sorted()
                .toList();
        assertThat(scanBlockIds(new ScanFilter.TopRows("value", false, 5))).isEqualTo(expectedIds);
    }

    @Test
    void topRowsOmitReplacedOnes() {
        long greatestValue = readRows().stream().mapToLong(Row::value).max().orElseThrow();
        Row greatest = readRows().stream()
                .filter(row -> row.value() == greatestValue)
                .findAny()
                .orElseThrow();
        upsertRows(database, List.of(new Row(greatest.id(), 0)));
        Row next = readRows().stream().max(Comparator.comparingLong(Row::value)).orElseThrow();

        assertThat(scanBlockIds(new ScanFilter.TopRows("value", true, 1)))
                .contains(1 + next.id() / BLOCK_ROW_COUNT)
                .hasSizeLessThan(3);
        assertThat(scanBlockIds(new ScanFilter.TopRows("id", true, BLOCK_ROW_COUNT + 1)))
                .containsExactly(19L, 20L);
    }

    private static List<ScanSplit> transferSplits(ScanPlanner planner, long targetBytes) {
        return Streams.stream(planner.planSplits(targetBytes))
                .map(split -> ScanSplit.fromBytes(split.toBytes()))
                .toList();
    }

    private List<Row> readSplit(ScanSplit split) {
        List<Row> rows = new ArrayList<>();
        for (RowBlock block : split.readBlocks(client, SCHEMA.columns(), fetchedBytes)) {
            try (BufferAllocator allocator = new RootAllocator();
                    VectorSchemaRoot root = block.readRows(SCHEMA.columns(), allocator)) {
                for (int row = 0; row < root.getRowCount(); row++) {
                    rows.add(new Row((Long) root.getVector(0).getObject(row), (Long)
                            root.getVector(1).getObject(row)));
                }
            }
        }
        return rows;
    }

    private ScanPlanner createPlanner(ScanFilter filter) {
        return new ScanPlanner(TableSnapshot.open(database.getSnapshot(), "t"), filter);
    }

    private List<Long> scanBlockIds(ScanFilter filter) {
        return listBlockIds(createPlanner(filter).scanBlocks(SCHEMA.columns()));
    }

    private static List<Long> listBlockIds(Iterable<RowBlock> blocks) {
        return Streams.stream(blocks).map(block -> block.getInfo().getId()).toList();
    }
}
