package io.varve.tools.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.varve.client.Database;
import io.varve.client.RejectedException;
import io.varve.client.VarveClient;
import io.varve.engine.backup.BackupProgress;
import io.varve.engine.backup.ClusterRestore;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.localcluster.Polling;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.v1.Response;
import io.varve.server.NodeAddresses;
import io.varve.server.NodeOptions;
import io.varve.server.NodeServer;
import io.varve.server.StoreReader;
import io.varve.server.security.SecurityConfig;
import io.varve.storage.ByteRange;
import io.varve.storage.ObjectStore;
import io.varve.storage.ObjectStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R40: upgrades from the real earlier releases. */
@Tag("slow")
class UpgradeTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String DATABASE = "acme";

    private final AtomicInteger sentJobCount = new AtomicInteger();
    private final Map<Integer, Long> acknowledgedVersionsByJob = new ConcurrentHashMap<>();
    private volatile boolean isLoadStopped;

    @AutoClose
    private final SystemEnvironment environment = new SystemEnvironment("upgrade-test", 1, 1);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @ParameterizedTest
    @CsvSource({"0.1.0, false", "0.2.0, false", "0.3.0, false", "0.4.0, false", "0.3.0, true", "0.4.0, true"})
    void nodeThatResumesAfterTheMigrationCommitsNothing(String release, boolean isZonal) throws Exception {
        URI storeUri = createStore("store");
        try (OldNode oldNode = startOldNode(release, storeUri, isZonal ? createZones() : List.of());
                ObjectStore store = ObjectStores.open(storeUri)) {
            CompletableFuture<Void> load = CompletableFuture.runAsync(() -> {
                while (!isLoadStopped) {
                    commitJob(oldNode);
                }
            });
            Polling.waitUntil("100 commits", TIMEOUT, () -> acknowledgedVersionsByJob.size() >= 100);
            verifyRefusalsBesideRunningNode(oldNode, storeUri, store);
            oldNode.sendSignal("STOP");

            CompletableFuture<NodeServer> secondStart = CompletableFuture.supplyAsync(() -> startNode(storeUri, store));
            try (NodeServer node = startNode(storeUri, store);
                    NodeServer secondNode = secondStart.join();
                    VarveClient client = VarveClient.connect(secondNode.getAddress())) {
                int firstLateJob = sentJobCount.get();
                oldNode.sendSignal("CONT");
                Polling.waitUntil(
                        "two requests to the resumed node", TIMEOUT, () -> sentJobCount.get() > firstLateJob + 2);
                isLoadStopped = true;
                load.join();

                assertThat(acknowledgedVersionsByJob.keySet()).allMatch(job -> job < firstLateJob);
                verifyEachJobAppliesOnce(node, client.getDatabase(DATABASE));
                assertThat(client.getClusterStatus().nodes()).hasSize(2);
            }
            assertThat(Fsck.checkStore(store, environment).join().findings()).isEmpty();
        } finally {
            isLoadStopped = true;
        }
        verifyOldReleaseRefusesStore(release, storeUri);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "0.3.0", "0.4.0", "0.5.0"})
    void storeOfCrashedNodeIsReadableAndItsBackupRestores(String release) throws Exception {
        URI storeUri = createStore("store");
        URI backupUri = createStore("backup");
        try (OldNode oldNode = startOldNode(release, storeUri, List.of())) {
            while (acknowledgedVersionsByJob.size() < 20) {
                commitJob(oldNode);
            }
            oldNode.runCommand("backup", "create", "--to=" + backupUri);
        }
        try (ObjectStore store = ObjectStores.open(storeUri);
                StoreReader reader = StoreReader.open(store);
                VarveClient client = VarveClient.connect(reader)) {
            assertThat(client.getDatabase(DATABASE).getSnapshot().getVersion()).isEqualTo(20);
            assertThat(Fsck.checkStore(store, environment).join().findings()).isEmpty();
        }

        URI restoredUri = createStore("restored");
        try (ObjectStore backup = ObjectStores.open(backupUri);
                ObjectStore restored = ObjectStores.open(restoredUri)) {
            ClusterRestore.restoreCluster(backup, restored, environment, new BackupProgress(byteCount -> {}))
                    .join();
            try (NodeServer node = startNode(restoredUri, restored);
                    VarveClient client = VarveClient.connect(node.getAddress())) {
                verifyEachJobAppliesOnce(node, client.getDatabase(DATABASE));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0"})
    void rehearsalOnACopyDoesNotStopTheOriginal(String release) throws Exception {
        Path copy = directory.resolve("copy");
        try (OldNode oldNode = startOldNode(release, createStore("store"), createZones())) {
            commitJob(oldNode);
            oldNode.sendSignal("STOP");
            OldNode.runProgram(List.of("cp", "-R", directory.resolve("store").toString(), copy.toString()));
            oldNode.sendSignal("CONT");

            try (ObjectStore store = ObjectStores.open(copy.toUri());
                    NodeServer node = startNode(copy.toUri(), store);
                    VarveClient client = VarveClient.connect(node.getAddress())) {
                verifyEachJobAppliesOnce(node, client.getDatabase(DATABASE));
            }

            Polling.waitUntil("a commit in the original", TIMEOUT, () -> {
                commitJob(oldNode);
                return acknowledgedVersionsByJob.size() > 1;
            });
        }
    }

    private void verifyRefusalsBesideRunningNode(OldNode oldNode, URI storeUri, ObjectStore store) {
        Object clusterObject = store.get(ClusterIdentity.KEY, ByteRange.all()).join();
        assertThatThrownBy(() -> startNode(storeUri, store).close())
                .hasMessageContaining(oldNode.address + " runs on this store with protocol version 1")
                .hasMessageContaining("this node has protocol version 2");
        assertThat(store.get(ClusterIdentity.KEY, ByteRange.all()).join()).isEqualTo(clusterObject);
        try (VarveClient client = VarveClient.connect(oldNode.address)) {
            assertThatThrownBy(() -> client.getDatabase(DATABASE).newCommit().commit())
                    .isInstanceOf(RejectedException.class)
                    .hasMessageContaining("has protocol version 1, and this client needs version 2");
        }
        int expectedCount = acknowledgedVersionsByJob.size() + 20;
        Polling.waitUntil("20 further commits", TIMEOUT, () -> acknowledgedVersionsByJob.size() >= expectedCount);
    }

    /** Sends every job again, whatever its first outcome. */
    private void verifyEachJobAppliesOnce(NodeServer node, Database database) {
        int jobCount = sentJobCount.get();
        List<Long> versions = IntStream.range(0, jobCount)
                .mapToObj(job -> OldNode.sendRequest(node.getHttpAddress(), "commit", formatCommit(job)))
                .map(response -> response.orElseThrow().getReceipt().getVersion())
                .toList();

        assertThat(versions)
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.rangeClosed(1, jobCount).boxed().toList());
        acknowledgedVersionsByJob.forEach(
                (job, version) -> assertThat(versions.get(job)).isEqualTo(version));
        assertThat(database.getSnapshot().listBlocks("events").toList()).hasSize(jobCount);
    }

    private void verifyOldReleaseRefusesStore(String release, URI storeUri) throws Exception {
        Path logFile = directory.resolve("restarted-node.log");
        try (OldNode oldNode = new OldNode(release, storeUri, logFile, List.of())) {
            assertThat(oldNode.process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .isTrue();
        }
        assertThat(logFile).content().contains("has format version 3");
    }

    private void commitJob(OldNode oldNode) {
        int job = sentJobCount.getAndIncrement();
        oldNode.sendRequest("commit", formatCommit(job))
                .filter(Response::hasReceipt)
                .ifPresent(response ->
                        acknowledgedVersionsByJob.put(job, response.getReceipt().getVersion()));
    }

    private static String formatCommit(int job) {
        return """
                {"database": "%s", "idempotency_key": "job-%s",
                 "changes": [{"table": "events", "added_blocks": [{"uncompressed_data": "AAAA"}]}]}""".formatted(DATABASE, job);
    }

    private OldNode startOldNode(String release, URI storeUri, List<String> options) throws Exception {
        OldNode oldNode = new OldNode(release, storeUri, directory.resolve("old-node.log"), options);
        try {
            oldNode.waitUntilReady();
            oldNode.runCommand("db", "create", DATABASE);
            return oldNode;
        } catch (Exception | AssertionError e) {
            oldNode.close();
            throw e;
        }
    }

    private static NodeServer startNode(URI storeUri, ObjectStore store) {
        String address = "127.0.0.1:0";
        return NodeServer.start(
                store,
                NodeAddresses.resolve(address, address, null),
                SecurityConfig.LOOPBACK_ONLY,
                NodeOptions.builder().storeUri(storeUri.toString()).build());
    }

    /** Returns the options of a node with a zonal log. */
    private List<String> createZones() {
        return IntStream.range(0, 3)
                .mapToObj(index -> "--log-store=" + createStore("zone-" + index))
                .toList();
    }

    private URI createStore(String name) {
        try {
            return Files.createDirectory(directory.resolve(name)).toUri();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
