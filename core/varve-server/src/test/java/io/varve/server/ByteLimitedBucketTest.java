package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Database;
import io.varve.client.Transaction;
import io.varve.testkit.StoreRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All creations of objects pass one queue with a limited rate of bytes, in virtual time. */
@Tag("slow")
@Tag("cpu-bound")
class ByteLimitedBucketTest {
    private static final long BYTES_PER_SECOND = 20_000_000;
    private static final int CALLER_COUNT = 64;
    private static final int BLOCK_BYTES = 1_500_000;

    private final VirtualCluster cluster = VirtualCluster.startBalanced(1, 3, 12);
    private long idleNanos = cluster.environment.nanoTime();

    @Test
    @ExpectedToFail(
            value = "The uploads fill the bucket's queue before the first reply shows its limit",
            withExceptions = AssertionError.class)
    void burstOfLargeBlocksDoesNotDelayOtherTenants() {
        FleetLoad neighbors = new FleetLoad(cluster, 200);
        Database flooder = new VirtualProcess(cluster, "flooder")
                .newClientBuilder(cluster.processes.keySet())
                .maxPendingBytes(256 << 20)
                .build()
                .getDatabase(cluster.createDatabaseOn(0));
        cluster.processes
                .values()
                .forEach(process ->
                        process.extraStoreNanos = request -> request.isCreation() ? reserveQueue(request) : 0);
        neighbors.runFor(100, 2);
        byte[] block = new byte[BLOCK_BYTES];
        cluster.environment.getRandom().nextBytes(block);

        for (int index = 0; index < CALLER_COUNT; index++) {
            flooder.beginTransactionAsync().thenCompose(transaction -> stageBatch(transaction, block));
        }
        FleetLoad.Phase phase = neighbors.runFor(100, 5);

        assertThat(neighbors.awaitPercentile(phase.commitMillis(), 99)).isLessThan(1000);
    }

    private static CompletableFuture<?> stageBatch(Transaction transaction, byte[] block) {
        transaction.stageBlockAsync("events", block);
        return transaction.createSavepointAsync();
    }

    /** Returns the nanoseconds until the body of {@code request} has passed the queue. */
    private long reserveQueue(StoreRequest request) {
        long nowNanos = cluster.environment.nanoTime();
        idleNanos = Math.max(idleNanos, nowNanos)
                + TimeUnit.SECONDS.toNanos(request.body().remaining()) / BYTES_PER_SECOND;
        return idleNanos - nowNanos;
    }
}
