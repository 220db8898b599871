package io.varve.server.placement;

/**
 * A node's state as its control loop sees it.
 *
 * @param isMember whether it has joined the cluster and is not shutting down
 */
public record NodeHealth(boolean isMember, boolean isStoreImpaired, LeadershipCounts leadership) {}
