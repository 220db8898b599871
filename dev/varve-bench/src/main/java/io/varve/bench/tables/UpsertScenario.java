package io.varve.bench.tables;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.Iterables;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.LoadRun;
import io.varve.bench.run.Scenario;
import io.varve.client.Database;
import io.varve.simulator.Counters;
import io.varve.simulator.Operation;
import io.varve.simulator.SimulatorControl;
import io.varve.table.Column;
import io.varve.table.ColumnRange;
import io.varve.table.RowBlock;
import io.varve.table.Table;
import io.varve.table.TableAppender;
import io.varve.table.TableSnapshot;
import io.varve.table.WriteOptions;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/** Times upserts of random keys from one running process, and counts all bytes that the store receives for them. */
public final class UpsertScenario implements Scenario {
    public static final int KEY_COUNT = 1000;

    private static final String TABLE = "rows";
    private static final int DAY_COUNT = 90;
    private static final int UPSERTER_COUNT = 9;
    private static final int BATCH_ROW_COUNT = 50_000;
    private static final int APPENDED_ROW_COUNT = 100;
    private static final Duration COMPACTION_DELAY = Duration.ofSeconds(2);

    private record Write(long version, long revision) {}

    private final LoadSpec spec;
    private final DataSet data;
    private final int rowCount;
    private final int upsertCount;
    private final Duration contention;

    /** Within this time, a checkpoint writes the packs and the index files of all earlier commits. */
    private final Duration checkpointDelay;

    private final PrintWriter progress;
    private final Report report = new Report();
    private final AtomicLong nextRevision = new AtomicLong(1);
    private final AtomicLong nextNumber = new AtomicLong();
    private final Map<Long, Write> lastWrites = new ConcurrentHashMap<>();

    public UpsertScenario(
            LoadSpec spec,
            DataSet data,
            int rowCount,
            int upsertCount,
            Duration contention,
            Duration checkpointDelay,
            PrintWriter progress) {
        this.spec = spec;
        this.data = data;
        this.rowCount = rowCount;
        this.upsertCount = upsertCount;
        this.contention = contention;
        this.checkpointDelay = checkpointDelay;
        this.progress = progress;
    }

    /** Allows for an implementation that rewrites the table in each upsert that runs alone. */
    @Override
    public long getStoredBytes() {
        return (long) rowCount * data.getMaxStoredRowBytes() * Math.min(5, 2 + upsertCount);
    }

    @Override
    public void runAfterLoad(Deployment deployment) {
        String name = spec.namePrefix() + "-upserts";
        deployment.createDatabases(Stream.of(name));
        Database database = deployment.getClient().getDatabase(name);
        SimulatorControl store = deployment.findLocalCluster().orElseThrow().getSimulatorControl();
        progress.println("Loading " + rowCount + " rows");
        appendRows(database, rowCount);
        TableSnapshot.Size size =
                TableSnapshot.open(database.getSnapshot(), TABLE).computeSize();
        report.put("table_block_count", size.blockCount()).put("table_stored_bytes", size.storedBytes());
        double loadedOverlap = countOverlappingBlocks(database);
        long loadedBytes = countWrittenBytes(store);
        progress.println("Upserting alone");
        List<Double> durations = new ArrayList<>();
        for (int index = 0; index < upsertCount; index++) {
            durations.add(upsertRows(database));
        }
        long aloneBytes = countWrittenBytes(store);
        report.put("alone", describeUpserts(durations, aloneBytes - loadedBytes).put("first_ms", durations.get(0)));
        report.put("loaded_overlap_block_count", loadedOverlap)
                .put("overlap_block_count", countOverlappingBlocks(database));
        if (!contention.isZero()) {
            progress.println("Upserting beside other writers");
            report.put("contended", runContention(database, store, aloneBytes));
        }
        verifyRows(database);
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        return report;
    }

    /** The written bytes include those of the appends and the compactions. */
    private Report runContention(Database database, SimulatorControl store, long earlierBytes) {
        Queue<Double> durations = new ConcurrentLinkedQueue<>();
        Queue<Double> compactions = new ConcurrentLinkedQueue<>();
        List<Runnable> writers = new ArrayList<>();
        for (int index = 0; index < UPSERTER_COUNT; index++) {
            writers.add(() -> durations.add(upsertRows(database)));
        }
        writers.add(() -> appendRows(database, APPENDED_ROW_COUNT));
        writers.add(() -> {
            sleepUninterruptibly(COMPACTION_DELAY);
            compactions.add(measureMillis(() -> new Table(database, TABLE).compactBlocks(WriteOptions.DEFAULT)));
        });
        long endNanos = System.nanoTime() + contention.toNanos();
        writers.stream()
                .map(writer -> LoadRun.runInThread(() -> {
                    while (System.nanoTime() < endNanos) {
                        writer.run();
                    }
                    return writer;
                }))
                .toList()
                .forEach(CompletableFuture::join);
        return describeUpserts(List.copyOf(durations), countWrittenBytes(store) - earlierBytes)
                .put("append_count", (nextNumber.get() - rowCount) / APPENDED_ROW_COUNT)
                .put("compaction_count", compactions.size())
                .put(
                        "compaction_max_ms",
                        compactions.stream()
                                .mapToDouble(Double::doubleValue)
                                .max()
                                .orElse(Double.NaN));
    }

    private static Report describeUpserts(List<Double> durations, long writtenBytes) {
        List<Double> sorted = durations.stream().sorted().toList();
        return new Report()
                .put("upsert_count", sorted.size())
                .put("p50_ms", sorted.get(sorted.size() / 2))
                .put("p99_ms", sorted.get(sorted.size() * 99 / 100))
                .put("max_ms", sorted.get(sorted.size() - 1))
                .put("written_bytes_per_upsert", writtenBytes / sorted.size());
    }

    /** Returns the mean number of blocks that a query of one day reads, if the rows' numbers stand for {@link #DAY_COUNT} days. */
    private double countOverlappingBlocks(Database database) {
        TableSnapshot table = TableSnapshot.open(database.getSnapshot(), TABLE).withCachedListing();
        return LongStream.range(0, DAY_COUNT)
                .mapToObj(day -> new ColumnRange(
                        DataSet.NUMBER.name(), day * rowCount / DAY_COUNT, (day + 1) * rowCount / DAY_COUNT - 1))
                .mapToInt(range -> Iterables.size(table.scanBlocks(List.of(range), List.of())))
                .average()
                .orElseThrow();
    }

    private long countWrittenBytes(SimulatorControl store) {
        sleepUninterruptibly(checkpointDelay);
        return store.getCounters().requests().stream()
                .filter(row -> row.operation() == Operation.PUT)
                .mapToLong(Counters.Row::byteCount)
                .sum();
    }

    private void appendRows(Database database, int count) {
        long end = nextNumber.addAndGet(count);
        try (BufferAllocator allocator = new RootAllocator();
                TableAppender appender = new Table(database, TABLE).newAppender(data.getSchema(), null)) {
            for (long start = end - count; start < end; start += BATCH_ROW_COUNT) {
                long[] numbers = LongStream.range(start, Math.min(end, start + BATCH_ROW_COUNT))
                        .toArray();
                try (VectorSchemaRoot rows = data.createRows(numbers, 0, allocator)) {
                    appender.appendRows(rows);
                }
            }
            appender.commit(WriteOptions.DEFAULT);
        }
    }

    /** Returns the duration in milliseconds. */
    private double upsertRows(Database database) {
        long revision = nextRevision.getAndIncrement();
        long[] numbers = new SplittableRandom(spec.seed() + revision)
                .longs(0, rowCount)
                .distinct()
                .limit(KEY_COUNT)
                .toArray();
        try (BufferAllocator allocator = new RootAllocator();
                VectorSchemaRoot rows = data.createRows(numbers, revision, allocator)) {
            return measureMillis(() -> {
                try (TableAppender upserter =
                        new Table(database, TABLE).newUpserter(data.getSchema(), List.of(DataSet.KEY), null)) {
                    upserter.appendRows(rows);
                    Write write =
                            new Write(upserter.commit(WriteOptions.DEFAULT).version(), revision);
                    for (long number : numbers) {
                        lastWrites.merge(
                                number, write, (first, second) -> first.version > second.version ? first : second);
                    }
                }
            });
        }
    }

    /** Each key must have exactly one row, from the upsert with the highest version. */
    private void verifyRows(Database database) {
        List<Column> columns = List.of(DataSet.NUMBER, DataSet.REVISION);
        BitSet numbers = new BitSet();
        for (RowBlock block : TableSnapshot.open(database.getSnapshot(), TABLE).scanBlocks(List.of(), columns)) {
            try (BufferAllocator allocator = new RootAllocator();
                    VectorSchemaRoot rows = block.readRows(columns, allocator)) {
                for (int row = 0; row < rows.getRowCount(); row++) {
                    long number = ((BigIntVector) rows.getVector(0)).get(row);
                    long revision = ((BigIntVector) rows.getVector(1)).get(row);
                    Write expected = lastWrites.get(number);
                    checkState(
                            !numbers.get((int) number) && revision == (expected == null ? 0 : expected.revision),
                            "Row %s is repeated, or has the outdated revision %s",
                            number,
                            revision);
                    numbers.set((int) number);
                }
            }
        }
        checkState(
                numbers.cardinality() == nextNumber.get(),
                "The table has %s rows; expected %s",
                numbers.cardinality(),
                nextNumber.get());
    }

    private static double measureMillis(Runnable action) {
        long startNanos = System.nanoTime();
        action.run();
        return (System.nanoTime() - startNanos) / 1e6;
    }
}
