package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.fsck.Fsck;
import io.varve.engine.fsck.FsckReport;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.index.IndexCache;
import io.varve.engine.shard.EngineOptions;
import io.varve.engine.shard.Leadership;
import io.varve.engine.shard.Shard;
import io.varve.engine.shard.ShardContext;
import io.varve.engine.shard.ShardListener;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.engine.store.StoreLocation;
import io.varve.engine.store.ZoneOpener;
import io.varve.engine.stream.StreamLayout;
import io.varve.engine.stream.Streams;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.GetSnapshot;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.NodeOptions;
import io.varve.simulator.LatencyModel;
import io.varve.simulator.LatencyProfile;
import io.varve.storage.ByteRange;
import io.varve.storage.ForwardingObjectStore;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.testkit.SimulatedProcess;
import io.varve.testkit.StoreConnection;
import io.varve.testkit.VirtualEnvironment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/** Two shards in any number of processes, without placement, so that a test decides every takeover. */
abstract class StreamTestBase implements Scenario {
    /** Makes a second URI for a zone. */
    static final String ALIAS_SUFFIX = "?alias";

    /** Makes a URI that reaches a zone over a connection of its own. */
    static final String NEW_ADDRESS_SUFFIX = "?endpoint=new";

    private static final EngineOptions OPTIONS = EngineOptions.DEFAULT
            .withCheckpointInterval(Duration.ofMillis(100))
            .withSweepInterval(Duration.ofMillis(250));

    final VirtualEnvironment environment = new VirtualEnvironment(1);
    final SimulatedCluster cluster = new SimulatedCluster(
            environment,
            NodeOptions.DEFAULT,
            new LatencyModel(LatencyProfile.EXPRESS),
            Boolean.getBoolean("varve.trace") ? System.out::println : null);
    final SimulatedZones zones = cluster.addZones(() -> LatencyProfile.EXPRESS);
    final ObjectStore objects = cluster.getStoredObjects();

    private final ObjectFormat format = environment
            .await(ClusterIdentity.readOrCreate(
                    cluster.getStore().connect(cluster.startProcess("initializer")), environment, 2))
            .format();

    /** Leads shard 0, which has a database at version 0. */
    final Host first = new Host("first");

    final Host second = new Host("second");
    final Host reader = new Host("reader");

    StreamTestBase() {
        first.createDatabase(0);
        runSeconds(40);
    }

    @AfterEach
    @Override
    public void checkInvariants() {
        assertThat(cluster.getTrace().getViolations()).isEmpty();
    }

    final void runSeconds(int seconds) {
        environment.runFor(Duration.ofSeconds(seconds));
    }

    List<String> listSegmentKeys() {
        return Stream.iterate(
                        objects.list(StreamLayout.SLOT_PREFIX, null).join(),
                        Objects::nonNull,
                        page -> page.continuation() == null
                                ? null
                                : objects.list(StreamLayout.SLOT_PREFIX, page.continuation())
                                        .join())
                .flatMap(page -> page.entries().stream())
                .filter(entry -> entry.size() > ObjectFormat.TRAILER_BYTES)
                .map(ListPage.Entry::key)
                .toList();
    }

    ByteBuffer readObject(String key) {
        return objects.get(key, ByteRange.all()).join().orElseThrow().bytes();
    }

    void replaceObject(String key, ByteBuffer bytes) {
        objects.delete(List.of(key)).join();
        objects.putIfAbsent(key, bytes).join();
    }

    long awaitVersion(CompletableFuture<Response> reply) {
        Response response = environment.await(reply);
        assertThat(response.hasFailure()).as("%s", response).isFalse();
        return response.hasReceipt()
                ? response.getReceipt().getVersion()
                : response.getSnapshot().getVersion();
    }

    void assertStoreIsIntact(long expectedBlockCount) {
        FsckReport report = environment.await(Fsck.checkStore(objects, environment));
        assertThat(report.findings()).isEmpty();
        assertThat(report.blockCount()).isEqualTo(expectedBlockCount);
    }

    final Request.Builder newRequest() {
        return Request.newBuilder()
                .setDatabase("acme")
                .setRequestId(RequestId.generate(environment.currentTimeMillis(), environment.getRandom())
                        .toString());
    }

    /** One process. */
    final class Host implements ShardListener {
        final SimulatedProcess process;
        final StoreConnection connection;
        final List<StoreConnection> zoneConnections;
        final StoreClient store;
        final List<Shard> shards;
        final Streams streams;

        /** The URIs that list no keys, as after a move of their objects. */
        final Set<String> emptyZoneUris = new HashSet<>();

        Host(String name) {
            this(name, List.of());
        }

        Host(String name, List<String> logStores) {
            this(name, logStores, UnaryOperator.identity());
        }

        /** {@code decorator} wraps the connection to the main store. */
        Host(String name, List<String> logStores, UnaryOperator<ObjectStore> decorator) {
            process = cluster.startProcess(name);
            connection = cluster.getStore().connect(process);
            zoneConnections = zones.getStores().stream()
                    .map(zone -> zone.connect(process))
                    .toList();
            store = new StoreClient(
                    decorator.apply(connection),
                    format,
                    process.getEnvironment(),
                    ZoneOpener.forStore(
                            new Zones(),
                            new StoreLocation(
                                    StoreLocation.UNKNOWN.identity(),
                                    "",
                                    "",
                                    logStores,
                                    writerId -> true,
                                    writerHost -> false)));
            ShardContext context = new ShardContext(
                    store,
                    new IndexCache(1 << 20, process.getEnvironment()),
                    OPTIONS.withLogStores(logStores),
                    name,
                    name);
            streams = context.streams();
            shards = List.of(new Shard(context, 0, this), new Shard(context, 1, this));
        }

        private final class Zones extends ForwardingObjectStore implements ZoneOpener {
            Zones() {
                super(connection);
            }

            @Override
            public ObjectStore openZone(String uri) {
                if (emptyZoneUris.contains(uri)) {
                    return new ForwardingObjectStore(zoneConnections.get(SimulatedZones.URIS.indexOf(uri))) {
                        @Override
                        public CompletableFuture<ListPage> list(String prefix, String continuation) {
                            return CompletableFuture.completedFuture(new ListPage(List.of(), null));
                        }
                    };
                }
                int index = SimulatedZones.URIS.indexOf(
                        uri.replace(ALIAS_SUFFIX, "").replace(NEW_ADDRESS_SUFFIX, ""));
                if (!uri.endsWith(NEW_ADDRESS_SUFFIX)) {
                    return zoneConnections.get(index);
                }
                StoreConnection zone = zones.getStores().get(index).connect(process);
                // The invariants know a zone by one URI, so no stream may use this one.
                zone.holdRequests("put .*marker-.*");
                return zone;
            }
        }

        CompletableFuture<Leadership> startTakeover(int shard) {
            return shards.get(shard).takeOver(Long.MAX_VALUE);
        }

        void takeOver(int shard) {
            environment.await(startTakeover(shard));
        }

        void stepDown(int shard) {
            environment.await(shards.get(shard).stepDown());
        }

        void createDatabase(int shard) {
            takeOver(shard);
            awaitVersion(sendRequest(shard, newRequest().setCreateDatabase(CreateDatabase.getDefaultInstance())));
        }

        void holdSlotWrites(int... zoneIndexes) {
            for (int index : zoneIndexes) {
                zoneConnections.get(index).holdRequests("put log/.*");
            }
        }

        void holdCheckpoints() {
            connection.holdRequests("put .*/index/.*");
        }

        CompletableFuture<Response> startCommit(int shard) {
            Request.Builder request = newRequest();
            request.getCommitBuilder()
                    .addChangesBuilder()
                    .setTable("events")
                    .addAddedBlocks(BlockCodec.compressBlock(new byte[10]));
            return sendRequest(shard, request);
        }

        long commitBlock(int shard) {
            return awaitVersion(startCommit(shard));
        }

        CompletableFuture<Response> startLeaderRead() {
            return sendRequest(0, newRequest().setGetSnapshot(GetSnapshot.getDefaultInstance()));
        }

        CompletableFuture<Response> startStoreRead(int shard) {
            return shards.get(shard)
                    .readFromStore(newRequest()
                            .setGetSnapshot(GetSnapshot.getDefaultInstance())
                            .build());
        }

        CompletableFuture<Response> sendRequest(int shard, Request.Builder request) {
            return shards.get(shard).executeAsLeader(request.build());
        }

        @Override
        public void onUpdate(ByteString update) {}

        @Override
        public void onLeadershipLost(long epoch) {}
    }
}
