package io.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.varve.client.VarveClient;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.store.StoreLocation;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.server.EmbeddedVarve;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.server.StoreReader;
import io.varve.storage.FingerprintedStore;
import io.varve.storage.ObjectStore;
import io.varve.storage.filesystem.FilesystemObjectStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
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

    @ParameterizedTest
    @ValueSource(strings = {"fsck", "db list"})
    void commandWithConnectionStringRefusesStoreOfOtherCluster(String command) {
        String clusterId = readClusterId(directory);
        List<String> words = Splitter.on(' ').splitToList(command + " --store " + directory.toUri() + " --endpoints");

        CommandResult.runCommand(words, "varve://0123456789abcdef@127.0.0.1:1").assertExitCode(1);
        CommandResult.runCommand(words, "varve://" + clusterId + "@127.0.0.1:1").assertExitCode(0);
    }

    @Test
    void fsckReportsLostFingerprintUntilAdoption() throws IOException {
        String clusterId = readClusterId(directory);
        List<String> fsck = List.of("fsck", "--store", directory.toUri().toString(), "--output=json");
        Files.delete(directory.resolve("locations/fingerprint"));

        assertThat(CommandResult.runCommand(fsck).assertExitCode(1).stdout().toStringUtf8())
                .contains("locations/fingerprint", "varve store adopt");

        runStoreCommand("adopt", directory).assertExitCode(0);
        CommandResult.runCommand(fsck).assertExitCode(0);
        assertThat(readClusterId(directory)).isEqualTo(clusterId);
    }

    @Test
    void renamedDirectoryIsAdoptedWithoutOptions() throws IOException {
        String clusterId = readClusterId(directory.resolve("original"));
        Path renamed = Files.move(directory.resolve("original"), directory.resolve("renamed"));

        runStoreCommand("adopt", renamed).assertExitCode(0);

        assertThat(readClusterId(renamed)).isEqualTo(clusterId);
    }

    @Test
    void clientRefusesForkAtPathOfOriginal() throws IOException {
        Path copy = createOtherStore(/* isCopy= */ true);
        Path path = directory.resolve("original");
        try (ObjectStore store = new FilesystemObjectStore(path);
                NodeServer node = startNode(store, createOptions(path));
                VarveClient client = VarveClient.connect(node.getAddress())) {
            client.getDatabase("acme").getSnapshot();
            node.close();
            Files.move(path, directory.resolve("elsewhere"));
            Files.move(copy, path);
            assertThatThrownBy(() -> readClusterId(path)).hasMessageContaining("has the fingerprint");
            runStoreCommand("fork", path).assertExitCode(0);

            try (ObjectStore copiedStore = new FilesystemObjectStore(path);
                    NodeServer copiedNode = NodeServer.start(
                            copiedStore, HostAndPort.fromString(node.getAddress()), null, createOptions(path))) {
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

    @Test
    void adoptedStoreKeepsItsIdAndItsBackup() throws IOException {
        Path original = directory.resolve("original");
        Path moved = directory.resolve("moved");
        String clusterId = readClusterId(original);
        runBackup(original).assertExitCode(0);
        copyDirectory(original, moved);
        assertThatThrownBy(() -> readClusterId(moved)).hasMessageContaining("varve store adopt");
        assertThat(runBackup(moved).assertExitCode(1).stderr()).contains("varve store adopt");

        assertThat(runStoreCommand("adopt", moved).assertExitCode(0).stdout().toStringUtf8())
                .contains(clusterId);

        assertThat(readClusterId(moved)).isEqualTo(clusterId);
        runBackup(moved).assertExitCode(0);
        assertThatThrownBy(() -> readClusterId(original)).hasMessageContaining("has moved");
        runBackup(original).assertExitCode(1);
    }

    @Test
    void readerOfTheClusterRefusesCopyAndRetiredStore() throws IOException {
        Path original = directory.resolve("original");
        Path copy = directory.resolve("copy");
        String clusterId = readClusterId(original);
        copyDirectory(original, copy);
        List<String> read = List.of("db", "list", "--store", copy.toUri().toString());
        CommandResult.runCommand(read).assertExitCode(0);
        assertThat(CommandResult.runCommand(read, "--cluster-id", clusterId)
                        .assertExitCode(1)
                        .stderr())
                .contains("It is a copy");

        try (ObjectStore store = new FilesystemObjectStore(original);
                StoreReader reader = StoreReader.open(store);
                VarveClient client = VarveClient.builder()
                        .handler(reader)
                        .timeout(Duration.ofSeconds(5))
                        .build()) {
            assertThat(client.listDatabases()).isEmpty();

            runStoreCommand("adopt", copy).assertExitCode(0);

            assertThatThrownBy(client::listDatabases).hasMessageContaining("is retired");
            assertThatThrownBy(() -> StoreReader.open(store)).hasMessageContaining("has moved");
        }
        CommandResult.runCommand(read, "--cluster-id", clusterId).assertExitCode(0);
    }

    /** Operators keep such a copy, and the cluster keeps its id in the upgrade. */
    @Test
    void readerOfTheClusterRefusesCopyFromBeforeTheUpgrade() throws IOException {
        Path original = directory.resolve("original");
        Path copy = directory.resolve("copy");
        String clusterId = readClusterId(original);
        try (ObjectStore store = new FilesystemObjectStore(original);
                SystemEnvironment environment = new SystemEnvironment("test", 1, 1)) {
            removeIdentity(store, environment);
            // The record that a node of release 0.4.0 writes.
            String uri = original.toUri().toString();
            String location = StoreLocation.removeSettings(uri) + " "
                    + FingerprintedStore.readFingerprint(store, ClusterIdentity.KEY)
                            .join();
            store.putIfAbsent(
                            "locations/%016x".formatted(Hashing.xxh3_64().hashCharsToLong(location)),
                            StandardCharsets.UTF_8.encode(uri))
                    .join();
        }
        copyDirectory(original, copy);
        List<String> read = List.of("db", "list", "--cluster-id", clusterId, "--store");

        CommandResult.runCommand(read, original.toUri().toString()).assertExitCode(0);
        assertThat(CommandResult.runCommand(read, copy.toUri().toString())
                        .assertExitCode(1)
                        .stderr())
                .contains("It is a copy");
    }

    /** A backup of release 0.3.0 is continued only if the store is known to be older than it. */
    @Test
    void upgradeKeepsTheWriteTimeOfTheClusterObject() {
        Path path = directory.resolve("original");
        readClusterId(path);
        try (ObjectStore store = new FilesystemObjectStore(path);
                SystemEnvironment environment = new SystemEnvironment("test", 1, 1)) {
            removeIdentity(store, environment);
            Instant writeTime = FingerprintedStore.readWriteTime(store, ClusterIdentity.KEY)
                    .join()
                    .orElseThrow();

            readClusterId(path);

            assertThat(ClusterIdentity.read(store, environment)
                            .join()
                            .orElseThrow()
                            .footer()
                            .getIdentity()
                            .getLegacyWriteTimeMs())
                    .isEqualTo(writeTime.toEpochMilli());
        }
    }

    @Test
    void forkHasItsOwnIdAndReplacesNoBackupOfTheOriginal() throws IOException {
        Path original = directory.resolve("original");
        Path copy = directory.resolve("copy");
        String clusterId = readClusterId(original);
        runBackup(original).assertExitCode(0);
        copyDirectory(original, copy);

        runStoreCommand("fork", original).assertExitCode(1);
        String output = runStoreCommand("fork", copy).assertExitCode(0).stdout().toStringUtf8();

        assertThat(output).contains(readClusterId(copy)).doesNotContain(clusterId);
        runBackup(copy).assertExitCode(1);
        assertThat(readClusterId(original)).isEqualTo(clusterId);
    }

    @ParameterizedTest
    @ValueSource(strings = {"adopt", "fork"})
    void commandRefusesEmptyStoreAndBackup(String command) {
        readClusterId(directory.resolve("original"));
        runBackup(directory.resolve("original")).assertExitCode(0);

        assertThat(runStoreCommand(command, directory.resolve("absent"))
                        .assertExitCode(1)
                        .stderr())
                .contains("holds no Varve cluster");
        assertThat(runStoreCommand(command, directory.resolve("backup"))
                        .assertExitCode(1)
                        .stderr())
                .contains("holds a backup");
    }

    @Test
    void copyOfRestoredStoreIsRefused() throws IOException {
        Path restored = directory.resolve("restored");
        readClusterId(directory.resolve("original"));
        runBackup(directory.resolve("original")).assertExitCode(0);
        CommandResult.runCommand(List.of(
                        "backup",
                        "restore",
                        "--from",
                        directory.resolve("backup").toUri().toString(),
                        "--store",
                        restored.toUri().toString()))
                .assertExitCode(0);

        copyDirectory(restored, directory.resolve("copy"));

        assertThatThrownBy(() -> readClusterId(directory.resolve("copy"))).hasMessageContaining("varve store fork");
        assertThat(readClusterId(restored)).hasSize(16);
    }

    @Test
    void embeddedNodeKeepsIdOfRenamedDirectoryAndForksCopy() throws IOException {
        Path copy = createOtherStore(/* isCopy= */ true);
        String clusterId = readEmbeddedClusterId(directory.resolve("original"));

        Path renamed = Files.move(directory.resolve("original"), directory.resolve("renamed"));

        assertThat(readEmbeddedClusterId(renamed)).isEqualTo(clusterId);
        assertThat(readEmbeddedClusterId(copy)).isNotEqualTo(clusterId).isEqualTo(readEmbeddedClusterId(copy));
    }

    /** Makes the object {@code cluster} that of an earlier release. */
    private static void removeIdentity(ObjectStore store, SystemEnvironment environment) {
        ClusterIdentity.updateFooter(
                        ClusterIdentity.read(store, environment)
                                .join()
                                .orElseThrow()
                                .newClient(store, environment),
                        footer -> CompletableFuture.completedFuture(
                                footer.toBuilder().clearIdentity().build()))
                .join();
    }

    private static String readEmbeddedClusterId(Path path) {
        try (EmbeddedVarve varve = EmbeddedVarve.open(path, OPTIONS)) {
            return varve.getClient().getClusterStatus().clusterId();
        }
    }

    /** Starts and stops a node on the store in {@code path}. */
    private static String readClusterId(Path path) {
        try (ObjectStore store = new FilesystemObjectStore(path);
                NodeServer node = startNode(store, createOptions(path))) {
            return readClusterId(node);
        }
    }

    private static NodeOptions createOptions(Path path) {
        return NodeOptions.builder()
                .shardCount(1)
                .storeUri(path.toUri().toString())
                .build();
    }

    private static CommandResult runStoreCommand(String command, Path path) {
        return CommandResult.runCommand(
                List.of("store", command, "--store", path.toUri().toString()));
    }

    private CommandResult runBackup(Path source) {
        return CommandResult.runCommand(List.of(
                "backup",
                "create",
                "--store",
                source.toUri().toString(),
                "--to",
                directory.resolve("backup").toUri().toString()));
    }

    private static void copyDirectory(Path source, Path destination) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, destination.resolve(source.relativize(path)));
            }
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
            copyDirectory(original, other);
        }
        return other;
    }

    private static NodeServer startNode(ObjectStore store, NodeOptions options) {
        return NodeServer.start(store, HostAndPort.fromString("127.0.0.1:0"), null, options);
    }
}
