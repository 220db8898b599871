package io.varve.trino;

import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorSplitSource;
import io.trino.spi.connector.DynamicFilterSnapshot;
import io.trino.spi.predicate.TupleDomain;
import io.varve.table.ScanPlanner;
import io.varve.table.ScanSplit;
import io.varve.table.TableSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Plans the splits of one scan while its listing streams. Trino requests one batch at a time. */
final class VarveSplitSource implements ConnectorSplitSource {
    private static final long MIN_SPLIT_BYTES = 2 << 20;

    /** A worker fetches a whole split at once, for each of its threads. */
    private static final long MAX_SPLIT_BYTES = 32 << 20;

    /** A join returns nothing before its build side is complete, so waiting for that side's filter delays it little. */
    private static final Duration DYNAMIC_FILTER_TIMEOUT = Duration.ofSeconds(10);

    private final TableSnapshot table;
    private final VarveTableHandle handle;
    private final Set<ColumnHandle> dynamicFilterColumns;
    private final Executor executor;
    private @Nullable Iterator<ScanSplit> splits;

    /** The scan needs at most this many further rows. */
    private long remainingRowCount;

    private volatile boolean isFinished;

    VarveSplitSource(
            TableSnapshot table, VarveTableHandle handle, Set<ColumnHandle> dynamicFilterColumns, Executor executor) {
        this.table = table;
        this.handle = handle;
        this.dynamicFilterColumns = dynamicFilterColumns;
        this.executor = executor;
        remainingRowCount = handle.sortColumn().isPresent()
                ? Long.MAX_VALUE
                : handle.limit().orElse(Long.MAX_VALUE);
    }

    @Override
    public long getRequestedDynamicFilterWaitTimeoutMillis() {
        return dynamicFilterColumns.isEmpty() || !handle.acceptsPredicate() ? 0 : DYNAMIC_FILTER_TIMEOUT.toMillis();
    }

    @Override
    public CompletableFuture<List<ConnectorSplit>> getNextBatch(int maxSize, DynamicFilterSnapshot dynamicFilter) {
        return CompletableFuture.supplyAsync(
                () -> VarveErrorCode.convertErrors(() -> planBatch(maxSize, dynamicFilter.currentPredicate())),
                executor);
    }

    @Override
    public boolean isFinished() {
        return isFinished;
    }

    @Override
    public void close() {
        isFinished = true;
    }

    private List<ConnectorSplit> planBatch(int maxSize, TupleDomain<ColumnHandle> dynamicFilter) {
        if (handle.isRowCount()) {
            RowCountSplit count = new RowCountSplit(table.computeSize().rowCount());
            isFinished = true;
            return List.of(count);
        }
        if (handle.predicate().intersect(dynamicFilter).isNone()) {
            isFinished = true;
            return List.of();
        }
        if (splits == null) {
            // A small limit needs only one block.
            splits = new ScanPlanner(table, handle.toScanFilter(dynamicFilter))
                    .planSplits(handle.limit().isPresent() ? 1 : MIN_SPLIT_BYTES, MAX_SPLIT_BYTES)
                    .iterator();
        }
        List<ConnectorSplit> batch = new ArrayList<>();
        while (batch.size() < maxSize && !isFinished) {
            if (remainingRowCount > 0 && splits.hasNext()) {
                ScanSplit split = splits.next();
                remainingRowCount -= split.getRowCount();
                batch.add(new VarveSplit(split.toBytes()));
            } else {
                isFinished = true;
            }
        }
        return batch;
    }
}
