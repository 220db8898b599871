package io.varve.server.placement;

import io.varve.protocol.v1.ShardLeader;
import io.varve.server.membership.ClusterView;
import io.varve.server.membership.ControlLoop;
import io.varve.server.membership.Membership;

/** Decides when it is this node's turn to take over one shard. Confined to the control loop. */
final class TakeoverTimer {
    private static final long TAKEOVER_BACKOFF_MILLIS = 1000;
    private static final long MAX_BACKOFF_MILLIS = 8000;

    /** A seal also ends the epochs that nobody takes over. Their leader takes them again once the candidates have had time. */
    private static final long LOSS_BACKOFF_MILLIS = 200;

    private final ControlLoop loop;
    private final ClusterView view;
    private final Membership membership;
    private final Backoff takeoverBackoff;
    private final Backoff lossBackoff;

    /** Since when this node has had a reason to take over, or the maximum value. */
    private long failureMillis = Long.MAX_VALUE;

    TakeoverTimer(ControlLoop loop, ClusterView view, Membership membership) {
        this.loop = loop;
        this.view = view;
        this.membership = membership;
        lossBackoff = new Backoff(loop, LOSS_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
        takeoverBackoff = new Backoff(loop, TAKEOVER_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
    }

    /** Forgets the failure of an earlier leader. */
    void clearFailure() {
        failureMillis = Long.MAX_VALUE;
    }

    /** Records a takeover that failed, or a shard that another node took by force. */
    void recordConflict() {
        takeoverBackoff.recordFailure();
    }

    /** Records an epoch that ended with its stream. */
    void recordLoss() {
        lossBackoff.recordFailure();
    }

    /**
     * @param leaderChangeMillis when this node learned of {@code leader}
     * @param hasClaim whether this node has claimed the next epoch for a handover, so that no earlier candidate can start it (S19)
     */
    boolean checkDue(ShardLeader leader, long leaderChangeMillis, CandidateList candidates, boolean hasClaim) {
        long nowMillis = loop.getUptimeMillis();
        String leaderId = leader.getNode().getId();
        // After a failed handover or an abandoned takeover, root names this node, and no other node suspects it.
        boolean isDue = view.isSelf(leader.getNode()) && !view.isEvicted(leaderId);
        if ((candidates.isCandidate() || hasClaim)
                && (leader.getEpoch() == 0 || membership.hasFailed(leaderId, leaderChangeMillis))) {
            failureMillis = Math.min(failureMillis, nowMillis);
            isDue |= hasClaim || nowMillis - failureMillis >= candidates.getTakeoverDelayMillis();
        } else {
            clearFailure();
        }
        return isDue && takeoverBackoff.hasElapsed() && lossBackoff.hasElapsed();
    }
}
