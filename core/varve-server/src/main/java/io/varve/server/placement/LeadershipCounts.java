package io.varve.server.placement;

/**
 * The leadership changes of a node since it started.
 *
 * @param takeoverCount the epochs that it entered, for any reason
 * @param failoverCount the takeovers that it attempted without a handover, on shards that had a leader before
 * @param lossCount the epochs that ended without its consent
 */
public record LeadershipCounts(long takeoverCount, long failoverCount, long lossCount) {
    LeadershipCounts plus(LeadershipCounts other) {
        return new LeadershipCounts(
                takeoverCount + other.takeoverCount, failoverCount + other.failoverCount, lossCount + other.lossCount);
    }
}
