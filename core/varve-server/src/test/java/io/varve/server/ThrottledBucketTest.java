package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.Database;
import io.varve.client.Transaction;
import io.varve.protocol.runtime.Futures;
import io.varve.simulator.Operation;
import io.varve.testkit.StoreRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One tenant uploads as fast as it can to a bucket that answers 503 above a rate of writes, in virtual time. */
class ThrottledBucketTest {
    /** The other tenants need about a third of this without copies of their segments. */
    private static final int WRITES_PER_SECOND = 400;

    private static final int CALLER_COUNT = 256;
    private static final int LOAD_SECONDS = 5;

    private final VirtualCluster cluster = VirtualCluster.startBalanced(1, 3, 12);
    private final FleetLoad neighbors = new FleetLoad(cluster, 200);
    private final Database flooder = new VirtualProcess(cluster, "flooder")
            .newClientBuilder(cluster.processes.keySet())
            .build()
            .getDatabase(cluster.createDatabaseOn(0));
    private final byte[] block = new byte[64 << 10];
    private double tokenCount;
    private long refillNanos = cluster.environment.nanoTime();
    private boolean isFlooding = true;
    private int floodCount;

    ThrottledBucketTest() {
        cluster.environment.getRandom().nextBytes(block);
        neighbors.runFor(300, 2);
        cluster.processes.values().forEach(process -> process.isThrottledRequest = this::exceedsRate);
    }

    @Test
    void stagedBatchesDoNotDelayOtherTenants() {
        checkNeighborsBeside(() ->
                flooder.beginTransactionAsync().thenCompose(transaction -> repeatCall(() -> stageBatch(transaction))));
    }

    /** A commit of three blocks shares no upload. */
    @Test
    void uploadedCommitsDoNotDelayOtherTenants() {
        checkNeighborsBeside(() -> repeatCall(() -> flooder.newCommit()
                .addBlock("events", block)
                .addBlock("events", new byte[1])
                .addBlock("events", new byte[1])
                .commitAsync()));
    }

    private void checkNeighborsBeside(Supplier<CompletableFuture<Void>> caller) {
        List<CompletableFuture<Void>> callers =
                Stream.generate(caller).limit(CALLER_COUNT).toList();
        // The first uploads start before the store has throttled any.
        FleetLoad.Phase start = neighbors.runFor(300, 1);
        FleetLoad.Phase phase = neighbors.runFor(300, LOAD_SECONDS - 1);
        isFlooding = false;

        assertThat(floodCount).isGreaterThan(WRITES_PER_SECOND * LOAD_SECONDS / 4);
        assertThat(neighbors.awaitPercentile(start.commitMillis(), 99)).isLessThan(1000);
        assertThat(neighbors.awaitPercentile(phase.commitMillis(), 99)).isLessThan(400);
        cluster.environment.await(Futures.collectResults(callers));
    }

    private CompletableFuture<?> stageBatch(Transaction transaction) {
        transaction.stageBlockAsync("events", block);
        return transaction.createSavepointAsync();
    }

    private CompletableFuture<Void> repeatCall(Supplier<CompletableFuture<?>> call) {
        return call.get().thenCompose(ignored -> {
            floodCount++;
            return isFlooding ? repeatCall(call) : CompletableFuture.completedFuture(null);
        });
    }

    private boolean exceedsRate(StoreRequest request) {
        if (request.operation() != Operation.PUT) {
            return false;
        }
        long nowNanos = cluster.environment.nanoTime();
        tokenCount =
                Math.min(WRITES_PER_SECOND / 10.0, tokenCount + (nowNanos - refillNanos) / 1e9 * WRITES_PER_SECOND);
        refillNanos = nowNanos;
        if (tokenCount < 1) {
            return true;
        }
        tokenCount--;
        return false;
    }
}
