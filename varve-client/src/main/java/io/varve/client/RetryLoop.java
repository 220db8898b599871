package io.varve.client;

import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one request, unchanged, until an attempt gets a final response or the deadline passes. A re-send leaves earlier
 * attempts pending, and the first final response wins. No lock is held during a send or a completion.
 */
final class RetryLoop implements Poller.Task {
    /** A node that answers probes is waiting for the store, where a re-send would only add load. */
    private static final long FIRST_STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long STALL_NANOS_PER_BYTE = 200;
    private static final int UNBUDGETED_STALL_FACTOR = 4;
    /** The time that a node gets to answer or redirect its pending requests after the leader changed. */
    private static final long LEADER_CHANGE_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** The time for which a replayed result waits for the original, which a pending attempt may be about to get. */
    private static final long REPLAY_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long MIN_REFRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
    private static final int MAX_INTERNAL_FAILURES = 5;

    private final Dispatcher dispatcher;
    private final Router router;
    private final RetryPolicy policy;
    private final Request request;
    private final long deadlineNanos;
    private final CompletableFuture<Response> response = new CompletableFuture<>();

    // Guarded by this.
    private @Nullable Attempt latestAttempt;
    private @Nullable Failure lastFailure;
    private @Nullable Response replayedResult;
    private long replayDeadlineNanos;
    private boolean isFinished;
    private int pendingCount;
    private int attemptCount;
    private int notAdmittedCount;
    private int internalFailureCount;
    private long backoffNanos;
    private long stallNanos;

    RetryLoop(Dispatcher dispatcher, Router router, RetryPolicy policy, Request request, long deadlineNanos) {
        this.dispatcher = dispatcher;
        this.router = router;
        this.policy = policy;
        this.request = request;
        this.deadlineNanos = deadlineNanos;
        stallNanos = FIRST_STALL_NANOS + STALL_NANOS_PER_BYTE * request.getSerializedSize();
    }

    CompletableFuture<Response> getResponse() {
        return response;
    }

    /** Returns whether any attempt lacks proof of non-admission. No attempt starts after the response is complete. */
    synchronized boolean hasDoubtfulAttempt() {
        return notAdmittedCount < attemptCount;
    }

    void start() {
        dispatcher.getPoller().addTask(this);
        sendAttempt(router.selectNode(request, null));
    }

    @Override
    public void abort(String reason) {
        finish(Failures.newResponse(FailureCode.ABORTED, reason));
    }

    void finish(Response result) {
        Response finalResponse;
        synchronized (this) {
            isFinished = true;
            finalResponse = replayedResult != null && result.hasFailure() ? replayedResult : result;
        }
        response.complete(finalResponse);
    }

    @Override
    public boolean poll(long nowNanos) {
        releaseReplayedResult(nowNanos);
        if (response.isDone()) {
            return false;
        }
        if (nowNanos >= deadlineNanos
                || (dispatcher.isConnectTimeoutExceeded(deadlineNanos) && !hasDoubtfulAttempt())) {
            finish(describeTimeout());
            return false;
        }
        Router.Selection selection = selectResend(nowNanos);
        if (selection != null) {
            dispatcher.recordResend();
            sendAttempt(selection);
        }
        return true;
    }

    private synchronized Router.@Nullable Selection selectResend(long nowNanos) {
        Attempt attempt = latestAttempt;
        if (attempt == null || replayedResult != null) {
            return null;
        }
        NodeState node = attempt.selection.node();
        long leaderChangeAgeNanos = router.getLeaderChangeAge(attempt.selection);
        if (attempt.hasFailed) {
            router.refreshRoute(attempt.selection, Math.max(MIN_REFRESH_NANOS, backoffNanos / 8));
            if (leaderChangeAgeNanos >= 0 && !attempt.isOverloaded) {
                return router.selectNode(request, null);
            }
            // Another node would only forward the request to the same overloaded leader.
            boolean retriesLeader = attempt.isOverloaded && node == attempt.selection.leader();
            return nowNanos >= attempt.retryNanos ? router.selectNode(request, retriesLeader ? null : node) : null;
        }
        router.checkLiveness(attempt.selection, attempt.startNanos);
        if (node.isSuspected()) {
            Router.Selection alternative = router.selectNode(request, node);
            if (!alternative.node().isSuspected()
                    && (Requests.countBlockBytes(request) == 0
                            || policy.tryAcquireSpeculation(request.getSerializedSize()))) {
                return alternative;
            }
        }
        long ageNanos = nowNanos - attempt.startNanos;
        if (ageNanos >= stallNanos && (ageNanos >= UNBUDGETED_STALL_FACTOR * stallNanos || policy.tryAcquireRetry())) {
            stallNanos *= 2;
            return router.selectNode(request, node);
        }
        return leaderChangeAgeNanos >= LEADER_CHANGE_GRACE_NANOS ? router.selectNode(request, null) : null;
    }

    private void sendAttempt(Router.Selection selection) {
        Attempt attempt = new Attempt(selection, dispatcher.getPoller().getTimeNanos());
        synchronized (this) {
            if (isFinished) {
                return;
            }
            latestAttempt = attempt;
            attemptCount++;
            pendingCount++;
        }
        router.send(selection, request, deadlineNanos - attempt.startNanos)
                .thenAccept(result -> handleResponse(attempt, result));
    }

    private void handleResponse(Attempt attempt, Response result) {
        long nowNanos = dispatcher.getPoller().getTimeNanos();
        if (recordResponse(attempt, result, nowNanos)) {
            finish(result);
        } else {
            releaseReplayedResult(nowNanos);
        }
    }

    /** Returns whether {@code result} is final. */
    private synchronized boolean recordResponse(Attempt attempt, Response result, long nowNanos) {
        pendingCount--;
        if (result.hasFailure()) {
            return !scheduleRetry(attempt, result.getFailure());
        }
        policy.recordSuccess(request.getSerializedSize());
        if (result.getReplayed() && replayedResult == null) {
            replayedResult = result;
            replayDeadlineNanos = nowNanos + REPLAY_GRACE_NANOS;
        }
        return !result.getReplayed();
    }

    private void releaseReplayedResult(long nowNanos) {
        Response result;
        synchronized (this) {
            result = pendingCount == 0 || nowNanos >= replayDeadlineNanos ? replayedResult : null;
        }
        if (result != null) {
            finish(result);
        }
    }

    /** Records {@code failure}, and returns false if it is final. */
    private synchronized boolean scheduleRetry(Attempt attempt, Failure failure) {
        if (failure.getOutcomeClass() == OutcomeClass.NOT_ADMITTED) {
            notAdmittedCount++;
        }
        boolean isRetryable = failure.getCode() == FailureCode.INTERNAL
                ? ++internalFailureCount < MAX_INTERNAL_FAILURES
                : RetryPolicy.isTransient(failure.getCode());
        if (isRetryable) {
            lastFailure = failure;
            backoffNanos = policy.increaseBackoff(backoffNanos);
            attempt.hasFailed = true;
            attempt.isOverloaded = failure.getCode() == FailureCode.OVERLOADED;
            attempt.retryNanos = dispatcher.getPoller().getTimeNanos() + policy.computeDelay(backoffNanos, failure);
        }
        return isRetryable;
    }

    /** Like any failure of one attempt, the result proves nothing without {@link #hasDoubtfulAttempt}. */
    private synchronized Response describeTimeout() {
        String message = "Timed out after " + attemptCount + " attempts"
                + (lastFailure == null ? " with no response" : "; last failure: " + lastFailure.getMessage());
        return Failures.newResponse(
                lastFailure == null || hasDoubtfulAttempt() ? FailureCode.TIMEOUT : lastFailure.getCode(), message);
    }

    private static final class Attempt {
        final Router.Selection selection;
        final long startNanos;
        boolean hasFailed;
        boolean isOverloaded;
        long retryNanos;

        Attempt(Router.Selection selection, long startNanos) {
            this.selection = selection;
            this.startNanos = startNanos;
        }
    }
}
