package io.varve.client.internal.call;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.client.internal.flow.DeadlineQueue;
import io.varve.client.internal.flow.Window;
import io.varve.client.internal.outcome.OutcomeClassifier;
import io.varve.client.internal.routing.NodeState;
import io.varve.protocol.Failures;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.CreditRequest;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetLogPosition;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one request, unchanged, until an attempt gets a final response or the deadline passes. A re-send leaves earlier
 * attempts pending, and the first final response wins. No lock is held during a send or a completion.
 *
 * <p>Before {@link #start}, a loop only enforces its deadline. It then sends whenever its {@link AttemptScheduler}
 * selects an attempt. After a replayed result it sends no more, and waits briefly for a pending attempt's original
 * result. Then it is finished.
 *
 * <p>Invariant: each attempt counts as uncertain from before its send until a response proves that it was not admitted,
 * and a finished loop selects no attempt. So if {@link #hasUncertainAttempt} is false after the response, no attempt
 * has had or will have an effect (R11).
 *
 * <p>For example, the first attempt goes to a leader that has paused, and all later ones are shed by another node. At
 * the deadline the first is still unanswered, so the loop reports a timeout with an uncertain attempt. Had the first
 * been shed too, it would report the overload.
 */
final class RetryLoop implements Operation, Window.Sender {
    /** The time for which a replayed result waits for the original, which an attempt on another node may be about to get. */
    private static final long REPLAY_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int MAX_INTERNAL_FAILURES = 5;

    /** When a request that was only ever shed ends. Ending before the deadline must not make the outcome uncertain (R11). */
    enum ShedPolicy {
        END_AT_DEADLINE,
        END_BEFORE_DEADLINE,
        /** Like {@link #END_BEFORE_DEADLINE}, and also when a newer call needs its memory. */
        EVICTABLE,
        /** Like {@link #EVICTABLE} once it has waited long. Its key or id is then resolved. */
        RESOLVABLE
    }

    private final CallContext context;
    private final Request request;
    private final long deadlineNanos;
    private final ShedPolicy shedPolicy;

    private final CompletableFuture<Response> response = new CompletableFuture<>();
    private volatile boolean isEvicted;

    @GuardedBy("this")
    private final AttemptScheduler scheduler;

    @GuardedBy("this")
    private @Nullable Cancellable timer;

    @GuardedBy("this")
    private @Nullable Failure lastFailure;

    @GuardedBy("this")
    private @Nullable NodeState firstNode;

    @GuardedBy("this")
    private @Nullable Response replayedResult;

    @GuardedBy("this")
    private long replayDeadlineNanos;

    @GuardedBy("this")
    private boolean isStarted;

    @GuardedBy("this")
    private boolean isFinished;

    @GuardedBy("this")
    private int pendingCount;

    @GuardedBy("this")
    private int attemptCount;

    @GuardedBy("this")
    private int notAdmittedCount;

    @GuardedBy("this")
    private int internalFailureCount;

    RetryLoop(CallContext context, Request request) {
        this(context, request, context.computeDeadline(), ShedPolicy.END_AT_DEADLINE);
    }

    RetryLoop(CallContext context, Request request, long deadlineNanos, ShedPolicy shedPolicy) {
        this.context = context;
        this.request = request;
        this.deadlineNanos = deadlineNanos;
        this.shedPolicy = shedPolicy;

        scheduler = new AttemptScheduler(context, request, deadlineNanos, this);
    }

    @Override
    public CompletableFuture<Response> getResponse() {
        return response;
    }

    @Override
    public Window.Eviction getEviction() {
        return switch (shedPolicy) {
            case END_AT_DEADLINE, END_BEFORE_DEADLINE -> Window.Eviction.NEVER;
            case RESOLVABLE -> Window.Eviction.WHEN_STARVING;
            case EVICTABLE -> Window.Eviction.ALWAYS;
        };
    }

    @Override
    public void evict(Response failure) {
        isEvicted = true;
        completeResponse(failure);
    }

    boolean isEvicted() {
        return isEvicted;
    }

    /** Returns whether any attempt lacks proof of non-admission. No attempt starts after the response is complete. */
    synchronized boolean hasUncertainAttempt() {
        return notAdmittedCount < attemptCount;
    }

    /** Enforces the deadline of a request that will {@link #start} later. */
    void startDeadlineTimer() {
        advanceState(false);
    }

    void start() {
        advanceState(true);
    }

    @Override
    public void wakeUp() {
        advanceState(false);
    }

    @Override
    public void abort(String reason) {
        completeResponse(Failures.newResponse(FailureCode.ABORTED, reason));
    }

    void completeResponse(Response result) {
        Response finalResponse;
        synchronized (this) {
            isFinished = true;
            cancelTimer();
            scheduler.close();
            finalResponse = replayedResult != null && result.hasFailure() ? replayedResult : result;
        }
        response.complete(finalResponse);
    }

    /** Finishes or sends an attempt if either is due, and sets the timer. */
    private void advanceState(boolean isStarting) {
        DeadlineQueue deadlines = context.deadlines();
        Response result;
        Attempt attempt = null;
        synchronized (this) {
            if (isFinished) {
                return;
            }
            isStarted |= isStarting;
            long nowNanos = deadlines.getTimeNanos();
            result = nowNanos >= computeEndTime() ? describeTimeout() : null;
            isFinished = result != null;
            if (!isFinished && !deadlines.isClosed()) {
                long wakeNanos = deadlineNanos;
                if (isStarted && replayedResult == null) {
                    attempt = scheduler.selectAttempt(nowNanos, hasUncertainAttempt());
                    wakeNanos = scheduler.getWakeNanos();
                }
                if (attempt != null) {
                    countAttempt(attempt);
                }
                cancelTimer();
                timer = deadlines.setTimer(Math.min(wakeNanos, computeEndTime()), this);
            }
        }
        if (attempt != null) {
            sendAttempt(attempt);
        }
        if (result != null) {
            completeResponse(result);
        } else if (deadlines.isClosed()) {
            abort(DeadlineQueue.CLOSED_REASON);
        }
    }

    @GuardedBy("this")
    private long computeEndTime() {
        if (replayedResult != null) {
            return pendingCount == 0 ? 0 : replayDeadlineNanos;
        }
        if (hasUncertainAttempt()) {
            return deadlineNanos;
        }
        long endNanos = context.applyConnectTimeout(deadlineNanos);
        return shedPolicy == ShedPolicy.END_AT_DEADLINE
                ? endNanos
                : Math.min(endNanos, scheduler.computeSendDeadline());
    }

    @GuardedBy("this")
    private void countAttempt(Attempt attempt) {
        if (attempt.isCreditRequest) {
            return;
        }
        pendingCount++;
        if (attemptCount++ == 0) {
            firstNode = attempt.selection.node();
        } else {
            context.counters().resends().increment();
        }
    }

    @GuardedBy("this")
    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
        }
    }

    private void sendAttempt(Attempt attempt) {
        attempt.call = context.router()
                .send(
                        attempt.selection,
                        attempt.isCreditRequest ? newCreditRequest(attempt) : request,
                        deadlineNanos - attempt.sendNanos,
                        result -> handleResponse(attempt, result));
    }

    private Request newCreditRequest(Attempt attempt) {
        return Request.newBuilder()
                .setDatabase(request.getDatabase())
                .setGetLogPosition(GetLogPosition.newBuilder()
                        .setCredit(CreditRequest.newBuilder()
                                .setRequestId(request.getRequestId())
                                .setByteCount(request.getSerializedSize())
                                .setIsUpload(attempt.selection.isUpload())
                                .setIsBatch(request.hasStageBatch())))
                .build();
    }

    /** A lasting failure counts as a grant, because only the answer to the request itself may end the call. */
    private synchronized void recordCreditResponse(Attempt attempt, Response result) {
        Failure failure = result.getFailure();
        if (isFinished) {
            return;
        }
        if (!result.hasFailure() || !OutcomeClassifier.isTransient(failure.getCode())) {
            scheduler.recordCredit(attempt, result);
            return;
        }
        // Whatever became of the request for the credit, this attempt has not sent the mutation.
        lastFailure = OutcomeClassifier.isNotAdmitted(result)
                ? failure
                : Failures.newFailure(FailureCode.UNREACHABLE, failure.getMessage())
                        .build();
        scheduler.recordFailure(attempt, failure, context.deadlines().getTimeNanos(), hasUncertainAttempt());
    }

    private void handleResponse(Attempt attempt, Response result) {
        if (attempt.isCreditRequest) {
            recordCreditResponse(attempt, result);
            wakeUp();
        } else if (recordResponse(attempt, result)) {
            completeResponse(result);
        } else {
            wakeUp();
        }
    }

    /** Returns whether {@code result} is final. */
    private synchronized boolean recordResponse(Attempt attempt, Response result) {
        long nowNanos = context.deadlines().getTimeNanos();
        pendingCount--;
        if (OutcomeClassifier.isNotAdmitted(result)) {
            notAdmittedCount++;
        }
        if (isFinished) {
            return false;
        }
        if (result.hasFailure() && recordFailure(result.getFailure())) {
            scheduler.recordFailure(attempt, result.getFailure(), nowNanos, hasUncertainAttempt());
            return false;
        }
        boolean isReplayed = result.getReplayed() && !result.hasFailure();
        if (replayedResult == null) {
            scheduler.recordCompletion(attempt, result, nowNanos);
            if (isReplayed) {
                replayedResult = result;
                // One node sends the original before a replay, so it was lost.
                replayDeadlineNanos = nowNanos + (attempt.selection.node() == firstNode ? 0 : REPLAY_GRACE_NANOS);
            }
        }
        isFinished = !isReplayed;
        return isFinished;
    }

    /** Returns whether {@code failure} is retried. */
    @GuardedBy("this")
    private boolean recordFailure(Failure failure) {
        // A node's timeout can name a store error. That of the last attempt, at the deadline, names no cause.
        if (lastFailure == null
                || lastFailure.getCode() != FailureCode.TIMEOUT
                || failure.getCode() != FailureCode.TIMEOUT) {
            lastFailure = failure;
        }
        return failure.getCode() == FailureCode.INTERNAL
                ? ++internalFailureCount < MAX_INTERNAL_FAILURES
                : OutcomeClassifier.isTransient(failure.getCode());
    }

    /** Like any failure of one attempt, the result proves nothing without {@link #hasUncertainAttempt}. */
    @GuardedBy("this")
    private Response describeTimeout() {
        Failure cause = lastFailure == null ? scheduler.findWaitCause() : lastFailure;
        String message = "Timed out after " + attemptCount + " attempts"
                + (cause == null ? " with no response" : "; last failure: " + cause.getMessage());
        return Failures.newResponse(
                cause == null || hasUncertainAttempt() ? FailureCode.TIMEOUT : cause.getCode(), message);
    }
}
