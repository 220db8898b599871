package io.varve.server.placement;

import io.varve.engine.shard.LinkAllowance;
import io.varve.protocol.v1.Member;
import io.varve.protocol.v1.ShardLeader;
import io.varve.server.routing.ShardRoute;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * The load that each node should carry: its target load, or less if the cluster's requests are so large that its link would be
 * more than half full. It is a pure function of a view. Immutable.
 *
 * <p>All links count as equal, so a spare starts with the rate that the leaders have measured, and the noise of their
 * {@link LinkMeter}s moves no shard. A single node with a slower link is overloaded, and the {@link Planner} relieves it.
 *
 * <p>Without a measurement, the rate is an assumption that starts low and grows with what the nodes sustain. For example,
 * 2.6 GB/s of blocks start on 98 leaders. On fast links, a quarter of them become spares every ten minutes, until the target loads
 * are the limit. On links of 100 MB/s, the busiest leader saturates its link for a moment, and the cluster spreads to 122.
 */
final class Capacities {
    /** 1 Gbit/s. A cluster that assumed more would learn the rate only from an overload of all its leaders. */
    private static final long MIN_ASSUMED_BYTES_PER_SECOND = 125_000_000;

    /** With {@link #LINK_UTILIZATION} and the margin of {@link LeaderSet}, a leader's bytes rise by a third in each step. */
    private static final double ASSUMED_RATE_FACTOR = 3.5;

    /** Leaves room for the imbalance of the leaders, and keeps the queue behind a pack short. */
    private static final double LINK_UTILIZATION = 0.5;

    /** A node that has measured a smaller share of what the leaders sustain has a fault. */
    private static final double MIN_PLAUSIBLE_SHARE = 2.0 / 3;

    /** In a large cluster, some node always has a stall, which must not set the capacity of all. */
    private static final int LEADERS_PER_MEASUREMENT = 8;

    private final long measuredRate;
    private final long linkBudget;
    private final double linkCapacity;

    /** {@code leaderIds} are the nodes that lead a shard now. */
    Capacities(List<Member> members, List<ShardLeader> leaders, Set<String> leaderIds) {
        long load = leaders.stream().mapToLong(ShardLeader::getLoad).sum();
        long byteLoad = leaders.stream().mapToLong(ShardLeader::getByteLoad).sum();
        double bytesPerLoadUnit = (double) byteLoad * ShardRoute.BYTES_PER_LOAD_UNIT / (double) Math.max(1, load);
        long sustainedRate = findMedian(members.stream()
                .filter(member -> leaderIds.contains(member.getNode().getId()))
                .mapToLong(member -> member.getCapacity().getSustainedBytesPerSecond()));
        long[] measuredRates = members.stream()
                .filter(member -> !member.getEvicted())
                .mapToLong(member -> member.getCapacity().getLinkBytesPerSecond())
                .filter(rate -> (double) rate > MIN_PLAUSIBLE_SHARE * (double) sustainedRate)
                .toArray();
        measuredRate = measuredRates.length * LEADERS_PER_MEASUREMENT >= leaderIds.size()
                ? findMedian(LongStream.of(measuredRates))
                : 0;
        long linkRate = measuredRate > 0
                ? measuredRate
                : Math.max(MIN_ASSUMED_BYTES_PER_SECOND, (long) (ASSUMED_RATE_FACTOR * (double) sustainedRate));
        linkBudget = (long) computeLinkBudget(linkRate);
        linkCapacity = computeLinkBudget(linkRate) / bytesPerLoadUnit;
    }

    long getMeasuredLinkBudget() {
        return measuredRate > 0 ? linkBudget : Long.MAX_VALUE;
    }

    /** Returns the block bytes a second that {@code member} should accept. {@code measuredBudget} is {@link Long#MAX_VALUE} if its link is only assumed. */
    long getInlineBudget(Member member, long measuredBudget) {
        return Math.min(
                measuredBudget == Long.MAX_VALUE ? linkBudget : measuredBudget,
                (long) getTargetLoad(member) * ShardRoute.BYTES_PER_LOAD_UNIT);
    }

    /** Returns the request bytes a second that a leader should accept on a link of {@code linkBytesPerSecond}. */
    static double computeLinkBudget(long linkBytesPerSecond) {
        return LINK_UTILIZATION * (double) linkBytesPerSecond / LinkAllowance.STORE_BYTES_PER_INLINE_BYTE;
    }

    double getCapacity(Member member) {
        return Math.max(1, Math.min(getTargetLoad(member), linkCapacity));
    }

    private static int getTargetLoad(Member member) {
        // A member that is known only from its record has not announced a target yet.
        int targetLoad = member.getCapacity().getTargetLoad();
        return targetLoad > 0 ? targetLoad : PlacementOptions.MAX_DEFAULT_LOAD;
    }

    private static long findMedian(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
    }
}
