package io.varve.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Block;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.RejectedException;
import io.varve.client.Snapshot;
import io.varve.client.SupersededException;
import io.varve.client.UncertainOutcomeException;
import io.varve.client.VarveClient;
import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.JavaProcess;
import io.varve.localcluster.LocalCluster;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.FailureCode;
import io.varve.simulator.LatencyProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Moves a tenant to another cluster and back with the commands of the manual, while workers commit and re-send their commits to both
 * clusters. Each command of the first move is also killed once. It prints for how long the writes were refused.
 */
@Tag("slow")
class MoveUnderLoadTest {
    private static final String DATABASE = "acme";
    private static final String TABLE = "events";
    private static final int WORKER_COUNT = 12;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private enum Identity {
        KEY,
        NAMED_ID,
        BARE_ID
    }

    /** Its block has the text {@code name}. {@code requestId} is null for a keyed commit. */
    private record SentCommit(String name, RequestId requestId) {
        CommitResult sendTo(VarveClient client) {
            CommitBuilder commit = client.getDatabase(DATABASE).newCommit().addBlock(TABLE, name.getBytes(UTF_8));
            return (requestId == null ? commit.idempotencyKey(name) : commit.requestId(requestId)).commit();
        }
    }

    @TempDir
    Path directory;

    private final List<VarveClient> clients = new ArrayList<>();
    private final Map<SentCommit, Long> acknowledgedVersions = new ConcurrentHashMap<>();
    private final Set<String> refusedNames = ConcurrentHashMap.newKeySet();
    private final AtomicLong lastSuccessNanos = new AtomicLong();
    private final LongAccumulator maxGapNanos = new LongAccumulator(Math::max, 0);
    private volatile boolean isStopped;

    @Test
    void everyAcknowledgedCommitIsThereOnce() throws Exception {
        ExecutorService executor = Executors.newCachedThreadPool();
        try (LocalCluster first = startCluster("first");
                LocalCluster second = startCluster("second");
                VarveClient firstClient = VarveClient.connect(first.getConnectionString());
                VarveClient secondClient = VarveClient.connect(second.getConnectionString())) {
            clients.addAll(List.of(firstClient, secondClient));
            firstClient.createDatabase(DATABASE);
            List<Future<?>> workers = IntStream.range(0, WORKER_COUNT)
                    .<Future<?>>mapToObj(index -> executor.submit(() -> runWorker(index)))
                    .toList();

            moveTenant(first, second, /* killsCommands= */ true, workers);
            moveTenant(second, first, /* killsCommands= */ false, workers);
            isStopped = true;
            for (Future<?> worker : workers) {
                worker.get();
            }

            verifyCommits(firstClient.getDatabase(DATABASE).getSnapshot());
            for (LocalCluster cluster : List.of(first, second)) {
                CommandResult.runCommand(List.of("fsck"), "--store", cluster.getStoreUri())
                        .assertExitCode(0);
            }
        } finally {
            isStopped = true;
            executor.shutdownNow();
        }
    }

    private LocalCluster startCluster(String name) throws IOException {
        return LocalCluster.start(new ClusterConfig(Files.createDirectory(directory.resolve(name)))
                .nodeCount(1)
                .shardCount(2)
                .profile(LatencyProfile.S3));
    }

    private void moveTenant(LocalCluster source, LocalCluster target, boolean killsCommands, List<Future<?>> workers)
            throws Exception {
        String backup = source.startSecondStore(0).toString();
        List<String> create = List.of("backup", "create", "--to", backup, DATABASE);
        List<String> update = List.of("backup", "restore", "--from", backup, "--update");
        awaitCommits(workers);
        runCommand(source, create, false);
        runCommand(target, update, false);
        awaitCommits(workers);
        runCommand(source, create, killsCommands);
        runCommand(target, update, killsCommands);

        maxGapNanos.reset();
        runCommand(source, List.of("policy", "set", DATABASE, "--read-only"), killsCommands);
        runCommand(source, create, killsCommands);
        runCommand(target, update, killsCommands);
        runCommand(target, List.of("policy", "set", DATABASE, "--read-write"), killsCommands);
        awaitCommits(workers);
        System.out.printf(
                "Writes were refused for %d ms; killed commands: %s; commits so far: %d%n",
                TimeUnit.NANOSECONDS.toMillis(maxGapNanos.get()), killsCommands, acknowledgedVersions.size());
    }

    private static void runCommand(LocalCluster cluster, List<String> arguments, boolean isKilledOnce)
            throws InterruptedException {
        if (isKilledOnce) {
            try (JavaProcess command = cluster.startCommand(arguments)) {
                Thread.sleep(ThreadLocalRandom.current().nextInt(500, 2500));
                command.kill();
            }
        }
        try (JavaProcess command = cluster.startCommand(arguments)) {
            assertThat(command.waitForExit(TIMEOUT))
                    .as("%s: %s", arguments, command.readLogTail())
                    .isZero();
        }
    }

    private void awaitCommits(List<Future<?>> workers) throws Exception {
        int expectedCount = acknowledgedVersions.size() + 200;
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (acknowledgedVersions.size() < expectedCount) {
            for (Future<?> worker : workers) {
                if (worker.isDone()) {
                    worker.get();
                }
            }
            assertThat(System.nanoTime() - deadlineNanos)
                    .as("time after the deadline")
                    .isNegative();
            Thread.sleep(50);
        }
    }

    /** A worker does not know where the tenant is: after each failure, it tries the other cluster. */
    private Void runWorker(int workerIndex) throws InterruptedException {
        Identity identity = Identity.values()[workerIndex % Identity.values().length];
        List<SentCommit> acknowledged = new ArrayList<>();
        int clusterIndex = 0;
        for (int jobIndex = 0; !isStopped; ) {
            VarveClient client = clients.get(clusterIndex);
            SentCommit commit = new SentCommit(
                    workerIndex + "-" + jobIndex,
                    switch (identity) {
                        case KEY -> null;
                        case NAMED_ID -> client.generateRequestId();
                        case BARE_ID -> RequestId.generate();
                    });
            try {
                acknowledgedVersions.put(commit, commit.sendTo(client).version());
                long nowNanos = System.nanoTime();
                maxGapNanos.accumulate(nowNanos - lastSuccessNanos.getAndSet(nowNanos));
                acknowledged.add(commit);
                jobIndex++;
            } catch (RejectedException | UncertainOutcomeException | SupersededException e) {
                // A keyed job runs again. A commit under a new id is another job.
                if (identity != Identity.KEY) {
                    if (e instanceof RejectedException) {
                        refusedNames.add(commit.name());
                    }
                    jobIndex++;
                }
                clusterIndex = 1 - clusterIndex;
                Thread.sleep(20);
            }
            if (!acknowledged.isEmpty()) {
                int age = ThreadLocalRandom.current().nextInt(Math.min(acknowledged.size(), 5));
                resendCommit(acknowledged.get(acknowledged.size() - 1 - age));
            }
        }
        return null;
    }

    /** Acts as if the reply to {@code commit} had been lost. */
    private void resendCommit(SentCommit commit) {
        try {
            CommitResult result =
                    commit.sendTo(clients.get(ThreadLocalRandom.current().nextInt(clients.size())));
            assertThat(result.replayed()).as("%s is replayed", commit).isTrue();
            assertThat(result.version()).isEqualTo(acknowledgedVersions.get(commit));
        } catch (RejectedException e) {
            // Only a cluster that does not have the tenant refuses.
            assertThat(e.getCode()).isIn(FailureCode.DATABASE_NOT_FOUND, FailureCode.DATABASE_READ_ONLY);
        } catch (UncertainOutcomeException | SupersededException expected) {
            // The other cluster has its result.
        }
    }

    private void verifyCommits(Snapshot snapshot) {
        Map<String, Long> versionsByName = new HashMap<>();
        for (Block block : snapshot.scanBlocks(TABLE)) {
            String name = new String(block.getContent(), UTF_8);
            assertThat(versionsByName.put(name, block.getInfo().getAddedVersion()))
                    .as("an earlier version with %s", name)
                    .isNull();
        }
        acknowledgedVersions.forEach((commit, version) ->
                assertThat(versionsByName.get(commit.name())).as("%s", commit).isEqualTo(version));
        assertThat(refusedNames).isNotEmpty().doesNotContainAnyElementsOf(versionsByName.keySet());
    }
}
