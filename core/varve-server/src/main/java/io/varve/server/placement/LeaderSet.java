package io.varve.server.placement;

import io.varve.protocol.v1.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The nodes that should lead shards. Each one costs a stream of store writes, so there are only as many as the load
 * needs if the largest of them fails. The other active nodes are spares. Immutable.
 */
final class LeaderSet {
    /** A leader is surplus only if the others would suffice for this multiple of the load. */
    private static final double SURPLUS_LOAD_FACTOR = 1.3;

    private final List<Member> rankedMembers;
    private final Capacities capacities;
    private final int minLeaderCount;
    private final int shardCount;
    private final int size;
    private final int retainedCount;

    /** {@code activeMembers} are in id order. {@code leaderIds} are the nodes that lead a shard now. */
    LeaderSet(
            List<Member> activeMembers,
            Set<String> leaderIds,
            Capacities capacities,
            long totalLoad,
            int minLeaderCount,
            int shardCount) {
        this.shardCount = shardCount;
        this.capacities = capacities;
        this.minLeaderCount = minLeaderCount;
        Predicate<Member> isLeading =
                member -> leaderIds.contains(member.getNode().getId());
        rankedMembers = activeMembers.stream()
                .sorted(Comparator.comparing((Member member) -> !isLeading.test(member))
                        .thenComparing(member -> member.getCapacity().getSteal()))
                .toList();
        size = Math.max((int) activeMembers.stream().filter(isLeading).count(), countRequiredNodes((double) totalLoad));
        retainedCount = Math.min(size, countRequiredNodes(SURPLUS_LOAD_FACTOR * (double) totalLoad));
    }

    List<Member> getMembers() {
        return rankedMembers.subList(0, size);
    }

    /** Returns the other active members, in the order in which they would join the set: those that get their CPU time first. */
    List<Member> getSpares() {
        return rankedMembers.subList(size, rankedMembers.size());
    }

    /** Returns the members without those that are surplus. */
    List<Member> getRequiredMembers() {
        return rankedMembers.subList(0, retainedCount);
    }

    private int countRequiredNodes(double load) {
        int count = 0;
        double capacitySum = 0;
        double maxCapacity = 0;
        while (count < rankedMembers.size()
                && (count < minLeaderCount || (capacitySum - maxCapacity < load && count <= shardCount))) {
            double capacity = capacities.getCapacity(rankedMembers.get(count++));
            capacitySum += capacity;
            maxCapacity = Math.max(maxCapacity, capacity);
        }
        return count;
    }
}
