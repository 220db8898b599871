package io.varve.bench.steady;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.varve.bench.load.ClientDriver;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.report.Report;
import io.varve.bench.run.Deployment;
import io.varve.bench.run.IndexStatistics;
import io.varve.bench.run.LoadRun;
import io.varve.bench.scale.Calls;
import io.varve.client.VarveClient;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.Polling;
import io.varve.localcluster.ServerProcess;
import io.varve.storage.ObjectStore;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Makes the idempotency keys' filters a multiple of their cache. With a default heap that takes billions of keys, so this
 * commits millions and then restarts the nodes with a small index cache.
 */
final class KeyHistory {
    /** The share of the index cache that a node reserves for filters (core/varve-engine/README.md). */
    private static final double FILTER_CACHE_SHARE = 0.6;

    private static final double FILTER_BYTES_PER_KEY = 2.5;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int CLIENT_COUNT = 4;
    private static final int CONCURRENT_COMMITS_PER_CLIENT = 4096;

    private KeyHistory() {}

    /** With a {@code filterToCacheRatio} of 0, the nodes keep their cache. */
    static Report createHistory(Deployment deployment, LoadSpec spec, double filterToCacheRatio) {
        commitKeys(deployment, spec);
        long keyCount = LongStream.of(spec.traffic().computeBaseVersions()).sum();
        Report report = new Report().put("key_count", keyCount);
        if (filterToCacheRatio == 0) {
            return report;
        }
        LocalCluster cluster = deployment.findLocalCluster().orElseThrow();
        long filterBytes;
        try (ObjectStore store = cluster.openStore()) {
            Polling.waitUntil(
                    "the checkpoints to hold the filters of " + keyCount + " keys",
                    TIMEOUT,
                    () -> IndexStatistics.measureKeyFilterBytes(store) >= FILTER_BYTES_PER_KEY * keyCount);
            filterBytes = IndexStatistics.measureKeyFilterBytes(store);
        }
        long cacheBytes = (long) (filterBytes
                / filterToCacheRatio
                / FILTER_CACHE_SHARE
                / cluster.getNodes().size());
        for (ServerProcess node : cluster.getNodes()) {
            node.getProcess().terminate();
            node.getProcess().waitForExit(TIMEOUT);
            node.restart(List.of("--index-cache-bytes=" + cacheBytes));
            cluster.waitUntilSettled();
        }
        return report.put("key_filter_mib", filterBytes / 0x1p20).put("node_index_cache_mib", cacheBytes / 0x1p20);
    }

    /** The order is random, so that all shards work at once. */
    private static void commitKeys(Deployment deployment, LoadSpec spec) {
        long[] keyCounts = spec.traffic().computeBaseVersions();
        int[] databaseIndexes = IntStream.range(0, keyCounts.length)
                .flatMap(index -> IntStream.generate(() -> index).limit(keyCounts[index]))
                .toArray();
        Collections.shuffle(Ints.asList(databaseIndexes), new Random(spec.seed()));
        Lists.partition(Ints.asList(databaseIndexes), databaseIndexes.length / CLIENT_COUNT + 1).stream()
                .map(part -> LoadRun.runInThread(() -> commitKeys(deployment, spec, part)))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static int commitKeys(Deployment deployment, LoadSpec spec, List<Integer> databaseIndexes) {
        try (VarveClient client = VarveClient.builder()
                .endpoints(deployment.getEndpoints())
                .credentials(deployment.getCredentials())
                .callbackExecutor(Runnable::run)
                .build()) {
            Calls.runClosedLoop(
                    databaseIndexes.size(),
                    CONCURRENT_COMMITS_PER_CLIENT,
                    index -> client.getDatabase(spec.getDatabaseName(databaseIndexes.get(index)))
                            .newCommit()
                            .createTableIfAbsent("history")
                            .idempotencyKey(ClientDriver.createKey())
                            .commitAsync());
        }
        return databaseIndexes.size();
    }
}
