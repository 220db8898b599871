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
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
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

/**
 * One scan of a query, on the driver. Spark copies it into several nodes of a plan, as for a correlated subquery or each step of a
 * recursion, so the runtime filter of one node must not change it. Thread-safe.
 */
final class VarveScan implements SupportsReportStatistics, SupportsRuntimeV2Filtering {
    private final SourceTable table;
    private final StructType schema;
    private final ScanReaderFactory readerFactory;
    private final ScanFilters filters;
    private final List<Predicate> predicates;
    private final long rowLimit;
    private final FilteredBatch batch;

    /** Spark calls {@link #filter} and then {@link #toBatch} on one thread, for one node of its plan. */
    private final Map<Thread, List<Predicate>> joinPredicatesByThread = new ConcurrentHashMap<>();

    private record Estimate(OptionalLong sizeInBytes, OptionalLong numRows) implements Statistics {}

    VarveScan(SourceTable table, StructType schema, ScanFilters filters, List<Predicate> predicates, long rowLimit) {
        this.table = table;
        this.schema = schema;
        this.filters = filters;
        this.predicates = predicates;
        this.rowLimit = rowLimit;
        readerFactory = table.createReaderFactory(schema);
        batch = new FilteredBatch(predicates);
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
        List<Predicate> joinPredicates = joinPredicatesByThread.remove(Thread.currentThread());
        return joinPredicates == null
                ? batch
                : new FilteredBatch(Stream.concat(predicates.stream(), joinPredicates.stream())
                        .toList());
    }

    @Override
    public MicroBatchStream toMicroBatchStream(String checkpointLocation) {
        return new ChangeStream(table, readerFactory);
    }

    /** Counts the rows of the blocks that are not skipped, so that Spark broadcasts a small table in a join. */
    @Override
    public Statistics estimateStatistics() {
        if (table.options().readsChanges()) {
            return new Estimate(OptionalLong.empty(), OptionalLong.empty());
        }
        long rowCount =
                batch.getSplits().stream().mapToLong(ScanSplit::getRowCount).sum();
        long storedBytes =
                batch.getSplits().stream().mapToLong(ScanSplit::getStoredSize).sum();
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
    public void filter(Predicate[] runtimePredicates) {
        // A limit applies before the join.
        if (rowLimit == Long.MAX_VALUE) {
            joinPredicatesByThread.put(Thread.currentThread(), List.of(runtimePredicates));
        }
    }

    private List<ScanSplit> planSplits(Database database, List<Predicate> allPredicates) {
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

    private final class FilteredBatch implements Batch {
        private final List<Predicate> allPredicates;
        private @Nullable List<ScanSplit> splits;

        FilteredBatch(List<Predicate> allPredicates) {
            this.allPredicates = allPredicates;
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

        synchronized List<ScanSplit> getSplits() {
            if (splits == null) {
                try (ClientLease lease = ClientLease.acquire(table.options().connection())) {
                    splits = planSplits(lease.getDatabase(table.options()), allPredicates);
                }
            }
            return splits;
        }
    }
}
