package io.varve.server.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.varve.protocol.v1.Member;
import io.varve.protocol.v1.MoveShards;
import io.varve.protocol.v1.PeerRequest;
import io.varve.protocol.v1.ShardLeader;
import io.varve.server.membership.ClusterView;
import io.varve.server.membership.ControlLoop;
import io.varve.server.placement.MovePlan.Condition;
import io.varve.server.placement.MovePlan.Move;
import io.varve.server.placement.MovePlan.NodeStatus;
import io.varve.server.placement.MovePlan.Rebalance;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders the handovers of each {@link MovePlan}, and keeps the history that the next plan needs. Only one node plans, so its
 * limits on movement hold (journal/stability.md). That history is lost when another node becomes the planner, which costs at most
 * some early moves. Failovers and shutdowns never wait for it. Confined to the control loop.
 */
final class Planner {
    private static final Logger LOGGER = LoggerFactory.getLogger(Planner.class);

    /** How long a node must have a low load before it receives shards, and again after each move. */
    private static final long MIN_LOW_LOAD_MILLIS = 500;

    /** How long a moved shard stays, and a leader is surplus before it becomes a spare. */
    static final long STAY_MILLIS = 60_000;

    /** After a spare has relieved a leader, the capacities are too high, and would soon gather the load on too few again. */
    private static final long SATURATION_MEMORY_MILLIS = 600_000;

    /** After a change of leader that it did not order, the planner waits for further ones, and for their backlog. */
    private static final long FAILOVER_MILLIS = 1500;

    /** Links are then about three quarters full on average. Those that are saturated differ from moment to moment. */
    private static final double MAX_REBALANCE_UTILIZATION = 1.5;

    /** A new leader answers late while its clients connect and its code is compiled. The next spare would do the same. */
    private static final long WARM_UP_MILLIS = 15_000;

    private static final long MOVE_TIMEOUT_MILLIS = 15_000;

    private final ControlLoop loop;
    private final ClusterView view;
    private final NodeReports reports;
    private final ToLongFunction<String> newestEpochAges;
    private final Multiset<String> movingIds = HashMultiset.create();
    private final Map<Integer, String> pendingTargetIds = new HashMap<>();

    /** Nodes that receive no shard for a time, because they were overloaded. */
    private final Map<String, Backoff> holds = new HashMap<>();

    private final long[] stayEndMillis;

    /** From this time on, surplus leaders become spares. */
    private long surplusMillis = STAY_MILLIS;

    private long lastEpochSum;
    private long failoverEndMillis;

    /** {@code newestEpochAges} maps a node's id to the milliseconds since it last received a shard. */
    Planner(
            ControlLoop loop,
            ClusterView view,
            NodeReports reports,
            int shardCount,
            ToLongFunction<String> newestEpochAges) {
        this.newestEpochAges = newestEpochAges;
        this.loop = loop;
        this.view = view;
        this.reports = reports;
        stayEndMillis = new long[shardCount];
    }

    void startMoves(Placement placement) {
        long nowMillis = loop.getUptimeMillis();
        holds.keySet().removeIf(id -> !view.isLive(id));
        long epochSum =
                view.getLeaders().stream().mapToLong(ShardLeader::getEpoch).sum();
        if (epochSum != lastEpochSum && movingIds.isEmpty() && !placement.usesSparesAsStandbys()) {
            failoverEndMillis = nowMillis + FAILOVER_MILLIS;
        }
        lastEpochSum = epochSum;
        // Idle shards all move at once, and a plan from a partial result would move some twice.
        if (placement.isIdle() ? !movingIds.isEmpty() : nowMillis < failoverEndMillis) {
            return;
        }
        new MovePlan(
                        placement,
                        selectLeaders(placement),
                        id -> getStatus(id, placement),
                        shard -> nowMillis < stayEndMillis[shard],
                        pendingTargetIds)
                .computeMoves()
                .forEach(move -> startMove(move, placement));
    }

    /** Returns the nodes that should lead, which omits those that have long been surplus. */
    private List<Member> selectLeaders(Placement placement) {
        long nowMillis = loop.getUptimeMillis();
        LeaderSet leaderSet = placement.getLeaderSet();
        if (reports.countSaturatedNodes(NodeReports.MIN_REBALANCE_DELAY_MILLIS) > 0
                || leaderSet.getRequiredMembers().size()
                        == leaderSet.getMembers().size()) {
            surplusMillis = Math.max(surplusMillis, nowMillis + STAY_MILLIS);
        }
        return nowMillis < surplusMillis ? leaderSet.getMembers() : leaderSet.getRequiredMembers();
    }

    private NodeStatus getStatus(String id, Placement placement) {
        NodeReports.Entry entry = reports.findEntry(id);
        // Even a cold process can serve idle shards.
        boolean acceptsShards = placement.isIdle()
                ? !placement.hasStoreFault(id) || (entry != null && entry.isCurrent() && !entry.hasStoreLoss())
                : entry != null && entry.isWarmWithLowLoad(MIN_LOW_LOAD_MILLIS) && hasNoHold(id);
        return new NodeStatus(
                getCondition(id, placement),
                acceptsShards,
                movingIds.contains(id),
                entry != null && entry.peakOverloadedCount > 1,
                entry == null ? Rebalance.NONE : selectRebalance(entry, placement));
    }

    private Rebalance selectRebalance(NodeReports.Entry entry, Placement placement) {
        String id = entry.node.getId();
        if (placement.hasCommonStoreFault() && !entry.hasThreadWait()) {
            return Rebalance.NONE;
        }
        if ((entry.degradedMillis >= Evictor.MIN_OUTLIER_MILLIS || placement.hasSpareWithLessSteal(id))
                && placement.usesSparesAsStandbys()
                && !placement.hasFarMoreLoadThanPeers(id)
                && newestEpochAges.applyAsLong(id) >= WARM_UP_MILLIS) {
            return Rebalance.ALL;
        }
        return entry.isStrained() ? Rebalance.HALF : Rebalance.NONE;
    }

    private Condition getCondition(String id, Placement placement) {
        NodeReports.Entry entry = reports.findEntry(id);
        if (entry == null || !entry.isCurrent()) {
            return Condition.UNKNOWN;
        }
        boolean areAllLinksFull = entry.isLimitedByLink() && placement.getMeanUtilization() > MAX_REBALANCE_UTILIZATION;
        if (entry.saturatedMillis >= entry.getRebalanceDelayMillis() && !areAllLinksFull) {
            return Condition.OVERLOADED;
        }
        return entry.isWarmWithLowLoad(1) ? Condition.LOW_LOAD : Condition.BUSY;
    }

    private boolean hasNoHold(String id) {
        Backoff hold = holds.get(id);
        return hold == null || hold.hasElapsed();
    }

    private void startMove(Move move, Placement placement) {
        boolean isIdle = placement.isIdle();
        String donorId = move.donor().getId();
        String targetId = move.target().getId();
        boolean addsSpare = !placement.isInLeaderSet(targetId);
        if (addsSpare) {
            surplusMillis = loop.getUptimeMillis() + SATURATION_MEMORY_MILLIS;
        }
        if ((addsSpare || getCondition(donorId, placement) == Condition.OVERLOADED) && hasNoHold(donorId)) {
            LOGGER.info("Node {} is overloaded, so it gives shards to node {}", donorId, targetId);
            holds.computeIfAbsent(donorId, id -> Backoff.newExclusion(loop)).recordFailure();
        }
        LOGGER.debug("Moving {} shards from node {} to node {}", move.shards().size(), donorId, targetId);
        MoveShards.Builder request = MoveShards.newBuilder().setTarget(move.target());
        for (ShardLeader shard : move.shards()) {
            request.addShards(shard.getShard());
            pendingTargetIds.put(shard.getShard(), targetId);
        }
        movingIds.addAll(List.of(donorId, targetId));

        loop.callPeer(move.donor(), PeerRequest.newBuilder().setMoveShards(request), MOVE_TIMEOUT_MILLIS, response -> {
            view.mergeEntries(response.getPeer().getEntries());
            Optional.ofNullable(reports.findEntry(donorId)).ifPresent(NodeReports.Entry::clearStrain);
            for (ShardLeader shard : move.shards()) {
                pendingTargetIds.remove(shard.getShard());
                if (!isIdle && view.getLeader(shard.getShard()).getEpoch() > shard.getEpoch()) {
                    stayEndMillis[shard.getShard()] = loop.getUptimeMillis() + STAY_MILLIS;
                }
            }
            // The reports need this long to show the effect.
            loop.schedule(isIdle && response.getPeer().getAccepted() ? 0 : MIN_LOW_LOAD_MILLIS, () -> {
                List.of(donorId, targetId).forEach(movingIds::remove);
            });
        });
    }
}
