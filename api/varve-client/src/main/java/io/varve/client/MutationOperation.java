package io.varve.client;

import io.varve.client.OutcomeClassifier.Verdict;
import io.varve.protocol.Failures;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Resolve;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The steps of any mutation: get the log position if it has a key (R10), send it, and resolve the key if a plain error
 * needs that (R11). In the final response, the outcome class covers the whole call and not just one attempt.
 */
final class MutationOperation implements Call.Operation, Poller.Task {
    private final Dispatcher dispatcher;
    private final boolean hasCallerId;
    private final boolean hasKey;
    private final long deadlineNanos;
    private final CompletableFuture<Response> response = new CompletableFuture<>();
    private volatile Request request;
    // Guarded by this.
    private @Nullable RetryLoop currentStep;
    private @Nullable String abortReason;

    MutationOperation(Dispatcher dispatcher, Request request, boolean hasCallerId) {
        this.dispatcher = dispatcher;
        this.request = request;
        this.hasCallerId = hasCallerId;
        hasKey = !request.getIdempotencyKey().isEmpty();
        deadlineNanos = dispatcher.computeDeadline();
    }

    /**
     * Starts the call.
     *
     * @param localFailure the reason, if any, why the request must not be sent
     * @param hasLogPosition whether the request has the log position from the start of its job
     */
    void start(@Nullable Response localFailure, boolean hasLogPosition) {
        if (localFailure != null) {
            handleResponse(localFailure, false);
        } else if (hasKey && !hasLogPosition) {
            dispatcher.getPoller().addTask(this);
            dispatcher.fetchLogPosition(request.getDatabase()).thenAccept(this::handleLogPosition);
        } else if (dispatcher.hasConnected()) {
            runStep(request, this::handleResponse);
        } else {
            dispatcher.getPoller().addTask(this);
            dispatcher.discoverCluster().thenAccept(this::handleDiscovery);
        }
    }

    private void handleDiscovery(Response status) {
        if (dispatcher.hasConnected()) {
            runStep(request, this::handleResponse);
        } else if (RetryPolicy.isTransient(status.getFailure().getCode())
                && !response.isDone()
                && !dispatcher.isConnectTimeoutExceeded(deadlineNanos)) {
            // The shared request had the deadline of an earlier call.
            dispatcher.discoverCluster().thenAccept(this::handleDiscovery);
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
            handleResponse(Failures.newResponse(code, reason), false);
        } else {
            step.abort(reason);
        }
    }

    private void handleLogPosition(Response position) {
        if (position.hasFailure()) {
            completeAsUncertain(position.getFailure());
            return;
        }
        request = request.toBuilder()
                .setLogPosition(position.getLogStatus().getLogPosition())
                .build();
        runStep(request, this::handleResponse);
    }

    private void handleResponse(Response lastResponse, boolean hasUncertainAttempt) {
        Verdict verdict = OutcomeClassifier.classifyResponse(lastResponse, hasKey, hasCallerId, hasUncertainAttempt);
        switch (verdict) {
            case SUCCEEDED, REJECTED, RETRYABLE_CONFLICT, IDENTITY_REUSED -> complete(lastResponse);
            case KEY_UNRESOLVED -> resolveKey(lastResponse);
            case UNCERTAIN -> completeAsUncertain(lastResponse.getFailure());
        }
    }

    private void resolveKey(Response rejection) {
        // A new id leaves the caller's id usable for a corrected request.
        Request resolve = Request.newBuilder()
                .setDatabase(request.getDatabase())
                .setRequestId(dispatcher.generateRequestId())
                .setIdempotencyKey(request.getIdempotencyKey())
                .setLogPosition(request.getLogPosition())
                .setResolve(Resolve.newBuilder()
                        .setExemptOwner(request.getCommit().getTransaction().getOwner()))
                .build();
        if (Dispatcher.findViolation(resolve) != null) {
            // No commit can exist under an invalid database name.
            complete(rejection);
            return;
        }
        runStep(resolve, (resolution, hasUncertainAttempt) -> {
            Failure failure = OutcomeClassifier.applyResolution(rejection.getFailure(), resolution);
            if (failure.hasExistingCommit() && rejection.getFailure().getOutcomeClass() != OutcomeClass.INVALID) {
                compareWithCommit();
            } else {
                complete(Failures.newResponse(failure));
            }
        });
    }

    /** Only the leader can compare the content (R10, step 1). */
    private void compareWithCommit() {
        runStep(request, (comparison, hasUncertainAttempt) -> {
            if (!comparison.hasFailure() || Failures.hasCode(comparison, FailureCode.ALREADY_COMMITTED)) {
                complete(comparison);
            } else {
                completeAsUncertain(comparison.getFailure());
            }
        });
    }

    private void runStep(Request stepRequest, BiConsumer<Response, Boolean> handler) {
        RetryLoop step = dispatcher.newRetryLoop(stepRequest, deadlineNanos);
        String reason;
        synchronized (this) {
            currentStep = step;
            reason = abortReason;
        }
        step.getResponse().thenAccept(result -> handler.accept(result, step.hasUncertainAttempt()));
        Throttle throttle = dispatcher.findThrottle(stepRequest);
        if (reason != null) {
            step.abort(reason);
        } else if (throttle == null) {
            step.start();
        } else {
            throttle.startStep(step, request.getDatabase(), isEvictable(), deadlineNanos);
        }
    }

    /** With a key or a caller's id, an early failure would be uncertain (R11). In a transaction, it would waste work. */
    private boolean isEvictable() {
        return !hasKey
                && !hasCallerId
                && request.hasCommit()
                && !request.getCommit().hasTransaction();
    }

    private void completeAsUncertain(Failure failure) {
        complete(Failures.newResponse(failure.toBuilder().setOutcomeClass(OutcomeClass.UNCERTAIN)));
    }

    private void complete(Response finalResponse) {
        if (!response.isDone()) {
            dispatcher.recordOutcome(finalResponse);
            response.complete(finalResponse);
        }
    }

    /** Enforces the deadline during the wait for a shared request. Each later step enforces it itself. */
    @Override
    public boolean poll(long nowNanos) {
        synchronized (this) {
            if (currentStep != null) {
                return false;
            }
        }
        if (nowNanos >= deadlineNanos) {
            failBeforeSend(
                    FailureCode.UNREACHABLE,
                    "No leader answered within the timeout of "
                            + dispatcher.getTimeout().toMillis() + " ms");
        }
        return !response.isDone();
    }

    @Override
    public void abort(String reason) {
        failBeforeSend(FailureCode.ABORTED, reason);
    }

    @Override
    public CompletableFuture<Response> getResponse() {
        return response;
    }

    @Override
    public VarveException toException(Failure failure) {
        return OutcomeClassifier.newException(
                request.getDatabase(), () -> RequestIdentity.fromRequest(request), failure);
    }
}
