package io.varve.client.internal.routing;

import io.varve.client.internal.flow.DeadlineQueue;
import io.varve.client.internal.flow.LatencyEstimator;
import io.varve.protocol.Failures;
import io.varve.protocol.RequestHandler;
import io.varve.protocol.Requests;
import io.varve.protocol.Transport;
import io.varve.protocol.UploaderHints;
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
public final class Router {
    /**
     * The destination of one attempt.
     *
     * @param shard {@link ShardMap#UNKNOWN_SHARD} if the request does not follow the leader
     * @param leader the shard's known leader at the time
     * @param latency that of the node for requests of this kind
     */
    public record Selection(
            NodeState node, int shard, @Nullable NodeState leader, LatencyEstimator latency) {
        /** Returns whether the node was chosen to upload the request's blocks, and not for its role in the shard. */
        public boolean isUpload() {
            return node.isUploadLatency(latency);
        }

        boolean isMutation() {
            return node.isMutationLatency(latency);
        }

        public boolean isLeaderSuspected() {
            return leader != null && leader.isSuspected();
        }
    }

    private static final int BLOCKS_PER_GROUP = 256;
    private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long RECORD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    public static final Request STATUS_REQUEST = Request.newBuilder()
            .setGetClusterStatus(GetClusterStatus.getDefaultInstance())
            .build();

    private final Transport transport;
    private final @Nullable ReadFallback readFallback;
    private final ClusterBinding binding;
    private final WitnessedPositions witnessedPositions = new WitnessedPositions();
    private final EndpointCheck endpointCheck;
    private final NodeState fallbackNode = new NodeState("read fallback", /* isEndpoint= */ true);
    private final ShardMap shardMap;
    private final UploaderSelector uploaders;
    private final DetourNodes detours;
    private final DeadlineQueue deadlines;
    private final EventLoop eventLoop;
    private volatile boolean hasConnected;
    private volatile @Nullable String connectionFailure;

    public Router(
            ShardMap shardMap,
            UploaderHints uploaderHints,
            Transport transport,
            @Nullable RequestHandler readFallback,
            String clusterId,
            DeadlineQueue deadlines,
            EventLoop eventLoop) {
        this.shardMap = shardMap;
        this.uploaders = new UploaderSelector(shardMap, uploaderHints);
        this.detours = new DetourNodes(shardMap);
        this.binding = new ClusterBinding(clusterId);
        this.transport = transport;
        this.readFallback = readFallback == null ? null : new ReadFallback(readFallback);
        this.deadlines = deadlines;
        this.eventLoop = eventLoop;
        endpointCheck = new EndpointCheck(binding, shardMap, transport, this.readFallback, eventLoop);
    }

    /** Returns the id of the client's cluster, or an empty string until it is known. */
    public String getClusterId() {
        return binding.getReceiver().getClusterId();
    }

    public EndpointCheck getEndpointCheck() {
        return endpointCheck;
    }

    /** Returns whether any node has ever replied. */
    public boolean hasConnected() {
        return hasConnected;
    }

    /** Returns the message of the last connection failure, or null if a node has replied since. */
    public @Nullable String getConnectionFailure() {
        return connectionFailure;
    }

    /** Prefers the leader, then the standby, then any node. {@code failedNode} got the previous, unsuccessful attempt. */
    public Selection selectNode(Request request, @Nullable NodeState failedNode) {
        return selectNode(request, failedNode, true);
    }

    /** {@code allowsFallback} is false if the nodes are only busy, because a read from the store costs their hosts more. */
    public Selection selectNode(Request request, @Nullable NodeState failedNode, boolean allowsFallback) {
        // A leader names only uploaders that reach the store. They stall on its link, which must not get the blocks.
        boolean isLarge = UploaderSelector.isLarge(request);
        NodeState uploader = uploaders.selectUploader(
                request,
                node -> node != failedNode && checkUsable(node) && (!isLarge || node.isWarm(deadlines.getTimeNanos())));
        if (uploader != null) {
            return new Selection(uploader, ShardMap.UNKNOWN_SHARD, null, uploader.getLatency(request, true));
        }
        boolean isBulk = request.hasReadBlock() || isLarge;
        int shard = isBulk ? ShardMap.UNKNOWN_SHARD : shardMap.getShard(request);
        ShardMap.Route route = shardMap.getRoute(shard);
        NodeState leader = route.leader();
        Requests.Kind kind = Requests.getKind(request);
        if (leader != null && (checkUsable(leader) || waitsForLeader(request, leader)) && leader != failedNode) {
            return new Selection(leader, shard, leader, leader.getLatency(request, isBulk));
        }
        NodeState standby = detours.findStandby(route);
        boolean prefersStandby = failedNode == null || failedNode == leader;
        NodeState node = standby != null && prefersStandby && standby != failedNode && checkUsable(standby)
                ? standby
                : failedNode == null && request.hasReadBlock()
                        ? selectBlockReader(request)
                        : selectNextNode(failedNode, leader);
        if (!isBulk && kind != Requests.Kind.NODE) {
            probeNode(node, shard, NodeState.PROBE_DELAY_NANOS);
        }
        boolean usesFallback = readFallback != null
                && readFallback.isUsable()
                && kind == Requests.Kind.READ
                && failedNode != fallbackNode
                && (node.isUnreachable(deadlines.getTimeNanos())
                        || (allowsFallback && (node == failedNode || !prefersStandby)));
        NodeState selected = usesFallback ? fallbackNode : node;
        return new Selection(selected, shard, leader, selected.getLatency(request, isBulk));
    }

    /**
     * Returns whether {@code request} stays with a suspected leader. If the leader is only busy, another node would forward
     * the blocks to the same link and fill its own link too. If it has failed, the standby soon reports a new leader.
     */
    public boolean waitsForLeader(Request request, NodeState leader) {
        return !leader.isUnreachable(deadlines.getTimeNanos()) && Requests.countBlockBytes(request) > 0;
    }

    /**
     * Spreads block reads over the endpoints that lead a shard, which excludes new and evicted processes. Neighboring blocks go to
     * one node, which caches them and joins their reads.
     */
    private NodeState selectBlockReader(Request request) {
        List<NodeState> nodes = shardMap.getLeadingEndpoints();
        if (nodes.isEmpty()) {
            return selectNextNode(null, null);
        }
        long group = request.getDatabase().hashCode() + request.getReadBlock().getBlockId() / BLOCKS_PER_GROUP;
        NodeState node = nodes.get(Math.floorMod(group, nodes.size()));
        return checkUsable(node) && node.isWarm(deadlines.getTimeNanos()) ? node : selectNextNode(node, null);
    }

    /** Returns the first usable node after {@code failedNode} in cyclic order. One that has just restarted comes last. */
    private NodeState selectNextNode(@Nullable NodeState failedNode, @Nullable NodeState excludedNode) {
        NodeState first = shardMap.getNodes().get(0);
        // The usual case, which must not cost a visit of all nodes.
        if (failedNode == null
                && first != excludedNode
                && !first.isSuspected()
                && first.isWarm(deadlines.getTimeNanos())) {
            return first;
        }
        List<NodeState> nodes = detours.listNodes(deadlines.getTimeNanos(), excludedNode);
        int startIndex = failedNode == null ? 0 : nodes.indexOf(failedNode) + 1;
        NodeState selected = null;
        for (int offset = 0; offset < nodes.size(); offset++) {
            NodeState node = nodes.get((startIndex + offset) % nodes.size());
            if (node != excludedNode && checkUsable(node)) {
                if (node != failedNode && node.isWarm(deadlines.getTimeNanos())) {
                    return node;
                }
                selected = selected == null ? node : selected;
            }
        }
        if (selected == null) {
            return nodes.get(startIndex % nodes.size());
        }
        return selected == failedNode && excludedNode != null && !excludedNode.isSuspected() ? excludedNode : selected;
    }

    /** Returns how long ago a usable leader replaced the one in {@code selection}, or -1 if none has. */
    public long getLeaderChangeAge(Selection selection) {
        ShardMap.Route route = shardMap.getRoute(selection.shard());
        NodeState leader = route.leader();
        boolean isReplaced = leader != null && leader != selection.leader() && !leader.isSuspected();
        return isReplaced ? deadlines.getTimeNanos() - route.changeNanos() : -1;
    }

    /** Asks the standby, which is the first to know of a takeover, for the shard's leader. It may have failed too. */
    void refreshRoute(Selection selection, long intervalNanos) {
        NodeState standby = detours.findStandby(shardMap.getRoute(selection.shard()));
        NodeState source =
                standby == null || standby.isSuspected() ? selectNextNode(standby, selection.leader()) : standby;
        source.checkResponsiveness(0, deadlines.getTimeNanos(), NodeState.PROBE_DELAY_NANOS);
        probeNode(source, selection.shard(), intervalNanos);
    }

    /** Sends one attempt, and passes its response to {@code handler}. The result is for {@link #cancelIfUnsent}. */
    public CompletableFuture<Response> send(
            Selection selection, Request request, long timeoutNanos, Consumer<Response> handler) {
        NodeState node = selection.node();
        Response loss = witnessedPositions.findLoss(request);
        if (loss != null) {
            handler.accept(loss);
            return CompletableFuture.completedFuture(loss);
        }
        // Otherwise the client could not tell in which cluster an unanswered attempt ran.
        if (verifiesIdentity()
                && !binding.isDeclared()
                && !binding.hasAnswer()
                && Requests.getKind(request) == Requests.Kind.MUTATION) {
            return send(
                    selection,
                    STATUS_REQUEST,
                    timeoutNanos,
                    status -> handler.accept(
                            status.getFailure().getOutcomeClass() == OutcomeClass.NOT_ADMITTED
                                    ? status
                                    : Failures.newResponse(
                                            FailureCode.UNREACHABLE,
                                            "The cluster at " + node.getAddress() + " was not identified yet")));
        }
        long sendNanos = deadlines.getTimeNanos();
        Request addressed = request.toBuilder()
                .setReceiver(binding.getReceiver())
                .addAllWitnessedPositions(witnessedPositions.listPositions(request))
                .build();
        CompletableFuture<Response> call;
        try {
            call = readFallback != null && node == fallbackNode
                    ? readFallback.sendRead(Requests.limitTimeout(addressed, timeoutNanos))
                    : transport.send(node.getAddress(), addressed, timeoutNanos);
        } catch (RuntimeException e) {
            call = CompletableFuture.failedFuture(e);
        }
        call.whenComplete((received, error) -> {
            if (error != null || received.getResultCase() == Response.ResultCase.RESULT_NOT_SET) {
                handler.accept(Failures.newResponse(
                        FailureCode.INTERNAL,
                        "Request to " + node.getAddress() + " failed: "
                                + (error == null ? "the response has no result" : error)));
                return;
            }
            Response response = verifiesIdentity() || received.hasResponder()
                    ? binding.verifyResponse(node.getAddress(), received)
                    : received;
            if (node == fallbackNode && Failures.hasCode(response, FailureCode.HISTORY_LOST)) {
                // The fallback may only read an old copy of the store, so the nodes decide.
                handler.accept(Failures.newResponse(
                        FailureCode.STORE_UNAVAILABLE,
                        "The read fallback's store lacks commits that this client has seen"));
                return;
            }
            witnessedPositions.recordResponse(addressed, response);
            uploaders.recordResponse(request, response);
            if (node != fallbackNode && !(response.hasFailure() && response.equals(Transport.CANCELLED))) {
                observeResponse(selection, response, sendNanos);
            }
            if (Failures.hasCode(response, FailureCode.PERMISSION_DENIED)
                    && verifiesIdentity()
                    && node != fallbackNode
                    && !request.hasGetClusterStatus()) {
                // A node authorizes a request before it checks the receiver, but it answers the probe of any token.
                send(
                        selectForStatus(node),
                        Requests.newProbe(List.of()),
                        PROBE_TIMEOUT_NANOS,
                        probe -> handler.accept(
                                probe.hasFailure()
                                        ? Failures.newResponse(
                                                FailureCode.UNREACHABLE,
                                                probe.getFailure().getMessage())
                                        : response));
            } else {
                handler.accept(retryDenial(response));
            }
        });
        return call;
    }

    /** A handler in this process has no address that another could take. */
    private boolean verifiesIdentity() {
        return !(transport instanceof InProcessTransport);
    }

    /** A node that refuses the token or the protocol version may be another cluster's, so its denial is final only if no other node is left. */
    private Response retryDenial(Response response) {
        return isDenial(response)
                        && binding.hasAnswer()
                        && !shardMap.getNodes().stream().allMatch(NodeState::isSuspected)
                ? Failures.newResponse(
                        FailureCode.UNREACHABLE, response.getFailure().getMessage())
                : response;
    }

    private static boolean isDenial(Response response) {
        return Failures.hasCode(response, FailureCode.UNAUTHENTICATED)
                || Failures.hasCode(response, FailureCode.UNSUPPORTED_PROTOCOL);
    }

    public void cancelIfUnsent(CompletableFuture<Response> call) {
        transport.cancelIfUnsent(call);
    }

    private void observeResponse(Selection selection, Response response, long sendNanos) {
        long nowNanos = deadlines.getTimeNanos();
        if (response.getRequiresCredit() || Failures.hasCode(response, FailureCode.OVERLOADED)) {
            selection.node().recordQueue(deadlines.getAgeNanos());
        }
        if (!response.getLeaderAddress().isEmpty()) {
            followLeaderHint(selection, response, nowNanos);
        } else if (Failures.hasCode(response, FailureCode.UNREACHABLE)
                || Failures.hasCode(response, FailureCode.CONNECTION_LOST)
                || (isDenial(response) && binding.hasAnswer())) {
            selection.node().recordConnectionFailure();
            connectionFailure = response.getFailure().getMessage();
            return;
        } else if (Failures.hasCode(response, FailureCode.TIMEOUT)) {
            return;
        }
        if (!response.hasCluster() && (!response.hasFailure() || Failures.hasCode(response, FailureCode.OVERLOADED))) {
            detours.recordProgress(nowNanos);
        }
        selection.node().recordReply(response.getCluster().getFiltered(), sendNanos, nowNanos);
        if (!hasConnected || connectionFailure != null) {
            hasConnected = true;
            connectionFailure = null;
        }
        if (response.hasCluster()) {
            shardMap.applyDescriptor(response.getCluster(), nowNanos);
        }
        if (readFallback != null && response.hasResponder()) {
            readFallback.checkStore(nowNanos, () -> requestRecordWrite(selection.node()));
        }
    }

    /**
     * A first connection can take seconds while thousands of clients open theirs. So after a handover to an unknown node, the former
     * leader keeps forwarding until a probe's answer changes the route.
     */
    private void followLeaderHint(Selection selection, Response response, long nowNanos) {
        NodeState leader = shardMap.getNode(response.getLeaderAddress());
        if (!leader.isKnown() && selection.node() == selection.leader() && !response.hasFailure()) {
            probeNode(leader, selection.shard(), 0);
        } else {
            shardMap.applyLeaderHint(selection.shard(), response.getLeaderAddress(), nowNanos);
        }
    }

    private CompletableFuture<Response> requestRecordWrite(NodeState node) {
        CompletableFuture<Response> status = new CompletableFuture<>();
        send(
                selectForStatus(node),
                StoreVerifier.requireRecordWrite(STATUS_REQUEST),
                RECORD_TIMEOUT_NANOS,
                status::complete);
        return status;
    }

    private static Selection selectForStatus(NodeState node) {
        return new Selection(node, ShardMap.UNKNOWN_SHARD, null, node.getLatency(STATUS_REQUEST, false));
    }

    /** Returns whether {@code node} is not suspected, and otherwise probes it so that it can recover. */
    private boolean checkUsable(NodeState node) {
        if (node.isSuspected()) {
            probeNode(node, ShardMap.UNKNOWN_SHARD, NodeState.PROBE_DELAY_NANOS);
            return false;
        }
        return true;
    }

    /** Tests {@code node} and refreshes the route of {@code shard}, at a limited rate. Nodes answer from memory. */
    void probeNode(NodeState node, int shard, long minIntervalNanos) {
        if (node != fallbackNode && node.tryStartProbe(shard, deadlines.getTimeNanos(), minIntervalNanos)) {

            // The caller may hold a lock.
            eventLoop.execute(() -> send(
                    selectForStatus(node),
                    node.isKnown() && shardMap.isRefreshDue(deadlines.getTimeNanos())
                            ? STATUS_REQUEST
                            : Requests.newProbe(node.takeRequestedShards()),
                    PROBE_TIMEOUT_NANOS,
                    response -> node.finishProbe(
                            response.hasCluster(),
                            TimeUnit.MILLISECONDS.toNanos(response.getCluster().getProbeDelayMs()))));
        }
    }
}
