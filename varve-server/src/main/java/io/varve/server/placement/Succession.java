package io.varve.server.placement;

import com.google.common.collect.Iterables;
import io.varve.protocol.v1.Member;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.ShardLeader;
import io.varve.server.membership.ClusterView;
import io.varve.server.membership.Membership;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The order in which nodes succeed the leader of one shard, and this node's rank in it. Confined to the control loop. */
final class Succession {
    private static final int NO_RANK = -1;

    private final ClusterView view;
    private final Membership membership;
    private List<NodeDescriptor> candidates = List.of();
    private boolean isMoveDue;
    private long epoch;
    private int rank = NO_RANK;

    Succession(ClusterView view, Membership membership) {
        this.view = view;
        this.membership = membership;
    }

    /**
     * Adopts {@code assignment}. If {@code isFixed}, the current candidates keep their precedence: when several nodes
     * fail, each loss changes the plan for the others' shards, but only the current standby has their log.
     */
    void applyAssignment(ShardLeader leader, Placement.Assignment assignment, boolean isFixed) {
        boolean keepsCandidates = isFixed
                && epoch > 0
                && epoch == leader.getEpoch()
                && !view.hasState(leader.getNode().getId(), Member.State.DRAINING);
        candidates = keepsCandidates ? appendCandidates(assignment.candidates()) : assignment.candidates();
        isMoveDue = assignment.isMoveDue()
                && Objects.equals(getStandby(), Iterables.getFirst(assignment.candidates(), null));
        epoch = leader.getEpoch();
        rank = Iterables.indexOf(candidates, view::isSelf);
    }

    private List<NodeDescriptor> appendCandidates(List<NodeDescriptor> newCandidates) {
        return Stream.concat(candidates.stream(), newCandidates.stream())
                .filter(node -> view.hasState(node.getId(), Member.State.ACTIVE))
                .distinct()
                .limit(Placement.CANDIDATE_COUNT)
                .toList();
    }

    boolean isCandidate() {
        return rank != NO_RANK;
    }

    boolean isStandby() {
        return rank == 0;
    }

    @Nullable
    NodeDescriptor getStandby() {
        return Iterables.getFirst(candidates, null);
    }

    /** Returns whether the standby should lead instead of the current leader. */
    boolean isMoveDue() {
        return isMoveDue;
    }

    List<NodeDescriptor> getEarlierCandidates() {
        return candidates.subList(0, Math.max(0, rank));
    }

    /** Returns this node's rank among the candidates that are not silent. */
    long getEffectiveRank() {
        return getEarlierCandidates().stream().filter(this::isResponsive).count();
    }

    /** Returns the first candidate that is not silent, unless that is this node. */
    Optional<NodeDescriptor> findRemoteSuccessor() {
        return candidates.stream().filter(this::isResponsive).findFirst().filter(node -> !view.isSelf(node));
    }

    private boolean isResponsive(NodeDescriptor node) {
        return !membership.isSilent(node.getId());
    }
}
