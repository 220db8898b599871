package io.varve.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.index.IndexCache;
import io.varve.engine.shard.EngineOptions;
import io.varve.engine.shard.Shard;
import io.varve.engine.shard.ShardContext;
import io.varve.engine.shard.ShardListener;
import io.varve.engine.store.ObjectFormat;
import io.varve.engine.store.StoreClient;
import io.varve.engine.stream.StreamLayout;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.RequestId;
import io.varve.protocol.v1.CreateDatabase;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.simulator.LatencyProfile;
import io.varve.simulator.SimulatorConfig;
import io.varve.simulator.StoreSimulator;
import io.varve.storage.ByteRange;
import io.varve.storage.DeleteResult;
import io.varve.storage.ListPage;
import io.varve.storage.ObjectStore;
import io.varve.storage.StoredObject;
import io.varve.storage.WriteResult;
import io.varve.storage.s3.S3ObjectStoreProvider;
import io.varve.testkit.VirtualEnvironment;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Counts the sequential requests from the start of a takeover to its first commit. They go through the S3 adapter to the store
 * simulator, and each takes {@link #LATENCY} of virtual time.
 */
@Tag("slow")
final class LongStreamTakeoverTest {
    private static final Duration LATENCY = Duration.ofMillis(50);
    private static final int KEY_COUNT = 10_000;

    /** The segments that the standby has not received. */
    private static final int UNREPLICATED_COUNT = 10;

    private static final int MAX_ROUND_TRIP_COUNT = 4;

    private final VirtualEnvironment environment = new VirtualEnvironment(1);
    private final Set<String> logKeys = new HashSet<>();

    @Test
    void standbyNeedsFewRoundTripsForStreamWithTenThousandKeys() throws Exception {
        try (StoreSimulator simulator = StoreSimulator.start(new SimulatorConfig().profile(LatencyProfile.NONE));
                ObjectStore adapter = S3ObjectStoreProvider.open(
                        URI.create("s3://varve?managed=true&endpoint=" + simulator.getEndpoint()), "key", "secret")) {
            Connection leaderConnection = new Connection(adapter);
            ObjectFormat format = environment
                    .await(ClusterIdentity.readOrCreate(leaderConnection, environment, 1))
                    .format();
            Shard standby = openShard(new Connection(adapter), format, "standby", update -> {});
            Shard leader = openShard(leaderConnection, format, "leader", update -> {
                if (logKeys.size() < KEY_COUNT) {
                    standby.applyUpdate(update);
                }
            });
            environment.await(leader.takeOver(0));
            environment.await(leader.executeAsLeader(newRequest()
                    .setCreateDatabase(CreateDatabase.getDefaultInstance())
                    .build()));
            environment.await(standby.warmUp());
            long version = 0;
            while (logKeys.size() < KEY_COUNT) {
                version = commitBlock(leader);
            }
            for (int index = 0; index < UNREPLICATED_COUNT; index++) {
                version = commitBlock(leader);
            }
            leaderConnection.isCut = true;
            environment.runFor(LATENCY);

            long startNanos = environment.nanoTime();
            environment.await(standby.takeOver(1));

            assertThat(commitBlock(standby)).isEqualTo(version + 1);
            assertThat((environment.nanoTime() - startNanos) / LATENCY.toNanos())
                    .isLessThanOrEqualTo(MAX_ROUND_TRIP_COUNT);
        }
    }

    private Shard openShard(ObjectStore connection, ObjectFormat format, String name, Consumer<ByteString> updates) {
        StoreClient store = new StoreClient(connection, format, environment);
        ShardContext context =
                new ShardContext(store, new IndexCache(16 << 20, environment), EngineOptions.DEFAULT, name, name);
        return new Shard(context, 0, new ShardListener() {
            @Override
            public void onUpdate(ByteString update) {
                updates.accept(update);
            }

            @Override
            public void onLeadershipLost(long epoch) {}
        });
    }

    private long commitBlock(Shard shard) {
        Request.Builder request = newRequest();
        request.getCommitBuilder()
                .addChangesBuilder()
                .setTable("events")
                .addAddedBlocks(BlockCodec.compressBlock(new byte[10]));
        Response response = environment.await(shard.executeAsLeader(request.build()));
        assertThat(response.hasReceipt()).as("%s", response).isTrue();
        return response.getReceipt().getVersion();
    }

    private Request.Builder newRequest() {
        return Request.newBuilder()
                .setDatabase("acme")
                .setRequestId(RequestId.generate(environment.currentTimeMillis(), environment.getRandom())
                        .toString());
    }

    /** Runs each request in the middle of its latency. It deletes nothing, so the stream keeps all its keys. */
    private final class Connection implements ObjectStore {
        private final ObjectStore adapter;
        boolean isCut;

        Connection(ObjectStore adapter) {
            this.adapter = adapter;
        }

        private <T> CompletableFuture<T> sendRequest(Supplier<CompletableFuture<T>> request) {
            CompletableFuture<T> reply = new CompletableFuture<>();
            if (!isCut) {
                environment.schedule(LATENCY.toNanos() / 2, () -> {
                    T result = request.get().join();
                    environment.schedule(LATENCY.toNanos() / 2, () -> reply.complete(result));
                });
            }
            return reply;
        }

        @Override
        public CompletableFuture<Optional<StoredObject>> get(String key, ByteRange range) {
            return sendRequest(() -> adapter.get(key, range));
        }

        @Override
        public CompletableFuture<WriteResult> putIfAbsent(String key, ByteBuffer bytes) {
            StreamLayout.parseSlotKey(key).ifPresent(slot -> logKeys.add(key));
            return sendRequest(() -> adapter.putIfAbsent(key, bytes));
        }

        @Override
        public CompletableFuture<WriteResult> compareAndSwap(String key, String token, ByteBuffer bytes) {
            return sendRequest(() -> adapter.compareAndSwap(key, token, bytes));
        }

        @Override
        public CompletableFuture<ListPage> list(String prefix, @Nullable String continuation) {
            return sendRequest(() -> adapter.list(prefix, continuation));
        }

        @Override
        public CompletableFuture<DeleteResult> delete(List<String> keys) {
            return sendRequest(() -> CompletableFuture.completedFuture(new DeleteResult(Map.of())));
        }

        @Override
        public void close() {}
    }
}
