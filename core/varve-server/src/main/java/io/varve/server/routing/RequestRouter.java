package io.varve.server.routing;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.engine.block.BlockStore;
import io.varve.engine.shard.ShardContext;
import io.varve.engine.store.WriteBacklog;
import io.varve.protocol.BlockCodec;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestValidator;
import io.varve.protocol.Requests;
import io.varve.protocol.Transport;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.NewBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.TableChange;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Answers validated shard requests: locally, through the leader or from the store. Thread-safe. */
public final class RequestRouter {
    private static final int MAX_UPLOAD_COUNT = 3;
    private static final long RESERVED_BYTES = 16 << 20;
    private static final long MIN_UPLOAD_BACKLOG_BYTES = 32 << 20;

    private final List<ShardRoute> routes;
    private final Environment environment;
    private final EventLoop eventLoop;
    private final LeaderCaller leaderCaller;
    private final ReadRouter readRouter;
    private final StoreFailureReporter storeFailureReporter;
    private final BlockStore blockStore;
    private final WriteBacklog uploadBacklog;
    private final BlockReader blockReader;
    /** Covers requests that are compressed, uploaded, held or forwarded. A local shard has its own admission. */
    private final ByteBudget budget;

    /** The part of {@link #budget} that staging may use, so that imports leave room for commits and reads. */
    private final ByteBudget stagingBudget;

    private final ByteBudget reservedBudget = new ByteBudget("renew, abort and resolve requests", RESERVED_BYTES);
    private final long inlineCommitBytes;

    public RequestRouter(
            List<ShardRoute> routes,
            ShardContext context,
            Transport transport,
            long blockCacheBytes,
            long maxPendingBytes) {
        this.routes = routes;
        environment = context.store().getEnvironment();
        eventLoop = environment.newEventLoop();
        leaderCaller = new LeaderCaller(environment, transport);
        readRouter = new ReadRouter(eventLoop, leaderCaller);
        storeFailureReporter = new StoreFailureReporter(context.store().getWriteFailures(), eventLoop);
        blockStore = new BlockStore(context.store());
        uploadBacklog = new WriteBacklog(
                "The node's upload path",
                MIN_UPLOAD_BACKLOG_BYTES,
                context.store().getEnvironment());
        budget = new ByteBudget("requests in progress", maxPendingBytes);
        blockReader = new BlockReader(blockStore, blockCacheBytes, budget);
        stagingBudget = new ByteBudget("staged batches in progress", maxPendingBytes / 4 * 3);
        inlineCommitBytes = context.options().inlineCommitBytes();
    }

    /** Returns a future that never fails. */
    public CompletableFuture<Response> routeRequest(int shard, Request request) {
        ShardRoute route = routes.get(shard);
        return storeFailureReporter
                .reportFailure(request, admitRequest(route, request))
                .handle((response, error) -> {
                    if (error != null) {
                        return ErrorResponses.describeUnexpectedError(error);
                    }
                    Destination destination = route.getDestination();
                    return destination.isRemote() && !request.hasInternal()
                            ? response.toBuilder()
                                    .setLeaderAddress(destination.address())
                                    .build()
                            : response;
                });
    }

    /** Returns whether no request is being uploaded, held, forwarded or read. */
    public boolean isIdle() {
        return budget.isIdle();
    }

    private CompletableFuture<Response> admitRequest(ShardRoute route, Request request) {
        Response refusal = route.getShard().findOverloadRefusal(request);
        if (refusal != null) {
            return CompletableFuture.completedFuture(refusal);
        }
        return request.hasStageBatch() && !request.hasInternal()
                ? stagingBudget.runOperation(request.getSerializedSize(), () -> dispatchRequest(route, request))
                : dispatchRequest(route, request);
    }

    private CompletableFuture<Response> dispatchRequest(ShardRoute route, Request request) {
        if (hasUnpreparedBlock(request)) {
            return budget.runOperation(
                    request.getSerializedSize(),
                    () -> CompletableFuture.completedFuture(request)
                            .thenComposeAsync(
                                    unprepared -> prepareAndSend(route, unprepared),
                                    environment.getBackgroundExecutor()));
        }
        boolean isRead = Requests.getKind(request) == Requests.Kind.READ;
        if (request.hasInternal()) {
            return isRead
                    ? readRouter.readLocally(route, request)
                    : route.getShard().executeAsLeader(request);
        }
        if (isRead) {
            return budget.runOperation(
                    request.getSerializedSize(),
                    () -> blockReader.resolveRead(
                            route.getIndex(),
                            readRouter.sendRead(route, request),
                            () -> readRouter.readFromStore(route, request)));
        }
        if (Requests.hasReservedCapacity(request)) {
            return reservedBudget.runOperation(request.getSerializedSize(), () -> sendToLeader(route, request));
        }
        if (route.getDestination().isLocal() && fitsInline(request)) {
            return executeLocally(route, request);
        }
        return budget.runOperation(request.getSerializedSize(), () -> sendToLeader(route, request));
    }

    private CompletableFuture<Response> executeLocally(ShardRoute route, Request request) {
        return route.getShard().executeAsLeader(request).thenCompose(response -> {
            if (LeaderCaller.isUndelivered(response)) {
                return budget.runOperation(request.getSerializedSize(), () -> sendToLeader(route, request));
            }
            return requiresUpload(response)
                    ? budget.runOperation(request.getSerializedSize(), () -> uploadAndSend(route, request, 1))
                    : CompletableFuture.completedFuture(response);
        });
    }

    private CompletableFuture<Response> prepareAndSend(ShardRoute route, Request request) {
        Request prepared;
        try {
            checkArgument(!request.hasInternal(), "A forwarded request has an uncompressed or unverified block");
            prepared = Requests.mapBlocks(request, RequestRouter::prepareBlock).build();
            RequestValidator.validateRequest(prepared);
        } catch (IllegalArgumentException e) {
            return ErrorResponses.rejectRequest(e);
        }
        return sendToLeader(route, prepared);
    }

    private CompletableFuture<Response> sendToLeader(ShardRoute route, Request request) {
        if (!fitsInline(request)) {
            return uploadAndSend(route, request, 1);
        }
        return leaderCaller
                .callLeader(route, request)
                .thenCompose(response -> requiresUpload(response)
                        ? uploadAndSend(route, request, 1)
                        : CompletableFuture.completedFuture(response));
    }

    private CompletableFuture<Response> uploadAndSend(ShardRoute route, Request request, int uploadCount) {
        if (uploadCount > MAX_UPLOAD_COUNT) {
            return CompletableFuture.completedFuture(Failures.newResponse(
                    FailureCode.STORE_UNAVAILABLE,
                    "The upload generation expired during each of " + MAX_UPLOAD_COUNT + " uploads"));
        }
        Response refusal = uploadBacklog.findRefusal(request);
        if (refusal != null) {
            return CompletableFuture.completedFuture(refusal);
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
                .thenCompose(response -> requiresUpload(response)
                        ? uploadAndSend(route, request, uploadCount + 1)
                        : CompletableFuture.completedFuture(response));
    }

    private CompletableFuture<Response> sendUploaded(ShardRoute route, Request request, long generation) {
        CompletableFuture<Request> upload = blockStore.uploadBlocks(route.getIndex(), generation, request);
        uploadBacklog.addWrite(request.getSerializedSize(), upload);
        return upload.handle((uploaded, error) -> error == null
                        ? leaderCaller.callLeader(route, uploaded)
                        : CompletableFuture.completedFuture(ErrorResponses.describeStoreError(error)))
                .thenCompose(Function.identity());
    }

    private boolean fitsInline(Request request) {
        return Requests.fitsInline(request, inlineCommitBytes);
    }

    private static boolean requiresUpload(Response response) {
        return Failures.hasCode(response, FailureCode.UPLOAD_REQUIRED);
    }

    private static boolean hasUnpreparedBlock(Request request) {
        for (TableChange change : Requests.getChanges(request)) {
            for (NewBlock block : change.getAddedBlocksList()) {
                if (block.hasUncompressedData() || !block.getVerified()) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Compresses or verifies a block, unless its sender has. */
    private static NewBlock prepareBlock(NewBlock block) {
        if (block.hasUncompressedData()) {
            return BlockCodec.compressBlock(block.getUncompressedData().toByteArray())
                    .setMetadata(block.getMetadata())
                    .build();
        }
        if (!block.getVerified()) {
            BlockCodec.decompressContent(
                    "An added block", block.getData(), block.getUncompressedSize(), block.getContentHash());
        }
        return block.toBuilder().setVerified(true).build();
    }
}
