package io.varve.verify.simulation;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.varve.client.CommitResult;
import io.varve.client.Erasure;
import io.varve.client.VarveClient;
import io.varve.engine.format.ClusterFooter;
import io.varve.engine.format.ZonesFooter;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.identity.StoreAdoption;
import io.varve.engine.shard.EngineOptions;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.ObjectType;
import io.varve.engine.store.StoreLocation;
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
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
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

    /** Applies to later adoptions. */
    boolean allowsRollback;

    boolean ignoresUnreachable;

    /** The number of adoptions and forks that have passed their checks. */
    int changeCount;

    /** Wraps the main store of later nodes. */
    UnaryOperator<ObjectStore> storeWrapper = UnaryOperator.identity();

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

    /** Overwrites the objects that both stores have, and deletes none. */
    void copyStore(String sourceUri, String destinationUri) {
        listKeys(sourceUri)
                .forEach(key -> replaceObject(
                        destinationUri, key, readObject(sourceUri, key).bytes()));
    }

    StoredObject readObject(String uri, String key) {
        return getStore(uri).getObjects().get(key, ByteRange.all()).join().orElseThrow();
    }

    void replaceObject(String uri, String key, ByteBuffer bytes) {
        getStore(uri).getObjects().delete(List.of(key)).join();
        getStore(uri).getObjects().putIfAbsent(key, bytes).join();
    }

    void deleteKeys(String uri, Predicate<String> isSelected) {
        listKeys(uri).stream()
                .filter(isSelected)
                .forEach(key -> getStore(uri).getObjects().delete(List.of(key)).join());
    }

    /** Writes the record that a node of release 0.4.0 leaves in its store. */
    void recordLegacyUse(String uri) {
        String location = StoreLocation.removeSettings(uri) + " " + fingerprintUri.apply(uri);
        replaceObject(
                uri,
                "locations/%016x".formatted(Hashing.xxh3_64().hashCharsToLong(location)),
                StandardCharsets.UTF_8.encode(uri));
    }

    /** Gives the store {@code uri} another fingerprint, as a rewrite of its objects does. */
    void changeFingerprint(String uri) {
        fingerprints.merge(getStore(uri), "+", String::concat);
    }

    /** Makes the store {@code uri} and {@code zones} look as if release 0.4.0 had written them or, without owners, 0.3.0. */
    void removeIdentity(String uri, boolean recordsOwners, String... zones) {
        for (String key : listKeys(uri)) {
            StoredObject object = readObject(uri, key);
            if (key.equals(ClusterIdentity.KEY)) {
                ObjectFormat format = ObjectFormat.detectFormat(key, object);
                ClusterFooter stored =
                        format.decodeFooter(key, object).parse(ObjectType.CLUSTER, ClusterFooter.parser());
                ClusterFooter footer = ClusterFooter.newBuilder()
                        .setShardCount(stored.getShardCount())
                        .build();
                replaceObject(uri, key, format.encodeObject(key, ObjectType.CLUSTER, List.of(), footer.toByteString()));
            } else if (StreamLayout.parseZonesKey(key).isPresent()) {
                ObjectFormat format = ObjectFormat.detectFormat(key, object);
                ZonesFooter stored =
                        format.decodeFooter(key, object).parse(ObjectType.STREAM_ZONES, ZonesFooter.parser());
                ZonesFooter.Builder footer = recordsOwners
                        ? stored.toBuilder().clearClusterId().setOwnerUri(uri).setOwnerFingerprint(uri)
                        : ZonesFooter.newBuilder().addAllZones(stored.getZonesList());
                replaceObject(
                        uri,
                        key,
                        format.encodeObject(
                                key,
                                ObjectType.STREAM_ZONES,
                                List.of(),
                                footer.build().toByteString()));
            }
        }
        for (String zone : zones) {
            getStore(zone).getObjects().delete(List.of("owner")).join();
        }
    }

    StoreAdoption.Report adoptStore(String uri) {
        return environment.await(startAdoption(testbed.startProcess("operator"), uri));
    }

    CompletableFuture<StoreAdoption.Report> startAdoption(SimulatedProcess process, String uri) {
        return StoreAdoption.adoptStore(
                new MainStore(process, uri),
                reportedUri.apply(uri),
                new StoreAdoption.Options(allowsRollback, ignoresUnreachable),
                process.getEnvironment(),
                () -> changeCount++);
    }

    StoreAdoption.Report forkStore(String uri) {
        return environment.await(startFork(testbed.startProcess("operator"), uri));
    }

    CompletableFuture<StoreAdoption.Report> startFork(SimulatedProcess process, String uri) {
        return StoreAdoption.forkStore(
                new MainStore(process, uri), reportedUri.apply(uri), process.getEnvironment(), () -> changeCount++);
    }

    /** Drops {@code database} through {@code endpoint}, and returns its erasure. */
    Erasure dropDatabase(String endpoint, String database) {
        VarveClient client = newClientBuilder(endpoint).build();
        environment.await(client.dropDatabaseAsync(database));
        return environment.await(client.getDatabase(database).getErasureAsync());
    }

    /** Returns the keys under {@code uri} whose objects contain {@code content}. */
    List<String> findKeysContaining(String uri, byte[] content) {
        return listKeys(uri).stream()
                .filter(key -> Bytes.indexOf(
                                ByteString.copyFrom(readObject(uri, key).bytes())
                                        .toByteArray(),
                                content)
                        >= 0)
                .toList();
    }

    RunningNode startNode(String host, String uri, String... logStores) {
        SimulatedProcess process = testbed.startProcess(host);
        Node node = environment.await(openNode(process, uri, logStores));
        testbed.network().addListener(process, node);
        environment.await(node.joinCluster());
        return new RunningNode(process, node);
    }

    /** Opens a node that does not join its cluster. */
    CompletableFuture<Node> openNode(SimulatedProcess process, String uri, String... logStores) {
        return Node.open(
                new NodeRuntime(
                        process.getEnvironment(),
                        new MainStore(process, uri),
                        testbed.network().connect(process),
                        process.getAddress()),
                NodeOptions.builder()
                        .shardCount(4)
                        .storeUri(reportedUri.apply(uri))
                        .engineOptions(EngineOptions.DEFAULT
                                .withLogStores(List.of(logStores))
                                .withCheckpointInterval(Duration.ofSeconds(1))
                                .withSweepInterval(Duration.ofSeconds(1)))
                        .build());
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
            super(storeWrapper.apply(getStore(uri).connect(process)));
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
