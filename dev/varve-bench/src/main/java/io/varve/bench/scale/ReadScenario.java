package io.varve.bench.scale;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.varve.bench.load.BlockGenerator;
import io.varve.bench.load.BlockSizes;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.load.RunClock;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.LoadRun;
import io.varve.bench.run.Scenario;
import io.varve.bench.summary.Latencies;
import io.varve.client.Block;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens versions of a quiet database beside the load, and then scans tables with one reader. */
public final class ReadScenario implements Scenario {
    private static final int VERSION_COUNT = 20_000;
    private static final double READS_PER_SECOND = 500;
    private static final int SMALL_BLOCK_BYTES = 64 << 10;
    private static final int MIN_SCAN_MIB = 32;
    private static final int MAX_SCAN_MIB = 1 << 16;

    /** The cached table is smaller by this factor, so that it fits a node's block cache. */
    private static final int CACHED_SIZE_DIVISOR = 8;

    private final LoadSpec spec;
    private final long scanBytes;
    private final PrintWriter progress;
    private final Report report = new Report();
    private @Nullable KeyedDatabase quietDatabase;

    public ReadScenario(LoadSpec spec, int scanMib, PrintWriter progress) {
        checkArgument(
                scanMib >= MIN_SCAN_MIB && scanMib <= MAX_SCAN_MIB,
                "--scan-mib is %s; expected %s to %s",
                scanMib,
                MIN_SCAN_MIB,
                MAX_SCAN_MIB);
        this.spec = spec;
        this.scanBytes = (long) scanMib << 20;
        this.progress = progress;
    }

    @Override
    public long getStoredBytes() {
        return 3 * scanBytes;
    }

    @Override
    public void prepareRun(Deployment deployment, Path directory) {
        quietDatabase = new KeyedDatabase(deployment, spec.namePrefix() + "-quiet");
        quietDatabase.appendVersions(VERSION_COUNT);
    }

    @Override
    public void runBesideLoad(Deployment deployment, RunClock clock) {
        KeyedDatabase quiet = requireNonNull(quietDatabase);
        Database database = quiet.getDatabase();
        CompletableFuture<Latencies> oldVersions = LoadRun.runInThread(() -> Calls.runOpenLoop(
                clock, spec.window(), READS_PER_SECOND, () -> database.getSnapshotAsync(quiet.drawVersion())));
        Latencies latestVersions = Calls.runOpenLoop(
                clock,
                spec.window(),
                READS_PER_SECOND,
                () -> database.getSnapshotAsync().thenAccept(quiet::verifyHead));
        report.putAll(latestVersions.toReport("latest_version"))
                .putAll(oldVersions.join().toReport("old_version"));
    }

    @Override
    public void runAfterLoad(Deployment deployment) {
        report.put("scan_64_kib", measureScans(deployment, SMALL_BLOCK_BYTES));
        report.put("scan_4_mib", measureScans(deployment, BlockSizes.MAX_BYTES));
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        return report;
    }

    private Report measureScans(Deployment deployment, int blockBytes) {
        progress.println("Writing and scanning blocks of " + blockBytes + " bytes");
        String name = spec.namePrefix() + "-scan-" + blockBytes;
        deployment.createDatabases(Stream.of(name));
        Database database = deployment.getClient().getDatabase(name);
        int coldCount = (int) (scanBytes / blockBytes);
        int cachedCount = coldCount / CACHED_SIZE_DIVISOR;
        BlockGenerator generator = new BlockGenerator(blockBytes, new SplittableRandom(spec.seed()));
        Calls.runClosedLoop(
                coldCount + cachedCount,
                Math.max(16, (12 << 20) / blockBytes),
                index -> database.newCommit()
                        .addBlock(index < coldCount ? "cold" : "cached", generator.createBlock(index, blockBytes))
                        .commitAsync());
        Snapshot snapshot = database.getSnapshot();
        // These scans fill the cache and warm up the JIT compiler.
        for (int count = 0; count < CACHED_SIZE_DIVISOR; count++) {
            scanTable(snapshot, "cached", cachedCount);
        }
        return scanTable(snapshot, "cached", cachedCount).putAll(scanTable(snapshot, "cold", coldCount));
    }

    /** The client verifies the hash of each block. */
    private static Report scanTable(Snapshot snapshot, String table, int expectedCount) {
        LongSummaryStatistics stored = new LongSummaryStatistics();
        LongSummaryStatistics uncompressed = new LongSummaryStatistics();
        double seconds = Calls.measureSeconds(() -> {
            for (Block block : snapshot.scanBlocks(table)) {
                stored.accept(block.getInfo().getStoredSize());
                uncompressed.accept(block.getContent().length);
            }
        });
        checkState(
                stored.getCount() == expectedCount,
                "A scan of table %s returned %s blocks; expected %s",
                table,
                stored.getCount(),
                expectedCount);
        return new Report()
                .put(table + "_stored_gb_per_second", stored.getSum() / 1e9 / seconds)
                .put(table + "_uncompressed_gb_per_second", uncompressed.getSum() / 1e9 / seconds);
    }
}
