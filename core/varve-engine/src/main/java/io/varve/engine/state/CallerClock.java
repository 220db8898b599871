package io.varve.engine.state;

import io.varve.protocol.RequestId;
import io.varve.protocol.v1.Request;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Converts the issue times of a request's ids to the leader's clock, so that a clock that is ahead does not hide an id
 * from before a restore (R8).
 *
 * @param clientMillis the caller's clock at the start of the call, if the request has it
 * @param leaderTime null without a leader
 * @param minIssueTimeMillis the creation time of the cluster on the caller's clock, or 0
 */
public record CallerClock(
        OptionalLong clientMillis, @Nullable WallTime leaderTime, long minIssueTimeMillis) {
    /** Leaves each issue time unchanged. */
    public static final CallerClock NONE = new CallerClock(OptionalLong.empty(), null, 0);

    public static CallerClock of(Request request, @Nullable WallTime leaderTime) {
        return new CallerClock(
                request.hasClientTimeMs() ? OptionalLong.of(request.getClientTimeMs()) : OptionalLong.empty(),
                leaderTime,
                request.getMinIssueTimeMs());
    }

    /** Returns whether {@code id} is older than the cluster, and so may have run in another. */
    public boolean precedesCluster(RequestId id) {
        return id.getIssueTimeMillis() < minIssueTimeMillis;
    }

    /** Returns the issue time of {@code id}, less the lead of the clock that issued it. */
    long estimateIssueMillis(RequestId id) {
        long issueMillis = id.getIssueTimeMillis();
        if (leaderTime == null) {
            return issueMillis;
        }
        // The leader may share the clock that is ahead. Then only the store's counts, which is known to within the
        // tolerance.
        boolean isLeaderAhead = leaderTime.nodeMillis() - leaderTime.referenceMillis() > WallTime.TOLERANCE_MILLIS;
        long nowMillis = leaderTime.getMinMillis() - (isLeaderAhead ? WallTime.TOLERANCE_MILLIS : 0);
        // The lead of an unknown clock is at least that of its id. An unbounded one would exclude that clock for good.
        long leadMillis = clientMillis.orElse(Long.MIN_VALUE) >= issueMillis
                ? clientMillis.getAsLong() - nowMillis
                : 2 * (issueMillis - nowMillis);
        return leadMillis > WallTime.TOLERANCE_MILLIS ? Math.max(0, issueMillis - leadMillis) : issueMillis;
    }
}
