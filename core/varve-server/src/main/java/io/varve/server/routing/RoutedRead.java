package io.varve.server.routing;

import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * One read, which follows its shard's {@link ReadSource}. It goes to a replica only when that source changes or an attempt
 * fails, and never because an answer is late: a replica's answer costs more than a leader's. Thread-safe.
 */
final class RoutedRead {
    /** A handover or a failover usually changes the source within this time of a failed attempt. */
    private static final long FAILURE_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final long RESEND_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A standby forwards to a leader that it reaches. Two nodes with outdated views must not forward to each other. */
    private static final int MAX_FORWARD_COUNT = 2;

    private static final Response BUSY_STANDBY_RESPONSE =
            Failures.newOverloadResponse("The shard has no leader that answers, and its standby is busy");

    /** A leader, a standby, or else this node's replica. */
    private record Target(Destination leader, Destination standby) {
        static final Target REPLICA = new Target(Destination.UNKNOWN, Destination.LOCAL);
    }

    private final EventLoop eventLoop;
    private final LeaderCaller leaderCaller;
    private final ShardRoute route;
    private final Request request;
    private final CompletableFuture<Response> result = new CompletableFuture<>();
    private final Set<Target> pendingTargets = ConcurrentHashMap.newKeySet(1);

    RoutedRead(EventLoop eventLoop, LeaderCaller leaderCaller, ShardRoute route, Request request) {
        this.eventLoop = eventLoop;
        this.leaderCaller = leaderCaller;
        this.route = route;
        this.request = request;
    }

    /** Returns the first final response, or the replica's failure if no source has one. */
    CompletableFuture<Response> followSource() {
        if (!result.isDone()) {
            ReadSource source = route.readSource.get();
            Cancellable listener = route.readSource.awaitChange(source, () -> eventLoop.execute(this::followSource));
            result.whenComplete((response, error) -> listener.cancel());
            Target target = listTargets(source).get(0);
            askTarget(target);
            if (target.leader().isRemote() && !request.hasInternal()) {
                Cancellable timer = eventLoop.schedule(
                        Requests.getWaitNanos(request) + RESEND_DELAY_NANOS, () -> resendToLeader(target));
                result.whenComplete((response, error) -> timer.cancel());
            }
        }
        return result;
    }

    /** The message or the link may have been lost. A standby has another link, and always probes the leader. */
    private void resendToLeader(Target target) {
        List<Target> targets = listTargets(route.readSource.get());
        if (targets.get(0).equals(target) && pendingTargets.contains(target)) {
            // Its failure is ignored, or a late leader would cause a replay after all.
            sendRequest(targets.get(1).equals(Target.REPLICA) ? target : targets.get(1))
                    .thenAccept(response -> {
                        if (!response.hasFailure()) {
                            result.complete(response);
                        }
                    });
        }
    }

    private List<Target> listTargets(ReadSource source) {
        List<Target> targets = new ArrayList<>();
        if (!source.skipsLeader()
                && (source.leader().isLocal() || request.getInternal().getForwardCount() < MAX_FORWARD_COUNT)) {
            targets.add(new Target(source.leader(), Destination.UNKNOWN));
        }
        if (source.standby().isRemote() && !request.hasInternal()) {
            targets.add(new Target(Destination.UNKNOWN, source.standby()));
        }
        targets.add(Target.REPLICA);
        return targets;
    }

    private void askTarget(Target target) {
        if (result.isDone() || !pendingTargets.add(target)) {
            return;
        }
        CompletableFuture<Boolean> isReachable = target.standby().isRemote()
                ? leaderCaller.probeNode(target.standby())
                : CompletableFuture.completedFuture(false);
        sendRequest(target).exceptionally(ErrorResponses::describeError).thenAccept(response -> {
            pendingTargets.remove(target);
            // A takeover by this node interrupts its replica.
            if (isFinal(response)
                    || (target.equals(Target.REPLICA) && !Failures.hasCode(response, FailureCode.LEADERSHIP_LOST))) {
                result.complete(response);
            } else if (Failures.hasCode(response, FailureCode.TIMEOUT) && isReachable.getNow(false)) {
                // Every node has reads of this shard. If they all replayed its log beside a busy standby, the store
                // would collapse.
                result.complete(BUSY_STANDBY_RESPONSE);
            } else {
                eventLoop.schedule(
                        target.leader().isPartitioned() ? 0 : FAILURE_HOLD_NANOS, () -> askNextTarget(target));
            }
        });
    }

    private void askNextTarget(Target failed) {
        List<Target> targets = listTargets(route.readSource.get());
        int index = targets.indexOf(failed);
        if (index >= 0) {
            askTarget(targets.get(Math.min(index + 1, targets.size() - 1)));
        }
    }

    private CompletableFuture<Response> sendRequest(Target target) {
        if (target.equals(Target.REPLICA)) {
            return route.getShard().readAsStandby(request);
        }
        return target.standby().isRemote()
                ? leaderCaller.readFromStandby(target.standby(), request)
                : leaderCaller.sendAttempt(route, target.leader(), request);
    }

    /** A shed read is final, because a replica would spend more on it than the leader. */
    private static boolean isFinal(Response response) {
        OutcomeClass outcomeClass = response.getFailure().getOutcomeClass();
        return !response.hasFailure()
                || (outcomeClass != OutcomeClass.UNCERTAIN && outcomeClass != OutcomeClass.NOT_ADMITTED)
                || Failures.hasCode(response, FailureCode.OVERLOADED)
                || Failures.hasCode(response, FailureCode.LEDGER_EXPIRED)
                || Failures.hasCode(response, FailureCode.HISTORY_LOST);
    }
}
