package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Futures;
import io.varve.server.placement.PlacementOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One database whose blocks need 1.3 times a link in each direction. In virtual time. */
@Tag("slow")
@Tag("cpu-bound")
class BusyDatabaseTest {
    private static final String DATABASE = "busy";
    private static final int LINK_BYTES_PER_SECOND = 10_000_000;
    private static final int COMMITS_PER_SECOND = 200;
    private static final int BLOCK_BYTES = 64 << 10;

    private final VirtualCluster cluster = new VirtualCluster(Integer.getInteger("varve.seed", 1), 4);
    private final List<Database> databases = new ArrayList<>();
    private final List<CompletableFuture<CommitResult>> commits = new ArrayList<>();

    BusyDatabaseTest() {
        cluster.placementOptions = new PlacementOptions(3, 15_000);
        IntStream.range(0, 8).forEach(cluster::startNode);
        cluster.runSeconds(8);
        for (int index = 0; index < 4; index++) {
            VarveClient client = new VirtualProcess(cluster, "worker" + index)
                    .newClientBuilder(cluster.processes.keySet())
                    .maxPendingBytes(256 << 20)
                    .build();
            if (index == 0) {
                cluster.environment.await(client.createDatabaseAsync(DATABASE));
            }
            databases.add(client.getDatabase(DATABASE));
        }
        LinkModel.limitLinks(cluster, LINK_BYTES_PER_SECOND);
    }

    @Test
    void otherNodesUploadTheBlocks() {
        runLoad(10);
        VirtualProcess leader = findLeader();
        long receivedBytes = leader.link.ingress.byteCount;

        List<CompletableFuture<Long>> millis = runLoad(5);

        assertThat(findLeader()).isSameAs(leader);
        assertThat(leader.link.ingress.byteCount - receivedBytes).isLessThan(5L * LINK_BYTES_PER_SECOND / 10);
        assertThat(awaitP99(millis)).isLessThan(400);
        verifyCommits();
    }

    @Test
    void commitsApplyOnceWhenAnUploaderAndThenTheLeaderCrash() {
        runLoad(10);
        VirtualProcess leader = findLeader();
        cluster.processes.values().stream()
                .filter(process -> process != leader)
                .max(Comparator.comparingLong(process -> process.link.ingress.byteCount))
                .orElseThrow()
                .kill();
        runLoad(3);
        leader.kill();
        runLoad(6);

        assertThat(awaitP99(runLoad(10))).isLessThan(400);
        verifyCommits();
    }

    private List<CompletableFuture<Long>> runLoad(int seconds) {
        List<CompletableFuture<Long>> millis = new ArrayList<>();
        for (int count = 0; count < seconds * COMMITS_PER_SECOND; count++) {
            byte[] block = new byte[BLOCK_BYTES];
            cluster.environment.getRandom().nextBytes(block);
            long startNanos = cluster.environment.nanoTime();
            CompletableFuture<CommitResult> commit = databases
                    .get(count % databases.size())
                    .newCommit()
                    .addBlock("events", block)
                    .commitAsync();
            commits.add(commit);
            millis.add(commit.thenApply(
                    result -> TimeUnit.NANOSECONDS.toMillis(cluster.environment.nanoTime() - startNanos)));
            cluster.environment.runFor(Duration.ofSeconds(1).dividedBy(COMMITS_PER_SECOND));
        }
        return millis;
    }

    private double awaitP99(List<CompletableFuture<Long>> millis) {
        return Quantiles.percentiles().index(99).compute(cluster.environment.await(Futures.collectResults(millis)));
    }

    /** Every commit has made one version, and a sample of their blocks is readable. */
    private void verifyCommits() {
        List<CommitResult> results = cluster.environment.await(Futures.collectResults(commits));
        assertThat(results.stream().map(CommitResult::version).sorted().toList())
                .isEqualTo(LongStream.rangeClosed(1, results.size()).boxed().toList());
        Snapshot snapshot = cluster.environment.await(databases.get(0).getSnapshotAsync());
        assertThat(snapshot.getVersion()).isEqualTo(results.size());
        for (int index = 0; index < results.size(); index += 50) {
            assertThat(cluster.environment.await(
                            snapshot.readBlockAsync("events", results.get(index).firstBlockId())))
                    .hasSize(BLOCK_BYTES);
        }
    }

    private VirtualProcess findLeader() {
        String leaderId =
                VirtualCluster.getLeaderIds(cluster.getProcess(0)).get(Requests.getShard(DATABASE, cluster.shardCount));
        return cluster.processes.values().stream()
                .filter(process -> process.node.getId().equals(leaderId))
                .findFirst()
                .orElseThrow();
    }
}
