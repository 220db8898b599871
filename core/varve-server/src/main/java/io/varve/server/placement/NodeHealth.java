package io.varve.server.placement;

/**
 * A node's state as its control loop sees it.
 *
 * @param isMember whether it has joined the cluster and is not shutting down
 * @param isLogStalled whether a log write is long overdue
 * @param isDegraded whether it is much slower than its peers
 * @param isWarm whether it has shown that it can serve its share of the load
 */
public record NodeHealth(
        boolean isMember,
        boolean isStoreImpaired,
        boolean isLogStalled,
        boolean isDegraded,
        boolean isWarm,
        LeadershipCounts leadership) {}
