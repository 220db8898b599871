package io.varve.server.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.varve.protocol.v1.Member;
import io.varve.protocol.v1.MoveShards;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.PeerRequest;
import io.varve.protocol.v1.ShardLeader;
import io.varve.server.membership.ClusterView;
import io.varve.server.membership.ControlLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders the handovers that balance the cluster. Only one node plans, so its limits on movement hold. They make it slower
 * than overload (journal/stability.md). Failovers and shutdowns never wait for it. Confined to the control loop.
 */
final class Planner {
    private static final Logger LOGGER = LoggerFactory.getLogger(Planner.class);

    /** A move carries this fraction of a node's load, or else one shard. That is also the ramp of a new process. */
    private static final int STEPS_PER_NODE = 8;

    /** Bounds the burst of work on the target of idle shards. */
    private static final int MAX_MOVE_SHARD_COUNT = 64;

    /** How long a node must be calm before it receives shards, and again after each move. */
    private static final long CALM_MILLIS = 500;

    /** A backlog does not explain a higher ratio between the weights of two nodes. */
    private static final int MAX_BACKLOG_FACTOR = 2;

    /** An overloaded node keeps this fraction of its weight. */
    private static final double RELIEF_FACTOR = 0.8;

    /** How long a moved shard stays, and a leader is surplus before it becomes a spare. */
    private static final long STAY_MILLIS = 60_000;

    /** After a change of leader that it did not order, the planner waits for further ones, and for their backlog. */
    private static final long FAILOVER_MILLIS = 1500;

    private static final long MOVE_TIMEOUT_MILLIS = 15_000;

    private record Pair(NodeDescriptor donor, NodeDescriptor target) {}

    private final ControlLoop loop;
    private final ClusterView view;
    private final NodeReports reports;
    private final Multiset<String> movingIds = HashMultiset.create();

    /** Nodes that receive no shard for a time, because they were overloaded. */
    private final Map<String, Backoff> holds = new HashMap<>();

    private final long[] stayEndMillis;

    private long lastRequiredMillis;
    private long lastEpochSum;
    private long failoverEndMillis;

    Planner(ControlLoop loop, ClusterView view, NodeReports reports, int shardCount) {
        this.loop = loop;
        this.view = view;
        this.reports = reports;
        stayEndMillis = new long[shardCount];
    }

    void startMoves(Placement placement) {
        holds.keySet().removeIf(id -> !view.isLive(id));
        long epochSum =
                view.getLeaders().stream().mapToLong(ShardLeader::getEpoch).sum();
        if (epochSum != lastEpochSum && movingIds.isEmpty()) {
            failoverEndMillis = loop.getUptimeMillis() + FAILOVER_MILLIS;
        }
        lastEpochSum = epochSum;
        // Idle shards all move at once, and a plan from a partial result would move some twice.
        if (placement.isIdle() ? !movingIds.isEmpty() : loop.getUptimeMillis() < failoverEndMillis) {
            return;
        }
        Map<Pair, List<ShardLeader>> shardsByPair = new LinkedHashMap<>();
        planMoves(placement).entrySet().stream()
                // A cold target proves itself on light shards first.
                .sorted(Comparator.comparingLong(move -> placement.getWeight(view.getLeader(move.getKey()))))
                .forEach(move -> shardsByPair
                        .computeIfAbsent(
                                new Pair(view.getLeader(move.getKey()).getNode(), move.getValue()),
                                pair -> new ArrayList<>())
                        .add(view.getLeader(move.getKey())));
        Set<String> busyIds = Set.copyOf(movingIds);
        shardsByPair.forEach((pair, shards) -> {
            if (!busyIds.contains(pair.donor().getId()) && mayStartMove(pair, placement)) {
                startMove(pair, selectStep(shards, pair.target(), placement), placement.isIdle());
            }
        });
    }

    private Map<Integer, NodeDescriptor> planMoves(Placement placement) {
        Balancer balancer = new Balancer();
        Set<String> memberIds = new HashSet<>();
        Set<String> overloadedIds = new HashSet<>();
        for (Member member : selectMembers(placement)) {
            String id = member.getNode().getId();
            memberIds.add(id);
            if (isOverloaded(id)) {
                overloadedIds.add(id);
            }
            long weight = placement.getNodeWeight(id);
            long limit = mayReceive(id, placement) || movingIds.contains(id)
                    ? Long.MAX_VALUE
                    : (long) ((double) weight * (overloadedIds.contains(id) ? RELIEF_FACTOR : 1));
            balancer.addNode(member.getNode(), LeaderSet.getTargetLoad(member), limit, 0);
        }
        for (ShardLeader leader : view.getLeaders()) {
            String id = leader.getNode().getId();
            // The standbys of any other leader take its shards.
            if (placement.isInLeaderSet(id)) {
                boolean isPinned = loop.getUptimeMillis() < stayEndMillis[leader.getShard()]
                        && !placement.isIdle()
                        && memberIds.contains(id)
                        && !overloadedIds.contains(id);
                balancer.addShard(leader.getShard(), placement.getWeight(leader), id, isPinned);
            }
        }
        return balancer.planMoves(placement.getVariableWeight());
    }

    /** Returns the nodes that should lead: with a spare if most are overloaded, and without those that have long been surplus. */
    private List<Member> selectMembers(Placement placement) {
        LeaderSet leaderSet = placement.getLeaderSet();
        List<Member> members = new ArrayList<>(leaderSet.getMembers());
        long overloadedCount = members.stream()
                .filter(member -> isOverloaded(member.getNode().getId()))
                .count();
        if (overloadedCount > 0 || leaderSet.getRequiredMembers().size() == members.size()) {
            lastRequiredMillis = loop.getUptimeMillis();
        }
        if (2 * overloadedCount >= members.size()) {
            leaderSet.getSpares().stream().limit(1).forEach(members::add);
        }
        return loop.getUptimeMillis() - lastRequiredMillis < STAY_MILLIS ? members : leaderSet.getRequiredMembers();
    }

    private boolean isOverloaded(String id) {
        NodeReports.Entry entry = reports.findEntry(id);
        return entry != null && entry.saturatedMillis >= entry.getReliefDelayMillis();
    }

    /** Even a cold process can serve idle shards. */
    private boolean mayReceive(String id, Placement placement) {
        NodeReports.Entry entry = reports.findEntry(id);
        return placement.isIdle()
                ? !placement.hasStoreFault(id) || (entry != null && entry.isCurrent() && !entry.hasStoreLoss())
                : entry != null && entry.isWarmAndCalm(CALM_MILLIS) && hasNoHold(id);
    }

    private boolean hasNoHold(String id) {
        Backoff hold = holds.get(id);
        return hold == null || hold.hasElapsed();
    }

    /** A calm donor may serve several targets at once. */
    private boolean mayStartMove(Pair pair, Placement placement) {
        NodeReports.Entry donor = reports.findEntry(pair.donor().getId());
        return placement.isIdle()
                || (donor != null
                        && donor.isCurrent()
                        && !mayHaveBacklog(donor, pair.target(), placement)
                        && (donor.isWarmAndCalm(1)
                                || !movingIds.contains(pair.donor().getId()))
                        && !movingIds.contains(pair.target().getId())
                        && mayReceive(pair.target().getId(), placement));
    }

    /** After an overload of several nodes, the clients' backlog raises their loads for some seconds, which no move should follow. */
    private boolean mayHaveBacklog(NodeReports.Entry donor, NodeDescriptor target, Placement placement) {
        String donorId = donor.node.getId();
        return donor.peakOverloadedCount > 1
                && !isOverloaded(donorId)
                && placement.getNodeWeight(donorId) < MAX_BACKLOG_FACTOR * placement.getNodeWeight(target.getId());
    }

    /** Far below its target load, a node's load may double with each move. */
    private List<ShardLeader> selectStep(List<ShardLeader> shards, NodeDescriptor target, Placement placement) {
        long targetLoad = view.getLiveMembers().stream()
                .filter(member -> member.getNode().equals(target))
                .mapToLong(LeaderSet::getTargetLoad)
                .sum();
        long provenLoad = view.getLeaders().stream()
                .filter(leader -> leader.getNode().getId().equals(target.getId()))
                .mapToLong(ShardLeader::getLoad)
                .sum();
        long maxLoad =
                Math.max(placement.getMeanLoad() / STEPS_PER_NODE, Math.min(provenLoad, targetLoad / STEPS_PER_NODE));
        int count = 1;
        long load = shards.get(0).getLoad();
        while (count < Math.min(shards.size(), MAX_MOVE_SHARD_COUNT)
                && load + shards.get(count).getLoad() <= maxLoad) {
            load += shards.get(count++).getLoad();
        }
        return shards.subList(0, count);
    }

    private void startMove(Pair pair, List<ShardLeader> shards, boolean isIdle) {
        String donorId = pair.donor().getId();
        String targetId = pair.target().getId();
        if (isOverloaded(donorId) && hasNoHold(donorId)) {
            LOGGER.info("Node {} is overloaded, so it gives shards to node {}", donorId, targetId);
            holds.computeIfAbsent(donorId, id -> Backoff.newExclusion(loop)).recordFailure();
        }
        MoveShards.Builder move = MoveShards.newBuilder().setTarget(pair.target());
        shards.forEach(leader -> move.addShards(leader.getShard()));
        movingIds.addAll(List.of(donorId, targetId));

        loop.callPeer(pair.donor(), PeerRequest.newBuilder().setMoveShards(move), MOVE_TIMEOUT_MILLIS, response -> {
            view.mergeEntries(response.getPeer().getEntries());
            for (ShardLeader leader : shards) {
                if (!isIdle && view.getLeader(leader.getShard()).getEpoch() > leader.getEpoch()) {
                    stayEndMillis[leader.getShard()] = loop.getUptimeMillis() + STAY_MILLIS;
                }
            }
            // The reports need this long to show the effect.
            loop.schedule(isIdle && response.getPeer().getAccepted() ? 0 : CALM_MILLIS, () -> {
                List.of(donorId, targetId).forEach(movingIds::remove);
            });
        });
    }
}
