package io.varve.server.routing;

import io.varve.engine.flow.FlowControl;
import io.varve.engine.flow.MemoryPool;
import io.varve.engine.flow.QueuedWork;
import io.varve.engine.flow.RequestMemory;
import io.varve.engine.flow.ShedException;
import io.varve.engine.flow.TenantTask;
import io.varve.protocol.BranchNames;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The first two stages of a mutation: it converts Arrow rows to blocks, and verifies the blocks. A re-send shares the work of
 * an attempt that is still in progress. Thread-safe.
 */
final class MutationPreparer {
    private record Identity(String database, String requestId, String idempotencyKey) {}

    private record Preparation(Request request, TenantTask task, CompletableFuture<Request> result) {}

    private final Environment environment;
    private final FlowControl flowControl;
    private final BlockTrust trust;
    private final Map<Identity, Preparation> preparations = new ConcurrentHashMap<>();

    MutationPreparer(Environment environment, FlowControl flowControl) {
        this.environment = environment;
        this.flowControl = flowControl;
        trust = new BlockTrust(environment);
    }

    /** Call it once for each request. */
    boolean isNeeded(Request request) {
        return request.hasCommitRows() || (!trust.trySkipVerification(request) && BlockVerifier.isNeeded(request));
    }

    /** Passes the prepared request, with the rest of its timeout, to {@code nextStage}. */
    CompletableFuture<Response> prepareRequest(
            ShardRoute route, Request request, Function<Request, CompletableFuture<Response>> nextStage) {
        return BlockVerifier.tryVerifyInline(request, trust)
                .map(nextStage)
                .orElseGet(() -> prepareInTurns(route, request, nextStage));
    }

    private CompletableFuture<Response> prepareInTurns(
            ShardRoute route, Request request, Function<Request, CompletableFuture<Response>> nextStage) {
        long timeoutNanos = Requests.getTimeoutNanos(request);
        long deadlineNanos = environment.nanoTime() + timeoutNanos;
        Identity identity = new Identity(request.getDatabase(), request.getRequestId(), request.getIdempotencyKey());
        Preparation own = new Preparation(
                request, flowControl.newTask(request, QueuedWork.Lane.MUTATION), new CompletableFuture<>());
        Preparation earlier = preparations.putIfAbsent(identity, own);
        if (earlier != null && copyAttemptFields(request, earlier.request()).equals(request)) {
            earlier.task().extendDeadline(timeoutNanos);
            return continueRequest(earlier, request, deadlineNanos, nextStage);
        }
        Response shedResponse = Admission.findShedResponse(flowControl, route, request, QueuedWork.Lane.MUTATION);
        MemoryPool.Reservation encodedBlocks = flowControl
                .memoryPool()
                .newFurtherReservation(
                        BranchNames.getDatabase(request.getDatabase()), RequestMemory.estimateBytes(request));
        CompletableFuture<Request> prepared = shedResponse == null
                ? runStages(own.task(), request, encodedBlocks)
                : CompletableFuture.failedFuture(new ShedException(shedResponse));
        prepared.whenComplete((result, error) -> {
            if (error == null) {
                own.result().complete(result);
            } else {
                own.result().completeExceptionally(error);
            }
        });
        return continueRequest(own, request, deadlineNanos, nextStage).whenComplete((response, error) -> {
            encodedBlocks.release();
            if (earlier == null) {
                preparations.remove(identity);
            }
        });
    }

    private CompletableFuture<Request> runStages(
            TenantTask task, Request request, MemoryPool.Reservation encodedBlocks) {
        CompletableFuture<Request> converted = request.hasCommitRows()
                ? task.runStep(() -> RowOperations.convertCommit(request))
                        .thenApply(commit -> reserveGrowth(request, commit, encodedBlocks))
                : CompletableFuture.completedFuture(request);
        return converted.thenCompose(commit -> verifyBlocks(task, new BlockVerifier(commit, trust)));
    }

    /** The reservation of {@code request} covers one copy of its size besides its rows, but the blocks can be far larger. */
    private static Request reserveGrowth(Request request, Request commit, MemoryPool.Reservation encodedBlocks) {
        if (!encodedBlocks.tryResize(Math.max(0, RequestMemory.estimateBytes(commit) - request.getSerializedSize()))) {
            throw new ShedException(encodedBlocks.describeRefusal());
        }
        return commit;
    }

    private static CompletableFuture<Request> verifyBlocks(TenantTask task, BlockVerifier verifier) {
        return task.runStep(verifier::runTurn)
                .thenCompose(verified ->
                        verified.map(CompletableFuture::completedFuture).orElseGet(() -> verifyBlocks(task, verifier)));
    }

    /** Only a failure of the preparation is reported as invalid, because {@code nextStage} may have an effect. */
    private CompletableFuture<Response> continueRequest(
            Preparation preparation,
            Request request,
            long deadlineNanos,
            Function<Request, CompletableFuture<Response>> nextStage) {
        return preparation
                .result()
                .handle((prepared, error) -> error == null
                        ? nextStage.apply(Requests.limitTimeout(
                                copyAttemptFields(request, prepared), deadlineNanos - environment.nanoTime()))
                        : ErrorResponses.rejectIfInvalid(error))
                .thenCompose(Function.identity());
    }

    /** Returns {@code target} with those fields of {@code attempt} that may differ between re-sends. */
    private static Request copyAttemptFields(Request attempt, Request target) {
        Request.Builder result = target.toBuilder()
                .setTimeoutMs(attempt.getTimeoutMs())
                .clearWitnessedPositions()
                .addAllWitnessedPositions(attempt.getWitnessedPositionsList());
        return (attempt.hasClientTimeMs()
                        ? result.setClientTimeMs(attempt.getClientTimeMs())
                        : result.clearClientTimeMs())
                .build();
    }
}
