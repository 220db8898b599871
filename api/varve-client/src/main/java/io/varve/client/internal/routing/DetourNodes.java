package io.varve.client.internal.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the nodes that a client uses in place of a leader that is slow or has failed. Thread-safe.
 *
 * <p>A new connection costs both ends as much as many requests. If thousands of clients tried one node after another, each of those
 * would become slow too (journal/credits.md). Any node forwards requests and learns of a new leader, so a client stays with its
 * <em>known</em> nodes: its endpoints, and those that have answered it.
 */
final class DetourNodes {
    private static final int PREFERRED_NODE_COUNT = 3;

    /** With fewer working nodes, the client adds unknown ones. */
    private static final int MIN_NODE_COUNT = 2;

    private static final long ROTATION_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ShardMap shardMap;
    private volatile long lastProgressNanos;

    DetourNodes(ShardMap shardMap) {
        this.shardMap = shardMap;
    }

    /** Records an answer that came from a shard. */
    void recordProgress(long nowNanos) {
        if (lastProgressNanos != nowNanos) {
            lastProgressNanos = nowNanos;
        }
    }

    /** Returns the standby of {@code route} if it is known. */
    @Nullable
    NodeState findStandby(ShardMap.Route route) {
        NodeState standby = route.standby();
        return standby != null && standby.isKnown() ? standby : null;
    }

    /**
     * Returns the first nodes up to a few that work besides {@code leader}, and one that changes slowly, in case none of those reaches
     * the leader. That one is unknown only if no shard has answered for a while.
     */
    List<NodeState> listNodes(long nowNanos, @Nullable NodeState leader) {
        List<NodeState> selected = new ArrayList<>();
        List<NodeState> others = new ArrayList<>();
        boolean isStuck = nowNanos - lastProgressNanos >= ROTATION_NANOS;
        int workingCount = 0;
        for (boolean isKnown : List.of(true, false)) {
            for (NodeState node : shardMap.getNodes()) {
                if (node.isKnown() != isKnown) {
                    continue;
                }
                if (workingCount < (isKnown ? PREFERRED_NODE_COUNT : MIN_NODE_COUNT)) {
                    selected.add(node);
                    workingCount += node != leader && !node.isSuspected() && node.isWarm(nowNanos) ? 1 : 0;
                } else if (isKnown || isStuck) {
                    others.add(node);
                }
            }
        }
        if (!others.isEmpty()) {
            // Clients with different endpoints choose different nodes.
            long index =
                    nowNanos / ROTATION_NANOS + selected.get(0).getAddress().hashCode();
            selected.add(others.get(Math.floorMod(index, others.size())));
        }
        return selected;
    }
}
