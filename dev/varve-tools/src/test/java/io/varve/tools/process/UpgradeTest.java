package io.varve.tools.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.varve.client.CommitResult;
import io.varve.client.VarveClient;
import io.varve.localcluster.Polling;
import io.varve.localcluster.Ports;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replaces a node of an earlier release that is paused under load and then resumes. */
@Tag("slow")
class UpgradeTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String DATABASE = "acme";

    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
    void resumedNodeOfEarlierReleaseAcknowledgesNothingFalse(
            String release, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        URI storeUri = Files.createDirectory(directory.resolve("store")).toUri();
        String oldAddress = "127.0.0.1:" + Ports.allocatePorts(1);
        Process oldNode = startOldNode(release, storeUri, oldAddress, directory);
        Queue<CommitResult> results = new ConcurrentLinkedQueue<>();
        AtomicBoolean isStopped = new AtomicBoolean();
        try (VarveClient oldClient = VarveClient.builder()
                        .endpoints(oldAddress)
                        .connectTimeout(TIMEOUT)
                        .build();
                ObjectStore store = ObjectStores.open(storeUri)) {
            oldClient.createDatabase(DATABASE);
            CompletableFuture<Void> load = CompletableFuture.runAsync(() -> {
                while (!isStopped.get()) {
                    results.add(commitBlock(oldClient));
                }
            });
            Polling.waitUntil("100 commits", TIMEOUT, () -> results.size() >= 100);
            runCommand("sh", "-c", "kill -s STOP " + oldNode.pid());

            try (NodeServer node =
                            NodeServer.start(store, HostAndPort.fromParts("127.0.0.1", 0), null, NodeOptions.DEFAULT);
                    VarveClient client = VarveClient.connect(node.getAddress())) {
                results.add(commitBlock(client));
                runCommand("sh", "-c", "kill -s CONT " + oldNode.pid());
                int expectedCount = results.size() + 100;
                Polling.waitUntil(
                        "100 further commits", TIMEOUT, () -> results.size() >= expectedCount || load.isDone());
                isStopped.set(true);
                load.join();
                oldNode.destroyForcibly().waitFor();

                assertThat(client.getDatabase(DATABASE)
                                .listHistory(1, results.size())
                                .toList())
                        .map(version -> version.version() + " " + version.requestId())
                        .containsExactlyInAnyOrderElementsOf(results.stream()
                                .map(result -> result.version() + " " + result.requestId())
                                .toList());
            }
        } finally {
            isStopped.set(true);
            oldNode.destroyForcibly().waitFor();
        }
    }

    private static Process startOldNode(String release, URI storeUri, String address, Path directory)
            throws IOException, InterruptedException {
        return new ProcessBuilder(
                        runCommand("../../.ci/build-previous-release", release) + "/bin/varve",
                        "node",
                        "--store=" + storeUri,
                        "--listen=" + address,
                        // The default port is not reserved, and can be an ephemeral one.
                        "--http-listen=127.0.0.1:" + Ports.allocatePorts(1),
                        "--shards=2")
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("old-node.log").toFile())
                .start();
    }

    private static CommitResult commitBlock(VarveClient client) {
        return client.getDatabase(DATABASE)
                .newCommit()
                .addBlock("events", new byte[100])
                .commit();
    }

    private static String runCommand(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as("exit code of %s", List.of(command)).isZero();
        return output.strip();
    }
}
