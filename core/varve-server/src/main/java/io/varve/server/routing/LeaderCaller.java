package io.varve.server.routing;

import io.varve.protocol.Failures;
import io.varve.protocol.NodeIdentities;
import io.varve.protocol.Requests;
import io.varve.protocol.Transport;
import io.varve.protocol.runtime.Cancellable;
import io.varve.protocol.runtime.Environment;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Delivers requests to the leader of a shard, whether that is this node or another. Thread-safe. */
final class LeaderCaller {
    private static final long FORWARD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long STANDBY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long HOLD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Environment environment;
    private final EventLoop eventLoop;
    private final Transport transport;

    LeaderCaller(Environment environment, Transport transport) {
        this.environment = environment;
        this.transport = transport;
        eventLoop = environment.newPriorityEventLoop();
    }

    /** Returns whether {@code response} proves that the attempt reached no leader. */
    static boolean isUndelivered(Response response) {
        return Failures.hasCode(response, FailureCode.NOT_LEADER)
                || Failures.hasCode(response, FailureCode.UNREACHABLE);
    }

    /**
     * Delivers {@code request}, and holds it for a bounded time while no leader is reachable. Only an attempt that was
     * provably not admitted is repeated, so a {@code NOT_ADMITTED} result holds for all attempts (R11).
     */
    CompletableFuture<Response> callLeader(ShardRoute route, Request request) {
        return callUntil(route, request, environment.nanoTime() + HOLD_TIMEOUT_NANOS);
    }

    private CompletableFuture<Response> callUntil(ShardRoute route, Request request, long deadlineNanos) {
        Destination destination = route.getDestination();
        return sendAttempt(route, destination, request).thenCompose(response -> {
            String takeoverFailure = route.getTakeoverFailure();
            if (!takeoverFailure.isEmpty()) {
                if (isUndelivered(response)) {
                    Response.Builder explained = response.toBuilder();
                    explained
                            .getFailureBuilder()
                            .setMessage(response.getFailure().getMessage() + ". " + takeoverFailure);
                    return CompletableFuture.completedFuture(explained.build());
                }
                // Another node leads, so the object was put back.
                route.recordTakeover(null);
            }
            if (!isUndelivered(response)
                    || destination.isPartitioned()
                    || environment.nanoTime() - deadlineNanos >= 0) {
                return CompletableFuture.completedFuture(response);
            }
            CompletableFuture<Void> wakeup = new CompletableFuture<>();
            Cancellable timer = eventLoop.schedule(RETRY_INTERVAL_NANOS, () -> wakeup.complete(null));
            Cancellable listener = route.destination.awaitChange(destination, () -> wakeup.complete(null));
            return wakeup.thenComposeAsync(
                    ignored -> {
                        timer.cancel();
                        listener.cancel();
                        return callUntil(route, request, deadlineNanos);
                    },
                    eventLoop);
        });
    }

    /** Asks {@code standby} for a read. It asks a leader that it reaches, and else its copy of the log. */
    CompletableFuture<Response> readFromStandby(Destination standby, Request request) {
        long timeoutNanos = Requests.getWaitNanos(request) + STANDBY_TIMEOUT_NANOS;
        return transport
                .send(standby.address(), markForwarded(request, standby), timeoutNanos)
                .thenApply(response -> verifyResponder(standby, response));
    }

    /** Returns whether {@code node} answers a request that passes no queue, within the timeout of {@link #readFromStandby}. */
    CompletableFuture<Boolean> probeNode(Destination node) {
        return transport
                .send(node.address(), markForwarded(Requests.newProbe(List.of()), node), STANDBY_TIMEOUT_NANOS)
                .thenApply(Response::hasCluster);
    }

    /** Makes exactly one attempt. */
    CompletableFuture<Response> sendAttempt(ShardRoute route, Destination destination, Request request) {
        if (destination.isLocal()) {
            return route.getShard().executeAsLeader(request);
        }
        if (!destination.isRemote()) {
            return CompletableFuture.completedFuture(
                    Failures.newResponse(FailureCode.NOT_LEADER, "Shard " + route.getIndex() + " has no leader"));
        }
        if (destination.isPartitioned()) {
            return CompletableFuture.completedFuture(Failures.newResponse(
                    FailureCode.NOT_LEADER,
                    "This node cannot reach " + destination.address() + ", which leads shard " + route.getIndex()));
        }
        CompletableFuture<Response> result = new CompletableFuture<>();
        // A paused leader never answers, so its replacement ends the attempt.
        Cancellable listener = route.destination.awaitChange(
                destination,
                () -> eventLoop.execute(() -> result.complete(Failures.newResponse(
                        FailureCode.LEADERSHIP_LOST,
                        "The leader of shard " + route.getIndex()
                                + " was replaced or became unreachable before it answered"))));
        CompletableFuture<Response> call =
                transport.send(destination.address(), markForwarded(request, destination), FORWARD_TIMEOUT_NANOS);
        result.thenRun(() -> transport.cancelIfUnsent(call));
        call.thenAccept(response -> {
            listener.cancel();
            result.complete(verifyResponder(destination, response));
        });
        return result;
    }

    private static Request markForwarded(Request request, Destination destination) {
        Request.Builder forwarded = request.toBuilder();
        forwarded.getInternalBuilder().setForwardCount(request.getInternal().getForwardCount() + 1);
        if (!destination.nodeId().isEmpty()) {
            forwarded.getReceiverBuilder().setNodeId(destination.nodeId());
        }
        return forwarded.build();
    }

    private static Response verifyResponder(Destination destination, Response response) {
        return destination.nodeId().isEmpty()
                ? response
                : NodeIdentities.requireResponder(destination.address(), response).toBuilder()
                        .clearResponder()
                        .build();
    }
}
