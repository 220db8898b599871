package io.varve.server.routing;

import io.varve.engine.block.BlockStore;
import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.engine.flow.RequestMemory;
import io.varve.engine.shard.ShardContext;
import io.varve.protocol.EpochPositions;
import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.Transport;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.CreditRequest;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Answers validated shard requests: locally, through the leader or from the store. A mutation passes four stages, and skips
 * those that it does not need: convert rows, verify blocks, store blocks, deliver. Thread-safe.
 */
public final class RequestRouter {
    private static final int MAX_UPLOAD_COUNT = 3;

    private final List<ShardRoute> routes;
    private final LinkGate linkGate;
    private final CreditGate creditGate;
    private final MemoryPool memoryPool;
    private final MutationPreparer preparer;
    private final BlockUploader uploader;
    private final LeaderCaller leaderCaller;
    private final ReadRouter readRouter;
    private final BlockReader blockReader;
    private final FrameConverter frameConverter;
    private final RowOperations rowOperations;
    private final StoreFailureReporter storeFailureReporter;
    private final CpuReporter cpuReporter;

    public RequestRouter(
            List<ShardRoute> routes,
            ShardContext context,
            Transport transport,
            long blockCacheBytes,
            FlowControl flowControl,
            LinkGate linkGate) {
        this.routes = routes;
        this.linkGate = linkGate;
        Environment environment = context.store().getEnvironment();
        creditGate = new CreditGate(environment, linkGate::getLimit, flowControl.threadPressure()::getWaitNanos);
        memoryPool = context.memoryPool();
        EventLoop eventLoop = environment.newEventLoop();
        leaderCaller = new LeaderCaller(environment, transport);
        readRouter = new ReadRouter(eventLoop, leaderCaller);
        storeFailureReporter = new StoreFailureReporter(context.store());
        BlockStore blockStore = new BlockStore(context.store());
        preparer = new MutationPreparer(environment, flowControl);
        uploader = new BlockUploader(context, flowControl, leaderCaller, blockStore);
        blockReader = new BlockReader(blockStore, blockCacheBytes, memoryPool);
        frameConverter = new FrameConverter(flowControl);
        rowOperations = new RowOperations(flowControl);
        cpuReporter =
                new CpuReporter(routes, leaderCaller, flowControl.workerQueue().getCpuMeter(), eventLoop);
    }

    /** Returns a future that never fails. */
    public CompletableFuture<Response> routeRequest(int shard, Request request) {
        ShardRoute route = routes.get(shard);
        route.recordLoad(request);
        // Waiting requests for credits must not take the memory of renewals and resolves.
        MemoryPool.Reservation reservation = memoryPool.newReservation(
                Requests.isSheddable(request) || request.getGetLogPosition().hasCredit()
                        ? Stage.REQUESTS
                        : Stage.PRIORITY_REQUESTS,
                Requests.getOwner(request));
        CompletableFuture<Response> result =
                admitRequest(route, request, reservation).whenComplete((response, error) -> reservation.release());
        return storeFailureReporter.reportFailure(request, result).handle((response, error) -> {
            if (error != null) {
                return ErrorResponses.describeError(error);
            }
            if (request.hasInternal()) {
                return response;
            }
            Response completed = EpochPositions.addShardCount(response, routes.size());
            Destination destination = route.getDestination();
            return destination.isRemote()
                    ? completed.toBuilder()
                            .setLeaderAddress(destination.address())
                            .build()
                    : completed;
        });
    }

    /** Sends the CPU time that this node has not reported yet to the leaders. */
    public void reportCpuTimes() {
        cpuReporter.reportTimes();
    }

    /** Returns whether no request is in progress. */
    public boolean isIdle() {
        return memoryPool.getUsedBytes(Stage.REQUESTS) + memoryPool.getUsedBytes(Stage.PRIORITY_REQUESTS) == 0;
    }

    private CompletableFuture<Response> admitRequest(
            ShardRoute route, Request request, MemoryPool.Reservation reservation) {
        try {
            return RequestMemory.isReserved(request) || reservation.tryResize(RequestMemory.estimateBytes(request))
                    ? creditGate.trackRequest(
                            request, () -> linkGate.admitRequest(request, () -> dispatchRequest(route, request)))
                    : CompletableFuture.completedFuture(reservation.describeRefusal());
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private CompletableFuture<Response> dispatchRequest(ShardRoute route, Request request) {
        if (Requests.getKind(request) == Requests.Kind.READ) {
            return RowOperations.isNeeded(request)
                    ? rowOperations.executeRequest(route, request, blockRead -> executeRead(route, blockRead))
                    : executeRead(route, request);
        }
        if (request.getGetLogPosition().hasCredit()) {
            return awaitCredit(route, request);
        }
        Optional<String> mismatch = BlockTrust.findChecksumMismatch(request);
        if (mismatch.isPresent()) {
            return CompletableFuture.completedFuture(
                    Failures.newResponse(FailureCode.INVALID_ARGUMENT, mismatch.get()));
        }
        if (preparer.isNeeded(request)) {
            return preparer.prepareRequest(route, request, prepared -> storeAndDeliver(route, prepared));
        }
        return request.hasInternal() ? route.getShard().executeAsLeader(request) : storeAndDeliver(route, request);
    }

    /** The node that will write the blocks grants the credit. Any other forwards the request, as it would forward the mutation. */
    private CompletableFuture<Response> awaitCredit(ShardRoute route, Request request) {
        CreditRequest credit = request.getGetLogPosition().getCredit();
        if (credit.getIsUpload() || route.getDestination().isLocal()) {
            return creditGate.awaitCredit(route.getIndex(), Requests.getOwner(request), credit);
        }
        CompletableFuture<Response> forwarded = request.hasInternal()
                ? route.getShard().executeAsLeader(request)
                : leaderCaller.callLeader(route, request);
        // This node may have taken the shard over meanwhile.
        return forwarded.thenCompose(response -> route.getDestination().isLocal()
                ? creditGate.awaitCredit(route.getIndex(), Requests.getOwner(request), credit)
                : CompletableFuture.completedFuture(response));
    }

    private CompletableFuture<Response> executeRead(ShardRoute route, Request request) {
        if (request.hasInternal()) {
            CompletableFuture<Response> read = readRouter.sendRead(route, request);
            return request.hasReadBlock() && linkGate.getLimit() == Long.MAX_VALUE
                    ? read.thenApply(response -> blockReader.attachRecentBlock(request, response))
                    : read;
        }
        return blockReader
                .resolveRead(
                        route.getIndex(),
                        request,
                        readRouter.sendRead(route, request),
                        readRouter.newRelocator(route, request))
                .thenCompose(response -> frameConverter.convertIfNeeded(request, response));
    }

    private CompletableFuture<Response> storeAndDeliver(ShardRoute route, Request request) {
        if (!uploader.mayBeInline(request)) {
            return uploadAndDeliver(route, request, 1);
        }
        return deliverRequest(route, request).thenCompose(response -> uploadIfRequired(route, request, response, 1));
    }

    /** A leader refuses inline blocks by its {@code UploadPolicy}, and uploads of an expired generation. */
    private CompletableFuture<Response> uploadIfRequired(
            ShardRoute route, Request request, Response response, int uploadCount) {
        uploader.recordResponse(request, response);
        return Failures.hasCode(response, FailureCode.UPLOAD_REQUIRED)
                ? uploadAndDeliver(route, request, uploadCount)
                : CompletableFuture.completedFuture(response);
    }

    private CompletableFuture<Response> uploadAndDeliver(ShardRoute route, Request request, int uploadCount) {
        if (uploadCount > MAX_UPLOAD_COUNT) {
            return CompletableFuture.completedFuture(Failures.newResponse(
                    FailureCode.STORE_UNAVAILABLE,
                    "The upload generation expired during each of " + MAX_UPLOAD_COUNT + " uploads"));
        }
        Response refusal = storeFailureReporter.findUploadRefusal();
        if (refusal != null) {
            return CompletableFuture.completedFuture(refusal);
        }
        return uploader.uploadBlocks(route, request, uploaded -> leaderCaller.callLeader(route, uploaded))
                .thenCompose(response -> uploadIfRequired(route, request, response, uploadCount + 1));
    }

    private CompletableFuture<Response> deliverRequest(ShardRoute route, Request request) {
        if (!route.getDestination().isLocal()) {
            return leaderCaller.callLeader(route, request);
        }
        return route.getShard()
                .executeAsLeader(request)
                .thenCompose(response -> LeaderCaller.isUndelivered(response)
                        ? leaderCaller.callLeader(route, request)
                        : CompletableFuture.completedFuture(response));
    }
}
