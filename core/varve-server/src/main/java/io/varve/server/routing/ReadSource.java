package io.varve.server.routing;

/**
 * Who answers the reads of a shard (P5).
 *
 * @param leader where the shard's mutations go
 * @param skipsLeader whether there is evidence that no leader will answer soon. A leader that is only slow keeps its reads
 * @param standby the node that answers in its place. It is unknown if that is this node, or if no candidate responds
 */
public record ReadSource(Destination leader, boolean skipsLeader, Destination standby) {
    static final ReadSource UNKNOWN = new ReadSource(Destination.UNKNOWN, true, Destination.UNKNOWN);
}
