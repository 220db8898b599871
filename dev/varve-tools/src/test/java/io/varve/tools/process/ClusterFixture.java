package io.varve.tools.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.CommitBuilder;
import io.varve.client.Database;
import io.varve.client.VarveClient;
import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.JavaProcess;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.ServerProcess;
import io.varve.server.StoreReader;
import io.varve.simulator.LatencyProfile;
import io.varve.storage.ObjectStore;
import io.varve.tools.demo.CommitRecord;
import io.varve.tools.demo.CommitWorker;
import io.varve.tools.demo.Verification;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test its own cluster with one database. A failed test leaves the logs in its directory. */
abstract class ClusterFixture {
    static final String DATABASE = "acme";
    static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    LocalCluster cluster;
    VarveClient client;
    Database database;

    ClusterConfig createConfig() {
        return new ClusterConfig(directory).nodeCount(2).shardCount(1).profile(LatencyProfile.EXPRESS);
    }

    void startCluster(ClusterConfig config) {
        cluster = LocalCluster.start(config);
        client = VarveClient.connect(cluster.getEndpoints());
        client.createDatabase(DATABASE);
        database = client.getDatabase(DATABASE);
    }

    @AfterEach
    void stopCluster() {
        if (cluster != null) {
            client.close();
            cluster.close();
        }
    }

    ServerProcess findLeader() {
        cluster.waitUntilSettled();
        return cluster.findLeader(client.getClusterStatus().getShard(DATABASE).shard());
    }

    CommitBuilder newCommit(String label) {
        return database.newCommit().addBlock(CommitWorker.TABLE, CommitWorker.createContent(label));
    }

    /** Starts a {@link LostReplyWorker}. An empty {@code idempotencyKey} means none. */
    JavaProcess startLostReplyWorker(String idempotencyKey) {
        return cluster.startWorker(
                "lost-reply-worker",
                LostReplyWorker.class,
                List.of("-XX:TieredStopAtLevel=1"),
                List.of(cluster.getEndpoints(), DATABASE, idempotencyKey));
    }

    void readFromStore(Consumer<VarveClient> action) {
        try (ObjectStore store = cluster.openStore();
                StoreReader reader = StoreReader.open(store);
                VarveClient storeClient = VarveClient.connect(reader)) {
            action.accept(storeClient);
        }
    }

    static void assertExactlyOnce(VarveClient reader, List<CommitRecord> records) {
        assertThat(records).isNotEmpty();
        assertThat(records.stream().filter(record -> !record.isAcknowledged()).limit(10))
                .isEmpty();
        assertThat(Verification.verifyCommits(reader, records)).isEqualTo(Verification.NO_VIOLATIONS);
    }
}
