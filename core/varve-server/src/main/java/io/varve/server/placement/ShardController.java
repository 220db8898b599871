package io.varve.server.placement;

import com.google.protobuf.ByteString;
import io.varve.engine.shard.Leadership;
import io.varve.engine.shard.Shard;
import io.varve.engine.shard.ShardContext;
import io.varve.engine.shard.ShardListener;
import io.varve.protocol.v1.CompleteHandover;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.PeerRequest;
import io.varve.protocol.v1.PrepareHandover;
import io.varve.protocol.v1.ShardLeader;
import io.varve.server.membership.ClusterView;
import io.varve.server.membership.ControlLoop;
import io.varve.server.membership.Membership;
import io.varve.server.routing.Destination;
import io.varve.server.routing.ShardRoute;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when this node takes over or hands over one shard. Confined to the control loop, except where noted. */
final class ShardController {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardController.class);
    private static final long MIN_EPOCH_DURATION_MILLIS = 300;
    private static final long TAKEOVER_BACKOFF_MILLIS = 1000;
    private static final long HANDOVER_BACKOFF_MILLIS = 200;
    private static final long PREPARE_TIMEOUT_MILLIS = 8000;
    private static final long TAKEOVER_TIMEOUT_MILLIS = 2000;
    private static final long LOST_ROOT_INTERVAL_MILLIS = 100;
    private static final long PARTITION_ROOT_INTERVAL_MILLIS = 500;

    private enum State {
        NOT_LEADING,
        TAKING_OVER,
        LEADING,
        HANDING_OVER
    }

    private final ControlLoop loop;
    private final ClusterView view;
    private final Membership membership;
    private final StandbyFeed feed;
    private final int index;
    private final Shard shard;
    private final ShardRoute route;
    private final Succession succession;
    private final Backoff takeoverBackoff;
    private final Backoff handoverBackoff;

    private volatile long lastUpdateMillis;
    private State state = State.NOT_LEADING;
    private CompletableFuture<Void> takeover = CompletableFuture.completedFuture(null);
    private @Nullable NodeDescriptor preparingTarget;
    private ShardLeader leader;
    private boolean isLeaderUnresponsive;
    private boolean isTakeoverExpected;
    private long leaderChangeMillis;
    /** When the last read of root ended, or the maximum value while one is running. */
    private long lastRootReadMillis;
    /** The last time at which this node had no reason to take over. */
    private long lastHealthyMillis;
    /** The last epoch that this node gave up voluntarily. */
    private long releasedEpoch;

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
        succession = new Succession(view, membership);
        takeoverBackoff = new Backoff(loop, TAKEOVER_BACKOFF_MILLIS);
        handoverBackoff = new Backoff(loop, HANDOVER_BACKOFF_MILLIS);
        leader = view.getLeader(index);
        shard = new Shard(context, index, new Listener());
        route = new ShardRoute(index, shard);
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

    /** Returns the leader that this node must probe as a candidate, if any. */
    @Nullable
    NodeDescriptor getMonitoredLeader() {
        return succession.isCandidate() && leader.getEpoch() > 0 ? leader.getNode() : null;
    }

    List<NodeDescriptor> getEarlierCandidates() {
        return succession.getEarlierCandidates();
    }

    LeadershipCounts getCounts() {
        return new LeadershipCounts(takeoverCount, failoverCount, lossCount);
    }

    boolean isReleased() {
        return state == State.NOT_LEADING;
    }

    long getWriteStallNanos() {
        return state == State.LEADING ? shard.getStatus().writeStallNanos() : 0;
    }

    /** Adopts the view's leader and {@code assignment}, which was computed from the same view. */
    void applyAssignment(Placement.Assignment assignment, OptionalLong unstablePeriod) {
        adoptLeader();
        boolean wasCandidate = succession.isCandidate();
        succession.applyAssignment(leader.getEpoch(), assignment, unstablePeriod);
        if (succession.isCandidate() && !wasCandidate) {
            lastHealthyMillis = loop.getUptimeMillis();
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
        lastHealthyMillis = leaderChangeMillis;
        if (view.isSelf(leader.getNode())) {
            return;
        }
        shard.observeEpoch(leader.getEpoch());
        if (previous.getEpoch() != releasedEpoch
                && (view.isSelf(previous.getNode())
                        || membership.isUnresponsive(leader.getNode().getId()))) {
            membership.addCompetitor(leader.getNode().getId());
        }
        recordLoss();
    }

    private void recordLoss() {
        if (state == State.LEADING) {
            lossCount++;
            takeoverBackoff.recordFailure();
            setState(State.NOT_LEADING);
        }
    }

    /** Reads root where gossip may fail to name the leader: after a loss, and while a partition is possible. */
    void checkRoot() {
        long elapsedMillis = loop.getUptimeMillis() - Math.max(lastRootReadMillis, leaderChangeMillis);
        if (view.isSelf(leader.getNode())
                && (state == State.NOT_LEADING
                        ? elapsedMillis >= LOST_ROOT_INTERVAL_MILLIS
                        : elapsedMillis >= PARTITION_ROOT_INTERVAL_MILLIS && membership.isPartitionPossible())) {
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

    /** While the leader is silent, routes reads around it and lets its successor catch up before the takeover. */
    void checkSilence() {
        if (isLeaderUnresponsive || membership.isUnresponsive(leader.getNode().getId())) {
            publishRoute();
        }
        boolean wasExpected = isTakeoverExpected;
        isTakeoverExpected =
                isLeaderUnresponsive && succession.isCandidate() && succession.getTakeoverDelayMillis() == 0;
        if (isTakeoverExpected && !wasExpected && state == State.NOT_LEADING) {
            warmUp(ignored -> {});
        }
    }

    /** Starts a takeover if the shard needs a leader and it is this node's turn. */
    void checkTakeover() {
        if (state != State.NOT_LEADING) {
            return;
        }
        long nowMillis = loop.getUptimeMillis();
        if (lastUpdateMillis > leaderChangeMillis) {
            membership.recordActivity(leader.getNode().getId(), lastUpdateMillis);
        }
        // After a failed handover or an abandoned takeover, root names this node, and no other node suspects it.
        boolean isDue = view.isSelf(leader.getNode());
        if (succession.isCandidate()
                && (leader.getEpoch() == 0
                        || membership.hasFailed(leader.getNode().getId(), leaderChangeMillis))) {
            isDue |= nowMillis - lastHealthyMillis >= succession.getTakeoverDelayMillis();
        } else {
            lastHealthyMillis = nowMillis;
        }
        if (isDue && takeoverBackoff.hasElapsed()) {
            failoverCount += leader.getEpoch() == 0 ? 0 : 1;
            takeOver(leader.getEpoch());
        }
    }

    /** Returns a future that completes when the view has the result of the takeover, or the takeover has failed. */
    CompletableFuture<Void> takeOver(long suspectedEpoch) {
        if (state != State.NOT_LEADING) {
            return takeover;
        }
        takeover = new CompletableFuture<>();
        long startMillis = loop.getUptimeMillis();
        loop.awaitResult("take over shard " + index, shard.takeOver(suspectedEpoch), result -> {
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
                takeoverBackoff.recordFailure();
            }
            setState(isLeading ? State.LEADING : State.NOT_LEADING);
            takeover.complete(null);
        });
        setState(State.TAKING_OVER);
        return takeover;
    }

    /** Catches up from the store, and tells {@code handler} whether that succeeded. */
    void warmUp(Consumer<Boolean> handler) {
        loop.awaitResult(
                "warm up shard " + index,
                shard.warmUp().thenApply(ignored -> true),
                result -> handler.accept(result.isPresent()));
    }

    /** Starts a handover if the placement prefers another node. */
    void checkHandover() {
        if (loop.getUptimeMillis() - leaderChangeMillis >= MIN_EPOCH_DURATION_MILLIS) {
            prepareHandover();
        }
    }

    void resetHandoverBackoff() {
        handoverBackoff.reset();
    }

    /** Advances the shutdown: hands the shard over, or only steps down if no node can take it. */
    void releaseShard() {
        if (state == State.LEADING && succession.getPlannedSuccessor() == null) {
            setState(State.HANDING_OVER);
            loop.awaitResult("step down from shard " + index, shard.stepDown(), ignored -> setState(State.NOT_LEADING));
        } else {
            prepareHandover();
        }
    }

    private @Nullable NodeDescriptor getHandoverTarget() {
        return state == State.LEADING && succession.isMoveDue() ? succession.getPlannedSuccessor() : null;
    }

    private void prepareHandover() {
        NodeDescriptor target = getHandoverTarget();
        if (target == null || Objects.equals(target, preparingTarget) || !handoverBackoff.hasElapsed()) {
            return;
        }
        preparingTarget = target;
        PrepareHandover.Builder request = PrepareHandover.newBuilder()
                .setShard(index)
                .setBusy(feed.isBusy())
                .setStoreImpaired(membership.getHeartbeat().isStoreImpaired());
        loop.callPeer(
                target, PeerRequest.newBuilder().setPrepareHandover(request), PREPARE_TIMEOUT_MILLIS, response -> {
                    if (!Objects.equals(target, preparingTarget)) {
                        return;
                    }
                    preparingTarget = null;
                    if (!response.getPeer().getAccepted()) {
                        handoverBackoff.recordFailure();
                    } else if (Objects.equals(target, getHandoverTarget())) {
                        completeHandover(target);
                    }
                });
    }

    private void completeHandover(NodeDescriptor target) {
        long epoch = leader.getEpoch();
        releasedEpoch = epoch;
        setState(State.HANDING_OVER);
        feed.setStandbys(List.of(target), shard);
        // A target that has the last updates needs no replay from the store.
        loop.awaitResult(
                "step down from shard " + index,
                shard.stepDown().thenCompose(ignored -> feed.awaitLastUpdate(target)),
                ignored -> requestTakeover(target, epoch));
    }

    private void requestTakeover(NodeDescriptor target, long epoch) {
        CompleteHandover.Builder request =
                CompleteHandover.newBuilder().setShard(index).setEpoch(epoch);
        loop.callPeer(
                target, PeerRequest.newBuilder().setCompleteHandover(request), TAKEOVER_TIMEOUT_MILLIS, response -> {
                    view.mergeEntries(response.getPeer().getEntries());
                    adoptLeader();
                    if (leader.getEpoch() == epoch) {
                        LOGGER.warn("Node {} did not confirm the takeover of shard {}", target.getId(), index);
                        handoverBackoff.recordFailure();
                    }
                    setState(State.NOT_LEADING);
                });
    }

    private void mergeLeadership(Leadership leadership) {
        view.mergeLeader(ShardLeader.newBuilder()
                .setShard(index)
                .setEpoch(leadership.epoch())
                .setNode(
                        NodeDescriptor.newBuilder().setId(leadership.leaderId()).setAddress(leadership.leaderAddress()))
                .build());
    }

    private void setState(State newState) {
        state = newState;
        publishRoute();
    }

    private void publishRoute() {
        if (state != State.HANDING_OVER) {
            feed.setStandbys(state == State.LEADING ? succession.getStandbys() : List.of(), shard);
        }
        String leaderId = leader.getNode().getId();
        isLeaderUnresponsive = membership.isUnresponsive(leaderId);
        route.setReadFallback(new ShardRoute.ReadFallback(
                succession
                        .findRemoteSuccessor()
                        .filter(ignored -> state == State.NOT_LEADING)
                        .map(NodeDescriptor::getAddress)
                        .orElse(""),
                isLeaderUnresponsive));
        String address = leader.getNode().getAddress();
        if (state == State.LEADING || state == State.TAKING_OVER) {
            route.setDestination(Destination.LOCAL);
        } else if (leader.getEpoch() == 0 || address.equals(view.getSelf().getAddress())) {
            route.setDestination(Destination.UNKNOWN);
        } else {
            route.setDestination(
                    new Destination(false, address, leader.getEpoch(), membership.isPartitioned(leaderId)));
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
