package io.varve.server.routing;

import io.varve.engine.block.BlockStore;
import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.OwnerLimit;
import io.varve.engine.flow.QueuedWork;
import io.varve.engine.flow.ShedException;
import io.varve.engine.flow.WriteWindow;
import io.varve.engine.shard.ShardContext;
import io.varve.engine.stream.Streams;
import io.varve.protocol.Requests;
import io.varve.protocol.UploaderHints;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The third stage of a mutation: it stores the blocks that do not travel in the log. Thread-safe. */
final class BlockUploader {
    private static final long MIN_UPLOAD_WINDOW_BYTES = 32 << 20;

    /** Imports take all the CPU time that they are given, and their small batches grow while they wait. */
    private static final int MAX_STAGING_COUNT = 64;

    /** Leaves half of {@link #uploadWindow} to the other databases. */
    private static final int MAX_OWNER_UPLOAD_COUNT = 128;

    private static final int MIN_OWNER_UPLOAD_COUNT = 2;

    /** An owner's limit halves for each such share of the node's writes that the store throttles. */
    private static final double HALVING_THROTTLED_SHARE = 0.02;

    private final Environment environment;
    private final FlowControl flowControl;
    private final LeaderCaller leaderCaller;
    private final BlockStore blockStore;
    private final WriteWindow uploadWindow;

    /** Imports fill any window, and a commit would then wait for a turn of each. */
    private final WriteWindow stagingWindow;

    private final OwnerLimit ownerLimit;
    private final UploadBatcher batcher;
    private final UploaderHints hints;
    private final Streams streams;
    private final long inlineCommitBytes;

    BlockUploader(ShardContext context, FlowControl flowControl, LeaderCaller leaderCaller, BlockStore blockStore) {
        this.flowControl = flowControl;
        this.leaderCaller = leaderCaller;
        this.blockStore = blockStore;
        environment = context.store().getEnvironment();
        uploadWindow = new WriteWindow(MIN_UPLOAD_WINDOW_BYTES, environment);
        stagingWindow = new WriteWindow(MIN_UPLOAD_WINDOW_BYTES, Long.MAX_VALUE, MAX_STAGING_COUNT, environment);
        ownerLimit = new OwnerLimit(
                () -> computeOwnerLimit(context.store().getHedgePolicy().getThrottledWriteShare()));
        batcher = new UploadBatcher(environment, this::uploadBatch);
        hints = new UploaderHints(environment::nanoTime);
        streams = context.streams();
        inlineCommitBytes = context.options().inlineCommitBytes();
    }

    /** A store throttles log writes and uploads alike, so uploads must yield its quota to the log. See journal/throttled-bucket.md. */
    private static int computeOwnerLimit(double throttledShare) {
        double divisor = Math.pow(2, throttledShare / HALVING_THROTTLED_SHARE);
        return Math.max(MIN_OWNER_UPLOAD_COUNT, (int) (MAX_OWNER_UPLOAD_COUNT / divisor));
    }

    /** Returns false if the leader is known to refuse the blocks of {@code request}, which then need not cross its link. */
    boolean mayBeInline(Request request) {
        return Requests.fitsInline(request, inlineCommitBytes)
                && hints.findUploaders(request).isEmpty();
    }

    /** Learns from the leader's {@code response} whether it refuses the blocks of the database. */
    void recordResponse(Request request, Response response) {
        hints.recordResponse(request, response);
    }

    /** Passes the request, with locations in place of its blocks, to {@code nextStage}. */
    CompletableFuture<Response> uploadBlocks(
            ShardRoute route, Request request, Function<Request, CompletableFuture<Response>> nextStage) {
        Response shedResponse = Admission.findShedResponse(flowControl, route, request, QueuedWork.Lane.BULK);
        if (shedResponse != null) {
            return CompletableFuture.completedFuture(shedResponse);
        }
        long timeoutNanos = Requests.getTimeoutNanos(request);
        long startNanos = environment.nanoTime();
        return batcher.uploadBlocks(route, request)
                .handle((uploaded, error) -> error == null
                        ? nextStage.apply(addUploadTime(uploaded, timeoutNanos, environment.nanoTime() - startNanos))
                        : CompletableFuture.completedFuture(ErrorResponses.describeStoreError(error)))
                .thenCompose(Function.identity());
    }

    private CompletableFuture<List<Request>> uploadBatch(ShardRoute route, List<Request> requests) {
        Request generationRequest = Request.newBuilder()
                .setDatabase(requests.get(0).getDatabase())
                .setGetLogPosition(GetLogPosition.newBuilder().setForUpload(true))
                .build();
        return leaderCaller
                .callLeader(route, generationRequest)
                .thenCompose(status -> status.hasFailure()
                        ? CompletableFuture.failedFuture(new ShedException(status))
                        : submitBatch(route.getIndex(), status.getLogStatus().getUploadGeneration(), requests));
    }

    private CompletableFuture<List<Request>> submitBatch(int shard, long generation, List<Request> requests) {
        Request first = requests.get(0);
        return flowControl
                .workerQueue()
                .submitWrite(
                        Requests.getOwner(first),
                        requests.stream()
                                .mapToLong(Requests::getTimeoutNanos)
                                .max()
                                .orElseThrow(),
                        streams.findSaturatedWindow()
                                .filter(window -> Requests.fitsInline(first, inlineCommitBytes))
                                .orElse(first.hasStageBatch() ? stagingWindow : uploadWindow),
                        ownerLimit,
                        requests.stream().mapToLong(Request::getSerializedSize).sum(),
                        () -> requests.size() == 1
                                ? blockStore
                                        .uploadBlocks(shard, generation, first)
                                        .thenApply(List::of)
                                : blockStore.uploadSharedObject(shard, generation, requests));
    }

    private static Request addUploadTime(Request request, long timeoutNanos, long uploadNanos) {
        return Requests.limitTimeout(
                request.toBuilder()
                        .setInternal(request.getInternal().toBuilder()
                                .setUploadMs(TimeUnit.NANOSECONDS.toMillis(uploadNanos)))
                        .build(),
                timeoutNanos - uploadNanos);
    }
}
