package io.varve.bench.scale;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.OperationLog;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.IndexStatistics;
import io.varve.bench.run.NodeMemory;
import io.varve.bench.run.Scenario;
import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.localcluster.LocalCluster;
import io.varve.protocol.Requests;
import io.varve.simulator.Operation;
import io.varve.storage.ObjectStore;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Fills shard 0 with block entries. They interleave over many databases, so that merges must rewrite them. */
public final class IndexScenario implements Scenario {
    /** One of 32 shards' share of 12,000 databases, rounded. */
    private static final int DATABASE_COUNT = 400;

    private static final int BLOCKS_PER_COMMIT = 250;
    private static final int CONCURRENT_COMMIT_COUNT = 64;
    private static final int STEP_COUNT = 10;
    private static final int BLOCK_COUNT_UNIT = DATABASE_COUNT * BLOCKS_PER_COMMIT * STEP_COUNT;

    private final String namePrefix;
    private final int blockCount;
    private final PrintWriter progress;
    private final Report report = new Report();
    private List<Database> databases = List.of();

    public IndexScenario(String namePrefix, int blockCount, PrintWriter progress) {
        checkArgument(
                blockCount > 0 && blockCount % BLOCK_COUNT_UNIT == 0,
                "--blocks is %s; expected a positive multiple of %s",
                blockCount,
                BLOCK_COUNT_UNIT);
        this.namePrefix = namePrefix;
        this.blockCount = blockCount;
        this.progress = progress;
    }

    @Override
    public void prepareRun(Deployment deployment, Path directory) {
        int shardCount = deployment.getClient().getClusterStatus().shards().size();
        databases = IntStream.iterate(0, suffix -> suffix + 1)
                .mapToObj(suffix -> namePrefix + "-large-" + suffix)
                .filter(name -> Requests.getShard(name, shardCount) == 0)
                .limit(DATABASE_COUNT)
                .map(deployment.getClient()::getDatabase)
                .toList();
        deployment.createDatabases(databases.stream().map(Database::getName));
        LocalCluster cluster = deployment.findLocalCluster().orElseThrow();
        OperationTimer timer = new OperationTimer(cluster, progress);
        try (ObjectStore store = cluster.openStore()) {
            List<Report> steps = new ArrayList<>();
            for (int count = 1; count <= STEP_COUNT; count++) {
                Report step = new Report()
                        .put("block_count", (long) blockCount / STEP_COUNT * count)
                        .putAll(addBlocks(blockCount / STEP_COUNT, timer))
                        .putAll(IndexStatistics.measureIndexes(store))
                        .putAll(NodeMemory.measureNodes(cluster.getNodes()));
                progress.println(step.toJson());
                steps.add(step);
            }
            report.put("steps", steps)
                    .put("merge_backlog_seconds", Calls.measureSeconds(timer::waitForMerges))
                    .put("index_written_mib", timer.getIndexBytes(Operation.PUT) >> 20)
                    .putAll(IndexStatistics.measureIndexes(store));
        }
    }

    @Override
    public void runAfterLoad(Deployment deployment) {
        LocalCluster cluster = deployment.findLocalCluster().orElseThrow();
        report.put("takeover_ms", Takeovers.measureTakeover(cluster, 0, () -> commitBlocks(drawDatabase(), 1)));
        OperationTimer timer = new OperationTimer(cluster, progress);
        long startBytes = timer.getIndexBytes(Operation.GET);
        report.put("cold_start_seconds", Calls.measureSeconds(() -> Takeovers.restartNodes(cluster)));
        timer.measureOperation(
                "first_commit", 1, index -> commitBlocks(drawDatabase(), 1).join());
        timer.measureOperation("first_read_block", 1, index -> verifyRandomBlock());
        timer.waitForMerges();
        report.put("cold_start_index_read_mib", (timer.getIndexBytes(Operation.GET) - startBytes) >> 20);
        timer.measureOperation("read_block", 100, index -> verifyRandomBlock());
        timer.measureOperation(
                "remove_old_block",
                index -> databases
                        .get(index)
                        .newCommit()
                        .removeBlock(LoadSpec.TABLE, drawBlockId())
                        .commit());
        report.put("operations", timer.getReport());
    }

    @Override
    public Report createReport(List<OperationLog> logs) {
        return report;
    }

    private Report addBlocks(int count, OperationTimer timer) {
        long startBytes = timer.getIndexBytes(Operation.PUT);
        double seconds = Calls.measureSeconds(() -> Calls.runClosedLoop(
                count / BLOCKS_PER_COMMIT,
                CONCURRENT_COMMIT_COUNT,
                index -> commitBlocks(databases.get(index % DATABASE_COUNT), BLOCKS_PER_COMMIT)));
        return new Report()
                .put("blocks_per_second", count / seconds)
                .put(
                        "index_written_mib_per_second",
                        (timer.getIndexBytes(Operation.PUT) - startBytes) / 0x1p20 / seconds);
    }

    /** A block holds its index in its commit, which the block id determines. */
    private static CompletableFuture<?> commitBlocks(Database database, int count) {
        CommitBuilder commit = database.newCommit();
        IntStream.range(0, count).forEach(index -> commit.addBlock(LoadSpec.TABLE, Ints.toByteArray(index)));
        return commit.commitAsync();
    }

    private void verifyRandomBlock() {
        Database database = drawDatabase();
        long blockId = drawBlockId();
        int content = Ints.fromByteArray(database.getSnapshot(blockCount / DATABASE_COUNT / BLOCKS_PER_COMMIT)
                .readBlock(LoadSpec.TABLE, blockId));
        checkState(
                content == (blockId - 1) % BLOCKS_PER_COMMIT,
                "Block %s of database %s has the wrong content %s",
                blockId,
                database.getName(),
                content);
    }

    private Database drawDatabase() {
        return databases.get(ThreadLocalRandom.current().nextInt(DATABASE_COUNT));
    }

    private long drawBlockId() {
        return 1 + ThreadLocalRandom.current().nextLong(blockCount / DATABASE_COUNT);
    }
}
