package io.varve.verify.simulation;

import io.varve.client.CommitResult;
import io.varve.client.VarveClient;
import io.varve.engine.format.ZonesFooter;
import io.varve.engine.shard.EngineOptions;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.ZoneOpener;
import io.varve.engine.stream.StreamLayout;
import io.varve.server.Node;
import io.varve.server.NodeOptions;
import io.varve.server.NodeRuntime;
import io.varve.storage.ByteRange;
import io.varve.storage.FingerprintedStore;
import io.varve.storage.ForwardingObjectStore;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.testkit.SimulatedProcess;
import io.varve.testkit.Testbed;
import io.varve.testkit.VirtualEnvironment;
import io.varve.testkit.VirtualStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Several stores, whose nodes and clients share one network. In virtual time. */
final class MultiStoreFixture {
    static final List<String> DATABASES =
            IntStream.range(0, 12).mapToObj(index -> "tenant" + index).toList();

    final VirtualEnvironment environment = new VirtualEnvironment(1);
    final Testbed testbed = Testbed.create(environment, request -> 0);

    /** Replaces the URI that later nodes know their store by. */
    UnaryOperator<String> reportedUri = UnaryOperator.identity();

    boolean adoptsZonalLog;

    /** Gives later nodes the fingerprint of another store, as a disk image of that store has. */
    UnaryOperator<String> fingerprintUri = UnaryOperator.identity();

    private final Map<String, VirtualStore> storesByUri = new HashMap<>();
    private final Map<VirtualStore, String> fingerprints = new HashMap<>();

    record RunningNode(SimulatedProcess process, Node node) {}

    VirtualStore getStore(String uri) {
        return storesByUri.computeIfAbsent(
                uri, ignored -> new VirtualStore(environment, testbed.trace(), request -> 5_000_000));
    }

    void addAlias(String uri, String alias) {
        storesByUri.put(alias, getStore(uri));
    }

    List<String> listKeys(String uri) {
        return getStore(uri).getObjects().list("", null).join().entries().stream()
                .map(ListPage.Entry::key)
                .toList();
    }

    void copyStore(String sourceUri, String destinationUri) {
        for (String key : listKeys(sourceUri)) {
            getStore(destinationUri)
                    .getObjects()
                    .putIfAbsent(
                            key,
                            getStore(sourceUri)
                                    .getObjects()
                                    .get(key, ByteRange.all())
                                    .join()
                                    .orElseThrow()
                                    .bytes())
                    .join();
        }
    }

    /** Rewrites the zone lists in the store {@code uri} as release 0.3.0 wrote them. */
    void clearStreamOwners(String uri) {
        ObjectStore objects = getStore(uri).getObjects();
        for (String key : listKeys(uri)) {
            if (StreamLayout.parseZonesKey(key).isPresent()) {
                StoredObject object = objects.get(key, ByteRange.all()).join().orElseThrow();
                ObjectFormat format = ObjectFormat.detectFormat(key, object);
                ZonesFooter footer =
                        format
                                .decodeFooter(key, object)
                                .parse(ObjectType.STREAM_ZONES, ZonesFooter.parser())
                                .toBuilder()
                                .clearOwnerUri()
                                .clearWriterNodeId()
                                .build();
                objects.compareAndSwap(
                                key,
                                object.token(),
                                format.encodeObject(key, ObjectType.STREAM_ZONES, List.of(), footer.toByteString()))
                        .join();
            }
        }
    }

    RunningNode startNode(String host, String uri, String... logStores) {
        SimulatedProcess process = testbed.startProcess(host);
        Node node = environment.await(Node.open(
                new NodeRuntime(
                        process.getEnvironment(),
                        new MainStore(process, uri),
                        testbed.network().connect(process),
                        process.getAddress()),
                NodeOptions.builder()
                        .shardCount(4)
                        .adoptsZonalLog(adoptsZonalLog)
                        .storeUri(reportedUri.apply(uri))
                        .engineOptions(EngineOptions.DEFAULT
                                .withLogStores(List.of(logStores))
                                .withCheckpointInterval(Duration.ofSeconds(1))
                                .withSweepInterval(Duration.ofSeconds(1)))
                        .build()));
        testbed.network().addListener(process, node);
        environment.await(node.joinCluster());
        return new RunningNode(process, node);
    }

    void stopNode(RunningNode running) {
        environment.await(running.node().shutDown());
        running.process().kill();
    }

    VarveClient.Builder newClientBuilder(String endpoints) {
        SimulatedProcess process = testbed.startProcess("worker");
        return VarveClient.builder()
                .endpoints(endpoints)
                .timeout(Duration.ofSeconds(10))
                .environment(process.getEnvironment())
                .transport(testbed.network().connect(process))
                .callbackExecutor(process);
    }

    /** Returns a client that has created all {@link #DATABASES}, after the shards have found their leaders. */
    VarveClient createDatabases(String endpoints) {
        runSeconds(5);
        VarveClient client = newClientBuilder(endpoints).build();
        DATABASES.forEach(database -> environment.await(client.createDatabaseAsync(database)));
        return client;
    }

    void commitToAll(VarveClient client) {
        DATABASES.forEach(database -> environment.await(startCommit(client, database)));
    }

    static CompletableFuture<CommitResult> startCommit(VarveClient client, String database) {
        return client.getDatabase(database)
                .newCommit()
                .addBlock("events", new byte[1])
                .commitAsync();
    }

    List<Long> readVersions(String endpoint) {
        VarveClient client = newClientBuilder(endpoint).build();
        return DATABASES.stream()
                .map(database -> environment
                        .await(client.getDatabase(database).getSnapshotAsync())
                        .getVersion())
                .toList();
    }

    Throwable awaitFailure(CompletableFuture<?> call) {
        return environment.await(call.handle((result, error) -> error));
    }

    void runSeconds(int seconds) {
        environment.runFor(Duration.ofSeconds(seconds));
    }

    private final class MainStore extends ForwardingObjectStore implements ZoneOpener, FingerprintedStore {
        private final SimulatedProcess process;
        private final String fingerprint;

        MainStore(SimulatedProcess process, String uri) {
            super(getStore(uri).connect(process));
            this.process = process;
            fingerprint = fingerprints.computeIfAbsent(getStore(fingerprintUri.apply(uri)), ignored -> uri);
        }

        @Override
        public CompletableFuture<String> readFingerprint(String key) {
            return CompletableFuture.completedFuture(fingerprint);
        }

        @Override
        public ObjectStore openZone(String uri) {
            return getStore(uri).connect(process);
        }
    }
}
