package io.varve.bench.steady;

import static com.google.common.base.Preconditions.checkState;

import io.varve.bench.load.BlockGenerator;
import io.varve.bench.load.BlockSizes;
import io.varve.bench.load.ContentFormat;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.LoadRun;
import io.varve.bench.run.Scenario;
import io.varve.bench.summary.Latencies;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A few callers commit blocks of one shape after another, and read each commit's last block back. */
public final class SizesScenario implements Scenario {
    private record Shape(int blockCount, int blockBytes) {}

    /** The default inline limit lies between 950,000 and 1,150,000 bytes. */
    private static final List<Shape> SHAPES = List.of(
            new Shape(1, 64 << 10),
            new Shape(1, 256 << 10),
            new Shape(1, 512 << 10),
            new Shape(1, 950_000),
            new Shape(1, 1_150_000),
            new Shape(1, 2_000_000),
            new Shape(1, BlockSizes.MAX_BYTES),
            new Shape(14, 64 << 10),
            new Shape(18, 64 << 10),
            new Shape(60, 64 << 10),
            new Shape(8, 500_000));

    private static final int CALLER_COUNT = 3;

    /** The node learns the store's latency for each size from these commits of each caller. */
    private static final int WARM_UP_COUNT = 15;

    private final LoadSpec spec;
    private final int commitCount;
    private final BlockGenerator generator;
    private final AtomicInteger nextSequence = new AtomicInteger();
    private final List<Report> reports = new ArrayList<>();

    public SizesScenario(LoadSpec spec, int commitCount) {
        this.spec = spec;
        this.commitCount = commitCount;
        generator = new BlockGenerator(ContentFormat.JSON, BlockSizes.MAX_BYTES, new SplittableRandom(spec.seed()));
    }

    @Override
    public long getStoredBytes() {
        return (commitCount + CALLER_COUNT * WARM_UP_COUNT)
                * SHAPES.stream()
                        .mapToLong(shape -> (long) shape.blockCount() * shape.blockBytes())
                        .sum();
    }

    @Override
    public void runAfterLoad(Deployment deployment) {
        String name = spec.namePrefix() + "-sizes";
        deployment.createDatabases(Stream.of(name));
        Database database = deployment.getClient().getDatabase(name);
        SHAPES.forEach(shape -> reports.add(measureShape(database, shape)));
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        return new Report().put("shapes", reports);
    }

    private Report measureShape(Database database, Shape shape) {
        Timings timings = new Timings();
        AtomicInteger remainingCount = new AtomicInteger(commitCount);
        IntStream.range(0, CALLER_COUNT)
                .mapToObj(caller -> LoadRun.runInThread(() -> {
                    IntStream.range(0, WARM_UP_COUNT).forEach(index -> timeCommit(database, shape, new Timings()));
                    while (remainingCount.getAndDecrement() > 0) {
                        timeCommit(database, shape, timings);
                    }
                    return caller;
                }))
                .toList()
                .forEach(CompletableFuture::join);
        return new Report()
                .put("block_count", shape.blockCount())
                .put("block_bytes", shape.blockBytes())
                .put("compression_p50_ms", timings.compressions.getMillis(50))
                .put("commit_p50_ms", timings.commits.getMillis(50))
                .put("commit_p99_ms", timings.commits.getMillis(99))
                .put("read_p50_ms", timings.reads.getMillis(50));
    }

    private void timeCommit(Database database, Shape shape, Timings timings) {
        List<byte[]> blocks = Stream.generate(
                        () -> generator.createBlock(nextSequence.getAndIncrement(), shape.blockBytes()))
                .limit(shape.blockCount())
                .toList();
        long startNanos = System.nanoTime();
        CommitBuilder commit = database.newCommit();
        blocks.forEach(block -> commit.addBlock(LoadSpec.TABLE, block));
        long builtNanos = System.nanoTime();
        CommitResult result = commit.commit();
        long committedNanos = System.nanoTime();
        long blockId = result.firstBlockId() + blocks.size() - 1;
        byte[] content = database.getSnapshot(result.version()).readBlock(LoadSpec.TABLE, blockId);
        timings.recordNanos(builtNanos - startNanos, committedNanos - builtNanos, System.nanoTime() - committedNanos);
        checkState(
                Arrays.equals(content, blocks.get(blocks.size() - 1)),
                "Block %s has other content than its commit",
                blockId);
    }

    private static final class Timings {
        final Latencies compressions = new Latencies();
        final Latencies commits = new Latencies();
        final Latencies reads = new Latencies();

        synchronized void recordNanos(long compressionNanos, long commitNanos, long readNanos) {
            compressions.recordMicros(compressionNanos / 1000);
            commits.recordMicros(commitNanos / 1000);
            reads.recordMicros(readNanos / 1000);
        }
    }
}
