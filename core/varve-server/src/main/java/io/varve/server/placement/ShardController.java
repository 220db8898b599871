package io.varve.server.placement;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.varve.engine.shard.Leadership;
import io.varve.engine.shard.Shard;
import io.varve.engine.shard.ShardContext;
import io.varve.engine.shard.ShardListener;
import io.varve.engine.shard.ShardStatus;
import io.varve.engine.stream.Streams;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.ShardLeader;
import io.varve.server.membership.ClusterView;
import io.varve.server.membership.ControlLoop;
import io.varve.server.membership.Membership;
import io.varve.server.routing.ReadSource;
import io.varve.server.routing.ShardRoute;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the takeovers and handovers of one shard on this node, and publishes the route of the shard's requests. It
 * decides when to act, and the {@link Shard} does the work. Confined to the control loop, except where noted.
 *
 * <p>Its {@link LeaderState} goes from not leading to taking over, when the {@link TakeoverTimer} is due or a leader
 * hands the shard to this node. The takeover ends in leading or not leading. A leader stops by handing over, or
 * directly when its epoch ends.
 *
 * <p>Invariant: a takeover starts only in the state not leading, and each change of the state publishes the route. The
 * state and the gossiped leader may be outdated, which is safe, because a takeover names the epoch that it replaces and
 * leaves a later one alone.
 *
 * <p>For example, this node suspects the leader of epoch 7, but another candidate has already started epoch 8. The
 * takeover returns that leader. The controller merges it into the view, returns to not leading, and routes requests
 * there.
 */
final class ShardController {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardController.class);
    private static final long MIN_EPOCH_DURATION_MILLIS = 300;

    /** On a slow link, the target gets the last updates sooner from the store. */
    private static final long LAST_UPDATE_TIMEOUT_MILLIS = 50;

    /** A leader releases its epoch well within this time after it has asked for a claim. */
    private static final long RELEASE_TIMEOUT_MILLIS = 2000;

    /** The claim has done most of a handover's work, so a longer takeover shows that this node is slow. */
    private static final long HANDOVER_WORK_MILLIS = 100;

    private static final long MAX_RETAKE_MILLIS = 3000;
    private static final long LOST_ROOT_INTERVAL_MILLIS = 100;
    private static final long PARTITION_ROOT_INTERVAL_MILLIS = 500;

    private final ControlLoop loop;
    private final ClusterView view;
    private final Membership membership;
    private final StandbyFeed feed;
    private final int index;
    private final Shard shard;
    private final Streams streams;
    private final ShardRoute route;
    private final TakeoverTimer takeoverTimer;
    private final RouteSelector routeSelector;

    private volatile long lastUpdateMillis;
    private LeaderState state = LeaderState.NOT_LEADING;
    private CompletableFuture<Void> takeover = CompletableFuture.completedFuture(null);
    private @Nullable NodeDescriptor handoverTarget;
    private @Nullable NodeDescriptor nextStandby;
    private CandidateList candidates;

    /** The entry from which {@link #candidates} was derived. */
    private ShardLeader appliedEntry;

    private ShardLeader leader;

    // These describe the published route. While either is set, the route changes as soon as the leader answers.
    private boolean skipsLeader;
    private boolean isLeaderPartitioned;

    /** Whether the route omits the leader or a candidate, and so may change although the entry does not. */
    private boolean hasUnverifiedNode;

    private long leaderChangeMillis;
    /** When the last read of root ended, or the maximum value while one is running. */
    private long lastRootReadMillis;

    /** The last epoch that this node gave up voluntarily. */
    private long releasedEpoch;

    /** When the takeover from this node's own ended epoch should have succeeded. */
    private long retakeDueMillis = Long.MAX_VALUE;

    /** Until when this node expects the release of an epoch whose successor it has claimed to be. */
    private long releaseDueMillis;

    private long takeoverWorkEndMillis;
    private ShardStatus countedStatus;
    private long voluntaryStopCountAtTakeover;
    private long takeoverCount;
    private long failoverCount;
    private long lossCount;

    ShardController(
            ControlLoop loop,
            ClusterView view,
            Membership membership,
            StandbyChannel standbyChannel,
            ShardContext context,
            int index) {
        this.loop = loop;
        this.view = view;
        this.membership = membership;
        feed = new StandbyFeed(loop, standbyChannel, index);
        this.index = index;
        candidates = new CandidateList(List.of(), view, membership);
        takeoverTimer = new TakeoverTimer(loop, view, membership);
        appliedEntry = view.getLeader(index);
        leader = view.getLeader(index);
        shard = new Shard(context, index, new Listener());
        countedStatus = shard.getStatus();
        streams = context.streams();
        route = new ShardRoute(index, shard);
        routeSelector = new RouteSelector(loop, view, membership, shard);
    }

    /** Thread-safe. */
    ShardRoute getRoute() {
        return route;
    }

    /** Thread-safe. */
    void applyUpdate(ByteString update) {
        lastUpdateMillis = loop.getUptimeMillis();
        shard.applyUpdate(update);
    }

    int getIndex() {
        return index;
    }

    ShardLeader getLeader() {
        return leader;
    }

    CandidateList getCandidates() {
        return candidates;
    }

    boolean isLeading() {
        return state == LeaderState.LEADING;
    }

    /** Returns whether a takeover is running whose work can explain that this node decides little. */
    boolean isTakingOverFromPeer() {
        return state == LeaderState.TAKING_OVER
                && !view.isSelf(leader.getNode())
                && loop.getUptimeMillis() < takeoverWorkEndMillis;
    }

    LeadershipCounts getCounts() {
        return new LeadershipCounts(takeoverCount, failoverCount, lossCount);
    }

    boolean isReleased() {
        return state == LeaderState.NOT_LEADING && !isAwaitingRelease();
    }

    /** No other node can take a claimed shard without a seal of this node's stream, so even a stopping node takes it. */
    boolean isAwaitingRelease() {
        return loop.getUptimeMillis() < releaseDueMillis;
    }

    /** Prepares the takeover that follows the release of {@code epoch}. The future completes on the control loop. */
    CompletableFuture<Void> claimShard(long epoch) {
        releaseDueMillis = loop.getUptimeMillis() + RELEASE_TIMEOUT_MILLIS;
        CompletableFuture<Void> end = new CompletableFuture<>();
        loop.awaitResult("claim shard " + index, shard.claimShard(epoch), result -> end.complete(null));
        return end;
    }

    /** A node that cannot take its own shard again has a stalled log too, unless the cause is damage that stops every node. */
    long getWriteStallNanos() {
        if (state == LeaderState.LEADING || state == LeaderState.HANDING_OVER) {
            return shard.getStatus().writeStallNanos();
        }
        return retakeDueMillis < loop.getUptimeMillis()
                        && route.getTakeoverFailure().isEmpty()
                ? TimeUnit.MILLISECONDS.toNanos(loop.getUptimeMillis() - retakeDueMillis)
                : 0;
    }

    /** Returns the decisions that this node has made durable since the previous call. */
    long drainDecisionCount() {
        ShardStatus previous = countedStatus;
        countedStatus = shard.getStatus();
        return countedStatus.epoch() == previous.epoch()
                ? countedStatus.durablePosition() - previous.durablePosition()
                : 0;
    }

    /** Returns whether the leader or the standby has changed. The load affects neither the route nor the candidates. */
    boolean isEntryChanged() {
        ShardLeader entry = view.getLeader(index);
        return entry.getEpoch() != appliedEntry.getEpoch()
                || !entry.getStandbyId().equals(appliedEntry.getStandbyId())
                || hasUnverifiedNode;
    }

    /** Adopts the view's leader and the candidate {@code nodes}, which were computed from the same view. */
    void applyCandidates(List<NodeDescriptor> nodes) {
        adoptLeader();
        if (!isLeading() || !leader.getStandbyId().equals(appliedEntry.getStandbyId())) {
            nextStandby = null;
        }
        appliedEntry = leader;
        boolean wasCandidate = candidates.isCandidate();
        candidates = new CandidateList(nodes, view, membership);
        hasUnverifiedNode = leader.getEpoch() > 0
                && Stream.concat(Stream.of(leader.getNode()), nodes.stream())
                        .anyMatch(node -> view.findVerifiedNode(node.getId()).isEmpty());
        if (candidates.isCandidate() && !wasCandidate) {
            takeoverTimer.clearFailure();
            if (leader.getEpoch() == 0) {
                readRoot();
            }
        }
        publishRoute();
    }

    private void adoptLeader() {
        ShardLeader previous = leader;
        leader = view.getLeader(index);
        if (leader.getEpoch() == previous.getEpoch()) {
            return;
        }
        leaderChangeMillis = loop.getUptimeMillis();
        retakeDueMillis = Long.MAX_VALUE;
        takeoverTimer.clearFailure();
        if (view.isSelf(leader.getNode())) {
            return;
        }
        shard.observeEpoch(leader.getEpoch());
        if (previous.getEpoch() != releasedEpoch && view.isSelf(previous.getNode())) {
            takeoverTimer.recordConflict();
        }
        if (previous.getEpoch() != releasedEpoch
                && (view.isSelf(previous.getNode())
                        || membership.isUnresponsive(leader.getNode().getId()))) {
            membership.addPreemptor(leader.getNode().getId());
        }
        recordLoss();
    }

    private void recordLoss() {
        if (state == LeaderState.LEADING) {
            lossCount++;
            // After a voluntary stop, no other candidate is taking over.
            if (streams.getVoluntaryStopCount() == voluntaryStopCountAtTakeover) {
                // In a partition, the other candidates of an established leader may need longer to suspect it.
                if (membership.isPartitionPossible() && isEpochEstablished()) {
                    takeoverTimer.recordConflict();
                } else {
                    takeoverTimer.recordLoss();
                }
            }
            setState(LeaderState.NOT_LEADING);
        }
    }

    /** Takes the shard over if that is due, and keeps its route current. */
    void checkLeader() {
        // After a loss, gossip may fail to name the new leader.
        if (state == LeaderState.NOT_LEADING
                && view.isSelf(leader.getNode())
                && loop.getUptimeMillis() - getRootReadMillis() >= LOST_ROOT_INTERVAL_MILLIS) {
            readRoot();
        }
        checkTakeover();
        if (skipsLeader
                || isLeaderPartitioned
                || routeSelector.shouldSkipLeader(state, leader)
                || membership.isUnresponsive(leader.getNode().getId())) {
            publishRoute();
        }
    }

    /** Returns when this node last learned the leader from root or from gossip. */
    long getRootReadMillis() {
        return Math.max(lastRootReadMillis, leaderChangeMillis);
    }

    void confirmLeadership() {
        if (loop.getUptimeMillis() - getRootReadMillis() >= PARTITION_ROOT_INTERVAL_MILLIS) {
            readRoot();
        }
    }

    private void readRoot() {
        lastRootReadMillis = Long.MAX_VALUE;
        loop.awaitResult("read the leader of shard " + index, shard.readLeadership(), result -> {
            lastRootReadMillis = loop.getUptimeMillis();
            result.ifPresent(this::mergeLeadership);
        });
    }

    /** Starts a takeover if the shard needs a leader and it is this node's turn. */
    private void checkTakeover() {
        if (state != LeaderState.NOT_LEADING) {
            return;
        }
        if (lastUpdateMillis > leaderChangeMillis) {
            membership.recordActivity(leader.getNode().getId(), lastUpdateMillis);
        }
        if (takeoverTimer.checkDue(leader, leaderChangeMillis, candidates, isAwaitingRelease())) {
            failoverCount += leader.getEpoch() == 0 ? 0 : 1;
            takeOver(leader.getEpoch(), /* isHandover= */ false, () -> shard.takeOver(leader.getEpoch()));
        }
    }

    /** Returns a future that completes when the view has the result of the takeover, or the takeover has failed. */
    CompletableFuture<Void> takeOverReleased(long epoch, long endSlot) {
        return takeOver(epoch, /* isHandover= */ true, () -> shard.takeOverReleased(epoch, endSlot));
    }

    private CompletableFuture<Void> takeOver(
            long suspectedEpoch, boolean isHandover, Supplier<CompletableFuture<Leadership>> starter) {
        if (state != LeaderState.NOT_LEADING) {
            return takeover;
        }
        takeover = new CompletableFuture<>();
        long startMillis = loop.getUptimeMillis();
        takeoverWorkEndMillis = isHandover ? startMillis + HANDOVER_WORK_MILLIS : Long.MAX_VALUE;
        releaseDueMillis = 0;
        if (view.isSelf(leader.getNode())) {
            retakeDueMillis = Math.min(retakeDueMillis, startMillis + MAX_RETAKE_MILLIS);
        }
        voluntaryStopCountAtTakeover = streams.getVoluntaryStopCount();
        var attempt = starter.get().whenComplete((result, error) -> route.recordTakeover(error));
        loop.awaitResult("take over shard " + index, attempt, result -> {
            result.ifPresent(this::mergeLeadership);
            adoptLeader();
            boolean isLeading =
                    view.isSelf(leader.getNode()) && shard.getStatus().isLeader();
            if (isLeading) {
                takeoverCount++;
                LOGGER.debug(
                        "Took over shard {} in epoch {} after {} ms",
                        index,
                        leader.getEpoch(),
                        loop.getUptimeMillis() - startMillis);
            } else if (leader.getEpoch() == suspectedEpoch || view.isSelf(leader.getNode())) {
                takeoverTimer.recordConflict();
            }
            setState(isLeading ? LeaderState.LEADING : LeaderState.NOT_LEADING);
            takeover.complete(null);
        });
        setState(LeaderState.TAKING_OVER);
        return takeover;
    }

    /**
     * Prepares a takeover. The future completes on the control loop, with whether this node has the log. With {@code
     * checksRoot} it also reads the root, whose key a takeover cannot avoid.
     */
    CompletableFuture<Boolean> warmUp(boolean checksRoot) {
        CompletableFuture<Boolean> isReady = new CompletableFuture<>();
        loop.awaitResult(
                "warm up shard " + index,
                checksRoot
                        ? shard.warmUp().thenCombine(shard.readLeadership(), (hasLog, root) -> hasLog)
                        : shard.warmUp(),
                result -> isReady.complete(result.orElse(false)));
        return isReady;
    }

    /** Returns the time since this node learned of the current leader. */
    long getEpochAgeMillis() {
        return loop.getUptimeMillis() - leaderChangeMillis;
    }

    boolean isEpochEstablished() {
        return getEpochAgeMillis() >= MIN_EPOCH_DURATION_MILLIS;
    }

    boolean canStartHandover() {
        return state == LeaderState.LEADING && handoverTarget == null;
    }

    /** Sends the log to {@code target} too, until {@link #finishHandover}. The future completes when it has been sent. */
    CompletableFuture<Void> feedTarget(NodeDescriptor target) {
        handoverTarget = target;
        publishRoute();
        return feed.awaitTail(target);
    }

    /**
     * Sends the log to {@code node} too, until the standby changes or {@link #cancelNextStandby} is called. The future completes when it
     * has been sent.
     */
    CompletableFuture<Void> feedNextStandby(NodeDescriptor node) {
        nextStandby = node;
        publishRoute();
        return feed.awaitTail(node);
    }

    void cancelNextStandby() {
        nextStandby = null;
        publishRoute();
    }

    /** Steps down, and returns the slot after the durable release. The handover target has then been sent that release. */
    CompletableFuture<OptionalLong> startRelease() {
        NodeDescriptor target = handoverTarget;
        releasedEpoch = leader.getEpoch();
        setState(LeaderState.HANDING_OVER);
        return target == null
                ? shard.stepDownWithoutSuccessor()
                : shard.stepDown().thenCompose(endSlot -> {
                    CompletableFuture<Void> lastUpdate =
                            feed.awaitLastUpdate(target).copy();
                    loop.schedule(LAST_UPDATE_TIMEOUT_MILLIS, () -> lastUpdate.complete(null));
                    return lastUpdate.thenApply(ignored -> endSlot);
                });
    }

    /** Ends a handover at any stage. If no other node has taken a released shard, this one takes it again. */
    void finishHandover() {
        handoverTarget = null;
        adoptLeader();
        setState(state == LeaderState.HANDING_OVER ? LeaderState.NOT_LEADING : state);
    }

    /** Takes back a shard that its handover target has not taken. If all nodes are stopping, only a leader can move its log out of the zones. */
    void retakeZonalShard() {
        long epoch = leader.getEpoch();
        if (streams.hasLogStores() && epoch == releasedEpoch) {
            takeOver(epoch, /* isHandover= */ false, () -> shard.takeOver(epoch));
        }
    }

    private void mergeLeadership(Leadership leadership) {
        view.mergeLeader(ShardLeader.newBuilder()
                .setShard(index)
                .setEpoch(leadership.epoch())
                .setLoad(view.getLeader(index).getLoad())
                .setByteLoad(view.getLeader(index).getByteLoad())
                .setNode(
                        NodeDescriptor.newBuilder().setId(leadership.leaderId()).setAddress(leadership.leaderAddress()))
                .build());
    }

    private void setState(LeaderState newState) {
        state = newState;
        publishRoute();
    }

    private List<NodeDescriptor> getStandbys() {
        return Stream.of(Iterables.getFirst(candidates.nodes(), null), handoverTarget, nextStandby)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    private void publishRoute() {
        if (state != LeaderState.HANDING_OVER) {
            feed.setStandbys(state == LeaderState.LEADING ? getStandbys() : List.of(), shard);
        }
        ReadSource source = routeSelector.selectSource(state, leader, candidates);
        boolean wasSkipped = skipsLeader;
        skipsLeader = source.skipsLeader();
        isLeaderPartitioned = source.leader().isPartitioned();
        route.setSource(source);
        if (skipsLeader
                && !wasSkipped
                && state == LeaderState.NOT_LEADING
                && candidates.isCandidate()
                && !source.standby().isRemote()) {
            warmUp(/* checksRoot= */ false);
        }
    }

    private final class Listener implements ShardListener {
        @Override
        public void onUpdate(ByteString update) {
            feed.sendUpdate(update);
        }

        @Override
        public void onLeadershipLost(long epoch) {
            loop.execute(() -> {
                if (epoch == leader.getEpoch()) {
                    recordLoss();
                }
            });
        }
    }
}
