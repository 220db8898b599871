package io.varve.tools.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.ServerProcess;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a failover on a third-party store, which a subclass starts on loopback. */
abstract class ExternalStoreTestBase {
    @TempDir
    Path directory;

    StoreProcess server;
    URI storeUri;

    /** Returns the JVM options that give a node its store credentials. */
    abstract List<String> getCredentialOptions();

    @AfterEach
    void stopServer() {
        if (server != null) {
            server.close();
        }
    }

    @Test
    void everyCommitAppearsOnceAfterTheLeaderIsKilled() {
        ClusterConfig config = new ClusterConfig(directory.resolve("cluster"))
                .nodeCount(2)
                .shardCount(1)
                .externalStore(storeUri)
                .nodeJvmOptions(getCredentialOptions());
        try (LocalCluster cluster = LocalCluster.start(config);
                VarveClient client = VarveClient.connect(cluster.getEndpoints())) {
            client.createDatabase("acme");
            Database database = client.getDatabase("acme");
            ServerProcess leader = cluster.findLeader(0);
            List<String> contents =
                    IntStream.range(0, 600).mapToObj(index -> "block-" + index).toList();
            Queue<CompletableFuture<CommitResult>> inFlight = new ArrayDeque<>();
            for (String content : contents) {
                inFlight.add(database.newCommit()
                        .addBlock("events", content.getBytes(StandardCharsets.UTF_8))
                        .commitAsync());
                if (content.equals("block-300")) {
                    leader.getProcess().kill();
                }
                if (inFlight.size() > 50) {
                    inFlight.remove().join();
                }
            }
            inFlight.forEach(CompletableFuture::join);

            Snapshot snapshot = database.getSnapshot();
            assertThat(snapshot.getVersion()).isEqualTo(contents.size());
            List<String> stored = new ArrayList<>();
            snapshot.scanBlocks("events")
                    .forEach(block -> stored.add(new String(block.getContent(), StandardCharsets.UTF_8)));
            assertThat(stored).containsExactlyInAnyOrderElementsOf(contents);
        }
    }
}
