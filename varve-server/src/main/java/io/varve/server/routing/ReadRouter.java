package io.varve.server.routing;

import io.varve.engine.shard.Shard;
import io.varve.protocol.Requests;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.runtime.Futures;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Answers a read through the leader or, while that is slow or gone, from a copy of the log (P5). Thread-safe. */
final class ReadRouter {
    /** A client may have waited for the leader already before it sent the read to this node. */
    private static final long REMOTE_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** A local leader reads the same store, so a hedge helps only while its writes stall. */
    private static final long LOCAL_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final EventLoop eventLoop;
    private final LeaderCaller leaderCaller;

    ReadRouter(EventLoop eventLoop, LeaderCaller leaderCaller) {
        this.eventLoop = eventLoop;
        this.leaderCaller = leaderCaller;
    }

    CompletableFuture<Response> sendRead(ShardRoute route, Request request) {
        Destination destination = route.getDestination();
        if (destination.isLocal()) {
            return readLocally(route, request);
        }
        HedgedRead read = new HedgedRead(() -> readUntilLeaderChange(route, destination, request));
        CompletableFuture<Response> response = leaderCaller.sendAttempt(route, destination, request);
        return route.getReadFallback().isLeaderSilent()
                ? read.awaitResponse(response, eventLoop, 0)
                : awaitRemoteResponse(read, destination.address(), request, response);
    }

    /** Answers as the leader, or else from this node's copy of the log. */
    CompletableFuture<Response> readLocally(ShardRoute route, Request request) {
        Shard shard = route.getShard();
        // During its own takeover a node has no leader to wait for.
        long delayNanos = shard.getStatus().isLeader() ? LOCAL_HEDGE_DELAY_NANOS : 0;
        return new HedgedRead(() -> shard.readFromStore(request))
                .awaitResponse(shard.executeAsLeader(request), eventLoop, Requests.getWaitNanos(request) + delayNanos);
    }

    /** A new leader answers sooner than its standby, which has yet to read the log. */
    private CompletableFuture<Response> readUntilLeaderChange(
            ShardRoute route, Destination destination, Request request) {
        CompletableFuture<Response> result = new CompletableFuture<>();
        Cancellable listener = route.awaitChange(
                destination, () -> eventLoop.execute(() -> Futures.propagateResult(sendRead(route, request), result)));
        result.whenComplete((response, error) -> listener.cancel());
        if (destination.equals(route.getDestination())) {
            Futures.propagateResult(readWithoutLeader(route, request), result);
        }
        return result;
    }

    /** Prefers the standby, because any other node must first read the log since the checkpoint. */
    private CompletableFuture<Response> readWithoutLeader(ShardRoute route, Request request) {
        String address = route.getReadFallback().standbyAddress();
        if (address.isEmpty()) {
            return route.getShard().readFromStore(request);
        }
        HedgedRead read = new HedgedRead(() -> route.getShard().readFromStore(request));
        return awaitRemoteResponse(read, address, request, leaderCaller.readFromStandby(address, request));
    }

    /** Hedging around nodes that are only busy would make every node replay every log, so a probe tells them apart. */
    private CompletableFuture<Response> awaitRemoteResponse(
            HedgedRead read, String address, Request request, CompletableFuture<Response> response) {
        long waitNanos = Requests.getWaitNanos(request);
        Cancellable probeTimer = eventLoop.schedule(
                waitNanos + REMOTE_HEDGE_DELAY_NANOS / 4,
                () -> leaderCaller.probeLeader(address).thenAccept(read::recordProbeResult));
        response.thenRun(probeTimer::cancel);
        return read.awaitResponse(response, eventLoop, waitNanos + REMOTE_HEDGE_DELAY_NANOS);
    }
}
