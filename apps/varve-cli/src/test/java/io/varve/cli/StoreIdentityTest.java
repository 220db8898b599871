package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.varve.client.VarveClient;
import io.varve.server.EmbeddedVarve;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.server.StoreReader;
import io.varve.storage.ObjectStore;
import io.varve.storage.filesystem.FilesystemObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R17: a process that reads the store itself must not mistake another store for the cluster's. */
class StoreIdentityTest {
    private static final NodeOptions OPTIONS =
            NodeOptions.builder().shardCount(1).build();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fsckAndBackupRefuseOtherStoreAtReportedUri(boolean isCopy) throws IOException {
        Path other = createOtherStore(isCopy);
        try (ObjectStore store = new FilesystemObjectStore(directory.resolve("original"));
                NodeServer node = startNode(
                        store,
                        NodeOptions.builder().storeUri(other.toUri().toString()).build())) {
            for (String command : List.of(
                    "fsck", "backup create --to " + directory.resolve("backup").toUri())) {
                assertThat(CommandResult.runCommand(
                                        Splitter.on(' ').splitToList(command), "--endpoints", node.getAddress())
                                .assertExitCode(1)
                                .stderr())
                        .contains("is the cluster's store on this host");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readFallbackOnOtherStoreAnswersNothing(boolean isCopy) throws IOException {
        CompletableFuture<Void> check = new CompletableFuture<>();
        try (ObjectStore other = new FilesystemObjectStore(createOtherStore(isCopy));
                StoreReader reader = StoreReader.open(other);
                ObjectStore store = new FilesystemObjectStore(directory.resolve("original"));
                NodeServer node = startNode(store, OPTIONS);
                VarveClient client = VarveClient.builder()
                        .endpoints("varve://" + readClusterId(node) + "@" + node.getAddress())
                        .readFallback(request ->
                                reader.handle(request).whenComplete((response, error) -> check.complete(null)))
                        .build()) {
            client.getDatabase("acme")
                    .newCommit()
                    .addBlock("events", new byte[1])
                    .commit();
            assertThat(check).succeedsWithin(Duration.ofMinutes(1));
            node.close();

            assertThat(client.getDatabase("acme").getSnapshotAsync()).failsWithin(Duration.ofSeconds(1));
        }
    }

    @Test
    void commandWithClusterIdRefusesOtherCluster() {
        try (ObjectStore store = new FilesystemObjectStore(directory);
                NodeServer node = startNode(store, OPTIONS);
                VarveClient client = VarveClient.connect(node.getAddress())) {
            List<String> command = List.of("db", "create", "acme", "--endpoints", node.getAddress());
            CommandResult.runCommand(command, "--cluster-id", "0123456789abcdef", "--timeout", "1s")
                    .assertExitCode(1);
            CommandResult.runCommand(
                            command, "--cluster-id", client.getClusterStatus().clusterId())
                    .assertExitCode(0);
            for (String read : List.of("fsck", "db list")) {
                String suffix = " " + read + " --store " + directory.toUri();
                CommandResult.runCommand(Splitter.on(' ').splitToList("--cluster-id 0123456789abcdef" + suffix))
                        .assertExitCode(1);
                CommandResult.runCommand(Splitter.on(' ')
                                .splitToList("--cluster-id "
                                        + client.getClusterStatus().clusterId() + suffix))
                        .assertExitCode(0);
            }
        }
    }

    @Test
    void clientRefusesCopyAtPathOfOriginal() throws IOException {
        Path copy = createOtherStore(/* isCopy= */ true);
        Path path = directory.resolve("original");
        NodeOptions options =
                NodeOptions.builder().storeUri(path.toUri().toString()).build();
        try (ObjectStore store = new FilesystemObjectStore(path);
                NodeServer node = startNode(store, options);
                VarveClient client = VarveClient.connect(node.getAddress())) {
            client.getDatabase("acme").getSnapshot();
            node.close();
            Files.move(path, directory.resolve("elsewhere"));
            Files.move(copy, path);

            try (ObjectStore copiedStore = new FilesystemObjectStore(path);
                    NodeServer copiedNode =
                            NodeServer.start(copiedStore, HostAndPort.fromString(node.getAddress()), null, options)) {
                assertThat(client.getDatabase("acme").getSnapshotAsync())
                        .as(copiedNode.getAddress())
                        .failsWithin(Duration.ofSeconds(3));
            }
        }
    }

    private static String readClusterId(NodeServer node) {
        try (VarveClient client = VarveClient.connect(node.getAddress())) {
            return client.getClusterStatus().clusterId();
        }
    }

    private Path createOtherStore(boolean isCopy) throws IOException {
        Path original = directory.resolve("original");
        Path other = directory.resolve("other");
        for (Path path : isCopy ? List.of(original) : List.of(original, other)) {
            try (EmbeddedVarve varve = EmbeddedVarve.open(Files.createDirectory(path), OPTIONS)) {
                varve.getClient().createDatabase("acme");
            }
        }
        if (isCopy) {
            try (Stream<Path> paths = Files.walk(original)) {
                for (Path path : paths.toList()) {
                    Files.copy(path, other.resolve(original.relativize(path)));
                }
            }
        }
        return other;
    }

    private static NodeServer startNode(ObjectStore store, NodeOptions options) {
        return NodeServer.start(store, HostAndPort.fromString("127.0.0.1:0"), null, options);
    }
}
