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
    private final int minLeaderCount;
    private final int size;
    private final int retainedCount;

    /** {@code activeMembers} are in id order. {@code leaderIds} are the nodes that lead a shard now. */
    LeaderSet(List<Member> activeMembers, Set<String> leaderIds, long totalLoad, int minLeaderCount) {
        this.minLeaderCount = minLeaderCount;
        Predicate<Member> isLeading =
                member -> leaderIds.contains(member.getNode().getId())
                        && !member.getCapacity().getRetiring();
        rankedMembers = activeMembers.stream()
                .sorted(Comparator.comparing((Member member) -> !isLeading.test(member))
                        .thenComparing(member -> member.getCapacity().getRetiring()))
                .toList();
        size = Math.max((int) activeMembers.stream().filter(isLeading).count(), countRequiredNodes((double) totalLoad));
        retainedCount = Math.min(size, countRequiredNodes(SURPLUS_LOAD_FACTOR * (double) totalLoad));
    }

    /** A member that is known only from its record has not announced a target yet. */
    static int getTargetLoad(Member member) {
        int load = member.getCapacity().getTargetLoad();
        return load > 0 ? load : PlacementOptions.MAX_DEFAULT_LOAD;
    }

    List<Member> getMembers() {
        return rankedMembers.subList(0, size);
    }

    /** Returns the other active members, in the order in which they would join the set. */
    List<Member> getSpares() {
        return rankedMembers.subList(size, rankedMembers.size());
    }

    boolean isSurplus(String nodeId) {
        return rankedMembers.subList(retainedCount, size).stream()
                .anyMatch(member -> member.getNode().getId().equals(nodeId));
    }

    private int countRequiredNodes(double load) {
        int count = 0;
        double capacitySum = 0;
        double maxCapacity = 0;
        while (count < rankedMembers.size() && (count < minLeaderCount || capacitySum - maxCapacity < load)) {
            Member member = rankedMembers.get(count++);
            double capacity = member.getCapacity().getOverloaded()
                    ? Math.min(
                            getTargetLoad(member), (double) member.getCapacity().getWeightLimit())
                    : getTargetLoad(member);
            capacitySum += capacity;
            maxCapacity = Math.max(maxCapacity, capacity);
        }
        return count;
    }
}
