package io.varve.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import com.google.common.reflect.Reflection;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.security.Credentials;
import io.varve.protocol.security.Token;
import io.varve.server.security.Grant;
import io.varve.server.security.GrantsFile;
import io.varve.server.security.Permission;
import io.varve.server.security.SecurityConfig;
import io.varve.storage.ObjectStore;
import io.varve.storage.StorageException;
import io.varve.storage.memory.MemoryObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses real threads, sockets and files. */
class NodeServerTest {
    private static final byte[] CONTENT = {1, 2, 3};

    private final MemoryObjectStore store = new MemoryObjectStore();

    @Test
    void commitsSurviveHandoverAndAreReadableWithoutNodes() {
        try (NodeServer first = startServer(4);
                NodeServer second = startServer(4);
                VarveClient client = VarveClient.connect(first.getAddress() + "," + second.getAddress())) {
            List<String> names =
                    IntStream.range(0, 12).mapToObj(index -> "database" + index).toList();
            names.forEach(client::createDatabase);
            first.close();
            for (String name : names) {
                assertThat(client.getDatabase(name)
                                .newCommit()
                                .addBlock("events", CONTENT)
                                .commit()
                                .version())
                        .isEqualTo(1);
            }
        }
        assertThat(store.list("nodes/", null).join().entries()).isEmpty();
        try (StoreReader reader = StoreReader.open(store);
                VarveClient client = VarveClient.connect(reader)) {
            assertThat(client.listDatabases()).hasSize(12);
            assertThat(client.getDatabase("database3").getSnapshot().readBlock("events", 1))
                    .isEqualTo(CONTENT);
            assertThatThrownBy(() -> client.createDatabase("other")).hasMessageContaining("read-only");
        }
    }

    @Test
    void differentShardCountIsRefused() {
        startServer(2).close();

        assertThatThrownBy(() -> startServer(3))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessage("Shard count 3 was requested, but the store was initialized with 2 shards");
    }

    @Test
    void readerTimesOutOnUnresponsiveStore() {
        ObjectStore unresponsive =
                Reflection.newProxy(ObjectStore.class, (proxy, method, arguments) -> new CompletableFuture<>());

        assertThatThrownBy(() -> StoreReader.open(unresponsive, Duration.ofMillis(50)))
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("in 50 ms");
    }

    @Test
    void readerBoundsItsConcurrentStoreRequests() {
        int blockCount = 4 * StoreReader.MAX_STORE_REQUEST_COUNT;
        try (NodeServer server = startServer(1);
                VarveClient client = VarveClient.connect(server.getAddress())) {
            client.createDatabase("acme");
            Random random = new Random(1);
            Futures.collectResults(IntStream.range(0, blockCount)
                            .mapToObj(index -> client.getDatabase("acme")
                                    .newCommit()
                                    .addBlock("events", Longs.toByteArray(random.nextLong()))
                                    .commitAsync())
                            .toList())
                    .join();
        }
        AtomicInteger pendingCount = new AtomicInteger();
        AtomicInteger maxPendingCount = new AtomicInteger();
        ObjectStore slowStore = Reflection.newProxy(ObjectStore.class, (proxy, method, arguments) -> {
            if (method.getReturnType() != CompletableFuture.class) {
                return method.invoke(store, arguments);
            }
            maxPendingCount.accumulateAndGet(pendingCount.incrementAndGet(), Math::max);
            return ((CompletableFuture<?>) method.invoke(store, arguments))
                    .whenCompleteAsync(
                            (result, error) -> pendingCount.decrementAndGet(),
                            CompletableFuture.delayedExecutor(30, TimeUnit.MILLISECONDS));
        });

        try (StoreReader reader = StoreReader.open(slowStore);
                VarveClient client = VarveClient.connect(reader)) {
            Snapshot snapshot = client.getDatabase("acme").getSnapshot();
            assertThat(Futures.collectResults(IntStream.rangeClosed(1, blockCount)
                                    .mapToObj(id -> snapshot.readBlockAsync("events", id))
                                    .toList())
                            .join())
                    .allMatch(block -> block.length == Long.BYTES);
        }

        assertThat(maxPendingCount).hasValueLessThanOrEqualTo(StoreReader.MAX_STORE_REQUEST_COUNT);
    }

    @Test
    void readerOpensAfterBriefOutage() {
        startServer(1).close();
        AtomicInteger requestCount = new AtomicInteger();
        ObjectStore recovering = Reflection.newProxy(
                ObjectStore.class,
                (proxy, method, arguments) ->
                        method.getReturnType() == CompletableFuture.class && requestCount.incrementAndGet() <= 5
                                ? CompletableFuture.failedFuture(new StorageException("Outage", null))
                                : method.invoke(store, arguments));

        try (StoreReader reader = StoreReader.open(recovering);
                VarveClient client = VarveClient.connect(reader)) {
            assertThat(client.listDatabases()).isEmpty();
        }
    }

    @Test
    void readerRefusesAnEmptyStoreWithoutWriting() {
        assertThatThrownBy(() -> StoreReader.open(store)).hasMessageContaining("no Varve cluster");
        assertThat(store.list("", null).join().entries()).isEmpty();
    }

    @Test
    void embeddedNodeKeepsDataAndExcludesASecondInstance(@TempDir Path directory) {
        try (EmbeddedVarve varve = EmbeddedVarve.open(directory)) {
            varve.getClient().createDatabase("acme");
            varve.getClient()
                    .getDatabase("acme")
                    .newCommit()
                    .addBlock("events", CONTENT)
                    .commit();
            assertThatThrownBy(() -> EmbeddedVarve.open(directory)).hasMessageContaining("already open");
        }
        try (EmbeddedVarve varve = EmbeddedVarve.open(directory)) {
            Database database = varve.getClient().getDatabase("acme");
            assertThat(database.getSnapshot().readBlock("events", 1)).isEqualTo(CONTENT);
            assertThat(database.newCommit().addBlock("events", CONTENT).commit().version())
                    .isEqualTo(2);
        }
    }

    private NodeServer startServer(int shardCount) {
        return NodeServer.start(
                store,
                HostAndPort.fromString("127.0.0.1:0"),
                null,
                NodeOptions.builder().shardCount(shardCount).build());
    }

    @Test
    void refusesRevokedTokenAlthoughAdvertisedAddressIsUnreachable(@TempDir Path grantsDirectory) throws IOException {
        Path grantsFile = grantsDirectory.resolve("grants.json");
        GrantsFile.addGrant(grantsFile, Token.generate(), Grant.forAllDatabases("nodes", Permission.NODE));
        SecurityConfig config =
                new SecurityConfig(null, null, grantsFile, Credentials.NONE.withToken(Token.generate()), false);
        try (Socket unconnected = new Socket()) {
            unconnected.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            NodeAddresses addresses =
                    NodeAddresses.resolve("127.0.0.1:0", null, "127.0.0.1:" + unconnected.getLocalPort());

            assertThatThrownBy(() -> NodeServer.start(new MemoryObjectStore(), addresses, config, NodeOptions.DEFAULT)
                            .close())
                    .hasMessageContaining("no node permission");
        }
    }
}
