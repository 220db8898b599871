package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import io.varve.client.CommitBuilder;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.protocol.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Open-loop commits and reads through the client library, with the skew of the fleet benchmark. */
final class FleetLoad {
    private static final int WORKER_COUNT = 4;
    private static final int DATABASE_COUNT = 2000;
    private static final double ZIPF_EXPONENT = 0.8;

    private static final int COMMITS_PER_KEY = 4;
    private static final int COMMITS_PER_READ = 10;
    private static final String TABLE = "events";

    /** The latencies of the requests that were sent in one interval. A failure is infinitely slow. */
    record Phase(List<CompletableFuture<Long>> commitMillis, List<CompletableFuture<Long>> readMillis) {}

    long acknowledgedCount;
    int blockBytes = 512;

    /** If positive, one in this many commits goes to the busiest database, besides its usual share. */
    int hotCommitInterval;

    private final VirtualCluster cluster;
    private final RandomGenerator random;
    private final List<VarveClient> clients = new ArrayList<>();
    private final double[] cumulativeWeights;
    private final CommitResult[] lastCommits;
    private long sentCount;

    FleetLoad(VirtualCluster cluster) {
        this(cluster, DATABASE_COUNT);
    }

    FleetLoad(VirtualCluster cluster, int databaseCount) {
        cumulativeWeights = new double[databaseCount];
        lastCommits = new CommitResult[databaseCount];
        this.cluster = cluster;
        random = cluster.environment.getRandom();
        Arrays.setAll(cumulativeWeights, index -> Math.pow(index + 1, -ZIPF_EXPONENT));
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
        List<String> endpoints = new ArrayList<>(cluster.processes.keySet());
        for (int index = 0; index < WORKER_COUNT; index++) {
            clients.add(new VirtualProcess(cluster, "worker" + index)
                    .newClientBuilder(endpoints)
                    .maxPendingBytes(256 << 20)
                    .build());
            Collections.rotate(endpoints, 2);
        }
        awaitAll(IntStream.range(0, databaseCount)
                .mapToObj(index -> clients.get(0).createDatabaseAsync("tenant" + index))
                .toList());
    }

    Phase runFor(int commitsPerSecond, int seconds) {
        Phase phase = new Phase(new ArrayList<>(), new ArrayList<>());
        for (int count = 0; count < commitsPerSecond * seconds; count++) {
            int index = hotCommitInterval > 0 && count % hotCommitInterval == 0 ? 0 : sampleDatabaseIndex();
            Database database = clients.get(random.nextInt(WORKER_COUNT)).getDatabase("tenant" + index);
            phase.commitMillis().add(measureMillis(sendCommit(database, index)));
            if (sentCount % COMMITS_PER_READ == 0 && lastCommits[index] != null) {
                phase.readMillis().add(measureMillis(sendRead(database, lastCommits[index])));
            }
            cluster.environment.runFor(Duration.ofSeconds(1).dividedBy(commitsPerSecond));
        }
        return phase;
    }

    private int sampleDatabaseIndex() {
        return -1
                - Arrays.binarySearch(
                        cumulativeWeights, random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
    }

    long countUncertainOutcomes() {
        return clients.stream()
                .mapToLong(client -> client.getCounters().uncertainCount())
                .sum();
    }

    long awaitPercentile(List<CompletableFuture<Long>> millis, int percent) {
        return (long) Quantiles.percentiles().index(percent).compute(awaitAll(millis));
    }

    private CompletableFuture<?> sendCommit(Database database, int index) {
        byte[] block = new byte[blockBytes];
        random.nextBytes(block);
        CommitBuilder commit = database.newCommit().addBlock(TABLE, block);
        if (++sentCount % COMMITS_PER_KEY == 0) {
            commit.idempotencyKey("job-" + sentCount);
        }
        return commit.commitAsync().thenAccept(result -> {
            acknowledgedCount++;
            lastCommits[index] = result;
        });
    }

    private static CompletableFuture<?> sendRead(Database database, CommitResult acknowledged) {
        return database.getSnapshotAsync().thenCompose(snapshot -> {
            assertThat(snapshot.getVersion()).isGreaterThanOrEqualTo(acknowledged.version());
            return snapshot.readBlockAsync(TABLE, acknowledged.firstBlockId());
        });
    }

    private CompletableFuture<Long> measureMillis(CompletableFuture<?> call) {
        long startNanos = cluster.environment.nanoTime();
        return call.handle((result, error) -> error == null
                ? TimeUnit.NANOSECONDS.toMillis(cluster.environment.nanoTime() - startNanos)
                : Integer.MAX_VALUE);
    }

    private <T> List<T> awaitAll(List<CompletableFuture<T>> futures) {
        return cluster.environment.await(Futures.collectResults(futures));
    }
}
