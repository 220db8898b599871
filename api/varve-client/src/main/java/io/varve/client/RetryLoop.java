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
import java.util.function.Consumer;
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

    private static final int MAX_INTERNAL_FAILURES = 5;

    private final Dispatcher dispatcher;
    private final Router router;
    private final RetryPolicy policy;
    private final Request request;
    private final long blockBytes;
    private final long deadlineNanos;
    private final CompletableFuture<Response> response = new CompletableFuture<>();
    private Consumer<Failure> refusalListener = failure -> {};

    // Guarded by this.
    private @Nullable Attempt latestAttempt;
    private @Nullable Failure lastFailure;
    private @Nullable Response replayedResult;
    private long replayDeadlineNanos;
    private boolean isFinished;
    private boolean isSuspended;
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
        blockBytes = Requests.countBlockBytes(request);
        stallNanos = FIRST_STALL_NANOS + STALL_NANOS_PER_BYTE * request.getSerializedSize();
    }

    CompletableFuture<Response> getResponse() {
        return response;
    }

    /** Returns whether any attempt lacks proof of non-admission. No attempt starts after the response is complete. */
    synchronized boolean hasUncertainAttempt() {
        return notAdmittedCount < attemptCount;
    }

    /** Returns the node of the latest attempt, or null if there was none. */
    synchronized @Nullable NodeState findLatestNode() {
        return latestAttempt == null ? null : latestAttempt.selection.node();
    }

    /** Sets, before the start, who learns of each {@code OVERLOADED} response. */
    void setRefusalListener(Consumer<Failure> listener) {
        refusalListener = listener;
    }

    /** Stops re-sends until the next {@link #start}, unless one is needed to settle an uncertain attempt. */
    synchronized boolean trySuspend() {
        if (isSuspended || hasUncertainAttempt()) {
            return false;
        }
        isSuspended = true;
        return true;
    }

    /** Sends the first attempt, or ends a suspension. */
    void start() {
        synchronized (this) {
            if (isSuspended) {
                isSuspended = false;
                return;
            }
        }
        dispatcher.getPoller().addTask(this);
        sendAttempt(newAttempt(router.selectNode(request, null), false));
    }

    @Override
    public void abort(String reason) {
        finish(Failures.newResponse(FailureCode.ABORTED, reason));
    }

    void finish(Response result) {
        Response finalResponse;
        synchronized (this) {
            isFinished = true;
            cancelLatestAttempt();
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
                || (dispatcher.isConnectTimeoutExceeded(deadlineNanos) && !hasUncertainAttempt())) {
            finish(describeTimeout());
            return false;
        }
        Attempt resend = selectResend(nowNanos);
        if (resend != null) {
            dispatcher.recordResend();
            sendAttempt(resend);
        }
        return true;
    }

    private synchronized @Nullable Attempt selectResend(long nowNanos) {
        Attempt attempt = latestAttempt;
        if (attempt == null || replayedResult != null || isSuspended) {
            return null;
        }
        return attempt.hasFailed ? replaceFailedAttempt(attempt, nowNanos) : replacePendingAttempt(attempt, nowNanos);
    }

    private @Nullable Attempt replaceFailedAttempt(Attempt attempt, long nowNanos) {
        NodeState node = attempt.selection.node();
        router.refreshRoute(attempt.selection, Math.max(Router.MIN_REFRESH_NANOS, backoffNanos / 8));
        if (router.getLeaderChangeAge(attempt.selection) >= 0 && !attempt.isOverloaded) {
            return newAttempt(router.selectNode(request, null), false);
        }
        if (nowNanos < attempt.retryNanos) {
            return null;
        }
        if (attempt.isOverloaded) {
            // Another node would only forward the request to the same overloaded leader.
            return newAttempt(router.selectNode(request, node == attempt.selection.leader() ? null : node), false);
        }
        Router.Selection selection = router.selectNode(request, node);
        return attempt.isUnsent ? newAttempt(selection, attempt.isCharged) : tryChargeAttempt(selection, nowNanos);
    }

    private @Nullable Attempt replacePendingAttempt(Attempt attempt, long nowNanos) {
        NodeState node = attempt.selection.node();
        NodeState leader = attempt.selection.leader();
        router.checkLiveness(attempt.selection, attempt.startNanos);
        long leaderChangeAgeNanos = router.getLeaderChangeAge(attempt.selection);
        if (node.isSuspected()) {
            if (leaderChangeAgeNanos >= 0) {
                return newAttempt(router.selectNode(request, null), false);
            }
            if (node == leader && router.waitsForLeader(request, node)) {
                return null;
            }
            Router.Selection alternative = router.selectNode(request, node);
            if (!alternative.node().isSuspected()) {
                return tryChargeAttempt(alternative, nowNanos);
            }
        }
        if (leader != null && leaderChangeAgeNanos >= LEADER_CHANGE_GRACE_NANOS) {
            return tryChargeAttempt(router.selectNode(request, null), nowNanos);
        }
        // A request that is not much older than those that the node is answering is only queued.
        long excessNanos = nowNanos - attempt.startNanos - 2 * node.getTransferLatencyNanos();
        if (excessNanos < stallNanos
                || (blockBytes == 0
                        && excessNanos < UNBUDGETED_STALL_FACTOR * stallNanos
                        && !policy.tryAcquireRetry())) {
            return null;
        }
        Attempt resend = tryChargeAttempt(router.selectNode(request, node), nowNanos);
        stallNanos *= resend == null ? 1 : 2;
        return resend;
    }

    /** Returns null while the {@link ResendBudget} does not cover the request's blocks. */
    private @Nullable Attempt tryChargeAttempt(Router.Selection selection, long nowNanos) {
        return blockBytes == 0 || dispatcher.getResendBudget().tryAcquire(blockBytes, nowNanos)
                ? newAttempt(selection, true)
                : null;
    }

    private Attempt newAttempt(Router.Selection selection, boolean isCharged) {
        return new Attempt(selection, dispatcher.getPoller().getTimeNanos(), isCharged);
    }

    private void sendAttempt(Attempt attempt) {
        synchronized (this) {
            // A suspension can begin after the attempt was selected, and must leave no uncertain attempt.
            if (isFinished || isSuspended) {
                return;
            }
            cancelLatestAttempt();
            latestAttempt = attempt;
            attemptCount++;
            pendingCount++;
        }
        attempt.call = router.send(
                attempt.selection,
                request,
                deadlineNanos - attempt.startNanos,
                result -> handleResponse(attempt, result));
    }

    private void cancelLatestAttempt() {
        CompletableFuture<Response> call = latestAttempt == null ? null : latestAttempt.call;
        if (call != null && !call.isDone()) {
            router.cancelIfUnsent(call);
        }
    }

    private void handleResponse(Attempt attempt, Response result) {
        long nowNanos = dispatcher.getPoller().getTimeNanos();
        if (recordResponse(attempt, result, nowNanos)) {
            finish(result);
        } else {
            releaseReplayedResult(nowNanos);
        }
        if (Failures.hasCode(result, FailureCode.OVERLOADED)) {
            attempt.selection.node().recordRefusal(nowNanos);
            refusalListener.accept(result.getFailure());
        }
    }

    /** Returns whether {@code result} is final. */
    private synchronized boolean recordResponse(Attempt attempt, Response result, long nowNanos) {
        pendingCount--;
        if (result.hasFailure()) {
            return !scheduleRetry(attempt, result.getFailure());
        }
        policy.recordSuccess();
        if (blockBytes > 0) {
            attempt.selection.node().recordTransferLatency(nowNanos - attempt.startNanos);
            if (!isFinished && replayedResult == null) {
                dispatcher.getResendBudget().recordSuccess(blockBytes, attempt.isCharged);
            }
        }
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
            // A node's timeout can name a store error. That of the last attempt, at the deadline, names no cause.
            if (lastFailure == null
                    || lastFailure.getCode() != FailureCode.TIMEOUT
                    || failure.getCode() != FailureCode.TIMEOUT) {
                lastFailure = failure;
            }
            backoffNanos = policy.increaseBackoff(backoffNanos);
            attempt.hasFailed = true;
            attempt.isUnsent = failure.getCode() == FailureCode.UNREACHABLE
                    && attempt.selection.node().isSuspected();
            attempt.isOverloaded = failure.getCode() == FailureCode.OVERLOADED;
            attempt.retryNanos = dispatcher.getPoller().getTimeNanos() + policy.computeDelay(backoffNanos, failure);
        }
        return isRetryable;
    }

    /** Like any failure of one attempt, the result proves nothing without {@link #hasUncertainAttempt}. */
    private synchronized Response describeTimeout() {
        String message = "Timed out after " + attemptCount + " attempts"
                + (lastFailure == null ? " with no response" : "; last failure: " + lastFailure.getMessage());
        return Failures.newResponse(
                lastFailure == null || hasUncertainAttempt() ? FailureCode.TIMEOUT : lastFailure.getCode(), message);
    }

    private static final class Attempt {
        final Router.Selection selection;
        final long startNanos;
        final boolean isCharged;
        volatile @Nullable CompletableFuture<Response> call;
        boolean hasFailed;
        boolean isUnsent;
        boolean isOverloaded;
        long retryNanos;

        Attempt(Router.Selection selection, long startNanos, boolean isCharged) {
            this.isCharged = isCharged;
            this.selection = selection;
            this.startNanos = startNanos;
        }
    }
}
