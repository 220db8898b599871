package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Requests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Commits on a store that is slow for some keys or for all. All times are virtual. */
class SlowKeyTest {
    private final VirtualCluster cluster = VirtualCluster.startBalanced(1, 1, 1);
    private final VirtualProcess process = cluster.getProcess(0);
    private final String database = cluster.createDatabaseOn(0);

    @Test
    void hedgesAvoidSlowStorePartition() {
        process.isSlowKey = key -> Requests.getShard(key, 10) == 0;
        measureCommitMillis(600);

        List<Long> latencies = measureCommitMillis(500);

        assertThat(Quantiles.percentiles().index(80).compute(latencies)).isLessThan(100);
    }

    /** Sends a commit every 10 ms, and returns the latencies of those that have completed by the end. */
    private List<Long> measureCommitMillis(int commitCount) {
        List<Long> latencies = new ArrayList<>();
        for (int index = 0; index < commitCount; index++) {
            long startNanos = cluster.environment.nanoTime();
            process.node
                    .handle(cluster.newCommit(database, BlockCodec.compressBlock(new byte[10])))
                    .thenAccept(response -> latencies.add(
                            response.hasReceipt()
                                    ? TimeUnit.NANOSECONDS.toMillis(cluster.environment.nanoTime() - startNanos)
                                    : Long.MAX_VALUE));
            cluster.environment.runFor(Duration.ofMillis(10));
        }
        return latencies;
    }
}
