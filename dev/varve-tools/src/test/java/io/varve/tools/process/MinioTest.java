package io.varve.tools.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.varve.cli.ExternalPrograms;
import io.varve.client.CommitResult;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.localcluster.ClusterConfig;
import io.varve.localcluster.LocalCluster;
import io.varve.localcluster.Polling;
import io.varve.localcluster.Ports;
import io.varve.localcluster.ServerProcess;
import io.varve.storage.ObjectStore;
import io.varve.storage.conformance.ConformanceKit;
import io.varve.storage.s3.S3ObjectStoreProvider;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs against a real S3 server on loopback. */
class MinioTest {
    private static final String ACCESS_KEY_ID = "varve-test";
    private static final String SECRET_ACCESS_KEY = "varve-test-secret";

    @TempDir
    private Path directory;

    private Process minio;
    private URI storeUri;

    @BeforeAll
    static void requireMinio() {
        ExternalPrograms.requirePrograms("minio");
    }

    @BeforeEach
    void startMinio() throws IOException {
        Path bucket = Files.createDirectories(directory.resolve("minio/varve"));
        String address = "127.0.0.1:" + Ports.allocatePorts(1);
        ProcessBuilder command = new ProcessBuilder(
                "minio",
                "server",
                "--quiet",
                "--address",
                address,
                bucket.getParent().toString());
        command.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER",
                        ACCESS_KEY_ID,
                        "MINIO_ROOT_PASSWORD",
                        SECRET_ACCESS_KEY,
                        "MINIO_UPDATE",
                        "off",
                        "MINIO_BROWSER",
                        "off"));
        minio = command.redirectErrorStream(true)
                .redirectOutput(directory.resolve("minio.log").toFile())
                .start();
        storeUri = URI.create("s3://varve?region=us-east-1&endpoint=http://" + address);
        try (ObjectStore store = openStore()) {
            Polling.waitUntil(
                    "MinIO",
                    Duration.ofMinutes(2),
                    () -> store.list("", null)
                            .handle((page, error) -> error == null)
                            .join());
        }
    }

    @AfterEach
    void stopMinio() throws InterruptedException {
        if (minio != null) {
            minio.destroyForcibly().waitFor();
        }
    }

    /** MinIO applies a swap to an absent key. That is safe, because a root is never deleted. */
    @Test
    void onlyChecksThatSwapAnAbsentKeyFail() {
        try (ObjectStore store = openStore()) {
            assertThat(ConformanceKit.runChecks(store).keySet())
                    .isSubsetOf("compareAndSwap refuses an absent key", "compareAndSwap does not undo a racing delete");
        }
    }

    @Test
    void everyCommitAppearsOnceAfterTheLeaderIsKilled() {
        ClusterConfig config = new ClusterConfig(directory.resolve("cluster"))
                .nodeCount(2)
                .shardCount(1)
                .externalStore(storeUri)
                .nodeJvmOptions(List.of(
                        "-XX:TieredStopAtLevel=1",
                        "-Daws.accessKeyId=" + ACCESS_KEY_ID,
                        "-Daws.secretAccessKey=" + SECRET_ACCESS_KEY));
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

    private ObjectStore openStore() {
        return S3ObjectStoreProvider.open(storeUri, ACCESS_KEY_ID, SECRET_ACCESS_KEY);
    }
}
