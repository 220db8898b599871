package io.varve.client;

import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.Requests;
import io.varve.protocol.Transport;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetClusterStatus;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Chooses the node for each attempt, and learns leaders and node failures from responses and probes. */
final class Router {
    /**
     * The destination of one attempt.
     *
     * @param leader the shard's known leader at the time, or null if the request does not follow the leader
     */
    record Selection(NodeState node, int shard, @Nullable NodeState leader) {}

    /** The receiving node uploads the blocks of a larger request, so it need not be the leader. */
    private static final int MAX_LEADER_ROUTED_BYTES = 1 << 20;

    private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    static final Request STATUS_REQUEST = Request.newBuilder()
            .setGetClusterStatus(GetClusterStatus.getDefaultInstance())
            .build();

    private final Transport transport;
    private final @Nullable RequestHandler readFallback;
    private final NodeState fallbackNode = new NodeState("read fallback");
    private final ShardMap shardMap;
    private final Poller poller;
    private final EventLoop eventLoop;
    private volatile boolean hasConnected;

    Router(
            ShardMap shardMap,
            Transport transport,
            @Nullable RequestHandler readFallback,
            Poller poller,
            EventLoop eventLoop) {
        this.shardMap = shardMap;
        this.transport = transport;
        this.readFallback = readFallback;
        this.poller = poller;
        this.eventLoop = eventLoop;
    }

    /** Returns whether any node has ever replied. */
    boolean hasConnected() {
        return hasConnected;
    }

    /** Prefers the leader, then the standby, then any node. {@code failedNode} got the previous, unsuccessful attempt. */
    Selection selectNode(Request request, @Nullable NodeState failedNode) {
        int shard = shardMap.getShard(request);
        boolean isBulk = request.hasReadBlock() || request.getSerializedSize() > MAX_LEADER_ROUTED_BYTES;
        ShardMap.Route route = isBulk ? ShardMap.Route.UNKNOWN : shardMap.getRoute(shard);
        NodeState leader = route.leader();
        Requests.Kind kind = Requests.getKind(request);
        // Another node can answer a read itself, but would only forward a mutation to the same leader.
        if (leader != null && checkUsable(leader) && (leader != failedNode || kind != Requests.Kind.READ)) {
            if (failedNode != null) {
                probeNode(leader);
            }
            return new Selection(leader, shard, leader);
        }
        NodeState standby = route.standby();
        boolean prefersStandby = failedNode == null || failedNode == leader;
        NodeState node = standby != null && prefersStandby && standby != failedNode && checkUsable(standby)
                ? standby
                : selectNextNode(failedNode, leader);
        if (!isBulk && kind != Requests.Kind.NODE) {
            probeNode(node);
        }
        boolean usesFallback = readFallback != null
                && kind == Requests.Kind.READ
                && failedNode != fallbackNode
                && (node.isSuspected() || !prefersStandby);
        return new Selection(usesFallback ? fallbackNode : node, shard, leader);
    }

    /** Returns the first usable node after {@code failedNode} in cyclic order. */
    private NodeState selectNextNode(@Nullable NodeState failedNode, @Nullable NodeState excludedNode) {
        List<NodeState> nodes = shardMap.getNodes();
        int startIndex = failedNode == null ? 0 : nodes.indexOf(failedNode) + 1;
        for (int offset = 0; offset < nodes.size(); offset++) {
            NodeState node = nodes.get((startIndex + offset) % nodes.size());
            if (node != excludedNode && checkUsable(node)) {
                return node == failedNode && excludedNode != null && !excludedNode.isSuspected() ? excludedNode : node;
            }
        }
        return nodes.get(startIndex % nodes.size());
    }

    /** Returns how long ago a usable leader replaced the one in {@code selection}, or -1 if none has. */
    long getLeaderChangeAge(Selection selection) {
        ShardMap.Route route = shardMap.getRoute(selection.shard());
        NodeState leader = route.leader();
        if (selection.leader() == null || leader == null) {
            return -1;
        }
        if (leader.isSuspected()) {
            probeNode(selection.node());
            return -1;
        }
        return leader == selection.leader() ? -1 : poller.getTimeNanos() - route.changeNanos();
    }

    /** Probes {@code node} if it has been silent since an attempt that was sent at {@code sendNanos}. */
    void checkLiveness(NodeState node, long sendNanos) {
        if (node.detectSilence(sendNanos, poller.getTimeNanos())) {
            probeNode(node);
        }
    }

    /** Sends one attempt. The future never fails. */
    CompletableFuture<Response> send(Selection selection, Request request, long timeoutNanos) {
        NodeState node = selection.node();
        CompletableFuture<Response> future;
        try {
            future = readFallback != null && node == fallbackNode
                    ? readFallback.handle(request)
                    : transport.send(node.getAddress(), request, timeoutNanos);
        } catch (RuntimeException e) {
            future = CompletableFuture.failedFuture(e);
        }
        return future.handle((response, error) -> {
            if (error != null || response.getResultCase() == Response.ResultCase.RESULT_NOT_SET) {
                return Failures.newResponse(
                        FailureCode.INTERNAL,
                        "Request to " + node.getAddress() + " failed: "
                                + (error == null ? "the response has no result" : error));
            }
            if (node != fallbackNode) {
                observeResponse(selection, response);
            }
            return response;
        });
    }

    private void observeResponse(Selection selection, Response response) {
        long nowNanos = poller.getTimeNanos();
        if (!response.getLeaderAddress().isEmpty()) {
            shardMap.applyLeaderHint(selection.shard(), response.getLeaderAddress(), nowNanos);
        } else if (Failures.hasCode(response, FailureCode.UNREACHABLE)
                || Failures.hasCode(response, FailureCode.CONNECTION_LOST)) {
            selection.node().recordConnectionFailure();
            return;
        } else if (Failures.hasCode(response, FailureCode.TIMEOUT)) {
            return;
        }
        selection.node().recordReply(nowNanos);
        if (!hasConnected) {
            hasConnected = true;
        }
        if (response.hasCluster()) {
            shardMap.applyDescriptor(response.getCluster(), nowNanos);
        }
    }

    /** Returns whether {@code node} is not suspected, and otherwise probes it so that it can recover. */
    private boolean checkUsable(NodeState node) {
        if (node.isSuspected()) {
            probeNode(node);
            return false;
        }
        return true;
    }

    /** Tests {@code node} and refreshes the shard map, at a limited rate. Nodes answer the probe from memory. */
    private void probeNode(NodeState node) {
        if (node != fallbackNode && node.tryStartProbe(poller.getTimeNanos())) {
            // The caller may hold a lock.
            eventLoop.execute(
                    () -> send(new Selection(node, ShardMap.UNKNOWN_SHARD, null), STATUS_REQUEST, PROBE_TIMEOUT_NANOS)
                            .thenRun(node::finishProbe));
        }
    }
}
