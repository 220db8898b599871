package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test has 20 blocks of 3,000 rows, with ascending ids and random values. */
class ScanPlannerTest extends TransactionTestBase {
    private static final int BLOCK_ROW_COUNT = 3000;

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
        List<ScanPlanner.Split> splits =
                Streams.stream(planner.planSplits(40_000)).toList();

        assertThat(splits)
                .extracting(split -> listBlockIds(planner.readSplit(split, SCHEMA.columns())))
                .containsExactly(List.of(1L, 2L), List.of(3L, 4L), List.of(20L));
        assertThat(planner.getScannedBytes())
                .isEqualTo(splits.stream()
                        .flatMap(split -> split.blocks().stream())
                        .mapToLong(block -> block.getStoredSize())
                        .sum());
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
