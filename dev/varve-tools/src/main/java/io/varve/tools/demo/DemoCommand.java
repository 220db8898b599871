package io.varve.tools.demo;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.varve.cli.command.Subcommand;
import io.varve.cli.output.Fields;
import io.varve.client.VarveClient;
import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.ServerProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

/** Shows exactly-once commits across the death of a leader. */
@Command(name = "demo", description = "Kills a leader under load in a temporary cluster, and verifies every commit.")
public final class DemoCommand extends Subcommand {
    private static final int NODE_COUNT = 3;
    private static final int WORKER_COUNT = 3;
    private static final int COMMITS_PER_SECOND = 600;
    private static final int COMMITS_PER_PHASE = 3 * COMMITS_PER_SECOND;
    private static final List<String> DATABASES =
            IntStream.range(0, 6).mapToObj(index -> "tenant-" + index).toList();

    @Override
    protected void runCommand() throws IOException {
        getInvocation().enableInterrupts();
        Path directory = Files.createTempDirectory("varve-demo-");
        getInvocation()
                .printMessage("Starting %d nodes and a store simulator with S3 latency in %s"
                        .formatted(NODE_COUNT, directory));
        boolean isVerified = false;
        try (LocalCluster cluster = LocalCluster.start(new ClusterConfig(directory).nodeCount(NODE_COUNT));
                VarveClient client = VarveClient.connect(cluster.getConnectionString())) {
            runScenario(cluster, client);
            isVerified = true;
        } finally {
            if (isVerified || Thread.interrupted()) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            } else {
                getInvocation().printMessage("The logs remain in " + directory);
            }
        }
    }

    private void runScenario(LocalCluster cluster, VarveClient client) throws IOException {
        DATABASES.forEach(client::createDatabase);
        getInvocation()
                .printMessage("Starting %d worker processes: %d commits/s to %d databases"
                        .formatted(WORKER_COUNT, COMMITS_PER_SECOND, DATABASES.size()));
        CommitLoad load = CommitLoad.start(cluster, WORKER_COUNT, COMMITS_PER_SECOND, DATABASES);
        load.waitForCommits(COMMITS_PER_PHASE);

        String database = DATABASES.get(0);
        int shard = client.getClusterStatus().getShard(database).shard();
        ServerProcess leader = cluster.findLeader(shard);
        getInvocation().printMessage("Sending SIGKILL to %s, the leader of %s".formatted(leader.getName(), database));
        load.getAndResetWriteStall();
        leader.getProcess().kill();
        cluster.waitUntilSettled();
        getInvocation()
                .printMessage(
                        "%s now leads %s".formatted(cluster.findLeader(shard).getName(), database));
        load.waitForCommits(COMMITS_PER_PHASE);
        List<CommitRecord> records = load.stopWorkers();

        getInvocation().printMessage("Reading back the blocks of %d commits".formatted(records.size()));
        Verification verification = Verification.verifyCommits(client, records);
        printResult(describeRun(records, verification, load.getAndResetWriteStall()));
        checkState(
                verification.equals(Verification.NO_VIOLATIONS),
                "The databases contradict the workers' records: %s",
                verification);
        getInvocation()
                .printMessage(
                        "Every acknowledged commit appears exactly once, in the version that its worker was told.");
    }

    private static Fields describeRun(List<CommitRecord> records, Verification verification, Duration writeStall) {
        return new Fields()
                .add(
                        "commits_acknowledged",
                        records.stream().filter(CommitRecord::isAcknowledged).count())
                .add("resends_answered_from_ledger", countRecords(records, CommitRecord.State.REPLAYED))
                .add("commits_rejected", countRecords(records, CommitRecord.State.REJECTED))
                .add("uncertain_outcomes", countRecords(records, CommitRecord.State.UNCERTAIN))
                .add("duplicates", verification.duplicateCount())
                .add("losses", verification.lostCount())
                .add("unexpected_blocks", verification.unexpectedCount())
                .add("write_stall_ms", writeStall.toMillis());
    }

    private static long countRecords(List<CommitRecord> records, CommitRecord.State state) {
        return records.stream().filter(record -> record.state() == state).count();
    }
}
