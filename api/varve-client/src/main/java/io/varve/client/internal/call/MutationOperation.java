package io.varve.client.internal.call;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.client.internal.call.RetryLoop.ShedPolicy;
import io.varve.client.internal.flow.DeadlineQueue;
import io.varve.client.internal.flow.Waiter;
import io.varve.client.internal.outcome.OutcomeClassifier;
import io.varve.client.internal.outcome.OutcomeClassifier.Attempts;
import io.varve.client.internal.outcome.OutcomeClassifier.Verdict;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestId;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The steps of any mutation. It reads the log position if it has a key (R10), or its target if it is a removal or a policy change by
 * name (R19, R33). It then sends the request, and resolves its identity if a plain error needs that (R11). In the final response, the
 * outcome class covers the whole call and not just one attempt.
 */
public final class MutationOperation implements Operation, Waiter {
    private final OperationFactory operations;
    private final CallContext context;
    private final boolean hasCallerId;
    private final boolean hasKey;
    private final boolean isByName;
    private final long deadlineNanos;

    private final CompletableFuture<Response> response = new CompletableFuture<>();
    private final CompletableFuture<Void> memoryRelease = new CompletableFuture<>();
    private volatile Request request;
    private volatile boolean hasChanges = true;

    @GuardedBy("this")
    private @Nullable Cancellable timer;

    @GuardedBy("this")
    private @Nullable RetryLoop currentStep;

    @GuardedBy("this")
    private @Nullable String abortReason;

    MutationOperation(OperationFactory operations, CallContext context, Request request, boolean hasCallerId) {
        this.operations = operations;
        this.context = context;
        this.request = request;
        this.hasCallerId = hasCallerId;
        hasKey = !request.getIdempotencyKey().isEmpty();
        deadlineNanos = context.computeDeadline();
        isByName = Observations.isByName(request);
    }

    /**
     * Starts the call.
     *
     * @param localFailure the reason, if any, why the request must not be sent
     * @param origin null if the request has the log position from the start of its job
     */
    void start(@Nullable Response localFailure, @Nullable RunOrigin origin) {
        if (localFailure != null) {
            if (Failures.hasCode(localFailure, FailureCode.OVERLOADED)) {
                dropChanges();
            }
            handleResponse(localFailure, Attempts.NONE);
        } else if (isByName) {
            runStep(
                    Observations.newRead(request),
                    ShedPolicy.END_AT_DEADLINE,
                    RetryLoop::start,
                    (observation, attempts) -> handleObservation(observation));
        } else if (origin != null && hasKey) {
            startDeadlineTimer();
            operations
                    .fetchLogPosition(request.getDatabase(), request.getIdempotencyKey())
                    .thenAccept(position -> handleLogPosition(position, origin));
        } else if (context.router().hasConnected()) {
            sendMutation();
        } else {
            startDeadlineTimer();
            operations.discoverCluster().thenAccept(this::handleDiscovery);
        }
    }

    /** Frees the blocks of a commit that exceeds {@code maxPendingBytes}, which would otherwise stay in memory during its resolve. */
    private void dropChanges() {
        if (request.hasCommit()) {
            hasChanges = false;
            request = request.toBuilder()
                    .setCommit(request.getCommit().toBuilder().clearChanges())
                    .build();
            memoryRelease.complete(null);
        }
    }

    /** Enforces the deadline during the wait for a shared request. Each later step enforces it itself. */
    private void startDeadlineTimer() {
        synchronized (this) {
            timer = context.deadlines().setTimer(deadlineNanos, this);
        }
        if (context.deadlines().isClosed()) {
            abort(DeadlineQueue.CLOSED_REASON);
        }
    }

    private void handleDiscovery(Response status) {
        if (context.router().hasConnected()) {
            sendMutation();
        } else if (OutcomeClassifier.isTransient(status.getFailure().getCode())
                && !response.isDone()
                && context.deadlines().getTimeNanos() < context.applyConnectTimeout(deadlineNanos)) {
            // The shared request had the deadline of an earlier call.
            operations.discoverCluster().thenAccept(this::handleDiscovery);
        } else {
            failBeforeSend(FailureCode.UNREACHABLE, status.getFailure().getMessage());
        }
    }

    /** Ends the call with {@code code} if no step has started, and otherwise aborts the current step. */
    private void failBeforeSend(FailureCode code, String reason) {
        RetryLoop step;
        synchronized (this) {
            abortReason = reason;
            step = currentStep;
        }
        if (step == null) {
            handleResponse(Failures.newResponse(code, reason), Attempts.NONE);
        } else {
            step.abort(reason);
        }
    }

    private void handleObservation(Response observation) {
        if (!Observations.isConclusive(observation)) {
            handleResponse(OutcomeClassifier.reportUnsent(observation.getFailure()), Attempts.NONE);
            return;
        }
        request = Observations.addObservation(request, observation);
        sendMutation();
    }

    private void handleLogPosition(Response position, RunOrigin origin) {
        if (position.hasFailure()) {
            handleResponse(OutcomeClassifier.reportUnsent(position.getFailure()), Attempts.NONE);
            return;
        }
        Request.Builder positioned =
                request.toBuilder().setLogPosition(position.getLogStatus().getLogPosition());
        operations.computeRunStart(origin, position.getLogStatus()).ifPresent(positioned::setRunStart);
        request = positioned.build();
        sendMutation();
    }

    private void handleResponse(Response lastResponse, Attempts attempts) {
        Verdict verdict = OutcomeClassifier.classifyResponse(request, hasCallerId, attempts, lastResponse);
        switch (verdict) {
            case SUCCEEDED, REJECTED, IDENTITY_REUSED -> complete(lastResponse);
            // The job's next attempt must carry the same position (R10).
            case RETRYABLE_CONFLICT ->
                complete(Failures.newResponse(
                        lastResponse.getFailure().toBuilder().setLogPosition(request.getLogPosition())));
            case SUPERSEDED -> complete(OutcomeClassifier.reportSuperseded(lastResponse.getFailure()));
            case UNRESOLVED -> resolveIdentity(lastResponse, attempts, RetryLoop::start);
            case SHED -> resolveIdentity(lastResponse, attempts, operations::startShedResolve);
            case UNCERTAIN -> complete(OutcomeClassifier.reportUncertain(lastResponse.getFailure()));
        }
    }

    private void resolveIdentity(Response rejection, Attempts sentAttempts, Consumer<RetryLoop> starter) {
        // A node of another release may have accepted an attempt, which an exemption would let commit.
        boolean hasPendingAttempt =
                sentAttempts == Attempts.UNCERTAIN && rejection.getFailure().getOutcomeClass() == OutcomeClass.INVALID;
        // With a key, a new id leaves the caller's id usable for a corrected request.
        Request.Builder builder = Request.newBuilder()
                .setClientTimeMs(context.environment().currentTimeMillis())
                .setDatabase(request.getDatabase())
                .setRequestId(hasKey ? operations.generateRequestId().toString() : request.getRequestId())
                .setIdempotencyKey(request.getIdempotencyKey())
                .setLogPosition(request.getLogPosition())
                .setResolve(Resolve.newBuilder()
                        .setExemptOwner(
                                hasPendingAttempt
                                        ? ""
                                        : request.getCommit().getTransaction().getOwner()));
        Request resolve = (request.hasRunStart() ? builder.setRunStart(request.getRunStart()) : builder).build();
        if (OperationFactory.findViolation(resolve) != null) {
            // No commit can exist under an invalid database name.
            complete(rejection);
            return;
        }
        if (!hasChanges && operations.hasResolveBacklog()) {
            // The call holds no memory of maxPendingBytes any more, so only this limit bounds such calls.
            complete(OutcomeClassifier.reportUncertain(rejection.getFailure()));
            return;
        }
        runStep(resolve, ShedPolicy.END_AT_DEADLINE, starter, (resolution, attempts) -> {
            Failure failure = OutcomeClassifier.applyResolution(rejection.getFailure(), resolution);
            if (failure.hasExistingCommit() && hasChanges && OutcomeClassifier.isComparable(rejection.getFailure())) {
                compareWithCommit();
            } else {
                complete(Failures.newResponse(failure));
            }
        });
    }

    /** Only the leader can compare the content (R10, step 1). */
    private void compareWithCommit() {
        runStep(
                request,
                ShedPolicy.END_AT_DEADLINE,
                RetryLoop::start,
                (comparison, attempts) -> complete(OutcomeClassifier.classifyComparison(comparison)));
    }

    private void sendMutation() {
        if (!hasCallerId) {
            addClusterId();
        }
        runStep(request, selectShedPolicy(), RetryLoop::start, this::handleResponse);
    }

    /** A client without a cluster id in its connection string may have made the request id before its first reply (R8). */
    private void addClusterId() {
        RequestId id = RequestId.parse(request.getRequestId());
        if (id.clusterId().isEmpty()) {
            request = request.toBuilder()
                    .setRequestId(operations.addClusterId(id).toString())
                    .build();
        }
    }

    private ShedPolicy selectShedPolicy() {
        boolean isSingleCommit = OutcomeClassifier.isSingleCommit(request);
        // A rollback can be the last step of a resume, which has already replaced the owner.
        if (hasKey || hasCallerId || request.hasRollbackTransaction()) {
            // Only a resolve makes an early end certain (R11), and only a single commit is resolved after a shed.
            if (!isSingleCommit) {
                return ShedPolicy.END_AT_DEADLINE;
            }
            // The resolve of a small commit would cost the client and the node as much as the commit.
            return Requests.usesCredit(request) ? ShedPolicy.RESOLVABLE : ShedPolicy.END_BEFORE_DEADLINE;
        }
        return isSingleCommit ? ShedPolicy.EVICTABLE : ShedPolicy.END_BEFORE_DEADLINE;
    }

    private void runStep(
            Request stepRequest,
            ShedPolicy shedPolicy,
            Consumer<RetryLoop> starter,
            BiConsumer<Response, Attempts> handler) {
        RetryLoop step = new RetryLoop(context, stepRequest, deadlineNanos, shedPolicy);
        String reason;
        synchronized (this) {
            cancelTimer();
            currentStep = step;
            reason = abortReason;
        }
        step.getResponse().thenAccept(result -> {
            operations.getStartingRuns().recordFence(stepRequest, result);
            if (step.isEvicted()) {
                dropChanges();
            }
            handler.accept(result, step.hasUncertainAttempt() ? Attempts.UNCERTAIN : Attempts.NOT_ADMITTED);
        });
        if (reason != null) {
            step.abort(reason);
        } else if (context.router().getEndpointCheck().hasPassed()) {
            starter.accept(step);
        } else {
            step.startDeadlineTimer();
            context.router().getEndpointCheck().verifyEndpoints().thenAccept(result -> {
                if (result.hasFailure()) {
                    step.completeResponse(result);
                } else {
                    starter.accept(step);
                }
            });
        }
    }

    private synchronized void cancelTimer() {
        if (timer != null) {
            timer.cancel();
        }
    }

    private void complete(Response finalResponse) {
        cancelTimer();
        memoryRelease.complete(null);
        if (!response.isDone()) {
            context.counters().recordOutcome(finalResponse);
            response.complete(isByName ? Observations.describeOutcome(request, finalResponse) : finalResponse);
        }
    }

    @Override
    public void wakeUp() {
        String cause = context.router().getConnectionFailure();
        failBeforeSend(
                FailureCode.UNREACHABLE,
                "No leader answered within the timeout of "
                        + context.options().timeout().toMillis() + " ms"
                        + (cause == null ? "" : "; last failure: " + cause));
    }

    @Override
    public void abort(String reason) {
        failBeforeSend(FailureCode.ABORTED, reason);
    }

    @Override
    public CompletableFuture<Response> getResponse() {
        return response;
    }

    /** Completes when the call no longer holds its blocks. */
    CompletableFuture<Void> getMemoryRelease() {
        return memoryRelease;
    }

    public Request getRequest() {
        return request;
    }
}
