package io.varve.server.placement;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import com.google.common.math.Quantiles;
import io.varve.engine.shard.UploadCapacity;
import io.varve.protocol.v1.Member;
import io.varve.protocol.v1.NodeCapacity;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.ShardLeader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Where the shards should be. It is a pure function of a view, so nodes with equal views agree. Thread-safe. */
final class Placement {
    static final int CANDIDATE_COUNT = 3;

    /** Below about this load, a cluster balances its shards by count. */
    private static final int MIN_TOTAL_WEIGHT = 5_000;

    /** Bounds the nodes that receive one leader's log and probe it continuously. */
    private static final int MAX_STANDBY_COUNT = 8;

    /** A spare is cold, so two of them share the load and the backlog of a failed leader. */
    private static final int SPARE_STANDBY_COUNT = 2;

    private static final int MAX_LEADERS_PER_SPARE = 4;
    private static final int MIN_COMMON_FAULT_COUNT = 3;

    private static final double HEAVY_WEIGHT_FACTOR = 1.5;

    private final List<Member> members;
    private final List<ShardLeader> leaders;
    private final Map<String, Member> activeMembersById = new HashMap<>();
    private final Map<String, Long> nodeWeights = new HashMap<>();
    private final Set<String> faultyIds;
    private final Capacities capacities;
    private final LeaderSet leaderSet;
    private final Map<String, Member> setMembers = new TreeMap<>();
    private final List<NodeDescriptor> setNodes;
    private final long totalLoad;
    private final long minWeight;
    private final long totalWeight;
    private final double meanUtilization;

    private final Supplier<Map<Integer, NodeDescriptor>> moves = Suppliers.memoize(this::planMoves);

    /** {@code members} are in id order, and {@code leaders} has one entry for each shard. */
    Placement(List<Member> members, List<ShardLeader> leaders, int minLeaderCount) {
        this.members = members;
        this.leaders = leaders;
        List<Member> activeMembers = members.stream()
                .filter(member -> member.getState() == Member.State.ACTIVE)
                .toList();
        activeMembers.forEach(member -> activeMembersById.put(member.getNode().getId(), member));
        Set<String> leaderIds =
                leaders.stream().map(leader -> leader.getNode().getId()).collect(Collectors.toSet());
        faultyIds = members.stream()
                .filter(Member::getReportsStoreFault)
                .map(member -> member.getNode().getId())
                .collect(Collectors.toSet());
        totalLoad = leaders.stream().mapToLong(ShardLeader::getLoad).sum();
        capacities = new Capacities(members, leaders, leaderIds);
        leaderSet = new LeaderSet(activeMembers, leaderIds, capacities, totalLoad, minLeaderCount, leaders.size());
        leaderSet.getMembers().forEach(member -> setMembers.put(member.getNode().getId(), member));
        setNodes = setMembers.values().stream().map(Member::getNode).toList();
        double setCapacity = setMembers.values().stream()
                .mapToDouble(capacities::getCapacity)
                .sum();
        // Otherwise leaders with narrow links would be balanced by count, and all look overloaded.
        minWeight = Math.max(1, Math.min(MIN_TOTAL_WEIGHT, (long) setCapacity) / leaders.size());
        leaders.forEach(leader -> nodeWeights.merge(leader.getNode().getId(), getWeight(leader), Long::sum));
        totalWeight = nodeWeights.values().stream().mapToLong(Long::longValue).sum();
        meanUtilization = (double) totalWeight / setCapacity;
    }

    /** A shard's weight is its load, but at least this, because even an idle shard takes memory and may become busy. */
    long getMinWeight() {
        return minWeight;
    }

    long getNodeWeight(String nodeId) {
        return nodeWeights.getOrDefault(nodeId, 0L);
    }

    /** Returns the load that a node should carry at most, which is 0 unless it is active. */
    double getCapacity(String nodeId) {
        Member member = activeMembersById.get(nodeId);
        return member == null ? 0 : capacities.getCapacity(member);
    }

    private Optional<NodeDescriptor> findActiveNode(String nodeId) {
        return Optional.ofNullable(activeMembersById.get(nodeId)).map(Member::getNode);
    }

    List<ShardLeader> getShards() {
        return leaders;
    }

    LeaderSet getLeaderSet() {
        return leaderSet;
    }

    /** Returns 0 for the planner, 1 for the node that judges the planner, and otherwise -1. The leader of shard 0 plans, if it is active. */
    int getPlannerRank(String nodeId) {
        return Stream.concat(findActiveNode(leaders.get(0).getNode().getId()).stream(), getReportingNodes(1).stream())
                .map(NodeDescriptor::getId)
                .distinct()
                .limit(2)
                .toList()
                .indexOf(nodeId);
    }

    /** Returns the weight of all shards, as a share of the capacity of the leader set. */
    double getMeanUtilization() {
        return meanUtilization;
    }

    /** Returns whether node {@code nodeId} has more weight than balancing and the share of one failed peer explain. */
    boolean hasFarMoreLoadThanPeers(String nodeId) {
        long weight = getNodeWeight(nodeId);
        PeerMedians weights = new PeerMedians(nodeWeights.values().stream().mapToLong(Long::longValue));
        return (double) weight > HEAVY_WEIGHT_FACTOR * (double) weights.getPeerMedian(weight, Integer.MAX_VALUE);
    }

    long getMeanLoad() {
        return totalLoad / Math.max(1, setMembers.size());
    }

    /** Returns the leader set and its first spares. */
    List<NodeDescriptor> getReportingNodes(int spareCount) {
        return Stream.concat(setNodes.stream(), streamSpares().limit(spareCount))
                .toList();
    }

    List<Member> getImpairedLeaders() {
        return members.stream()
                .filter(member -> member.getStoreImpaired()
                        && !member.getEvicted()
                        && getNodeWeight(member.getNode().getId()) > 0)
                .toList();
    }

    List<Member> getLiveMembers() {
        return members;
    }

    /** Returns the budget of the link rate that the nodes have measured, or {@link Long#MAX_VALUE} if it is only assumed. */
    long getMeasuredLinkBudget() {
        return capacities.getMeasuredLinkBudget();
    }

    /**
     * Returns the nodes that can upload blocks for the node {@code leaderId}. Spares do so even without a {@code measuredBudget},
     * which is then {@link Long#MAX_VALUE}, because a saturated leader recovers only slowly.
     */
    UploadCapacity describeUploadCapacity(String leaderId, long measuredBudget) {
        Member leader = activeMembersById.get(leaderId);
        if (leader == null
                || (measuredBudget == Long.MAX_VALUE && leaderSet.getSpares().isEmpty())) {
            return UploadCapacity.UNLIMITED;
        }
        return new UploadCapacity(
                capacities.getInlineBudget(leader, measuredBudget),
                listUploaders(leaderSet.getSpares(), leaderId),
                listUploaders(leaderSet.getMembers(), leaderId));
    }

    /** Returns whether node {@code nodeId} loses much of its CPU time, and the next spare hardly any. */
    boolean hasSpareWithLessSteal(String nodeId) {
        Member member = activeMembersById.get(nodeId);
        return member != null
                && hasHighSteal(member)
                && leaderSet.getSpares().stream()
                        .limit(1)
                        .anyMatch(spare -> spare.getCapacity().getSteal() == NodeCapacity.Steal.STEAL_LOW);
    }

    private static boolean hasHighSteal(Member member) {
        return member.getCapacity().getSteal() == NodeCapacity.Steal.STEAL_HIGH;
    }

    private List<String> listUploaders(List<Member> candidates, String leaderId) {
        boolean hasChoice =
                2 * candidates.stream().filter(Placement::hasHighSteal).count() <= candidates.size();
        return candidates.stream()
                .filter(member -> !(hasChoice && hasHighSteal(member)))
                .filter(member -> !member.getStoreImpaired() && !member.getReportsStoreFault())
                .map(Member::getNode)
                .filter(node -> !node.getId().equals(leaderId))
                .sorted(Comparator.comparingLong(node -> getNodeWeight(node.getId())))
                .map(NodeDescriptor::getAddress)
                .toList();
    }

    int countEvictedNodes() {
        return (int) members.stream().filter(Member::getEvicted).count();
    }

    boolean isIdle() {
        return totalLoad == 0;
    }

    boolean hasStoreFault() {
        return !faultyIds.isEmpty();
    }

    /** Returns whether so many nodes of a large cluster fail to use some keys that the store is the probable cause. */
    boolean hasCommonStoreFault() {
        return usesSparesAsStandbys() && faultyIds.size() >= MIN_COMMON_FAULT_COUNT;
    }

    boolean hasStoreFault(String nodeId) {
        return faultyIds.contains(nodeId);
    }

    boolean isInLeaderSet(String nodeId) {
        return setMembers.containsKey(nodeId);
    }

    boolean hasLeaderOutsideSet() {
        return !setMembers.keySet().containsAll(nodeWeights.keySet());
    }

    /** Returns whether a shard with the same entry has the same candidates in {@code other}. */
    boolean hasSameNodes(Placement other) {
        return setNodes.equals(other.setNodes)
                && streamSpares()
                        .limit(CANDIDATE_COUNT)
                        .toList()
                        .equals(other.streamSpares().limit(CANDIDATE_COUNT).toList());
    }

    /** Returns the new leader of each shard that would move if no node were slow. The {@link Planner} approaches that. */
    Map<Integer, NodeDescriptor> getMoves() {
        return moves.get();
    }

    /** Returns the nodes that succeed the leader of {@code shard}, by rank. The first is the standby. */
    List<NodeDescriptor> getCandidates(int shard) {
        ShardLeader leader = leaders.get(shard);
        // A new store is dealt out evenly. Later, hashing keeps the candidates stable while other nodes fail.
        Stream<NodeDescriptor> successors = leader.getEpoch() == 0
                ? IntStream.range(0, setNodes.size())
                        .mapToObj(offset -> setNodes.get((shard + offset) % setNodes.size()))
                : setNodes.stream().collect(Comparators.least(CANDIDATE_COUNT + 1, compareByHash(shard))).stream();
        return Streams.concat(
                        findActiveNode(leader.getStandbyId()).stream(),
                        successors,
                        streamSpares().limit(CANDIDATE_COUNT))
                .filter(node -> !node.getId().equals(leader.getNode().getId()))
                .distinct()
                .limit(CANDIDATE_COUNT)
                .toList();
    }

    Optional<NodeDescriptor> findStandby(int shard) {
        return findActiveNode(leaders.get(shard).getStandbyId())
                .or(() -> getCandidates(shard).stream().findFirst());
    }

    Set<String> listStandbyIds(String leaderId) {
        return listStandbys(leaderId).stream()
                .map(member -> member.getNode().getId())
                .collect(Collectors.toSet());
    }

    /**
     * Returns the standbys that {@code leaderId} should change, so that its failure would leave the survivors balanced.
     * Without {@code isRebalanced}, it replaces only those that no longer qualify.
     */
    Map<Integer, NodeDescriptor> planStandbys(String leaderId, boolean isRebalanced) {
        Balancer balancer = new Balancer();
        listStandbys(leaderId)
                .forEach(member -> balancer.addNode(
                        member.getNode(),
                        capacities.getCapacity(member),
                        Long.MAX_VALUE,
                        // Under load, the node with the least weight is probably new or slow.
                        isIdle() ? getNodeWeight(member.getNode().getId()) : 0));
        for (ShardLeader leader : leaders) {
            if (leader.getNode().getId().equals(leaderId)) {
                // A leader outside the set is about to hand over, which a new standby would only delay.
                boolean isPinned =
                        isQualifiedStandby(leader.getStandbyId()) && !(isRebalanced && isInLeaderSet(leaderId));
                balancer.addShard(leader.getShard(), getWeight(leader), leader.getStandbyId(), isPinned);
            }
        }
        return balancer.planMoves(getVariableWeight());
    }

    /**
     * The leaders together have room for the load of one more. With many leaders, the few standbys of a failed one would have too little of
     * that room, and would be overloaded in turn.
     */
    boolean usesSparesAsStandbys() {
        return setMembers.size() > MAX_STANDBY_COUNT + 1
                && MAX_LEADERS_PER_SPARE * leaderSet.getSpares().size() >= setMembers.size();
    }

    private boolean isQualifiedStandby(String nodeId) {
        return activeMembersById.containsKey(nodeId) && isInLeaderSet(nodeId) != usesSparesAsStandbys();
    }

    /** Prefers nodes that have half of the usual weight, because a new process is slow. Each leader has its own order, so that the shards of several failed leaders do not meet on one node. */
    private List<Member> listStandbys(String leaderId) {
        if (usesSparesAsStandbys()) {
            List<Member> spares = leaderSet.getSpares();
            // The first spares are the next to lead.
            return spares.subList(spares.size() / 3, spares.size()).stream()
                    .collect(Comparators.least(
                            SPARE_STANDBY_COUNT,
                            Comparator.comparing(Placement::hasHighSteal)
                                    .thenComparing(Member::getNode, compareByHash(leaderId.hashCode()))));
        }
        List<Member> others = setMembers.values().stream()
                .filter(member -> !member.getNode().getId().equals(leaderId))
                .sorted(Comparator.comparing(Member::getNode, compareByHash(leaderId.hashCode())))
                .toList();
        if (others.isEmpty()) {
            return others;
        }
        double medianWeight = Quantiles.median()
                .compute(others.stream()
                        .map(member -> getNodeWeight(member.getNode().getId()))
                        .toList());
        List<Member> proven = others.stream()
                .filter(member -> 2 * (double) getNodeWeight(member.getNode().getId()) > medianWeight)
                .toList();
        return (proven.isEmpty() || isIdle() ? others : proven)
                .stream().limit(MAX_STANDBY_COUNT).toList();
    }

    /** Returns the rendezvous order of the nodes for {@code key}. */
    private static Comparator<NodeDescriptor> compareByHash(int key) {
        return Comparator.comparingLong(
                node -> Hashing.xxh3_64().hashLongLongToLong(key, node.getId().hashCode()));
    }

    private Stream<NodeDescriptor> streamSpares() {
        return leaderSet.getSpares().stream().map(Member::getNode);
    }

    /** The shards of a leader outside the set go to their standbys, which can take them at once. */
    private Map<Integer, NodeDescriptor> planMoves() {
        Map<Integer, NodeDescriptor> result = new TreeMap<>();
        List<ShardLeader> retainedShards = new ArrayList<>();
        for (ShardLeader leader : leaders) {
            if (isInLeaderSet(leader.getNode().getId())) {
                retainedShards.add(leader);
            } else {
                findStandby(leader.getShard()).ifPresent(standby -> result.put(leader.getShard(), standby));
            }
        }

        Balancer balancer = new Balancer();
        setMembers
                .values()
                .forEach(member ->
                        balancer.addNode(member.getNode(), capacities.getCapacity(member), Long.MAX_VALUE, 0));
        retainedShards.forEach(leader -> balancer.addShard(
                leader.getShard(), getWeight(leader), leader.getNode().getId(), false));
        result.putAll(balancer.planMoves(getVariableWeight()));
        return result;
    }

    long getWeight(ShardLeader leader) {
        return Math.max(getMinWeight(), leader.getLoad());
    }

    long getVariableWeight() {
        return totalWeight - getMinWeight() * leaders.size();
    }
}
