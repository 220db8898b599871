package io.varve.server.placement;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import io.varve.engine.shard.ShardContext;
import io.varve.protocol.Transport;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.ShardLeader;
import io.varve.server.membership.ClusterView;
import io.varve.server.membership.ControlLoop;
import io.varve.server.membership.Membership;
import io.varve.server.routing.ShardRoute;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The controllers of all shards. While every probed node answers, a check visits only the shards of this node, so its
 * cost does not grow with the cluster. Confined to the control loop, except where noted.
 */
final class ShardControllers {
    /** At 20 ticks a second, this bounds the store reads that a possible partition causes. */
    private static final int MAX_ROOT_READS_PER_TICK = 4;

    private final ClusterView view;
    private final Membership membership;
    private final List<ShardController> controllers;

    /** The shards whose leader is this node, or is unknown while this node is a candidate. */
    private List<ShardController> ownControllers = List.of();

    private boolean hadUnresponsiveNode;

    ShardControllers(
            ControlLoop loop,
            ClusterView view,
            Membership membership,
            Transport dataTransport,
            ShardContext context,
            int shardCount) {
        this.view = view;
        this.membership = membership;
        StandbyChannel standbyChannel = new StandbyChannel(dataTransport);
        controllers = IntStream.range(0, shardCount)
                .mapToObj(shard -> new ShardController(loop, view, membership, standbyChannel, context, shard))
                .toList();
    }

    /** Thread-safe. */
    ShardController getController(int shard) {
        checkArgument(
                shard >= 0 && shard < controllers.size(),
                "Shard %s is not below the shard count %s",
                shard,
                controllers.size());
        return controllers.get(shard);
    }

    /** Thread-safe. */
    List<ShardRoute> getRoutes() {
        return controllers.stream().map(ShardController::getRoute).toList();
    }

    List<ShardController> getLedShards() {
        return ownControllers.stream().filter(ShardController::isLeading).toList();
    }

    /** Returns the age of the oldest unconfirmed log write, which may be the release of a handover. */
    long getWriteStallNanos() {
        return ownControllers.stream()
                .mapToLong(ShardController::getWriteStallNanos)
                .max()
                .orElse(0);
    }

    boolean isTakingOverFromPeer() {
        return controllers.stream().anyMatch(ShardController::isTakingOverFromPeer);
    }

    /** Returns the time since node {@code nodeId} received the latest of its shards. */
    long getNewestEpochAgeMillis(String nodeId) {
        return controllers.stream()
                .filter(controller -> controller.getLeader().getNode().getId().equals(nodeId))
                .mapToLong(ShardController::getEpochAgeMillis)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    LeadershipCounts getCounts() {
        return controllers.stream()
                .map(ShardController::getCounts)
                .reduce(LeadershipCounts::plus)
                .orElseThrow();
    }

    boolean areAllReleased() {
        return controllers.stream().allMatch(ShardController::isReleased);
    }

    /** Updates the shards whose entries changed, or all if {@code haveNodesChanged}, and then the probe targets. */
    void applyPlacement(Placement placement, boolean haveNodesChanged) {
        Set<NodeDescriptor> monitoredLeaders = new LinkedHashSet<>();
        Set<NodeDescriptor> replicatedLeaders = new LinkedHashSet<>();
        Set<NodeDescriptor> otherCandidates = new LinkedHashSet<>();
        ownControllers = new ArrayList<>();
        for (ShardController controller : controllers) {
            if (haveNodesChanged || controller.isEntryChanged()) {
                controller.applyCandidates(placement.getCandidates(controller.getIndex()));
            }
            ShardLeader leader = controller.getLeader();
            boolean isCandidate = controller.getCandidates().isCandidate();
            if (isCandidate && leader.getEpoch() > 0) {
                monitoredLeaders.add(leader.getNode());
                if (view.isSelf(controller.getCandidates().nodes().get(0))) {
                    replicatedLeaders.add(leader.getNode());
                }
            } else if (isCandidate || view.isSelf(leader.getNode())) {
                ownControllers.add(controller);
            } else {
                continue;
            }
            otherCandidates.addAll(controller.getCandidates().nodes());
        }
        otherCandidates.removeIf(view::isSelf);
        if (placement.isIdle() && placement.usesSparesAsStandbys()) {
            // No commit waits for a failover. A large cluster has many idle leaders, and their probes are most of its
            // cost.
            otherCandidates.addAll(monitoredLeaders);
            membership.monitorNodes(replicatedLeaders, Set.of(), otherCandidates);
        } else {
            membership.monitorNodes(monitoredLeaders, replicatedLeaders, otherCandidates);
        }
    }

    /** Starts the takeovers that are due. */
    void checkLeaders(Placement placement) {
        boolean hasUnresponsiveNode = membership.hasUnresponsiveNode() || placement.hasLeaderOutsideSet();
        (hasUnresponsiveNode || hadUnresponsiveNode ? controllers : ownControllers)
                .forEach(ShardController::checkLeader);
        hadUnresponsiveNode = hasUnresponsiveNode;
    }

    /** In a partition, gossip does not tell this node that it has lost a shard, and neither does an idle log. */
    void checkRoots() {
        if (membership.isPartitionPossible()) {
            getLedShards().stream()
                    .collect(Comparators.least(
                            MAX_ROOT_READS_PER_TICK, Comparator.comparingLong(ShardController::getRootReadMillis)))
                    .forEach(ShardController::confirmLeadership);
        }
    }
}
