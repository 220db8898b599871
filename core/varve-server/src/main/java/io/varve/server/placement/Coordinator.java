package io.varve.server.placement;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import io.varve.engine.shard.ShardContext;
import io.varve.protocol.Transport;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.CompleteHandover;
import io.varve.protocol.v1.Member;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.PeerRequest;
import io.varve.protocol.v1.PeerResponse;
import io.varve.protocol.v1.PrepareHandover;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.ShardDescriptor;
import io.varve.protocol.v1.ShardLeader;
import io.varve.protocol.v1.StandbyUpdate;
import io.varve.protocol.v1.ViewEntries;
import io.varve.server.health.HealthMonitor;
import io.varve.server.health.TimedStore;
import io.varve.server.membership.ClusterView;
import io.varve.server.membership.ControlLoop;
import io.varve.server.membership.Membership;
import io.varve.server.routing.ShardRoute;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs membership and placement for one node. Its public methods are thread-safe. */
public final class Coordinator {
    private static final long TICK_MILLIS = 50;
    /** Changes within this interval share one gossip message and one placement computation. */
    private static final long BATCH_MILLIS = 2;
    /** Members that start together should find each other before any of them claims a shard. */
    private static final long JOIN_DELAY_MILLIS = 350;
    /** Shards move only after the members have been unchanged for this long. */
    private static final long SETTLE_MILLIS = 200;
    /** Bounds the wait for a stable view, which a large cluster may never have. */
    private static final long MAX_SETTLE_MILLIS = 5000;

    private static final long DRAIN_TIMEOUT_MILLIS = 8000;
    private static final long LEAVE_TIMEOUT_MILLIS = 1000;

    private enum Phase {
        JOINING,
        RUNNING,
        DRAINING,
        STOPPED
    }

    private final ControlLoop loop;
    private final ClusterView view;
    private final Membership membership;
    private final HealthMonitor health;
    private final HandoverGate handoverGate;
    private final String clusterId;
    private final String nodeId;
    private final List<ShardController> controllers = new ArrayList<>();
    private final CompletableFuture<Void> joined = new CompletableFuture<>();
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private volatile Supplier<ClusterDescriptor> status = ClusterDescriptor::getDefaultInstance;
    private Phase phase = Phase.JOINING;
    private long placementVersion = -1;
    private long discoveryEndMillis;
    private long lastSettledMillis;
    private OptionalLong unstablePeriod = OptionalLong.empty();
    private boolean isUpdateScheduled;

    public Coordinator(
            ControlLoop loop,
            Transport dataTransport,
            ShardContext context,
            TimedStore timedStore,
            NodeDescriptor self,
            int shardCount,
            Duration failureTimeout,
            Supplier<CompletableFuture<Void>> warmUp) {
        this.loop = loop;
        handoverGate = new HandoverGate(loop, warmUp);
        clusterId = HexFormat.of().toHexDigits(context.store().getFormat().clusterId());
        nodeId = self.getId();
        view = new ClusterView(loop, self, shardCount, this::scheduleUpdate);
        membership = new Membership(loop, view, context.store(), failureTimeout, this::scheduleUpdate);
        health = new HealthMonitor(loop, membership, context.store().getEnvironment(), timedStore);
        StandbyChannel standbyChannel = new StandbyChannel(dataTransport);
        for (int shard = 0; shard < shardCount; shard++) {
            controllers.add(new ShardController(loop, view, membership, standbyChannel, context, shard));
        }
        publishStatus(Placement.assignShards(List.of(), Collections.nCopies(shardCount, "")));
    }

    /** Returns a future that completes when this node knows the other members and starts to claim shards. */
    public CompletableFuture<Void> joinCluster() {
        loop.execute(() -> {
            membership.joinCluster();
            runTick();
        });
        return joined;
    }

    /** Hands over all shards and leaves the cluster. The future completes within a bounded time and never fails. */
    public CompletableFuture<Void> leaveCluster() {
        loop.execute(() -> {
            if (phase == Phase.JOINING || phase == Phase.RUNNING) {
                phase = Phase.DRAINING;
                controllers.forEach(ShardController::resetHandoverBackoff);
                loop.schedule(DRAIN_TIMEOUT_MILLIS, this::finishDraining);
                updateState();
            }
        });
        return stopped;
    }

    public List<ShardRoute> getRoutes() {
        return controllers.stream().map(ShardController::getRoute).toList();
    }

    public ClusterDescriptor getStatus() {
        return status.get();
    }

    /** The future does not complete after the node has stopped. */
    public CompletableFuture<NodeHealth> readHealth() {
        return CompletableFuture.supplyAsync(
                () -> new NodeHealth(
                        phase == Phase.RUNNING,
                        membership.getHeartbeat().isStoreImpaired(),
                        health.isLogStalled(),
                        health.isDegraded(),
                        controllers.stream()
                                .map(ShardController::getCounts)
                                .reduce(LeadershipCounts::plus)
                                .orElseThrow()),
                loop);
    }

    private void runTick() {
        loop.schedule(TICK_MILLIS, this::runTick);
        health.checkHealth(controllers.stream()
                .mapToLong(ShardController::getWriteStallNanos)
                .max()
                .orElse(0));
        updateState();
    }

    private void scheduleUpdate() {
        if (!isUpdateScheduled) {
            isUpdateScheduled = true;
            loop.schedule(BATCH_MILLIS, () -> {
                isUpdateScheduled = false;
                updateState();
            });
        }
    }

    private void updateState() {
        if (phase == Phase.STOPPED) {
            return;
        }
        membership.checkProbes();
        view.setOwnState(isEligible() ? Member.State.ACTIVE : Member.State.DRAINING);
        membership.gossipChanges();
        boolean isSettled = checkSettled();
        if (phase == Phase.JOINING && isSettled) {
            phase = Phase.RUNNING;
            if (view.getLeaders().stream()
                    .anyMatch(leader -> !view.isLive(leader.getNode().getId()))) {
                view.getMemberChanges().endJoinWindow();
            }
            updatePlacement();
            joined.complete(null);
        } else if (placementVersion != view.getVersion()
                || !unstablePeriod.equals(view.getMemberChanges().findUnstablePeriod())) {
            updatePlacement();
        }
        if (phase == Phase.RUNNING) {
            boolean mayRebalance = isSettled && !view.getMemberChanges().isJoinExpected();
            controllers.forEach(controller -> checkShard(controller, mayRebalance));
        } else if (phase == Phase.DRAINING) {
            controllers.forEach(ShardController::releaseShard);
            if (controllers.stream().allMatch(ShardController::isReleased)) {
                finishDraining();
            }
        }
    }

    private void checkShard(ShardController controller, boolean mayRebalance) {
        controller.checkRoot();
        controller.checkTakeover();
        controller.checkSilence();
        if (mayRebalance) {
            controller.checkHandover();
        }
        if (!controller.isReleased()) {
            handoverGate.recordLeadership();
        }
    }

    private boolean checkSettled() {
        long nowMillis = loop.getUptimeMillis();
        if (!membership.isDiscoveryComplete()) {
            discoveryEndMillis = nowMillis;
        }
        boolean isSettled = nowMillis - discoveryEndMillis >= JOIN_DELAY_MILLIS
                && (view.getMemberChanges().getStableMillis() >= SETTLE_MILLIS
                        || nowMillis - lastSettledMillis >= MAX_SETTLE_MILLIS);
        if (isSettled) {
            lastSettledMillis = nowMillis;
        }
        return isSettled;
    }

    private boolean isEligible() {
        return (phase == Phase.JOINING || phase == Phase.RUNNING)
                && !membership.getHeartbeat().isStoreImpaired();
    }

    private void updatePlacement() {
        placementVersion = view.getVersion();
        unstablePeriod = view.getMemberChanges().findUnstablePeriod();
        // A joining node has a partial view, in which it would be a candidate for far too many shards.
        List<NodeDescriptor> eligibleNodes = view.getLiveMembers().stream()
                .filter(member -> phase != Phase.JOINING && member.getState() == Member.State.ACTIVE)
                .map(Member::getNode)
                .toList();
        List<Placement.Assignment> assignments = Placement.assignShards(
                eligibleNodes,
                view.getLeaders().stream()
                        .map(leader -> leader.getNode().getId())
                        .toList());
        List<NodeDescriptor> monitoredLeaders = new ArrayList<>();
        List<NodeDescriptor> earlierCandidates = new ArrayList<>();
        for (int shard = 0; shard < controllers.size(); shard++) {
            ShardController controller = controllers.get(shard);
            controller.applyAssignment(assignments.get(shard), unstablePeriod);
            NodeDescriptor leader = controller.getMonitoredLeader();
            if (leader != null) {
                monitoredLeaders.add(leader);
                earlierCandidates.addAll(controller.getEarlierCandidates());
            }
        }
        membership.monitorNodes(monitoredLeaders, earlierCandidates);
        publishStatus(assignments);
    }

    private void publishStatus(List<Placement.Assignment> assignments) {
        List<Member> members = view.getLiveMembers();
        List<ShardLeader> leaders = view.getLeaders();
        status = Suppliers.memoize(() -> describeCluster(members, leaders, assignments));
    }

    private ClusterDescriptor describeCluster(
            List<Member> members, List<ShardLeader> leaders, List<Placement.Assignment> assignments) {
        ClusterDescriptor.Builder cluster =
                ClusterDescriptor.newBuilder().setClusterId(clusterId).setResponderId(nodeId);
        Set<String> liveIds = new HashSet<>();
        for (Member member : members) {
            cluster.addNodes(member.getNode());
            liveIds.add(member.getNode().getId());
        }
        for (ShardLeader leader : leaders) {
            ShardDescriptor.Builder shard = cluster.addShardsBuilder()
                    .setShard(leader.getShard())
                    .setEpoch(leader.getEpoch())
                    .setLeaderAddress(leader.getNode().getAddress());
            if (liveIds.contains(leader.getNode().getId())) {
                shard.setLeaderId(leader.getNode().getId());
            }
            Placement.Assignment assignment = assignments.get(leader.getShard());
            NodeDescriptor standby =
                    assignment.candidates().stream().findFirst().orElse(NodeDescriptor.getDefaultInstance());
            shard.setStandbyAddress(standby.getAddress())
                    .setPreferredLeaderId((assignment.isMoveDue() ? standby : leader.getNode()).getId());
        }
        return cluster.build();
    }

    private void finishDraining() {
        if (phase == Phase.DRAINING) {
            phase = Phase.STOPPED;
            loop.awaitResult("delete the node record", membership.leaveCluster(), ignored -> stopped.complete(null));
            loop.schedule(LEAVE_TIMEOUT_MILLIS, () -> stopped.complete(null));
        }
    }

    /** Answers another node. Throws {@link IllegalArgumentException} if {@code request} is malformed. */
    public CompletableFuture<Response> handlePeerRequest(PeerRequest request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        Consumer<PeerResponse.Builder> responder = result ->
                response.complete(Response.newBuilder().setPeer(result).build());
        if (request.getReceiverId().equals(nodeId)) {
            dispatchPeerRequest(request, responder);
        } else {
            responder.accept(PeerResponse.newBuilder().setWrongReceiver(true));
        }
        return response;
    }

    private void dispatchPeerRequest(PeerRequest request, Consumer<PeerResponse.Builder> responder) {
        switch (request.getOperationCase()) {
            case PROBE -> loop.execute(() -> membership.answerProbe(request.getProbe(), responder));
            case INDIRECT_PROBE ->
                loop.execute(() -> membership.answerIndirectProbe(request.getIndirectProbe(), responder));
            case GOSSIP -> {
                loop.execute(() -> view.mergeEntries(request.getGossip()));
                responder.accept(PeerResponse.newBuilder().setAccepted(true));
            }
            case STANDBY_UPDATE -> {
                StandbyUpdate update = request.getStandbyUpdate();
                getController(update.getShard()).applyUpdate(update.getUpdate());
                responder.accept(PeerResponse.newBuilder().setAccepted(true));
            }
            case PREPARE_HANDOVER -> prepareHandover(request.getPrepareHandover(), responder);
            case COMPLETE_HANDOVER -> completeHandover(request.getCompleteHandover(), responder);
            case OPERATION_NOT_SET -> throw new IllegalArgumentException("Peer request has no operation");
        }
    }

    private void prepareHandover(PrepareHandover request, Consumer<PeerResponse.Builder> responder) {
        ShardController controller = getController(request.getShard());
        loop.execute(() -> handoverGate.admitHandover(request, () -> {
            CompletableFuture<Boolean> storeHealth = request.getStoreImpaired()
                    ? membership.getHeartbeat().verifyStoreHealth()
                    : CompletableFuture.completedFuture(true);
            if (!isEligible()) {
                responder.accept(PeerResponse.newBuilder());
                return;
            }
            storeHealth.thenAccept(isHealthy -> controller.warmUp(isWarm ->
                    responder.accept(PeerResponse.newBuilder().setAccepted(isHealthy && isWarm && isEligible()))));
        }));
    }

    private void completeHandover(CompleteHandover request, Consumer<PeerResponse.Builder> responder) {
        ShardController controller = getController(request.getShard());
        loop.execute(() -> {
            if (!isEligible()) {
                responder.accept(PeerResponse.newBuilder());
                return;
            }
            controller
                    .takeOver(request.getEpoch())
                    .thenRun(() -> responder.accept(PeerResponse.newBuilder()
                            .setAccepted(true)
                            .setEntries(ViewEntries.newBuilder().addLeaders(view.getLeader(request.getShard())))));
        });
    }

    private ShardController getController(int shard) {
        checkArgument(
                shard >= 0 && shard < controllers.size(),
                "Shard %s is not below the shard count %s",
                shard,
                controllers.size());
        return controllers.get(shard);
    }
}
