package io.varve.server;

import com.google.common.net.HostAndPort;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.engine.shard.EngineOptions;
import io.varve.protocol.runtime.Futures;
import io.varve.storage.memory.MemoryObjectStore;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the commit path on a temporary store in memory. A node receives shards under full load as soon as it joins, and
 * their first commits would otherwise wait for class loading and the interpreter. See journal/failover.md.
 */
final class WarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
    private static final long DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(700);
    private static final int COMMITS_PER_ROUND = 50;
    private static final String NAME = "warm-up";

    private WarmUp() {}

    static void exerciseCommitPath() {
        LOGGER.info("Warming up on a temporary store in memory");
        NodeOptions options = NodeOptions.builder()
                .shardCount(1)
                .engineOptions(EngineOptions.DEFAULT.withCheckpointInterval(Duration.ofMillis(50)))
                .build();
        try (NodeServer node = NodeServer.start(
                        new MemoryObjectStore(), HostAndPort.fromParts("127.0.0.1", 0), null, options);
                VarveClient client = VarveClient.connect(node.getAddress())) {
            client.createDatabase(NAME);
            long startNanos = System.nanoTime();
            for (int round = 0; System.nanoTime() - startNanos < DURATION_NANOS; round++) {
                runRound(client.getDatabase(NAME), round);
            }
            LOGGER.info("Warm-up complete");
        } catch (RuntimeException e) {
            LOGGER.warn("Warm-up failed, so the first commits will be slower", e);
        }
    }

    private static void runRound(Database database, int round) {
        byte[] block = new byte[1024];
        CommitResult first = Futures.collectResults(Stream.generate(
                                () -> database.newCommit().addBlock(NAME, block).commitAsync())
                        .limit(COMMITS_PER_ROUND)
                        .toList())
                .join()
                .get(0);
        Snapshot snapshot = database.getSnapshot();
        database.newCommit()
                .addBlock(NAME, snapshot.readBlock(NAME, first.firstBlockId()))
                .removeBlock(NAME, first.firstBlockId())
                .expectVersion(snapshot.getVersion())
                .idempotencyKey(Integer.toString(round))
                .commit();
    }
}
