package io.varve.server.placement;

import com.google.common.base.Suppliers;
import io.varve.engine.shard.LinkAllowance;
import io.varve.engine.shard.ShardContext;
import io.varve.engine.shard.UploadCapacity;
import io.varve.protocol.Transport;
import io.varve.protocol.v1.ClusterDescriptor;
import io.varve.protocol.v1.Member;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.PeerRequest;
import io.varve.protocol.v1.Response;
import io.varve.protocol.v1.ShardLeader;
import io.varve.server.membership.ClusterView;
import io.varve.server.membership.ControlLoop;
import io.varve.server.membership.KnownNodes;
import io.varve.server.membership.Membership;
import io.varve.server.routing.LinkGate;
import io.varve.server.routing.ShardRoute;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs membership and placement for one node. Its public methods are thread-safe. */
public final class Coordinator {
    private static final Logger LOGGER = LoggerFactory.getLogger(Coordinator.class);
    private static final long TICK_MILLIS = 50;
    /** Changes within this interval share one placement computation, whose cost grows with the shard count. */
    private static final long MIN_BATCH_MILLIS = 2;

    private static final int SHARDS_PER_BATCH_MILLI = 128;

    /** Members that start together should find each other before any of them claims a shard. */
    private static final long JOIN_DELAY_MILLIS = 350;
    /** Shards move only after the members have been unchanged for this long. */
    private static final long SETTLE_MILLIS = 200;
    /** Bounds the wait for a stable view, which a large cluster may never have. */
    private static final long MAX_SETTLE_MILLIS = 5000;

    /** A slow node never receives its whole share. */
    private static final long MAX_RAMP_MILLIS = 30_000;

    /** Listing the uploaders visits all members, and a spare needs that list only once it leads. */
    private static final long SPARE_CAPACITY_INTERVAL_MILLIS = 1000;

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
    private final TimedStore timedStore;
    private final LinkGate linkGate;
    private final LinkAllowance linkAllowance;
    private final NodeReporter reporter;
    private final NodeReports reports;
    private final Evictor evictor;
    private final Planner planner;
    private final Backoff exclusion;
    private final ShardControllers controllers;
    private final AtomicReference<UploadCapacity> uploadCapacity;
    private final LinkBudgetMemory linkBudgetMemory = new LinkBudgetMemory();
    private final ShardAnnouncer announcer;
    private final HandoverSender handoverSender;
    private final UnreadableKeyMonitor keyMonitor;
    private final ShardEvacuator evacuator;
    private final PeerRequestHandler peerHandler;
    private final ClusterDescriptor statusHeader;
    private final String nodeId;
    private final PlacementOptions options;
    private final long batchMillis;
    private final CompletableFuture<Void> joined = new CompletableFuture<>();
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private volatile Supplier<ClusterDescriptor> status = ClusterDescriptor::getDefaultInstance;
    private Phase phase = Phase.JOINING;
    private long placementVersion = -1;
    private long discoveryEndMillis;
    private long lastSettledMillis;
    private long lastUpdateMillis;
    private long lastGossipMillis;
    private long nextCapacityUpdateMillis;

    /** When every shard last had a leader in the leader set. */
    private long lastCompleteMillis;

    private Placement placement;
    private boolean isUpdateScheduled;
    private boolean isEvicted;

    public Coordinator(
            ControlLoop loop,
            Transport dataTransport,
            ShardContext context,
            TimedStore timedStore,
            NodeDescriptor self,
            KnownNodes knownNodes,
            int shardCount,
            Duration failureTimeout,
            PlacementOptions options,
            Supplier<CompletableFuture<Void>> warmUp) {
        this.loop = loop;
        this.timedStore = timedStore;
        linkGate = new LinkGate(context.store().getEnvironment());
        nodeId = self.getId();
        this.options = options;
        batchMillis = MIN_BATCH_MILLIS + shardCount / SHARDS_PER_BATCH_MILLI;
        statusHeader = ClusterDescriptor.newBuilder()
                .setClusterId(HexFormat.of().toHexDigits(context.store().getClusterId()))
                .setResponderId(nodeId)
                .build();
        view = new ClusterView(loop, self, shardCount, knownNodes, this::scheduleViewUpdate);
        membership = new Membership(loop, view, context.store(), failureTimeout, this::scheduleUpdate);
        reporter = new NodeReporter(loop, membership.getHeartbeat(), timedStore, options.targetLoad(), warmUp);
        keyMonitor = timedStore.getKeyMonitor();
        reports = new NodeReports(loop, keyMonitor);
        exclusion = Backoff.newExclusion(loop);
        uploadCapacity = context.uploadCapacity();
        linkAllowance = context.linkAllowance();
        controllers = new ShardControllers(loop, view, membership, dataTransport, context, shardCount);
        evictor = new Evictor(loop, view, membership.getHeartbeat(), reports, controllers::getNewestEpochAgeMillis);
        planner = new Planner(loop, view, reports, shardCount, controllers::getNewestEpochAgeMillis);
        announcer = new ShardAnnouncer(loop, view, shardCount);
        handoverSender = new HandoverSender(loop, view, membership);
        evacuator = new ShardEvacuator(loop, view, handoverSender);
        peerHandler = new PeerRequestHandler(
                loop,
                view,
                membership,
                controllers,
                reporter,
                handoverSender,
                new HandoverReceiver(view, loop, this::isEligible),
                new ShardTrial(keyMonitor),
                () -> phase == Phase.RUNNING);
        placement = computePlacement();
    }

    /** Returns a future that completes when this node knows the other members and starts to claim shards. */
    public CompletableFuture<Void> joinCluster() {
        loop.execute(() -> {
            membership.joinCluster();
            runTick();
        });
        return joined;
    }

    /** Hands over all shards and leaves the cluster. The future succeeds within a bounded time, with whether another node can lead. */
    public CompletableFuture<Boolean> leaveCluster() {
        loop.execute(() -> {
            if (phase == Phase.JOINING || phase == Phase.RUNNING) {
                phase = Phase.DRAINING;
                loop.schedule(DRAIN_TIMEOUT_MILLIS, this::finishDraining);
                updateState();
            }
        });
        return stopped.thenApplyAsync(
                ignored -> view.getLiveMembers().stream().anyMatch(member -> member.getState() == Member.State.ACTIVE),
                loop);
    }

    /** Answers another node. Throws {@link IllegalArgumentException} if {@code request} is malformed. */
    public CompletableFuture<Response> handlePeerRequest(PeerRequest request) {
        return peerHandler.handlePeerRequest(request);
    }

    /** Writes this node's record, and returns its sequence number, or 0 if the node is leaving. */
    public CompletableFuture<Long> advanceRecord() {
        return membership.getHeartbeat().advanceRecord();
    }

    public List<ShardRoute> getRoutes() {
        return controllers.getRoutes();
    }

    /** Returns whether this node leads {@code shard} or is taking it over. */
    public boolean isLocal(int shard) {
        return controllers.getController(shard).getRoute().isLocal();
    }

    public LinkGate getLinkGate() {
        return linkGate;
    }

    public ClusterDescriptor getStatus() {
        return status.get();
    }

    /** The future does not complete after the node has stopped. */
    public CompletableFuture<NodeHealth> readHealth() {
        return CompletableFuture.supplyAsync(
                () -> new NodeHealth(
                        phase == Phase.RUNNING,
                        reporter.isStoreUnreachable(),
                        reporter.isLogStalled(),
                        isEvicted,
                        loop.getUptimeMillis() >= MAX_RAMP_MILLIS
                                || placement.getMoves().values().stream().noneMatch(view::isSelf),
                        controllers.getCounts()),
                loop);
    }

    private void runTick() {
        loop.schedule(TICK_MILLIS, this::runTick);
        List<ShardController> ledShards = controllers.getLedShards();
        if (isEvicted) {
            // The delay of its writes was a fault, and says nothing about the links of the other nodes.
            timedStore.clearLinkMeasurement();
        }
        reporter.takeSample(
                controllers.getWriteStallNanos(), placement.isIdle(), ledShards, controllers.isTakingOverFromPeer());
        announcer.announceLoads(ledShards, placement, reporter.isUnderPressure());
        if (!ledShards.isEmpty() || loop.getUptimeMillis() >= nextCapacityUpdateMillis) {
            nextCapacityUpdateMillis = loop.getUptimeMillis() + SPARE_CAPACITY_INTERVAL_MILLIS;
            updateUploadCapacity();
        }
        linkGate.setLimit(reporter.getActiveByteLimit());
        reporter.updateAllowance(linkAllowance);
        controllers.checkRoots();
        if (phase != Phase.STOPPED) {
            view.setOwnCapacity(reporter.getCapacity(), reporter.isStoreImpaired());
            view.setOwnStoreFault(reporter.hasStoreFault());
        }
        updateState();
        if (phase == Phase.RUNNING) {
            planCluster();
            evacuator.checkFault(keyMonitor.getFault(), ledShards, placement);
        }
    }

    /** A node that has not measured its own link starts with the measurements of the others. */
    private void updateUploadCapacity() {
        long clusterBudget = linkBudgetMemory.updateBudget(
                placement.getLiveMembers(), placement.getMeasuredLinkBudget(), loop.getUptimeMillis());
        long ownBudget = reporter.getLinkBudget();
        uploadCapacity.set(placement.describeUploadCapacity(
                view.getSelf().getId(), ownBudget == Long.MAX_VALUE ? clusterBudget : ownBudget));
    }

    /** The view of a large cluster changes all the time, and no takeover waits for it. So the next tick applies those changes. */
    private void scheduleViewUpdate() {
        if (view.getExchangeIntervalMillis() <= 2 * TICK_MILLIS) {
            scheduleUpdate();
        }
    }

    private void scheduleUpdate() {
        if (!isUpdateScheduled) {
            isUpdateScheduled = true;
            loop.schedule(Math.max(1, lastUpdateMillis + batchMillis - loop.getUptimeMillis()), () -> {
                isUpdateScheduled = false;
                lastUpdateMillis = loop.getUptimeMillis();
                updateState();
            });
        }
    }

    private void updateState() {
        if (phase == Phase.STOPPED) {
            return;
        }
        membership.checkProbes();
        updateEviction();
        view.setOwnState(isEligible() ? Member.State.ACTIVE : Member.State.DRAINING);
        boolean isSettled = checkSettled();
        if (phase == Phase.JOINING && isSettled) {
            phase = Phase.RUNNING;
            updatePlacement();
            joined.complete(null);
        } else if (placementVersion != view.getVersion()) {
            updatePlacement();
        }
        long gossipIntervalMillis = view.getExchangeIntervalMillis();
        if (loop.getUptimeMillis() - lastGossipMillis >= gossipIntervalMillis && membership.gossipChanges()) {
            lastGossipMillis = loop.getUptimeMillis();
            loop.schedule(gossipIntervalMillis, this::scheduleUpdate);
        }
        if (phase == Phase.RUNNING) {
            controllers.checkLeaders(placement);
        } else if (phase == Phase.DRAINING) {
            releaseShards();
        }
    }

    /** The planner cannot judge itself, so the next node does. Without load, only store faults are compared. */
    private void planCluster() {
        int rank = placement.getPlannerRank(nodeId);
        reports.updateReports(placement, rank >= 0 && (!placement.isIdle() || placement.hasStoreFault()));
        if (placement.isInLeaderSet(nodeId)) {
            evictor.evictImpairedNode(placement);
        }
        Predicate<String> isMonitored = id -> rank == 0 || placement.getPlannerRank(id) == 0;
        evictor.evictOutlier(placement, isMonitored);
        evictor.evictNodesWithPartialStoreLoss(placement, isMonitored);
        long nowMillis = loop.getUptimeMillis();
        lastCompleteMillis = placement.hasLeaderOutsideSet() ? lastCompleteMillis : nowMillis;
        // Until a failover has ended, the weights do not show where shards are missing.
        boolean isFailoverOver =
                !placement.hasLeaderOutsideSet() || nowMillis - lastCompleteMillis >= MAX_SETTLE_MILLIS;
        // Under load, a series of joins may be a rolling restart, whose last nodes would get all shards.
        boolean awaitsJoin = placement.isIdle() && view.getMemberChanges().isJoinExpected();
        // Among hundreds of nodes something always fails, and the spares take that load.
        boolean isIndependent = placement.usesSparesAsStandbys() && !placement.isIdle();
        if (rank == 0 && (isIndependent || (isFailoverOver && checkSettled() && !awaitsJoin))) {
            planner.startMoves(placement);
        }
    }

    /** A slow leader is better than none, so an eviction also ends when no other node can lead. */
    private void updateEviction() {
        if (!isEvicted && view.isEvicted(nodeId)) {
            LOGGER.warn("This node was evicted, because it is much slower than its peers or cannot use the store");
            exclusion.recordFailure();
        } else if (isEvicted
                && (exclusion.hasElapsed()
                        || placement.getLeaderSet().getMembers().isEmpty())) {
            view.endOwnEviction();
        }
        isEvicted = view.isEvicted(nodeId);
    }

    /** Advances the shutdown: hands the shards over, or only steps down if no node can take them. */
    private void releaseShards() {
        handoverSender.drainShards(controllers.getLedShards());
        for (ShardController controller : controllers.getLedShards()) {
            if (controller.canStartHandover()
                    && controller.getCandidates().nodes().isEmpty()) {
                loop.awaitResult(
                        "step down from shard " + controller.getIndex(),
                        controller.startRelease(),
                        ignored -> controller.finishHandover());
            }
        }
        if (controllers.areAllReleased()) {
            finishDraining();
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
                && !(reporter.isStoreImpaired() && reporter.isStoreUnreachable())
                && !isEvicted;
    }

    private void updatePlacement() {
        Placement previous = placement;
        placement = computePlacement();
        announcer.announceStandbys(placement);
        if (placementVersion != view.getVersion()) {
            placement = computePlacement();
        }
        controllers.applyPlacement(placement, !placement.hasSameNodes(previous));
    }

    private Placement computePlacement() {
        placementVersion = view.getVersion();
        List<Member> members = view.getLiveMembers();
        List<ShardLeader> leaders = view.getLeaders();
        // A joining node has a partial view, in which it would be a candidate for far too many shards.
        int minLeaderCount = options.computeMinLeaderCount(members.size(), leaders.size());
        Placement result = new Placement(phase == Phase.JOINING ? List.of() : members, leaders, minLeaderCount);
        status = Suppliers.memoize(() ->
                ClusterDescriptors.describeCluster(statusHeader, members, leaders, result, view::findVerifiedNode));
        return result;
    }

    private void finishDraining() {
        if (phase == Phase.DRAINING) {
            phase = Phase.STOPPED;
            loop.awaitResult("delete the node record", membership.leaveCluster(), ignored -> stopped.complete(null));
            loop.schedule(LEAVE_TIMEOUT_MILLIS, () -> stopped.complete(null));
        }
    }
}
