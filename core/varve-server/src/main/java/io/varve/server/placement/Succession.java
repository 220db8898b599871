package io.varve.server.placement;

import com.google.common.collect.Iterables;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.server.membership.ClusterView;
import io.varve.server.membership.Membership;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The order in which nodes succeed the leader of one shard. While the members are changing, the candidates from before
 * the change precede the planned ones, which may not have the log yet. Confined to the control loop.
 */
final class Succession {
    private static final long RANK_DELAY_MILLIS = 1500;
    /** The time that a former candidate gets for its takeover. */
    private static final long PLANNED_CANDIDATE_DELAY_MILLIS = 300;

    private final ClusterView view;
    private final Membership membership;
    private Placement.Assignment plan = new Placement.Assignment(List.of(), false);
    /** Is empty on a node that has just joined. */
    private List<NodeDescriptor> formerCandidates = List.of();

    private OptionalLong unstablePeriod = OptionalLong.empty();
    private long epoch;
    /** The epoch before the unstable period, or before this node joined. The former candidates apply only to it. */
    private long stableEpoch;

    private boolean isCandidate;

    Succession(ClusterView view, Membership membership) {
        this.view = view;
        this.membership = membership;
    }

    void applyAssignment(long newEpoch, Placement.Assignment assignment, OptionalLong newUnstablePeriod) {
        if (!newUnstablePeriod.equals(unstablePeriod) || plan.candidates().isEmpty()) {
            stableEpoch = epoch;
        }
        epoch = newEpoch;
        unstablePeriod = newUnstablePeriod;
        formerCandidates = unstablePeriod.isPresent() && epoch > 0 && epoch == stableEpoch
                ? formerCandidates.stream()
                        .filter(node -> view.isActive(node.getId()))
                        .toList()
                : assignment.candidates();
        plan = assignment;
        isCandidate = streamCandidates().anyMatch(view::isSelf);
    }

    boolean isCandidate() {
        return isCandidate;
    }

    /** Returns the node that placement selects if the leader disappears or has too many shards. */
    @Nullable
    NodeDescriptor getPlannedSuccessor() {
        return Iterables.getFirst(plan.candidates(), null);
    }

    boolean isMoveDue() {
        return plan.isMoveDue();
    }

    /** Returns the nodes that need the leader's updates. */
    List<NodeDescriptor> getStandbys() {
        return Stream.concat(
                        formerCandidates.stream().limit(1),
                        plan.candidates().stream().limit(1))
                .filter(node -> !view.isSelf(node))
                .distinct()
                .toList();
    }

    List<NodeDescriptor> getEarlierCandidates() {
        return streamCandidates().takeWhile(node -> !view.isSelf(node)).toList();
    }

    /** Returns how long this candidate waits for the earlier ones that are not silent. */
    long getTakeoverDelayMillis() {
        boolean waitsForFormer =
                formerCandidates.isEmpty() || formerCandidates.stream().anyMatch(this::isResponsive);
        return Math.min(
                computeDelayMillis(formerCandidates),
                computeDelayMillis(plan.candidates()) + (waitsForFormer ? PLANNED_CANDIDATE_DELAY_MILLIS : 0));
    }

    /** Returns the first candidate that is not silent, unless that is this node. */
    Optional<NodeDescriptor> findRemoteSuccessor() {
        return streamCandidates().filter(this::isResponsive).findFirst().filter(node -> !view.isSelf(node));
    }

    private long computeDelayMillis(List<NodeDescriptor> candidates) {
        int rank = Iterables.indexOf(candidates, view::isSelf);
        return rank < 0
                ? Integer.MAX_VALUE
                : candidates.stream().limit(rank).filter(this::isResponsive).count() * RANK_DELAY_MILLIS;
    }

    private Stream<NodeDescriptor> streamCandidates() {
        return Stream.concat(formerCandidates.stream(), plan.candidates().stream());
    }

    private boolean isResponsive(NodeDescriptor node) {
        return !membership.isUnresponsive(node.getId());
    }
}
