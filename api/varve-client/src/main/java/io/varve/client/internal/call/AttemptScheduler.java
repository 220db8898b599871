package io.varve.client.internal.call;

import com.google.common.primitives.Longs;
import io.varve.client.internal.flow.CreditWait;
import io.varve.client.internal.flow.LatencyEstimator;
import io.varve.client.internal.flow.RetryBudget;
import io.varve.client.internal.flow.Window;
import io.varve.client.internal.routing.NodeState;
import io.varve.client.internal.routing.Router;
import io.varve.client.internal.routing.ShardMap;
import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.v1.Failure;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when and where one request is sent next, and holds what it waits for: a permit of a window, a claim on the retry
 * budget, or a change of its route (api/varve-client/README.md). Its {@link RetryLoop} guards it.
 */
final class AttemptScheduler {
    /** A node that answers probes is waiting for the store, where a re-send would only add load. */
    private static final long FIRST_STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long TRANSFER_NANOS_PER_BYTE = 200;
    private static final int MAX_LOSS_RESEND_COUNT = 2;
    private static final int SHED_MARGIN_LATENCY_COUNT = 4;

    /** The time that a node gets to answer or redirect its pending requests after the leader changed. */
    private static final long LEADER_CHANGE_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final Failure CREDIT_WAIT =
            Failures.newOverloadResponse("Large requests queue for the node").getFailure();

    private final CallContext context;
    private final Router router;
    private final Request request;
    private final Window.Sender sender;
    private final long startNanos;
    private final long deadlineNanos;

    private @Nullable Attempt latestAttempt;
    private @Nullable Attempt grantedRequest;

    /** Whether the last failure was a shed, or the first attempt had to ask for a credit. */
    private boolean isShed;

    private Window.@Nullable Permit permit;
    private boolean isPermitUsed;
    private Router.@Nullable Selection windowSelection;
    private RetryBudget.@Nullable Claim claim;
    private @Nullable Cancellable routeWatch;
    private long wakeNanos;
    private long backoffNanos;
    private int stallCount;
    private int lossResendCount;

    AttemptScheduler(CallContext context, Request request, long deadlineNanos, Window.Sender sender) {
        this.context = context;
        this.request = request;
        this.deadlineNanos = deadlineNanos;
        this.sender = sender;
        router = context.router();
        startNanos = context.deadlines().getTimeNanos();
    }

    /** Returns the attempt that the caller must send now, if any, and updates {@link #getWakeNanos}. */
    @Nullable
    Attempt selectAttempt(long nowNanos, boolean hasUncertainAttempt) {
        if (grantedRequest != null) {
            return useCredit(grantedRequest, nowNanos);
        }
        wakeNanos = deadlineNanos;
        Attempt previous = latestAttempt;
        Attempt attempt;
        if (previous == null) {
            attempt = sendWithPermit(router.selectNode(request, null), nowNanos);
        } else if (previous.failureCode == null) {
            attempt = replacePendingAttempt(previous, nowNanos);
        } else if (previous.failureCode == FailureCode.OVERLOADED) {
            attempt = replaceShedAttempt(previous, nowNanos, hasUncertainAttempt);
        } else {
            attempt = replaceFailedAttempt(previous, nowNanos);
        }
        if (attempt != null) {
            attempt.isCreditRequest = Requests.usesCredit(request)
                    && (previous != null
                            || attempt.selection
                                    .node()
                                    .requiresCredit(context.deadlines().getAgeNanos()));
            isShed |= previous == null && attempt.isCreditRequest;
            startAttempt(attempt);
        }
        return attempt;
    }

    /** Keeps the credit that {@code creditRequest} has got for the next {@link #selectAttempt}. */
    void recordCredit(Attempt creditRequest, Response grant) {
        creditRequest.creditWait = grant.getRequiresCredit() ? CreditWait.QUEUED : CreditWait.PROMPT;
        if (latestAttempt != null && latestAttempt.isCreditRequest) {
            grantedRequest = creditRequest;
        }
    }

    private Attempt useCredit(Attempt creditRequest, long nowNanos) {
        grantedRequest = null;
        // A node that forwarded the request for the credit has named the leader, so the blocks need not pass through
        // it.
        Router.Selection selection = router.getLeaderChangeAge(creditRequest.selection) >= 0
                ? router.selectNode(request, null)
                : creditRequest.selection;
        Attempt attempt = new Attempt(selection, nowNanos, creditRequest.isClaimed);
        attempt.creditWaitNanos = nowNanos - creditRequest.sendNanos;
        attempt.creditWait = creditRequest.creditWait;
        startAttempt(attempt);
        return attempt;
    }

    private void startAttempt(Attempt attempt) {
        abandonLatestAttempt();
        latestAttempt = attempt;
        wakeNanos =
                attempt.sendNanos + (attempt.selection.isLeaderSuspected() ? 0 : computeOverdueAge(attempt.selection));
    }

    /** Returns when {@link #selectAttempt} is due again if no event comes first. */
    long getWakeNanos() {
        return wakeNanos;
    }

    /** Returns the shed because of which the request needs a permit or a credit, if it does. */
    @Nullable
    Failure findWaitCause() {
        return permit != null ? permit.getCause() : isShed ? CREDIT_WAIT : null;
    }

    /**
     * Returns when a request without an uncertain attempt ends. For a shed mutation that is before its deadline, because a
     * later attempt would risk an uncertain outcome, and the resolve of its key needs time.
     */
    long computeSendDeadline() {
        boolean isWaiting = latestAttempt == null
                ? permit != null
                : isShed && (latestAttempt.failureCode != null || latestAttempt.isCreditRequest);
        if (!isWaiting || windowSelection == null) {
            return deadlineNanos;
        }
        long timeoutNanos = context.options().timeout().toNanos();
        long marginNanos = Longs.constrainToRange(
                SHED_MARGIN_LATENCY_COUNT * windowSelection.latency().getRecentNanos(),
                timeoutNanos / 8,
                timeoutNanos / 2);
        // The steps that follow an early end may use the margin.
        return startNanos < deadlineNanos - timeoutNanos / 2 ? deadlineNanos - marginNanos : deadlineNanos;
    }

    /** Records that {@code attempt} got the first final response. */
    void recordCompletion(Attempt attempt, Response response, long nowNanos) {
        LatencyEstimator latency = attempt.selection.latency();
        if (!request.hasWatch()) {
            latency.recordResponse(attempt.sendNanos, nowNanos);
        }
        context.routeMonitor().recordLatency(attempt.selection, nowNanos - attempt.sendNanos);
        context.flow().getRetryBudget().recordCompletion(request, attempt.isClaimed);
        if (permit != null) {
            permit.recordCompletion(
                    attempt.sendNanos - attempt.creditWaitNanos,
                    TimeUnit.MILLISECONDS.toNanos(response.getQueueDelayMs()),
                    attempt.creditWait);
        } else if (needsPermit()) {
            context.flow().recordUnlimitedCompletion(latency, request.getDatabase());
        }
    }

    /** Records a failure that is retried. */
    void recordFailure(Attempt attempt, Failure failure, long nowNanos, boolean hasUncertainAttempt) {
        // The shed of a duplicate does not change how many calls the node has admitted.
        if (failure.getCode() == FailureCode.OVERLOADED && needsPermit() && !hasUncertainAttempt) {
            context.flow().recordShed(attempt.selection.latency(), request.getDatabase(), failure, permit != null);
            // The window limits these re-sends, and a long backoff would only delay the recovery.
            backoffNanos = MIN_BACKOFF_NANOS;
        } else {
            releasePermit();
            backoffNanos = Longs.constrainToRange(backoffNanos * 3 / 2, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
        }
        if (failure.getCode() == FailureCode.STORE_UNAVAILABLE) {
            attempt.selection.node().recordStoreFailure(nowNanos);
        }
        cancelRouteWatch();
        long minDelayNanos = Math.max(backoffNanos / 2, TimeUnit.MILLISECONDS.toNanos(failure.getRetryDelayMs()));
        attempt.failureCode = failure.getCode();
        isShed = attempt == latestAttempt ? failure.getCode() == FailureCode.OVERLOADED : isShed;
        attempt.retryNanos =
                nowNanos + minDelayNanos + context.environment().getRandom().nextLong(minDelayNanos);
    }

    /** Releases everything that the request holds or waits for. */
    void close() {
        abandonLatestAttempt();
        releasePermit();
    }

    /** A shed call keeps its permit during the node's retry delay, so that a small window also sends rarely. */
    private @Nullable Attempt replaceShedAttempt(Attempt attempt, long nowNanos, boolean hasUncertainAttempt) {
        if (!hasReached(attempt.retryNanos, nowNanos)) {
            return null;
        }
        // Another node would only forward the request to the same overloaded leader.
        NodeState node = attempt.selection.node();
        Router.Selection selection =
                router.selectNode(request, node == attempt.selection.leader() ? null : node, false);
        if (hasUncertainAttempt || !needsPermit()) {
            return sendWithClaim(selection, nowNanos);
        }
        if (isPermitUsed) {
            releasePermit();
        }
        return sendWithPermit(selection, nowNanos);
    }

    private @Nullable Attempt replaceFailedAttempt(Attempt attempt, long nowNanos) {
        watchRoute(attempt);
        if (router.getLeaderChangeAge(attempt.selection) >= 0 && hasReached(attempt.sendNanos + 1, nowNanos)) {
            // One redirect for each tick, because two nodes may name each other as the leader.
            return new Attempt(router.selectNode(request, null), nowNanos, false);
        }
        if (!hasReached(attempt.retryNanos, nowNanos)) {
            return null;
        }
        NodeState node = attempt.selection.node();
        // A standby that forwarded to the failed leader is still the node that takes over.
        NodeState leader = attempt.selection.leader();
        boolean isLeaderLost =
                attempt.failureCode == FailureCode.LEADERSHIP_LOST && leader != null && leader.isSuspected();
        Router.Selection selection = router.selectNode(request, isLeaderLost ? leader : node);
        boolean wasUnsent = attempt.failureCode == FailureCode.UNREACHABLE && node.isSuspected();
        return wasUnsent ? new Attempt(selection, nowNanos, attempt.isClaimed) : sendWithClaim(selection, nowNanos);
    }

    private @Nullable Attempt replacePendingAttempt(Attempt attempt, long nowNanos) {
        watchRoute(attempt);
        NodeState node = attempt.selection.node();
        NodeState leader = attempt.selection.leader();
        long leaderChangeAgeNanos = router.getLeaderChangeAge(attempt.selection);
        if (node.isSuspected()) {
            if (leaderChangeAgeNanos >= 0) {
                return new Attempt(router.selectNode(request, null), nowNanos, false);
            }
            if (node == leader && router.waitsForLeader(request, node)) {
                return null;
            }
            Router.Selection alternative = router.selectNode(request, node);
            if (!alternative.node().isSuspected()) {
                return sendWithClaim(alternative, nowNanos);
            }
            wakeBy(nowNanos + Math.max(NodeState.PROBE_DELAY_NANOS, (nowNanos - attempt.sendNanos) / 8));
        }
        if (leader != null
                && leaderChangeAgeNanos >= 0
                && hasReached(nowNanos - leaderChangeAgeNanos + LEADER_CHANGE_GRACE_NANOS, nowNanos)) {
            return sendWithClaim(router.selectNode(request, null), nowNanos);
        }
        Attempt resend = replaceStalledAttempt(attempt, nowNanos);
        return resend == null && !node.isSuspected() ? replaceLostAttempt(attempt, nowNanos) : resend;
    }

    private @Nullable Attempt replaceStalledAttempt(Attempt attempt, long nowNanos) {
        // A request that is not much older than those that the node is answering is only queued.
        long stallNanos = ((FIRST_STALL_NANOS + computeExpectedDelay()) << stallCount)
                + 2 * attempt.selection.latency().getRecentNanos()
                + (attempt.isCreditRequest ? Requests.MAX_CREDIT_WAIT_NANOS : 0);
        if (!hasReached(attempt.sendNanos + stallNanos, nowNanos)) {
            return null;
        }
        if (attempt.selection.shard() == ShardMap.UNKNOWN_SHARD) {
            attempt.selection.node().recordStoreFailure(nowNanos);
        }
        Attempt resend = sendWithClaim(router.selectNode(request, attempt.selection.node()), nowNanos);
        stallCount += resend == null ? 0 : 1;
        return resend;
    }

    private @Nullable Attempt replaceLostAttempt(Attempt attempt, long nowNanos) {
        LatencyEstimator latency = attempt.selection.latency();
        long timeoutNanos = latency.getLossTimeoutNanos() + computeExpectedDelay();
        if (lossResendCount == MAX_LOSS_RESEND_COUNT
                || permit != null
                || attempt.isCreditRequest
                || !hasReached(attempt.sendNanos + timeoutNanos, nowNanos)) {
            return null;
        }
        if (!latency.presumeLoss(attempt.sendNanos, nowNanos)
                || !context.flow().getRetryBudget().tryChargeSpeculation(request)) {
            wakeBy(nowNanos + (nowNanos - attempt.sendNanos) / 2);
            return null;
        }
        lossResendCount++;
        NodeState node = attempt.selection.node();
        // Only the uploader that has the original can tell that a copy is needless.
        if (attempt.selection.isUpload()) {
            return new Attempt(attempt.selection, nowNanos, false);
        }
        return new Attempt(
                router.selectNode(request, attempt.selection.leader() == null ? node : null, false), nowNanos, false);
    }

    /** Returns null while the request waits in the window of {@code selection}. */
    private @Nullable Attempt sendWithPermit(Router.Selection next, long nowNanos) {
        // Uploaders take turns, but the permit of one must not send to another.
        Router.Selection selection = permit != null
                        && windowSelection != null
                        && windowSelection.isUpload()
                        && next.isUpload()
                        && !windowSelection.node().isSuspected()
                ? windowSelection
                : next;
        // The window of a former leader would shrink to its minimum beside that of the new one.
        boolean hasNewLeader = selection.node() == selection.leader()
                && (windowSelection == null || selection.latency() != windowSelection.latency());
        if (permit == null ? needsPermit() : hasNewLeader) {
            Window.Permit requested = context.flow()
                    .requestPermit(selection.latency(), request.getDatabase(), startNanos, deadlineNanos, sender);
            if (requested != null || permit == null) {
                releasePermit();
                permit = requested;
                windowSelection = selection;
            }
        }
        isPermitUsed = permit != null && permit.isGranted();
        return permit == null || isPermitUsed ? new Attempt(selection, nowNanos, false) : null;
    }

    /** Returns null while the request waits for the retry budget. */
    private @Nullable Attempt sendWithClaim(Router.Selection selection, long nowNanos) {
        if (claim == null) {
            claim = context.flow().getRetryBudget().claimResend(request, deadlineNanos, sender);
        }
        if (!claim.isGranted()) {
            return null;
        }
        claim = null;
        return new Attempt(selection, nowNanos, true);
    }

    private boolean needsPermit() {
        return Requests.getKind(request) == Requests.Kind.MUTATION && !Requests.hasReservedCapacity(request);
    }

    /** Returns the time that this request takes in addition to a typical one. */
    private long computeExpectedDelay() {
        return TRANSFER_NANOS_PER_BYTE * request.getSerializedSize() + Requests.getWaitNanos(request);
    }

    private static long computeOverdueAge(Router.Selection selection) {
        return Math.min(NodeState.PROBE_DELAY_NANOS, selection.latency().getLossTimeoutNanos());
    }

    /** Returns whether {@code timeNanos} has come, and otherwise asks for a wake-up then. */
    private boolean hasReached(long timeNanos, long nowNanos) {
        if (nowNanos < timeNanos) {
            wakeBy(timeNanos);
        }
        return nowNanos >= timeNanos;
    }

    private void wakeBy(long timeNanos) {
        wakeNanos = Math.min(wakeNanos, timeNanos);
    }

    private void watchRoute(Attempt attempt) {
        if (routeWatch == null) {
            boolean hasFailed = attempt.failureCode != null;
            routeWatch = context.routeMonitor()
                    .watchRoute(attempt.selection, hasFailed, hasFailed ? startNanos : attempt.sendNanos, sender);
        }
    }

    private void abandonLatestAttempt() {
        CompletableFuture<Response> call = latestAttempt == null ? null : latestAttempt.call;
        if (call != null && !call.isDone()) {
            router.cancelIfUnsent(call);
        }
        cancelRouteWatch();
        if (claim != null) {
            claim.cancel();
            claim = null;
        }
    }

    private void cancelRouteWatch() {
        if (routeWatch != null) {
            routeWatch.cancel();
            routeWatch = null;
        }
    }

    private void releasePermit() {
        if (permit != null) {
            permit.release();
            permit = null;
        }
    }
}
