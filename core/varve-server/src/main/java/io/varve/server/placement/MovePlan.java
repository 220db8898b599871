package io.varve.server.placement;

import io.varve.protocol.v1.Member;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.ShardLeader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * The handovers to start now. It is a pure function of its components, which the {@link Planner} collects.
 *
 * <p>The {@link Balancer} finds the goal: each leader has weight in proportion to its capacity, an overloaded one has a fifth less
 * than now, and no other node receives a shard unless it accepts shards. The plan is one step towards that goal. A target takes
 * part in one move at a time, and a move carries an eighth of a node's load, so a target that cannot serve its share shows that
 * early. A moved shard stays, which prevents circles.
 *
 * <p>A donor is <em>urgent</em> if it is above its capacity and far above the other leaders, as when a surge has added spares
 * to them. It serves all targets at once, with half of a node's load each, and even its recently moved shards leave. Once all
 * leaders are about equally far above their capacities, none is urgent, so a saturated cluster comes to rest.
 *
 * <p>Capacities are only estimates, and hosts differ. So a <em>strained</em> leader gives half of its load to a spare with a low load, and a faulty one all, whatever
 * the goal. That needs none of the caution above, because the spare has no other load to lose.
 *
 * @param leaders the nodes that should lead
 * @param statuses maps a node's id to its status
 * @param wasMovedRecently selects the shards that should stay
 * @param pendingTargetIds has the target of each shard whose handover is running
 */
record MovePlan(
        Placement placement,
        List<Member> leaders,
        Function<String, NodeStatus> statuses,
        IntPredicate wasMovedRecently,
        Map<Integer, String> pendingTargetIds) {
    private static final int STEPS_PER_NODE = 8;
    private static final int URGENT_STEPS_PER_NODE = 2;

    /** Twice the tolerance of the {@link Balancer}. */
    private static final double URGENT_UTILIZATION_FACTOR = 1.3;

    private static final double ACCEPTABLE_UTILIZATION = 1.15;

    /** Bounds the burst of work on the target of idle shards. */
    private static final int MAX_MOVE_SHARD_COUNT = 64;

    /** A backlog does not explain a higher ratio between the weights of two nodes. */
    private static final int MAX_BACKLOG_FACTOR = 2;

    /** An overloaded node keeps this fraction of its weight. */
    private static final double REBALANCE_FACTOR = 0.8;

    /** What a node's reports say about it. */
    enum Condition {
        /** It has sent no recent report. */
        UNKNOWN,
        LOW_LOAD,
        /** It is cold, or its work waits. */
        BUSY,
        /** Its work has waited for so long that it should give shards away. */
        OVERLOADED
    }

    /** The part of a node's load that a spare would serve better. */
    enum Rebalance {
        NONE,
        HALF,
        ALL
    }

    /**
     * @param isMoving whether it takes part in a move, or its reports do not show the effect of the last one yet
     * @param mayHaveBacklog whether several nodes were overloaded recently, so that the clients' backlog may raise its load
     */
    record NodeStatus(
            Condition condition,
            boolean acceptsShards,
            boolean isMoving,
            boolean mayHaveBacklog,
            Rebalance rebalance) {}

    record Move(NodeDescriptor donor, NodeDescriptor target, List<ShardLeader> shards) {}

    private record Pair(NodeDescriptor donor, NodeDescriptor target) {}

    List<Move> computeMoves() {
        Map<Pair, List<ShardLeader>> shardsByPair = new LinkedHashMap<>();
        computeGoal().entrySet().stream()
                // A cold target proves itself on light shards first.
                .sorted(Comparator.comparingLong(entry -> placement.getWeight(getShard(entry.getKey()))))
                .forEach(entry -> shardsByPair
                        .computeIfAbsent(
                                new Pair(getShard(entry.getKey()).getNode(), entry.getValue()),
                                pair -> new ArrayList<>())
                        .add(getShard(entry.getKey())));
        List<Move> moves = new ArrayList<>();
        Set<String> usedIds = new HashSet<>();
        shardsByPair.forEach((pair, shards) -> {
            if (placement.isIdle() || (mayReceive(pair.target().getId(), usedIds) && mayDonate(pair, usedIds))) {
                moves.add(new Move(pair.donor(), pair.target(), selectStep(pair, shards)));
                usedIds.addAll(List.of(pair.donor().getId(), pair.target().getId()));
            }
        });
        addRebalanceMoves(moves, usedIds);
        return moves;
    }

    private void addRebalanceMoves(List<Move> moves, Set<String> usedIds) {
        Iterator<NodeDescriptor> spares = placement.getLeaderSet().getSpares().stream()
                .map(Member::getNode)
                .filter(node -> mayReceive(node.getId(), usedIds))
                .iterator();
        for (Member member : leaders) {
            String id = member.getNode().getId();
            NodeStatus status = statuses.apply(id);
            if (status.rebalance() != Rebalance.NONE
                    && !status.isMoving()
                    && !usedIds.contains(id)
                    && spares.hasNext()) {
                List<ShardLeader> shards = selectRebalance(id, status.rebalance());
                if (!shards.isEmpty()) {
                    moves.add(new Move(member.getNode(), spares.next(), shards));
                }
            }
        }
    }

    /** The heaviest shard stays while there are others. Alone, it tries another host, unless it has just come from one or would fill any. */
    private List<ShardLeader> selectRebalance(String donorId, Rebalance rebalance) {
        List<ShardLeader> shards = placement.getShards().stream()
                .filter(shard -> shard.getNode().getId().equals(donorId))
                .sorted(Comparator.comparingLong(placement::getWeight).reversed())
                .toList();
        if (rebalance == Rebalance.ALL) {
            return shards;
        }
        if (shards.size() == 1) {
            boolean fillsAnyNode = (double) placement.getWeight(shards.get(0)) > placement.getCapacity(donorId);
            return fillsAnyNode || wasMovedRecently.test(shards.get(0).getShard()) ? List.of() : shards;
        }
        List<ShardLeader> selected = new ArrayList<>();
        long keptExcess = 0;
        for (ShardLeader shard : shards) {
            boolean isMoved = keptExcess > 0 && selected.size() < MAX_MOVE_SHARD_COUNT;
            keptExcess += (isMoved ? -1 : 1) * placement.getWeight(shard);
            if (isMoved) {
                selected.add(shard);
            }
        }
        return selected;
    }

    private Map<Integer, NodeDescriptor> computeGoal() {
        Balancer balancer = new Balancer();
        Set<String> leaderIds = new HashSet<>();
        for (Member member : leaders) {
            String id = member.getNode().getId();
            leaderIds.add(id);
            NodeStatus status = statuses.apply(id);
            long limit = status.acceptsShards() || status.isMoving()
                    ? Long.MAX_VALUE
                    : (long) ((double) placement.getNodeWeight(id) * (isOverloaded(id) ? REBALANCE_FACTOR : 1));
            balancer.addNode(member.getNode(), placement.getCapacity(id), limit, 0);
        }
        for (ShardLeader shard : placement.getShards()) {
            String id = shard.getNode().getId();
            String targetId = pendingTargetIds.get(shard.getShard());
            if (targetId != null) {
                balancer.addShard(shard.getShard(), placement.getWeight(shard), targetId, /* isPinned= */ true);
            } else if (placement.isInLeaderSet(id)) {
                // The standbys of any other leader take its shards.
                balancer.addShard(
                        shard.getShard(), placement.getWeight(shard), id, leaderIds.contains(id) && isPinned(shard));
            }
        }
        return balancer.planMoves(placement.getVariableWeight());
    }

    /** The leader of shard 0 plans, and a new planner would first have to collect reports. */
    private boolean isPinned(ShardLeader shard) {
        String id = shard.getNode().getId();
        return !placement.isIdle()
                && (shard.getShard() == 0
                        || hasAcceptableLoad(id)
                        || (wasMovedRecently.test(shard.getShard()) && !isUrgent(id)))
                && !isOverloaded(id);
    }

    /** With a few shards on each leader, their weights are never equal, and each move would cause further ones. */
    private boolean hasAcceptableLoad(String id) {
        return placement.usesSparesAsStandbys()
                && (double) placement.getNodeWeight(id) <= ACCEPTABLE_UTILIZATION * placement.getCapacity(id);
    }

    private boolean mayReceive(String id, Set<String> usedIds) {
        NodeStatus status = statuses.apply(id);
        return status.acceptsShards() && !status.isMoving() && !usedIds.contains(id);
    }

    /** A donor with a low load may start moves to several targets at once. */
    private boolean mayDonate(Pair pair, Set<String> usedIds) {
        String id = pair.donor().getId();
        NodeStatus status = statuses.apply(id);
        if (status.condition() == Condition.UNKNOWN) {
            return false;
        }
        boolean followsBacklog = status.mayHaveBacklog()
                && status.condition() != Condition.OVERLOADED
                && placement.getNodeWeight(id)
                        < MAX_BACKLOG_FACTOR
                                * placement.getNodeWeight(pair.target().getId());
        return isUrgent(id)
                || (!status.isMoving()
                        && !followsBacklog
                        && (status.condition() == Condition.LOW_LOAD || !usedIds.contains(id)));
    }

    /** Far below its capacity, a node's load may double with each move. */
    private List<ShardLeader> selectStep(Pair pair, List<ShardLeader> shards) {
        String targetId = pair.target().getId();
        long provenLoad = placement.getShards().stream()
                .filter(shard -> shard.getNode().getId().equals(targetId))
                .mapToLong(ShardLeader::getLoad)
                .sum();
        long maxLoad = Math.max(
                placement.getMeanLoad() / (isUrgent(pair.donor().getId()) ? URGENT_STEPS_PER_NODE : STEPS_PER_NODE),
                Math.min(provenLoad, (long) placement.getCapacity(targetId) / STEPS_PER_NODE));
        int count = 1;
        long load = shards.get(0).getLoad();
        while (count < Math.min(shards.size(), MAX_MOVE_SHARD_COUNT)
                && load + shards.get(count).getLoad() <= maxLoad) {
            load += shards.get(count++).getLoad();
        }
        return shards.subList(0, count);
    }

    private boolean isUrgent(String id) {
        return (double) placement.getNodeWeight(id)
                > placement.getCapacity(id) * Math.max(1, URGENT_UTILIZATION_FACTOR * placement.getMeanUtilization());
    }

    private boolean isOverloaded(String id) {
        return statuses.apply(id).condition() == Condition.OVERLOADED;
    }

    private ShardLeader getShard(int index) {
        return placement.getShards().get(index);
    }
}
