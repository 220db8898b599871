package io.varve.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.varve.engine.block.BlockStore;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.identity.ClusterIdentity;
import io.varve.engine.identity.StoreAdmission;
import io.varve.engine.index.IndexCache;
import io.varve.engine.shard.Shard;
import io.varve.engine.shard.ShardContext;
import io.varve.engine.shard.ShardListener;
import io.varve.engine.store.StoreClient;
import io.varve.protocol.EpochPositions;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.ConcurrencyLimiter;
import io.varve.protocol.runtime.SystemEnvironment;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.NodeIdentity;
import io.varve.protocol.v1.NodeRecord;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.server.membership.NodeRecords;
import io.varve.server.routing.BlockReader;
import io.varve.server.routing.ErrorResponses;
import io.varve.storage.ObjectStore;
import io.varve.storage.StorageException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Answers reads from the store alone, with or without running nodes. It never writes to the store or closes it. */
public final class StoreReader implements RequestHandler, AutoCloseable {
    private static final int MAX_STARTUP_ATTEMPT_COUNT = 4;

    /** Each holds a connection, and the workers of a host share its ports. */
    static final int MAX_STORE_REQUEST_COUNT = 256;

    /** Further reads wait before they have cost anything, and are dropped at their timeout. */
    private static final int MAX_RUNNING_READ_COUNT = MAX_STORE_REQUEST_COUNT;

    /** Exceeds the read-ahead of a scan. */
    private static final int MAX_WAITING_READ_COUNT = 16_384;

    private static final Response SHED_RESPONSE =
            Failures.newOverloadResponse("The store reader gets more reads than it can serve");

    /** A shard that never takes over has no events. */
    private static final ShardListener NO_LISTENER = new ShardListener() {
        @Override
        public void onUpdate(ByteString update) {}

        @Override
        public void onLeadershipLost(long epoch) {}
    };

    private final SystemEnvironment environment;
    private final StoreClient store;
    private final List<Shard> shards;
    private final BlockReader blockReader;
    private final ConcurrencyLimiter readLimiter;

    /** R42: the store has the id of its original until it is adopted or forked, but not that cluster's later commits. */
    private final boolean isCopy;

    private StoreReader(
            ObjectStore objectStore, SystemEnvironment environment, ClusterIdentity identity, boolean isCopy) {
        this.environment = environment;
        this.isCopy = isCopy;
        readLimiter = new ConcurrencyLimiter(MAX_RUNNING_READ_COUNT, environment.newEventLoop());
        NodeOptions options = NodeOptions.DEFAULT;
        store = identity.newClient(
                new LimitedReadStore(
                        objectStore, new ConcurrencyLimiter(MAX_STORE_REQUEST_COUNT, environment.newEventLoop())),
                environment);
        ShardContext context = new ShardContext(
                store,
                new IndexCache(options.indexCacheBytes(), environment),
                options.engineOptions(),
                "",
                "",
                new MemoryPool(options.getMemoryPoolBytes()));
        shards = IntStream.range(0, identity.shardCount())
                .mapToObj(shard -> new Shard(context, shard, NO_LISTENER))
                .toList();
        blockReader = new BlockReader(new BlockStore(store), options.blockCacheBytes(), context.memoryPool());
    }

    /** Opens a reader, or throws {@link IllegalArgumentException} if no node has initialized {@code store}, or its cluster has moved. */
    public static StoreReader open(ObjectStore store) {
        return open(store, Startup.TIMEOUT);
    }

    /** Like {@link #open(ObjectStore)}, and throws {@link StorageException} unless the store answers within {@code timeout}. */
    public static StoreReader open(ObjectStore store, Duration timeout) {
        SystemEnvironment environment = Startup.newEnvironment("varve-reader");
        try {
            ClusterIdentity identity = Startup.awaitResult(
                            Startup.retryStep(
                                    environment.newEventLoop(),
                                    () -> ClusterIdentity.read(store, environment),
                                    MAX_STARTUP_ATTEMPT_COUNT),
                            timeout)
                    .orElseThrow(() -> new IllegalArgumentException(
                            "The store holds no Varve cluster: the object 'cluster' does not exist"));
            String successorUri = identity.footer().getIdentity().getSuccessorUri();
            checkArgument(successorUri.isEmpty(), "The cluster has moved from this store to '%s'", successorUri);
            boolean isCopy = Startup.awaitResult(
                    Startup.retryStep(
                            environment.newEventLoop(),
                            () -> StoreAdmission.isCopy(store, environment, identity),
                            MAX_STARTUP_ATTEMPT_COUNT),
                    timeout);
            return new StoreReader(store, environment, identity, isCopy);
        } catch (RuntimeException e) {
            environment.close();
            throw e;
        }
    }

    @Override
    public CompletableFuture<Response> handle(Request request) {
        String expectedId = request.getReceiver().getClusterId();
        if (!expectedId.isEmpty() && !expectedId.equals(getClusterId())) {
            return refuseRequest(
                    FailureCode.WRONG_CLUSTER,
                    "The store reader has cluster id " + getClusterId() + "; expected " + expectedId);
        }
        // A request that names a node verifies the store by that node's record.
        if (isCopy
                && !expectedId.isEmpty()
                && !request.getReceiver().getIsLearned()
                && request.getReceiver().getNodeId().isEmpty()) {
            return refuseRequest(
                    FailureCode.WRONG_CLUSTER,
                    "The store lacks the fingerprint of cluster " + expectedId
                            + ". It is a copy, or its objects were rewritten and it needs 'varve store adopt'");
        }
        CompletableFuture<Response> result = dispatchRequest(request.toBuilder()
                .setReceiver(request.getReceiver().toBuilder().setClusterId(getClusterId()))
                .build());
        return request.hasReceiver()
                ? result.thenApply(response -> response.toBuilder()
                        .setResponder(NodeIdentity.newBuilder().setClusterId(getClusterId()))
                        .build())
                : result;
    }

    private CompletableFuture<Response> dispatchRequest(Request request) {
        if (store.isClosed()) {
            return refuseRequest(FailureCode.UNREACHABLE, "The store reader is closed");
        }
        if (request.hasGetClusterStatus()) {
            return NodeRecords.readRecord(store, request.getReceiver().getNodeId())
                    .thenApply(record -> Response.newBuilder()
                            .setCluster(describeCluster(
                                    record.map(NodeRecord::getSequence).orElse(0L)))
                            .build())
                    .exceptionally(ErrorResponses::describeStoreError);
        }
        int shard;
        try {
            RequestValidator.validateRequest(request);
            shard = Requests.getShard(request, shards.size());
        } catch (IllegalArgumentException e) {
            return ErrorResponses.rejectRequest(e);
        }
        if (Requests.getKind(request) != Requests.Kind.READ) {
            // Not INVALID_ARGUMENT, which would claim that no leader can have accepted an earlier attempt (R11).
            return refuseRequest(
                    FailureCode.PERMISSION_DENIED,
                    "Operation " + request.getOperationCase() + " requires a node; a store reader is read-only");
        }
        // A watch mostly waits, without a connection.
        if (request.hasWatch()) {
            return startRead(shard, request);
        }
        if (readLimiter.countWaitingTasks() >= MAX_WAITING_READ_COUNT) {
            return CompletableFuture.completedFuture(SHED_RESPONSE);
        }
        long deadlineNanos = environment.nanoTime() + Requests.getTimeoutNanos(request);
        return readLimiter.submit(() -> environment.nanoTime() - deadlineNanos < 0
                ? startRead(shard, request)
                : CompletableFuture.completedFuture(SHED_RESPONSE));
    }

    private CompletableFuture<Response> startRead(int shard, Request request) {
        Supplier<CompletableFuture<Response>> read = () -> shards.get(shard).readFromStore(request);
        return blockReader
                .resolveRead(shard, request, read.get(), read)
                .thenApply(response -> EpochPositions.addShardCount(response, shards.size()));
    }

    private static CompletableFuture<Response> refuseRequest(FailureCode code, String message) {
        return CompletableFuture.completedFuture(Failures.newResponse(code, message));
    }

    private String getClusterId() {
        return HexFormat.of().toHexDigits(store.getClusterId());
    }

    /** Lists the shards, without nodes or leaders. {@code recordSequence} is that of the node that the request names. */
    private ClusterDescriptor describeCluster(long recordSequence) {
        ClusterDescriptor.Builder cluster =
                ClusterDescriptor.newBuilder().setClusterId(getClusterId()).setRecordSequence(recordSequence);
        for (int shard = 0; shard < shards.size(); shard++) {
            cluster.addShardsBuilder().setShard(shard);
        }
        return cluster.build();
    }

    @Override
    public void close() {
        store.close();
        environment.close();
    }
}
