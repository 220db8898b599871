package io.varve.server.placement;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * How many nodes lead shards.
 *
 * @param minLeaderCount the number of nodes that lead even without load. All nodes need the same value
 * @param growsWithCluster whether a large cluster has more leaders than that
 * @param targetLoad the load that this node should carry at most, even after another leader has failed. A load of 1 is
 *     one request, or 16 KiB of requests, a second
 */
public record PlacementOptions(int minLeaderCount, boolean growsWithCluster, int targetLoad) {
    /** More load on one node would make its failure delay too many commits. */
    static final int MAX_DEFAULT_LOAD = 15_000;

    /** Over a real network, this keeps a CPU about half busy. */
    private static final int DEFAULT_LOAD_PER_CPU = 1_500;

    /** With fewer, a sudden load overwhelms cold leaders before spares have warmed up (journal/load-placement.md). */
    private static final int DEFAULT_MIN_LEADER_COUNT = 8;

    /** A large cluster expects a large load, which would overwhelm eight leaders before it has spread (journal/large-clusters.md). */
    private static final int NODES_PER_LEADER = 4;

    /** Leaves the planner shards to move. */
    private static final int SHARDS_PER_LEADER = 4;

    public static final PlacementOptions DEFAULT = new PlacementOptions(
            DEFAULT_MIN_LEADER_COUNT,
            /* growsWithCluster= */ true,
            Math.min(
                    MAX_DEFAULT_LOAD,
                    DEFAULT_LOAD_PER_CPU * Runtime.getRuntime().availableProcessors()));

    public PlacementOptions {
        checkArgument(minLeaderCount >= 1, "The minimum leader count is %s; expected at least 1", minLeaderCount);
        checkArgument(targetLoad >= 1, "The target load is %s; expected at least 1", targetLoad);
    }

    /** Creates options with exactly this minimum. */
    public PlacementOptions(int minLeaderCount, int targetLoad) {
        this(minLeaderCount, /* growsWithCluster= */ false, targetLoad);
    }

    int computeMinLeaderCount(int nodeCount, int shardCount) {
        int scaledCount = Math.min(nodeCount / NODES_PER_LEADER, shardCount / SHARDS_PER_LEADER);
        return growsWithCluster ? Math.max(minLeaderCount, scaledCount) : minLeaderCount;
    }
}
