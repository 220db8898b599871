package io.varve.spark;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.varve.client.Database;
import io.varve.table.ChangeSplitPlanner;
import io.varve.table.ScanPlanner;
import io.varve.table.ScanSplit;
import io.varve.table.TableSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import org.apache.spark.sql.connector.expressions.Expressions;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.metric.CustomMetric;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Statistics;
import org.apache.spark.sql.connector.read.SupportsReportStatistics;
import org.apache.spark.sql.connector.read.SupportsRuntimeV2Filtering;
import org.apache.spark.sql.connector.read.streaming.MicroBatchStream;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** One scan of a query, on the driver. Thread-safe. */
final class VarveScan implements Batch, SupportsReportStatistics, SupportsRuntimeV2Filtering {
    private final SourceTable table;
    private final StructType schema;
    private final ScanReaderFactory readerFactory;
    private final ScanFilters filters;
    private final List<Predicate> predicates;
    private final long rowLimit;
    private List<Predicate> joinPredicates = List.of();
    private @Nullable List<ScanSplit> splits;

    private record Estimate(OptionalLong sizeInBytes, OptionalLong numRows) implements Statistics {}

    VarveScan(SourceTable table, StructType schema, ScanFilters filters, List<Predicate> predicates, long rowLimit) {
        this.table = table;
        this.schema = schema;
        this.filters = filters;
        this.predicates = predicates;
        this.rowLimit = rowLimit;
        readerFactory = table.createReaderFactory(schema);
    }

    @Override
    public StructType readSchema() {
        return schema;
    }

    @Override
    public String description() {
        return "Version: %d, PushedFilters: %s".formatted(table.snapshot().getVersion(), predicates);
    }

    @Override
    public ColumnarSupportMode columnarSupportMode() {
        return ColumnarSupportMode.SUPPORTED;
    }

    @Override
    public CustomMetric[] supportedCustomMetrics() {
        return new CustomMetric[] {new FetchedBytesMetric()};
    }

    @Override
    public Batch toBatch() {
        checkArgument(
                table.options().readsChanges() || table.options().fromVersion() == null,
                "A batch read with the option 'fromVersion' also needs the option 'changes'");
        return this;
    }

    @Override
    public MicroBatchStream toMicroBatchStream(String checkpointLocation) {
        return new ChangeStream(table, readerFactory);
    }

    @Override
    public PartitionReaderFactory createReaderFactory() {
        return readerFactory;
    }

    @Override
    public InputPartition[] planInputPartitions() {
        if (!table.options().readsChanges()) {
            return getSplits().stream().map(ScanPartition::ofRows).toArray(InputPartition[]::new);
        }
        try (ClientLease lease = ClientLease.acquire(table.options().connection())) {
            ChangeSplitPlanner planner = table.createChangePlanner(lease.getDatabase(table.options()));
            Long fromVersion = table.options().fromVersion();
            long version = table.snapshot().getVersion();
            return ScanPartition.ofChanges(
                    fromVersion == null ? planner.planTable(version) : planner.planChanges(fromVersion, version));
        }
    }

    /** Counts the rows of the blocks that are not skipped, so that Spark broadcasts a small table in a join. */
    @Override
    public Statistics estimateStatistics() {
        if (table.options().readsChanges()) {
            return new Estimate(OptionalLong.empty(), OptionalLong.empty());
        }
        long rowCount = getSplits().stream().mapToLong(ScanSplit::getRowCount).sum();
        long storedBytes =
                getSplits().stream().mapToLong(ScanSplit::getStoredSize).sum();
        // Spark assumes 20 bytes for each string, however long.
        long columnBytes = storedBytes
                * schema.size()
                / table.snapshot().getSchema().columns().size();
        return new Estimate(
                OptionalLong.of(Math.max(rowCount * schema.defaultSize(), columnBytes)), OptionalLong.of(rowCount));
    }

    @Override
    public NamedReference[] filterAttributes() {
        return Arrays.stream(schema.fieldNames())
                .map(name -> Expressions.column("`" + name.replace("`", "``") + "`"))
                .toArray(NamedReference[]::new);
    }

    /** Gets the keys of the other side of a join, once Spark knows them. */
    @Override
    public synchronized void filter(Predicate[] runtimePredicates) {
        joinPredicates = List.of(runtimePredicates);
        splits = null;
    }

    private synchronized List<ScanSplit> getSplits() {
        if (splits == null) {
            try (ClientLease lease = ClientLease.acquire(table.options().connection())) {
                splits = planSplits(lease.getDatabase(table.options()));
            }
        }
        return splits;
    }

    private List<ScanSplit> planSplits(Database database) {
        List<Predicate> allPredicates = new ArrayList<>(predicates);
        // A limit applies before the join.
        allPredicates.addAll(rowLimit == Long.MAX_VALUE ? joinPredicates : List.of());
        ScanPlanner planner = new ScanPlanner(
                TableSnapshot.open(
                        database.getSnapshot(table.snapshot().getVersion()),
                        table.options().table()),
                filters.translatePredicates(allPredicates));
        if (rowLimit != Long.MAX_VALUE) {
            List<ScanSplit> first = new ArrayList<>();
            Iterator<ScanSplit> all = planner.planSplits(SplitSizes.MIN_BYTES).iterator();
            for (long rowCount = 0; rowCount < rowLimit && all.hasNext(); ) {
                first.add(all.next());
                rowCount += first.get(first.size() - 1).getRowCount();
            }
            return first;
        }
        List<ScanSplit> largest = Lists.newArrayList(planner.planSplits(SplitSizes.MAX_BYTES));
        long totalBytes = largest.stream().mapToLong(ScanSplit::getStoredSize).sum();
        long workerBytes = Math.max(SplitSizes.MIN_BYTES, totalBytes / SplitSizes.getWorkerCount());
        return workerBytes >= Math.min(totalBytes, SplitSizes.MAX_BYTES)
                ? largest
                : Lists.newArrayList(planner.planSplits(workerBytes));
    }
}
