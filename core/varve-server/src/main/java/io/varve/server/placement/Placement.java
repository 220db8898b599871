package io.varve.server.placement;

import com.dynatrace.hash4j.hashing.Hashing;
import io.varve.protocol.v1.NodeDescriptor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Assigns shards to nodes by rendezvous hashing with bounded load. It is a pure function of the eligible nodes and the
 * current leaders, so nodes with equal views agree. Loads differ by at most one, and a leader keeps its shards up to
 * that bound, so no more shards move than balance requires.
 */
final class Placement {
    static final int CANDIDATE_COUNT = 3;

    /**
     * The plan for one shard.
     *
     * @param candidates the nodes that succeed the current leader, by rank. The first is the standby
     * @param isMoveDue whether the first candidate should lead instead of the current leader
     */
    record Assignment(List<NodeDescriptor> candidates, boolean isMoveDue) {}

    private record Choice(int shard, int nodeIndex, long score) {}

    private static final Comparator<Choice> BEST_FIRST =
            Comparator.comparingLong(Choice::score).reversed().thenComparingInt(Choice::shard);
    private static final int NO_NODE = -1;

    private final List<NodeDescriptor> nodes;
    private final long[] nodeHashes;
    private final int[] leaderIndexes;

    private Placement(List<NodeDescriptor> nodes, List<String> leaderIds) {
        this.nodes = nodes;
        nodeHashes = new long[nodes.size()];
        Map<String, Integer> indexes = new HashMap<>();
        for (int index = 0; index < nodes.size(); index++) {
            nodeHashes[index] =
                    Hashing.xxh3_64().hashCharsToLong(nodes.get(index).getId());
            indexes.put(nodes.get(index).getId(), index);
        }
        leaderIndexes = leaderIds.stream()
                .mapToInt(id -> indexes.getOrDefault(id, NO_NODE))
                .toArray();
    }

    /** Returns one assignment for each element of {@code leaderIds}, which has the current leader of each shard. */
    static List<Assignment> assignShards(List<NodeDescriptor> eligibleNodes, List<String> leaderIds) {
        return new Placement(eligibleNodes, leaderIds).computeAssignments();
    }

    private List<Assignment> computeAssignments() {
        int shardCount = leaderIndexes.length;
        List<Choice> currentChoices = new ArrayList<>();
        List<Integer> movingShards = new ArrayList<>();
        for (int shard = 0; shard < shardCount; shard++) {
            if (leaderIndexes[shard] == NO_NODE) {
                movingShards.add(shard);
            } else {
                currentChoices.add(new Choice(shard, leaderIndexes[shard], computeScore(shard, leaderIndexes[shard])));
            }
        }
        currentChoices.sort(BEST_FIRST);
        Loads loads = new Loads(new int[nodes.size()], NO_NODE);
        Map<Integer, List<Integer>> retainedShards = new TreeMap<>();
        for (Choice choice : currentChoices) {
            if (loads.tryAddShard(choice.nodeIndex())) {
                retainedShards
                        .computeIfAbsent(choice.nodeIndex(), ignored -> new ArrayList<>())
                        .add(choice.shard());
            } else {
                movingShards.add(choice.shard());
            }
        }
        Assignment[] assignments = new Assignment[shardCount];
        distributeShards(movingShards, loads, true, assignments);
        // A standby is the node that this function selects once the leader is gone, so a failover needs no second move.
        retainedShards.forEach((nodeIndex, shards) ->
                distributeShards(shards, new Loads(loads.shardCounts.clone(), nodeIndex), false, assignments));
        return List.of(assignments);
    }

    private void distributeShards(List<Integer> shards, Loads loads, boolean isMoveDue, Assignment[] assignments) {
        PriorityQueue<Choice> choices = new PriorityQueue<>(BEST_FIRST);
        shards.forEach(shard -> choices.add(chooseNode(shard, loads::hasCapacity)));
        while (!choices.isEmpty()) {
            Choice choice = choices.remove();
            if (choice.nodeIndex() == NO_NODE || loads.tryAddShard(choice.nodeIndex())) {
                assignments[choice.shard()] = new Assignment(rankCandidates(choice), isMoveDue);
            } else {
                choices.add(chooseNode(choice.shard(), loads::hasCapacity));
            }
        }
    }

    private List<NodeDescriptor> rankCandidates(Choice first) {
        int leaderIndex = leaderIndexes[first.shard()];
        List<NodeDescriptor> candidates = new ArrayList<>();
        BitSet chosen = new BitSet();
        int next = first.nodeIndex();
        while (next != NO_NODE) {
            chosen.set(next);
            candidates.add(nodes.get(next));
            next = candidates.size() == CANDIDATE_COUNT
                    ? NO_NODE
                    : chooseNode(first.shard(), index -> index != leaderIndex && !chosen.get(index))
                            .nodeIndex();
        }
        return candidates;
    }

    private Choice chooseNode(int shard, IntPredicate isAllowed) {
        Choice best = new Choice(shard, NO_NODE, Long.MIN_VALUE);
        for (int index = 0; index < nodeHashes.length; index++) {
            long score = computeScore(shard, index);
            if (score >= best.score() && isAllowed.test(index)) {
                best = new Choice(shard, index, score);
            }
        }
        return best;
    }

    private long computeScore(int shard, int nodeIndex) {
        return Hashing.xxh3_64().hashLongLongToLong(nodeHashes[nodeIndex], shard);
    }

    /** Lets every node have the mean load rounded down, and as many nodes as necessary one shard more. */
    private final class Loads {
        final int[] shardCounts;
        private final int excludedIndex;
        private final int quota;
        private int remainder;

        Loads(int[] shardCounts, int excludedIndex) {
            this.shardCounts = shardCounts;
            this.excludedIndex = excludedIndex;
            int nodeCount = Math.max(1, shardCounts.length - (excludedIndex == NO_NODE ? 0 : 1));
            quota = leaderIndexes.length / nodeCount;
            remainder = leaderIndexes.length % nodeCount;
            for (int index = 0; index < shardCounts.length; index++) {
                if (index != excludedIndex && shardCounts[index] > quota) {
                    remainder--;
                }
            }
        }

        boolean hasCapacity(int nodeIndex) {
            return nodeIndex != excludedIndex && shardCounts[nodeIndex] < (remainder > 0 ? quota + 1 : quota);
        }

        boolean tryAddShard(int nodeIndex) {
            if (!hasCapacity(nodeIndex)) {
                return false;
            }
            if (++shardCounts[nodeIndex] > quota) {
                remainder--;
            }
            return true;
        }
    }
}
