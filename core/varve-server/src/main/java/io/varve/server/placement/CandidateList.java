package io.varve.server.placement;

import com.google.common.collect.Iterables;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.server.membership.ClusterView;
import io.varve.server.membership.Membership;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** This node's position among the candidates for one shard. Confined to the control loop. */
record CandidateList(List<NodeDescriptor> nodes, ClusterView view, Membership membership, boolean isCandidate) {
    private static final long RANK_DELAY_MILLIS = 1500;

    CandidateList(List<NodeDescriptor> nodes, ClusterView view, Membership membership) {
        this(nodes, view, membership, Iterables.any(nodes, view::isSelf));
    }

    /** Returns how long this candidate waits for the earlier ones that it does not suspect. */
    long getTakeoverDelayMillis() {
        return streamResponsiveCandidates()
                        .takeWhile(node -> !view.isSelf(node))
                        .count()
                * RANK_DELAY_MILLIS;
    }

    /** Returns the first responsive candidate, unless that is this node. */
    Optional<NodeDescriptor> findRemoteSuccessor() {
        return streamResponsiveCandidates().findFirst().filter(node -> !view.isSelf(node));
    }

    /** A takeover makes a standby answer late, and a candidate that replaced it then would have to replay the log. */
    private Stream<NodeDescriptor> streamResponsiveCandidates() {
        return nodes.stream().filter(node -> !membership.isSuspected(node.getId()));
    }
}
