package io.varve.server.placement;

import io.varve.server.membership.ClusterView;
import io.varve.server.membership.ControlLoop;
import io.varve.server.membership.Heartbeat;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evicts running nodes that serve far worse than their peers would. Their standbys then take over as after a crash, which
 * needs no work from a node that can hardly do any. Confined to the control loop.
 */
final class Evictor {
    private static final Logger LOGGER = LoggerFactory.getLogger(Evictor.class);

    /** Outlasts a collection pause, and the time in which a fault of many nodes shows on all of them. */
    static final long MIN_OUTLIER_MILLIS = 800;

    /** The rest must take the load, so at most this many nodes of each group can be outliers or evicted. */
    private static final int NODES_PER_EVICTION = 4;

    /** After this long, even the risk of overloading the rest is better than waiting. */
    static final long MAX_IMPAIRMENT_MILLIS = 8000;

    /** Applies if many nodes have a fault. It may still be theirs, as when a rack has lost a route to the store. */
    private static final long MAX_COMMON_IMPAIRMENT_MILLIS = 60_000;

    /** The time in which the planner's moves must relieve an overloaded outlier. */
    private static final long REBALANCE_TIMEOUT_MILLIS = 5000;

    private static final long RETRY_MILLIS = 500;

    /** A node is evicted once the store has worked for this node for so long in all, whatever delays it had in between. */
    private static final long MAX_DEFERRAL_MILLIS = 5000;

    /** After a delay of the whole store, the reports of all nodes that keep writing are normal again within this time. */
    private static final long DELAY_RECOVERY_MILLIS = 2500;

    /** A slower check of the store counts as an outage. */
    private static final long MAX_CHECK_MILLIS = 2000;

    /** Outlasts the difference between the nodes' recoveries from a common outage. */
    static final long MAX_PARTIAL_STORE_LOSS_MILLIS = 10_000;

    private record Deferral(BooleanSupplier isStillDue, long durationMillis) {}

    private final ControlLoop loop;
    private final ClusterView view;
    private final Heartbeat heartbeat;
    private final NodeReports reports;
    private final ToLongFunction<String> newestEpochAges;
    private final Map<String, Long> impairmentStartMillis = new HashMap<>();
    private final Map<String, Deferral> deferrals = new HashMap<>();
    private long nextAttemptMillis;

    /** {@code newestEpochAges} maps a node's id to the milliseconds since it last received a shard. */
    Evictor(
            ControlLoop loop,
            ClusterView view,
            Heartbeat heartbeat,
            NodeReports reports,
            ToLongFunction<String> newestEpochAges) {
        this.newestEpochAges = newestEpochAges;
        this.loop = loop;
        this.view = view;
        this.heartbeat = heartbeat;
        this.reports = reports;
    }

    /** Any leading node may do this, so that it works however many nodes have lost the store. */
    void evictImpairedNode(Placement placement) {
        List<String> ids = placement.getImpairedLeaders().stream()
                .map(member -> member.getNode().getId())
                .toList();
        impairmentStartMillis.keySet().retainAll(ids);
        deferrals
                .entrySet()
                .removeIf(entry -> placement.getNodeWeight(entry.getKey()) == 0
                        || !entry.getValue().isStillDue().getAsBoolean());
        long nowMillis = loop.getUptimeMillis();
        for (String id : ids) {
            long startMillis = impairmentStartMillis.computeIfAbsent(id, ignored -> nowMillis);
            // An active node still writes other keys. Its successor would probably need the failing ones for the
            // takeover.
            boolean isDue = (placement.hasCommonStoreFault() && placement.getCapacity(id) > 0)
                    ? nowMillis - startMillis >= MAX_COMMON_IMPAIRMENT_MILLIS
                    : isWithinEvictionLimit(placement, ids.size()) || nowMillis - startMillis >= MAX_IMPAIRMENT_MILLIS;
            if (isDue) {
                evictAfterStoreCheck(
                        id, "it cannot write to the store", Heartbeat.RECOVERY_MILLIS, () -> view.isStoreImpaired(id));
            }
        }
    }

    /**
     * Evicts the leaders that pass {@code isMonitored}, and have long failed to use a part of the store that works for this node.
     * Failing listings or writes alone do not justify an overload of the remaining nodes, or the risk that those cannot take
     * over, so the {@link ShardEvacuator} handles those cases. {@link #evictImpairedNode} judges a total loss.
     */
    void evictNodesWithPartialStoreLoss(Placement placement, Predicate<String> isMonitored) {
        if (placement.hasCommonStoreFault()) {
            return;
        }
        List<NodeReports.Entry> affectedEntries = reports.getEntries().stream()
                .filter(entry -> entry.reportsStoreFault() && !view.isEvicted(entry.node.getId()))
                .toList();
        for (NodeReports.Entry entry : affectedEntries) {
            String id = entry.node.getId();
            if (entry.partialStoreLossMillis >= MAX_PARTIAL_STORE_LOSS_MILLIS
                    && placement.getNodeWeight(id) > 0
                    && isMonitored.test(id)
                    && !view.isStoreImpaired(id)
                    && ((!entry.failsOnlyListingsOrWrites() && hasUnaffectedNode())
                            || isWithinEvictionLimit(placement, affectedEntries.size()))) {
                evictNode(id, entry.describeStoreLoss());
            }
        }
    }

    /** Nodes that have each lost another part of the store would evict each other, and none could take over. */
    private boolean hasUnaffectedNode() {
        return reports.getEntries().stream()
                .anyMatch(entry ->
                        entry.isCurrent() && !entry.reportsStoreFault() && !view.isEvicted(entry.node.getId()));
    }

    private static boolean isWithinEvictionLimit(Placement placement, int unhealthyCount) {
        int evictedCount = placement.countEvictedNodes();
        return unhealthyCount + evictedCount
                <= Math.max(1, (placement.getLeaderSet().getMembers().size() + evictedCount) / NODES_PER_EVICTION);
    }

    /**
     * Evicts the worst outlier that passes {@code isMonitored}, if few nodes are like it or overloaded. The load of a saturated
     * node would slow its standbys as much, so the planner first gets time to spread that load.
     */
    void evictOutlier(Placement placement, Predicate<String> isMonitored) {
        List<NodeReports.Entry> outliers = reports.getEntries().stream()
                .filter(entry -> entry.outlierMillis > 0 || entry.overloadedMillis > 0)
                .toList();
        if (outliers.isEmpty()
                || placement.hasCommonStoreFault()
                || !isWithinEvictionLimit(placement, outliers.size())) {
            return;
        }
        outliers.stream()
                .filter(entry ->
                        placement.getNodeWeight(entry.node.getId()) > 0 && isMonitored.test(entry.node.getId()))
                .filter(entry -> !entry.isMeasuringLink() && entry.getDelayMillis() > reports.getPeerDelayMillis(entry))
                .filter(entry -> isEvictionDue(entry, placement))
                .max(Comparator.comparingLong(NodeReports.Entry::getDelayMillis))
                .ifPresent(this::evictOutlier);
    }

    /**
     * A node with far more load than its peers may be slow, and even lose throughput, for that reason alone. If it has received
     * a shard recently, the previous leader was probably slow too, and an eviction would send that shard in a circle.
     */
    private boolean isEvictionDue(NodeReports.Entry entry, Placement placement) {
        String id = entry.node.getId();
        boolean hasRebalanceFailed = entry.outlierMillis >= entry.getRebalanceDelayMillis() + REBALANCE_TIMEOUT_MILLIS;
        if (placement.hasFarMoreLoadThanPeers(id)) {
            return hasRebalanceFailed && newestEpochAges.applyAsLong(id) >= Planner.STAY_MILLIS;
        }
        // A handover to a spare stops no stream, and a wrong guess costs little. So the planner tries that first.
        return hasRebalanceFailed || (entry.degradedMillis >= MIN_OUTLIER_MILLIS && !placement.usesSparesAsStandbys());
    }

    private void evictOutlier(NodeReports.Entry entry) {
        String reason = "a commit needs about " + entry.getDelayMillis() + " ms there (" + entry.describeDelay()
                + "), and " + reports.getPeerDelayMillis(entry) + " ms on other nodes";
        if (entry.hasSlowHost()) {
            evictNode(entry.node.getId(), reason);
        } else {
            evictAfterStoreCheck(
                    entry.node.getId(),
                    reason,
                    DELAY_RECOVERY_MILLIS,
                    () -> entry.outlierMillis + entry.degradedMillis > 0);
        }
    }

    /** A fresh write must show that the store is not slow for all, which idle nodes would not have noticed. */
    private void evictAfterStoreCheck(String id, String reason, long recoveryMillis, BooleanSupplier isStillDue) {
        if (loop.getUptimeMillis() < nextAttemptMillis
                || id.equals(view.getSelf().getId())) {
            return;
        }
        nextAttemptMillis = Long.MAX_VALUE;
        long startMillis = loop.getUptimeMillis();
        loop.awaitResult("verify the store", heartbeat.verifyStoreHealth(recoveryMillis), isHealthy -> {
            nextAttemptMillis = loop.getUptimeMillis() + RETRY_MILLIS;
            long deferralMillis =
                    deferrals.getOrDefault(id, new Deferral(isStillDue, 0)).durationMillis();
            if (loop.getUptimeMillis() - startMillis < MAX_CHECK_MILLIS
                    && !view.isStoreImpaired(view.getSelf().getId())) {
                deferralMillis += nextAttemptMillis - startMillis;
                deferrals.put(id, new Deferral(isStillDue, deferralMillis));
            }
            // After failures, the other node's requests may have to time out before it recovers.
            long limitMillis = (heartbeat.hasRecentFailures() ? 2 : 1) * MAX_DEFERRAL_MILLIS;
            if ((isHealthy.orElse(false) || deferralMillis >= limitMillis) && isStillDue.getAsBoolean()) {
                evictNode(id, reason);
                // A node cannot be evicted while it is suspected, and may refute that only briefly.
                nextAttemptMillis = view.isEvicted(id) ? nextAttemptMillis : loop.getUptimeMillis();
            }
        });
    }

    private void evictNode(String id, String reason) {
        if (!id.equals(view.getSelf().getId()) && view.evictMember(id)) {
            LOGGER.warn("Evicted node {}: {}", id, reason);
        }
    }
}
