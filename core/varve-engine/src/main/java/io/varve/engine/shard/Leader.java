package io.varve.engine.shard;

import io.varve.engine.index.IndexView;
import io.varve.engine.log.Root;
import io.varve.engine.reclaim.UploadGenerations;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.IncompleteCommitException;
import io.varve.engine.state.Query;
import io.varve.engine.store.MissingObjectException;
import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.LogStatus;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves requests during one epoch: admit, decide, append, and reply when durable. Confined to the event loop. */
final class Leader {
    /** A database that causes a backlog of the index is refused from this fraction of its limit, before the others. */
    private static final double MAX_DOMINANT_BACKLOG = 0.75;

    private static final long MAX_PENDING_INLINE_BYTES = 48 << 20;

    private final Epoch epoch;
    private final Maintenance maintenance;
    private final Watchers watchers;
    private final UploadGenerations uploadGenerations;
    private final CommitStepper commitStepper;
    private final Admission admission;
    private final FairShare fairShare;
    private final int inlineCommitBytes;

    Leader(Epoch epoch, Root root, ShardContext context) {
        EngineOptions options = context.options();
        EventLoop eventLoop = epoch.getLog().store().getEventLoop();
        this.admission = new Admission(context.freeRequestBytes());
        this.fairShare = new FairShare(epoch.getEnvironment(), eventLoop);
        this.epoch = epoch;
        this.watchers = new Watchers(epoch);
        this.uploadGenerations = new UploadGenerations(epoch, options.sweepInterval());
        this.commitStepper = new CommitStepper(eventLoop, this::scheduleMutation, this::exceedsBacklog);
        this.maintenance = new Maintenance(epoch, root, context, uploadGenerations);
        this.inlineCommitBytes = options.inlineCommitBytes();
    }

    /** Answers {@code request} by completing {@code reply}. */
    void executeRequest(Request request, CompletableFuture<Response> reply) {
        if (Requests.getWaitNanos(request) > 0) {
            watchers.holdRequest(request, reply, this::executeRequest);
            return;
        }
        Response refusal = startOrRefuse(request, reply);
        if (refusal != null) {
            reply.complete(refusal);
        }
    }

    /** Returns a refusal, or null after starting {@code request}. A refused request must never start (R11). */
    private @Nullable Response startOrRefuse(Request request, CompletableFuture<Response> reply) {
        boolean isMutation = Requests.getKind(request) == Requests.Kind.MUTATION;
        long blockBytes = Requests.countBlockBytes(request);
        Response refusal = isMutation ? epoch.getWriter().getBacklog().findRefusal(request) : null;
        if (refusal != null) {
            return refusal;
        }
        if (!Requests.fitsInline(request, inlineCommitBytes)
                || (blockBytes > 0 && epoch.getWriter().getPendingBlockBytes() > MAX_PENDING_INLINE_BYTES)
                || !fairShare.tryInline(request.getDatabase(), blockBytes)) {
            return Failures.newResponse(
                    FailureCode.UPLOAD_REQUIRED, blockBytes + " block bytes exceed the inline budget");
        }
        boolean isBacklogged = isMutation && !Requests.hasReservedCapacity(request) && exceedsBacklog(request);
        Admission.Reservation reservation = isBacklogged ? null : admission.tryAcquire(request);
        if (reservation == null) {
            return Failures.newOverloadResponse("Shard " + epoch.getLog().shard() + " is overloaded");
        }
        CompletableFuture<Response> result =
                isMutation ? scheduleMutation(request) : epoch.readState(view -> evaluateRequest(view, request, false));
        result.whenComplete((response, error) -> {
            admission.release(reservation);
            if (error == null) {
                reply.complete(response);
            } else {
                reportError(error, reply);
            }
        });
        return null;
    }

    /** Returns whether {@code request} belongs to a flood that must be refused. Any thread may call this. */
    boolean exceedsFairShare(Request request, RequestQueue shardQueue) {
        return fairShare.mustRefuse(request.getDatabase(), shardQueue)
                && Requests.getKind(request) == Requests.Kind.MUTATION
                && !Requests.hasReservedCapacity(request);
    }

    Epoch getEpoch() {
        return epoch;
    }

    void close() {
        maintenance.close();
        watchers.close();
    }

    private boolean exceedsBacklog(Request request) {
        double backlog = maintenance.getPressure().measureBacklog();
        return backlog >= 1 || (backlog >= MAX_DOMINANT_BACKLOG && fairShare.isDominant(request.getDatabase()));
    }

    private CompletableFuture<Response> scheduleMutation(Request request) {
        if (Requests.hasReservedCapacity(request) || !fairShare.mustWait(request.getDatabase())) {
            return evaluateMutation(request);
        }
        CompletableFuture<Request> ready = new CompletableFuture<>();
        fairShare.enqueueMutation(request.getDatabase(), () -> ready.complete(request));
        return ready.thenCompose(this::evaluateMutation);
    }

    private CompletableFuture<Response> evaluateMutation(Request request) {
        return epoch.readState(view -> evaluateRequest(view, request, true), commitStepper.findPreviousView(request));
    }

    private void applyDecision(Request request, Decision decision) {
        epoch.applyDecision(decision);
        fairShare.recordLogBytes(request.getDatabase(), decision.getLogBytes());
    }

    private void reportError(Throwable error, CompletableFuture<Response> reply) {
        if (Futures.unwrapCause(error) instanceof MissingObjectException) {
            // A successor deletes the index files that it has replaced, so only the current leader can report a loss.
            epoch.confirmLeadership()
                    .whenComplete((ignored, checkError) ->
                            reply.complete(Operations.describeError(checkError == null ? error : checkError)));
        } else {
            reply.complete(Operations.describeError(error));
        }
    }

    private CompletableFuture<Response> evaluateRequest(IndexView view, Request request, boolean isMutation) {
        try {
            if (request.hasGetLogPosition()) {
                return CompletableFuture.completedFuture(describeLog(view, request.getGetLogPosition()));
            }
            return isMutation ? decideMutation(view, request) : answerQuery(view, request);
        } catch (FailureException e) {
            return releaseResponse(Operations.describeError(e), Long.MAX_VALUE, true);
        }
    }

    private CompletableFuture<Response> decideMutation(IndexView view, Request request) {
        if (commitStepper.mustWait(request)) {
            return commitStepper.enqueueCommit(request);
        }
        Decision decision = epoch.newDecision(view);
        Response response;
        try {
            response = Operations.decideMutation(decision, request);
        } catch (IncompleteCommitException e) {
            applyDecision(request, decision);
            return commitStepper.scheduleNextStep(request, view);
        }
        applyDecision(request, decision);
        watchers.notifyWaiters(request.getDatabase());
        // A durable record proves leadership. An answer without one, such as a replay, needs the root read.
        return releaseResponse(response, Long.MAX_VALUE, decision.getBatch().isEmpty());
    }

    private CompletableFuture<Response> answerQuery(IndexView view, Request request) {
        Query query = new Query(view, epoch.getClock().getTimeMillis());
        Response response = Operations.answerQuery(query, request);
        return releaseResponse(response, query.getRequiredPosition(), query.requiresLatest());
    }

    private Response describeLog(IndexView view, GetLogPosition request) {
        LogStatus.Builder status = LogStatus.newBuilder()
                .setLogPosition(epoch.getWriter().getDurableSequence())
                .setUploadGeneration(request.getForUpload() ? uploadGenerations.acquireGeneration(view) : 0);
        return Response.newBuilder().setLogStatus(status).build();
    }

    private CompletableFuture<Response> releaseResponse(
            Response response, long requiredPosition, boolean requiresLatest) {
        CompletableFuture<Void> durable = epoch.awaitDurable(requiredPosition);
        return (requiresLatest ? CompletableFuture.allOf(durable, epoch.confirmLeadership()) : durable)
                .thenApply(ignored -> response);
    }
}
