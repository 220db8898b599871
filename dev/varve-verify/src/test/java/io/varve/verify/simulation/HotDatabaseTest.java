package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.BlockInfo;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.shard.EngineOptions;
import io.varve.server.NodeOptions;
import io.varve.simulator.LatencyModel;
import io.varve.simulator.LatencyProfile;
import io.varve.testkit.SimulatedProcess;
import io.varve.testkit.VirtualEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One database commits 2,000 blocks of 64 KiB a second. Its blocks exceed the inline limit, because the virtual link is unlimited. */
@Tag("slow")
class HotDatabaseTest {
    private static final String TABLE = "events";
    private static final int COMMIT_COUNT = 1200;
    private static final int CRASH_INDEX = 900;
    private static final int CONFLICT_INTERVAL = 100;

    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            environment,
            NodeOptions.builder()
                    .shardCount(1)
                    .engineOptions(EngineOptions.DEFAULT.withInlineCommitBytes(32 << 10))
                    .build(),
            new LatencyModel(LatencyProfile.S3),
            null);

    @Test
    void sharedUploadsSurviveConflictsACrashAndReclamation() {
        IntStream.range(0, 2).forEach(index -> cluster.addNode());
        environment.runFor(Duration.ofSeconds(5));
        VarveClient client =
                cluster.newClient(cluster.startProcess("worker"), 0).build();
        environment.await(client.createDatabaseAsync("acme"));
        Database database = client.getDatabase("acme");
        String leaderAddress = environment
                .await(client.getClusterStatusAsync())
                .getShard("acme")
                .leaderAddress();
        List<CompletableFuture<CommitResult>> commits = new ArrayList<>();
        for (int index = 0; index < COMMIT_COUNT; index++) {
            CommitBuilder commit = database.newCommit().addBlock(TABLE, generateBlock(index));
            commits.add(
                    (index % CONFLICT_INTERVAL == 0 ? commit.expectVersion(2 * COMMIT_COUNT) : commit).commitAsync());
            environment.runFor(Duration.ofNanos(500_000));
            if (index == CRASH_INDEX) {
                assertThat(cluster.getTrace().getCount("engine.shared_uploads")).isGreaterThan(CRASH_INDEX / 30);
                assertThat(cluster.getTrace().getCount("written.data")).isLessThan(CRASH_INDEX / 8);
                cluster.getNodes().stream()
                        .filter(node -> node.getAddress().equals(leaderAddress))
                        .forEach(SimulatedProcess::kill);
            }
        }
        environment.runFor(Duration.ofMinutes(3));

        Map<Long, Integer> indexesByVersion = new TreeMap<>();
        for (int index = 0; index < COMMIT_COUNT; index++) {
            if (index % CONFLICT_INTERVAL == 0) {
                assertThat(commits.get(index)).isCompletedExceptionally();
            } else {
                indexesByVersion.put(environment.await(commits.get(index)).version(), index);
            }
        }
        Snapshot snapshot = environment.await(database.getSnapshotAsync());
        List<BlockInfo> blocks = environment.await(snapshot.listBlocks(TABLE).toListAsync());
        assertThat(blocks)
                .zipSatisfy(
                        indexesByVersion.values(),
                        (block, index) -> assertThat(environment.await(snapshot.readBlockAsync(TABLE, block.getId())))
                                .isEqualTo(generateBlock(index)));
        assertThat(cluster.getTrace().getCount("deleted.data")).isPositive();
        assertThat(environment
                        .await(Fsck.checkStore(cluster.getStoredObjects(), environment))
                        .findings())
                .isEmpty();
        assertThat(cluster.getTrace().getViolations()).isEmpty();
    }

    private static byte[] generateBlock(int index) {
        byte[] block = new byte[64 << 10];
        new Random(index).nextBytes(block);
        return block;
    }
}
