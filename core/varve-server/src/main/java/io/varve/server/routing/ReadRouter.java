package io.varve.server.routing;

import io.varve.engine.shard.Shard;
import io.varve.engine.shard.ShardStatus;
import io.varve.engine.store.SpeculationBudget;
import io.varve.protocol.Failures;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Answers a read through the leader or, while that is slow or gone, from a copy of the log (P5). Thread-safe. */
final class ReadRouter {
    /** A client may have waited for the leader already before it sent the read to this node. */
    private static final long REMOTE_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** A local leader reads the same store, so a hedge helps only while its writes stall. */
    private static final long LOCAL_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** The standby needs two store round trips. */
    private static final long STANDBY_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private final EventLoop eventLoop;
    private final LeaderCaller leaderCaller;
    private final SpeculationBudget budget;

    ReadRouter(EventLoop eventLoop, LeaderCaller leaderCaller, SpeculationBudget budget) {
        this.budget = budget;
        this.eventLoop = eventLoop;
        this.leaderCaller = leaderCaller;
    }

    CompletableFuture<Response> sendRead(ShardRoute route, Request request) {
        Destination destination = route.getDestination();
        if (destination.isLocal()) {
            return readLocally(route, request);
        }
        HedgedRead read = new HedgedRead(budget, () -> readUntilLeaderChange(route, destination, request));
        CompletableFuture<Response> response = leaderCaller.sendAttempt(route, destination, request);
        return route.getReadFallback().isLeaderUnresponsive()
                ? read.awaitResponse(response, eventLoop, 0, () -> false)
                : awaitRemoteResponse(read, destination.address(), request, response, REMOTE_HEDGE_DELAY_NANOS);
    }

    /** Answers as the leader, or else from this node's copy of the log. */
    CompletableFuture<Response> readLocally(ShardRoute route, Request request) {
        Shard shard = route.getShard();
        // During its own takeover a node has no leader to wait for.
        long delayNanos = shard.getStatus().isLeader() ? LOCAL_HEDGE_DELAY_NANOS : 0;
        return new HedgedRead(budget, () -> shard.readAsStandby(request))
                .awaitResponse(
                        shard.executeAsLeader(request),
                        eventLoop,
                        Requests.getWaitNanos(request) + delayNanos,
                        () -> isWriting(shard.getStatus()));
    }

    /** Answers from the store alone, and starts again if a takeover by this node interrupts that. */
    CompletableFuture<Response> readFromStore(ShardRoute route, Request request) {
        return route.getShard()
                .readFromStore(request)
                .thenCompose(response -> Failures.hasCode(response, FailureCode.LEADERSHIP_LOST)
                        ? readFromStore(route, request)
                        : CompletableFuture.completedFuture(response));
    }

    private static boolean isWriting(ShardStatus status) {
        return status.isLeader() && status.writeStallNanos() < LOCAL_HEDGE_DELAY_NANOS / 2;
    }

    /** A new leader answers sooner than its standby, which has yet to read the log. */
    private CompletableFuture<Response> readUntilLeaderChange(
            ShardRoute route, Destination destination, Request request) {
        CompletableFuture<Response> result = new CompletableFuture<>();
        Cancellable listener = route.awaitChange(
                destination, () -> eventLoop.execute(() -> Futures.propagateResult(sendRead(route, request), result)));
        result.whenComplete((response, error) -> listener.cancel());
        if (destination.equals(route.getDestination())) {
            CompletableFuture<Response> fallback = readWithoutLeader(route, request);
            fallback.whenComplete((response, error) -> {
                if (error != null || HedgedRead.isFinal(response) || destination.equals(route.getDestination())) {
                    Futures.propagateResult(fallback, result);
                }
            });
        }
        return result;
    }

    /** Prefers the standby, because any other node must first read the log since the checkpoint. */
    private CompletableFuture<Response> readWithoutLeader(ShardRoute route, Request request) {
        String address = route.getReadFallback().standbyAddress();
        if (address.isEmpty()) {
            return route.getShard().readAsStandby(request);
        }
        HedgedRead read = new HedgedRead(budget, () -> route.getShard().readAsStandby(request));
        return awaitRemoteResponse(
                read, address, request, leaderCaller.readFromStandby(address, request), STANDBY_HEDGE_DELAY_NANOS);
    }

    /** Hedging around nodes that are only busy would make every node replay every log, so a probe tells them apart. */
    private CompletableFuture<Response> awaitRemoteResponse(
            HedgedRead read, String address, Request request, CompletableFuture<Response> response, long delayNanos) {
        long waitNanos = Requests.getWaitNanos(request);
        AtomicBoolean isResponsive = new AtomicBoolean();
        Cancellable probeTimer = eventLoop.schedule(
                waitNanos + delayNanos / 4,
                () -> leaderCaller.probeLeader(address).thenAccept(isResponsive::set));
        response.thenRun(probeTimer::cancel);
        return read.awaitResponse(response, eventLoop, waitNanos + delayNanos, isResponsive::get);
    }
}
