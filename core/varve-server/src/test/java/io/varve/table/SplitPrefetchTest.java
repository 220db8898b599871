package io.varve.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SplitPrefetchTest extends TransactionTestBase {
    @Test
    void unfinishedScansShareAnEighthOfTheHeap() {
        Random random = new Random(1);
        List<Row> rows = Stream.generate(() -> new Row(random.nextLong(), random.nextLong()))
                .limit(100_000)
                .toList();
        appendRows(database, rows);
        appendRows(database, rows);
        ScanSplit split = new ScanPlanner(TableSnapshot.open(database.getSnapshot(), "t"), ScanFilter.ALL_ROWS)
                .planSplits(Long.MAX_VALUE)
                .iterator()
                .next();
        long blockBytes = split.getStoredSize() / 2;

        // Without columns, these fetch nothing.
        List<Iterator<RowBlock>> scans = new ArrayList<>();
        while (scans.size() * blockBytes < Runtime.getRuntime().maxMemory() / 8) {
            scans.add(split.readBlocks(client, List.of(), new LongAdder()).iterator());
            scans.get(scans.size() - 1).next();
        }
        assertThat(measurePrefetch(split)).isEqualTo(blockBytes);

        scans.forEach(scan -> scan.forEachRemaining(block -> {}));
        assertThat(measurePrefetch(split)).isEqualTo(2 * blockBytes);
    }

    private long measurePrefetch(ScanSplit split) {
        LongAdder fetchedBytes = new LongAdder();
        split.readBlocks(client, SCHEMA.columns(), fetchedBytes).iterator().next();
        return fetchedBytes.sum();
    }
}
