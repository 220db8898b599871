package io.varve.server.routing;

import io.varve.engine.block.BlockStore;
import io.varve.engine.flow.Job;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.MemoryPool.Stage;
import io.varve.engine.flow.RequestMemory;
import io.varve.engine.flow.WorkerQueue;
import io.varve.engine.flow.WriteWindow;
import io.varve.engine.shard.ShardContext;
import io.varve.engine.stream.Streams;
import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.Transport;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers validated shard requests: locally, through the leader or from the store. Thread-safe. */
public final class RequestRouter {
    private static final int MAX_UPLOAD_COUNT = 3;
    private static final long MIN_UPLOAD_WINDOW_BYTES = 32 << 20;

    private final List<ShardRoute> routes;
    private final Environment environment;
    private final MemoryPool memoryPool;
    private final WorkerQueue workerQueue;
    private final LeaderCaller leaderCaller;
    private final ReadRouter readRouter;
    private final StoreFailureReporter storeFailureReporter;
    private final BlockStore blockStore;
    private final WriteWindow uploadWindow;
    private final Streams streams;
    private final BlockReader blockReader;
    private final FrameConverter frameConverter;
    private final long inlineCommitBytes;

    public RequestRouter(
            List<ShardRoute> routes,
            ShardContext context,
            Transport transport,
            long blockCacheBytes,
            WorkerQueue workerQueue) {
        this.routes = routes;
        this.workerQueue = workerQueue;
        environment = context.store().getEnvironment();
        memoryPool = context.memoryPool();
        EventLoop eventLoop = environment.newEventLoop();
        leaderCaller = new LeaderCaller(environment, transport);
        readRouter = new ReadRouter(eventLoop, leaderCaller, context.store().getSpeculationBudget());
        storeFailureReporter = new StoreFailureReporter(context.store());
        blockStore = new BlockStore(context.store());
        uploadWindow = new WriteWindow(MIN_UPLOAD_WINDOW_BYTES, environment);
        blockReader = new BlockReader(blockStore, blockCacheBytes, memoryPool);
        frameConverter = new FrameConverter(workerQueue, memoryPool);
        streams = context.streams();
        inlineCommitBytes = context.options().inlineCommitBytes();
    }

    /** Returns a future that never fails. */
    public CompletableFuture<Response> routeRequest(int shard, Request request) {
        ShardRoute route = routes.get(shard);
        route.recordLoad(request);
        MemoryPool.Reservation reservation = memoryPool.newReservation(
                Requests.isSheddable(request) ? Stage.REQUESTS : Stage.PRIORITY_REQUESTS, request.getDatabase());
        CompletableFuture<Response> result =
                admitRequest(route, request, reservation).whenComplete((response, error) -> reservation.release());
        return storeFailureReporter.reportFailure(request, result).handle((response, error) -> {
            if (error != null) {
                return ErrorResponses.describeError(error);
            }
            Destination destination = route.getDestination();
            return destination.isRemote() && !request.hasInternal()
                    ? response.toBuilder()
                            .setLeaderAddress(destination.address())
                            .build()
                    : response;
        });
    }

    /** Returns whether no request is in progress. */
    public boolean isIdle() {
        return memoryPool.getUsedBytes(Stage.REQUESTS) + memoryPool.getUsedBytes(Stage.PRIORITY_REQUESTS) == 0;
    }

    private CompletableFuture<Response> admitRequest(
            ShardRoute route, Request request, MemoryPool.Reservation reservation) {
        try {
            return reservation.tryResize(RequestMemory.estimateBytes(request))
                    ? dispatchRequest(route, request)
                    : CompletableFuture.completedFuture(MemoryPool.EXHAUSTED_RESPONSE);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private CompletableFuture<Response> dispatchRequest(ShardRoute route, Request request) {
        if (RowOperations.isRowOperation(request)) {
            return new RowOperations(workerQueue, memoryPool, environment, request)
                    .executeRequest(
                            lane -> findShedResponse(route, request, lane),
                            converted -> dispatchRequest(route, converted));
        }
        if (BlockPreparer.isNeeded(request)) {
            return prepareAndSend(route, request);
        }
        boolean isRead = Requests.getKind(request) == Requests.Kind.READ;
        if (request.hasInternal()) {
            return isRead
                    ? readRouter.readLocally(route, request)
                    : route.getShard().executeAsLeader(request);
        }
        if (isRead) {
            return blockReader
                    .resolveRead(
                            route.getIndex(),
                            request,
                            readRouter.sendRead(route, request),
                            () -> readRouter.readFromStore(route, request))
                    .thenCompose(response -> frameConverter.convertIfNeeded(request, response));
        }
        return route.getDestination().isLocal() && fitsInline(request)
                ? executeLocally(route, request)
                : sendToLeader(route, request);
    }

    private CompletableFuture<Response> executeLocally(ShardRoute route, Request request) {
        return route.getShard()
                .executeAsLeader(request)
                .thenCompose(response -> LeaderCaller.isUndelivered(response)
                        ? sendToLeader(route, request)
                        : uploadIfRequired(route, request, response, 1));
    }

    /** Asks the shard too, so that no work is spent on a request that it would shed. */
    private @Nullable Response findShedResponse(ShardRoute route, Request request, Job.Lane lane) {
        Response response = workerQueue.findShedResponse(request.getDatabase(), lane);
        return response == null ? route.getShard().findShedResponse(request) : response;
    }

    private CompletableFuture<Response> prepareAndSend(ShardRoute route, Request request) {
        Response shedResponse = findShedResponse(route, request, Job.Lane.MUTATION);
        if (shedResponse != null) {
            return CompletableFuture.completedFuture(shedResponse);
        }
        long deadlineNanos = environment.nanoTime() + Requests.getTimeoutNanos(request);
        return CompletableFuture.completedFuture(request)
                .thenCompose(ignored -> prepareBlocks(new BlockPreparer(request), request.getDatabase(), deadlineNanos))
                .handle((prepared, error) -> {
                    if (error == null) {
                        return sendToLeader(route, limitTimeout(prepared, deadlineNanos));
                    }
                    return Futures.unwrapCause(error) instanceof IllegalArgumentException invalid
                            ? ErrorResponses.rejectRequest(invalid)
                            : CompletableFuture.<Response>failedFuture(error);
                })
                .thenCompose(Function.identity());
    }

    private CompletableFuture<Request> prepareBlocks(BlockPreparer preparer, String database, long deadlineNanos) {
        return workerQueue
                .submitTurn(database, Job.Lane.MUTATION, deadlineNanos - environment.nanoTime(), preparer::runTurn)
                .thenCompose(prepared -> prepared.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> prepareBlocks(preparer, database, deadlineNanos)));
    }

    private Request limitTimeout(Request request, long deadlineNanos) {
        return Requests.limitTimeout(request, deadlineNanos - environment.nanoTime());
    }

    private CompletableFuture<Response> sendToLeader(ShardRoute route, Request request) {
        return fitsInline(request)
                ? leaderCaller
                        .callLeader(route, request)
                        .thenCompose(response -> uploadIfRequired(route, request, response, 1))
                : uploadAndSend(route, request, 1);
    }

    private CompletableFuture<Response> uploadIfRequired(
            ShardRoute route, Request request, Response response, int uploadCount) {
        return Failures.hasCode(response, FailureCode.UPLOAD_REQUIRED)
                ? uploadAndSend(route, request, uploadCount)
                : CompletableFuture.completedFuture(response);
    }

    private CompletableFuture<Response> uploadAndSend(ShardRoute route, Request request, int uploadCount) {
        if (uploadCount > MAX_UPLOAD_COUNT) {
            return CompletableFuture.completedFuture(Failures.newResponse(
                    FailureCode.STORE_UNAVAILABLE,
                    "The upload generation expired during each of " + MAX_UPLOAD_COUNT + " uploads"));
        }
        Response shedResponse = findShedResponse(route, request, Job.Lane.BULK);
        if (shedResponse != null) {
            return CompletableFuture.completedFuture(shedResponse);
        }
        Request generationRequest = Request.newBuilder()
                .setDatabase(request.getDatabase())
                .setGetLogPosition(GetLogPosition.newBuilder().setForUpload(true))
                .build();
        return leaderCaller
                .callLeader(route, generationRequest)
                .thenCompose(status -> status.hasFailure()
                        ? CompletableFuture.completedFuture(status)
                        : sendUploaded(route, request, status.getLogStatus().getUploadGeneration()))
                .thenCompose(response -> uploadIfRequired(route, request, response, uploadCount + 1));
    }

    private CompletableFuture<Response> sendUploaded(ShardRoute route, Request request, long generation) {
        long timeoutNanos = Requests.getTimeoutNanos(request);
        long startNanos = environment.nanoTime();
        return workerQueue
                .submitWrite(
                        request.getDatabase(),
                        timeoutNanos,
                        streams.findSaturatedWindow()
                                .filter(window -> fitsInline(request))
                                .orElse(uploadWindow),
                        request.getSerializedSize(),
                        () -> blockStore.uploadBlocks(route.getIndex(), generation, request))
                .handle((uploaded, error) -> error == null
                        ? leaderCaller.callLeader(
                                route, limitTimeout(addUploadTime(uploaded, startNanos), startNanos + timeoutNanos))
                        : CompletableFuture.completedFuture(ErrorResponses.describeStoreError(error)))
                .thenCompose(Function.identity());
    }

    private Request addUploadTime(Request request, long startNanos) {
        long uploadMillis = TimeUnit.NANOSECONDS.toMillis(environment.nanoTime() - startNanos);
        return request.toBuilder()
                .setInternal(request.getInternal().toBuilder().setUploadMs(uploadMillis))
                .build();
    }

    private boolean fitsInline(Request request) {
        return Requests.fitsInline(request, inlineCommitBytes);
    }
}
