package io.varve.client;

import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.Requests;
import io.varve.protocol.Transport;
import io.varve.protocol.runtime.EventLoop;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.GetClusterStatus;
import io.varve.protocol.v1.OutcomeClass;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Chooses the node for each attempt, and learns leaders and node failures from responses and probes. */
final class Router {
    /**
     * The destination of one attempt.
     *
     * @param shard {@link ShardMap#UNKNOWN_SHARD} if the request does not follow the leader
     * @param leader the shard's known leader at the time
     */
    record Selection(NodeState node, int shard, @Nullable NodeState leader) {}

    /** The receiving node uploads the blocks of a larger request, so it need not be the leader. */
    private static final int MAX_LEADER_ROUTED_BYTES = 1 << 20;

    static final long MIN_REFRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int BUSY_TASK_COUNT = 6;
    private static final int REFRESHES_PER_ATTEMPT_AGE = 32;
    private static final int PROBES_PER_ATTEMPT_AGE = 6;
    private static final long STANDBY_PROBE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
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
        boolean isBulk = request.hasReadBlock() || request.getSerializedSize() > MAX_LEADER_ROUTED_BYTES;
        int shard = isBulk ? ShardMap.UNKNOWN_SHARD : shardMap.getShard(request);
        ShardMap.Route route = shardMap.getRoute(shard);
        NodeState leader = route.leader();
        Requests.Kind kind = Requests.getKind(request);
        if (leader != null && (checkUsable(leader) || waitsForLeader(request, leader)) && leader != failedNode) {
            return new Selection(leader, shard, leader);
        }
        NodeState standby = route.standby();
        boolean prefersStandby = failedNode == null || failedNode == leader;
        NodeState node = standby != null && prefersStandby && standby != failedNode && checkUsable(standby)
                ? standby
                : selectNextNode(failedNode, leader);
        if (!isBulk && kind != Requests.Kind.NODE) {
            probeNode(node, shard, NodeState.SILENCE_NANOS);
        }
        boolean usesFallback = readFallback != null
                && kind == Requests.Kind.READ
                && failedNode != fallbackNode
                && (node.isSuspected() || node == failedNode || !prefersStandby);
        return new Selection(usesFallback ? fallbackNode : node, shard, leader);
    }

    /**
     * Returns whether {@code request} stays with a suspected leader. If the leader is only busy, another node would forward
     * the blocks to the same link and fill its own link too. If it has failed, the standby soon reports a new leader.
     */
    boolean waitsForLeader(Request request, NodeState leader) {
        return !leader.isUnreachable(poller.getTimeNanos()) && Requests.countBlockBytes(request) > 0;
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
        boolean isReplaced = leader != null && leader != selection.leader() && !leader.isSuspected();
        return isReplaced ? poller.getTimeNanos() - route.changeNanos() : -1;
    }

    /** Asks the standby, which is the first to know of a takeover, for the shard's leader. It may have failed too. */
    void refreshRoute(Selection selection, long intervalNanos) {
        NodeState standby = shardMap.getRoute(selection.shard()).standby();
        NodeState source =
                standby == null || standby.isSuspected() ? selectNextNode(standby, selection.leader()) : standby;
        source.detectSilence(0, poller.getTimeNanos());
        // Thousands of workers may each be waiting with one request, and must not overload the standby together.
        long minIntervalNanos = MIN_REFRESH_NANOS * BUSY_TASK_COUNT / Math.max(1, poller.countTasks(BUSY_TASK_COUNT));
        probeNode(source, selection.shard(), Math.max(minIntervalNanos, intervalNanos));
    }

    /** Sends the probes that an attempt, unanswered since {@code sendNanos}, justifies. */
    void checkLiveness(Selection selection, long sendNanos) {
        long nowNanos = poller.getTimeNanos();
        long ageNanos = nowNanos - sendNanos;
        long intervalNanos = Math.max(NodeState.SILENCE_NANOS, ageNanos / PROBES_PER_ATTEMPT_AGE);
        if (selection.node().detectSilence(sendNanos, nowNanos)) {
            probeNode(selection.node(), selection.shard(), intervalNanos);
        }
        NodeState leader = selection.leader();
        if (leader != null && leader.isSuspected()) {
            refreshRoute(selection, Math.max(MIN_REFRESH_NANOS, ageNanos / REFRESHES_PER_ATTEMPT_AGE));
        } else if (leader != null && ageNanos >= STANDBY_PROBE_AGE_NANOS) {
            // A leader that is partitioned from its peers answers probes and does not know that it was replaced.
            refreshRoute(selection, intervalNanos);
        }
    }

    /** Sends one attempt, and passes its response to {@code handler}. The result is for {@link #cancelIfUnsent}. */
    CompletableFuture<Response> send(
            Selection selection, Request request, long timeoutNanos, Consumer<Response> handler) {
        NodeState node = selection.node();
        long sendNanos = poller.getTimeNanos();
        CompletableFuture<Response> call;
        try {
            call = readFallback != null && node == fallbackNode
                    ? readFallback.handle(request)
                    : transport.send(node.getAddress(), request, timeoutNanos);
        } catch (RuntimeException e) {
            call = CompletableFuture.failedFuture(e);
        }
        call.whenComplete((response, error) -> {
            if (error != null || mayCauseResend(response)) {
                poller.requestFrequentScans();
            }
            if (error != null || response.getResultCase() == Response.ResultCase.RESULT_NOT_SET) {
                handler.accept(Failures.newResponse(
                        FailureCode.INTERNAL,
                        "Request to " + node.getAddress() + " failed: "
                                + (error == null ? "the response has no result" : error)));
                return;
            }
            if (node != fallbackNode && !(response.hasFailure() && response.equals(Transport.CANCELLED))) {
                observeResponse(selection, response, sendNanos);
            }
            handler.accept(response);
        });
        return call;
    }

    private static boolean mayCauseResend(Response response) {
        return (response.hasFailure() && response.getFailure().getOutcomeClass() != OutcomeClass.REFUSED)
                || !response.getLeaderAddress().isEmpty();
    }

    void cancelIfUnsent(CompletableFuture<Response> call) {
        transport.cancelIfUnsent(call);
    }

    private void observeResponse(Selection selection, Response response, long sendNanos) {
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
        selection.node().recordReply(response.getCluster().getFiltered(), sendNanos, nowNanos);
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
            probeNode(node, ShardMap.UNKNOWN_SHARD, NodeState.SILENCE_NANOS);
            return false;
        }
        return true;
    }

    /** Tests {@code node} and refreshes the route of {@code shard}, at a limited rate. Nodes answer from memory. */
    private void probeNode(NodeState node, int shard, long minIntervalNanos) {
        if (node != fallbackNode && node.tryStartProbe(shard, poller.getTimeNanos(), minIntervalNanos)) {
            poller.requestFrequentScans();
            // The caller may hold a lock.
            eventLoop.execute(() -> send(
                    new Selection(node, ShardMap.UNKNOWN_SHARD, null),
                    shardMap.isRefreshDue(poller.getTimeNanos())
                            ? STATUS_REQUEST
                            : Requests.newProbe(node.takeRequestedShards()),
                    PROBE_TIMEOUT_NANOS,
                    response -> node.finishProbe(response.hasCluster())));
        }
    }
}
