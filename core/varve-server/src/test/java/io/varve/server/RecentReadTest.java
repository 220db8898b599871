package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecentReadTest {
    private static final String TABLE = "events";

    private final VirtualCluster cluster = VirtualCluster.startBalanced(1, 1, 1);
    private final SplittableRandom random = new SplittableRandom(2);
    private final Database database = new VirtualProcess(cluster, "worker")
            .newClientBuilder(List.copyOf(cluster.processes.keySet()))
            .build()
            .getDatabase(cluster.createDatabaseOn(0));

    @Test
    void leaderReadsNoRecentBlockFromTheStore() {
        // Only a node that serves reads retains blocks.
        commitAndRead(1);
        List<String> readKeys = new ArrayList<>();
        cluster.getProcess(0).store.observeReads((key, object) -> readKeys.add(key));

        commitAndRead(20);

        assertThat(readKeys).isNotEmpty().noneMatch(key -> key.contains("/pack/"));
    }

    /** The blocks straddle the chunks of their pack, which is stored before the reads. */
    private void commitAndRead(int blockCount) {
        List<byte[]> blocks = new ArrayList<>();
        List<CommitResult> results = new ArrayList<>();
        for (int count = 0; count < blockCount; count++) {
            byte[] block = new byte[random.nextInt(20_000, 200_000)];
            random.nextBytes(block);
            blocks.add(block);
            results.add(cluster.environment.await(
                    database.newCommit().addBlock(TABLE, block).commitAsync()));
        }
        cluster.runSeconds(40);
        Snapshot snapshot = cluster.environment.await(database.getSnapshotAsync());
        for (int index = 0; index < blockCount; index++) {
            assertThat(cluster.environment.await(
                            snapshot.readBlockAsync(TABLE, results.get(index).firstBlockId())))
                    .isEqualTo(blocks.get(index));
        }
    }
}
