package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.protocol.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Workers that commit to and read from one database in every shard, through the client library. */
final class VirtualLoad {
    private static final int WORKER_COUNT = 3;
    private static final Duration SHARD_INTERVAL = Duration.ofMillis(50);
    private static final String TABLE = "events";

    private final VirtualCluster cluster;
    /** The handles of each worker, in shard order. */
    private final List<List<Database>> databases = new ArrayList<>();

    private final CommitResult[] lastCommits;
    private final List<CompletableFuture<Long>> commitMillis = new ArrayList<>();
    private final List<CompletableFuture<Long>> readMillis = new ArrayList<>();

    VirtualLoad(VirtualCluster cluster) {
        this.cluster = cluster;
        lastCommits = new CommitResult[cluster.shardCount];
        List<String> names = IntStream.range(0, cluster.shardCount)
                .mapToObj(shard -> cluster.findDatabaseName(candidate -> candidate == shard))
                .toList();
        List<String> endpoints = new ArrayList<>(cluster.processes.keySet());
        for (int index = 0; index < WORKER_COUNT; index++) {
            VarveClient client = new VirtualProcess(cluster, "worker" + index)
                    .newClientBuilder(endpoints)
                    .build();
            if (index == 0) {
                awaitAll(names.stream().map(client::createDatabaseAsync).toList());
            }
            databases.add(names.stream().map(client::getDatabase).toList());
            Collections.rotate(endpoints, 1);
        }
        runFor(Duration.ofSeconds(1));
        clearLatencies();
    }

    /** Forgets the requests sent so far. */
    void clearLatencies() {
        commitMillis.clear();
        readMillis.clear();
    }

    void runFor(Duration duration) {
        for (long step = 0; step < duration.dividedBy(SHARD_INTERVAL) * cluster.shardCount; step++) {
            sendRequests((int) (step % cluster.shardCount));
            cluster.environment.runFor(SHARD_INTERVAL.dividedBy(cluster.shardCount));
        }
    }

    long awaitMaxCommitMillis() {
        return Collections.max(awaitAll(commitMillis));
    }

    /** A read opens the latest version and then reads one block. */
    long awaitMaxReadMillis() {
        return Collections.max(awaitAll(readMillis));
    }

    private void sendRequests(int shard) {
        Database database = databases
                .get(cluster.environment.getRandom().nextInt(WORKER_COUNT))
                .get(shard);
        CommitResult acknowledged = lastCommits[shard];
        commitMillis.add(measureMillis(database.newCommit()
                .addBlock(TABLE, new byte[1])
                .commitAsync()
                .thenAccept(result -> lastCommits[shard] = result)));
        if (acknowledged != null) {
            readMillis.add(measureMillis(database.getSnapshotAsync().thenCompose(snapshot -> {
                assertThat(snapshot.getVersion()).isGreaterThanOrEqualTo(acknowledged.version());
                return snapshot.readBlockAsync(TABLE, acknowledged.firstBlockId());
            })));
        }
    }

    private CompletableFuture<Long> measureMillis(CompletableFuture<?> call) {
        long startNanos = cluster.environment.nanoTime();
        return call.thenApply(ignored -> TimeUnit.NANOSECONDS.toMillis(cluster.environment.nanoTime() - startNanos));
    }

    private <T> List<T> awaitAll(List<CompletableFuture<T>> futures) {
        return cluster.environment.await(Futures.collectResults(futures));
    }
}
