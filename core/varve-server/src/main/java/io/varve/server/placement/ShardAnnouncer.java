package io.varve.server.placement;

import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.ShardLeader;
import io.varve.server.membership.ClusterView;
import io.varve.server.membership.ControlLoop;
import io.varve.server.routing.ShardRoute;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Publishes the load and the standby of each shard that this node leads. Confined to the control loop. */
final class ShardAnnouncer {
    private static final long SAMPLE_INTERVAL_MILLIS = 500;
    private static final double SAMPLE_WEIGHT = 0.15;

    /** A node that receives this multiple of both its mean load and its capacity needs spares sooner than its mean would show. */
    private static final double SURGE_FACTOR = 1.2;

    private static final double SURGE_SAMPLE_WEIGHT = 0.6;

    /** Every announcement reaches every node, so smaller changes of a load are not announced. */
    private static final double MIN_RELATIVE_CHANGE = 0.15;

    /** A shard stops being idle at this fraction of the minimum weight. */
    private static final double BUSY_FRACTION = 1.0 / 64;

    /** {@code logSent} completes when {@code standby} has been sent the log since the checkpoint. */
    private record StandbyMove(
            ShardController controller, long epoch, NodeDescriptor standby, CompletableFuture<Void> logSent) {}

    private final ControlLoop loop;
    private final ClusterView view;
    private final double[] loads;
    private final double[] byteLoads;

    /** The epoch to which each element of {@link #loads} belongs. */
    private final long[] epochs;

    private final Set<String> knownStandbyIds = new HashSet<>();
    private @Nullable StandbyMove pendingMove;
    private long lastSampleMillis;

    /** The lowest mean load of the leaders since the standbys were last balanced by weight. */
    private long balancedLoad;

    ShardAnnouncer(ControlLoop loop, ClusterView view, int shardCount) {
        this.loop = loop;
        this.view = view;
        loads = new double[shardCount];
        byteLoads = new double[shardCount];
        epochs = new long[shardCount];
    }

    /** Replaces the standbys that have left. Idle shards have no log to send, so theirs are also balanced at once. */
    void announceStandbys(Placement placement) {
        String nodeId = view.getSelf().getId();
        if (placement.getNodeWeight(nodeId) > 0) {
            placement.planStandbys(nodeId, placement.isIdle()).forEach(this::announceStandby);
        }
    }

    /**
     * Moves one standby, until they are balanced. A new standby needs the log and the index pages, so that begins only when a node has
     * joined or the load has doubled, and pauses under pressure.
     */
    private void rebalanceStandby(List<ShardController> controllers, Placement placement) {
        String nodeId = view.getSelf().getId();
        Set<String> eligibleIds = placement.listStandbyIds(nodeId);
        knownStandbyIds.retainAll(eligibleIds);
        StandbyMove previous = pendingMove;
        if (previous != null) {
            if (!previous.logSent().isDone()) {
                return;
            }
            finishMove(previous, eligibleIds);
        }
        long load = placement.getMeanLoad();
        balancedLoad = Math.min(balancedLoad, load);
        boolean hasLoadDoubled = load > 2 * balancedLoad;
        if ((hasLoadDoubled || !knownStandbyIds.equals(eligibleIds))
                && loop.getThreadPressure().getLevel() == 0) {
            placement.planStandbys(nodeId, true).entrySet().stream()
                    .filter(move -> previous == null
                            || move.getKey() != previous.controller().getIndex())
                    .filter(move -> hasLoadDoubled
                            || !knownStandbyIds.contains(move.getValue().getId()))
                    .findFirst()
                    .ifPresentOrElse(move -> startMove(controllers, move.getKey(), move.getValue()), () -> {
                        knownStandbyIds.addAll(eligibleIds);
                        balancedLoad = hasLoadDoubled ? load : balancedLoad;
                    });
        }
    }

    /** The old standby stays until the new one has the log. Otherwise a failure in between would need a replay from the store. */
    private void startMove(List<ShardController> controllers, int shard, NodeDescriptor standby) {
        controllers.stream()
                .filter(controller -> controller.getIndex() == shard)
                .findFirst()
                .ifPresent(controller -> pendingMove = new StandbyMove(
                        controller, controller.getLeader().getEpoch(), standby, controller.feedNextStandby(standby)));
    }

    private void finishMove(StandbyMove move, Set<String> eligibleIds) {
        pendingMove = null;
        ShardController controller = move.controller();
        if (controller.isLeading()
                && controller.getLeader().getEpoch() == move.epoch()
                && eligibleIds.contains(move.standby().getId())) {
            announceStandby(controller.getIndex(), move.standby());
        } else {
            controller.cancelNextStandby();
        }
    }

    private void announceStandby(int shard, NodeDescriptor standby) {
        announceEntry(view.getLeader(shard).toBuilder().setStandbyId(standby.getId()));
    }

    /** A node {@code isUnderPressure} if it may serve less than the demand. It must not look lightly loaded then. */
    void announceLoads(List<ShardController> controllers, Placement placement, boolean isUnderPressure) {
        long elapsedMillis = loop.getUptimeMillis() - lastSampleMillis;
        if (elapsedMillis < SAMPLE_INTERVAL_MILLIS) {
            return;
        }
        lastSampleMillis += elapsedMillis;
        if (!controllers.isEmpty()) {
            rebalanceStandby(controllers, placement);
        }
        double scale = 1000 / (double) elapsedMillis;
        List<ShardRoute.Load> samples = controllers.stream()
                .map(controller -> controller.getRoute().drainLoad())
                .toList();
        double nodeLoad =
                scale * samples.stream().mapToDouble(ShardRoute.Load::getTotal).sum();
        double meanLoad = controllers.stream()
                .mapToDouble(controller -> loads[controller.getIndex()])
                .sum();
        String nodeId = view.getSelf().getId();
        boolean isSurge = nodeLoad > SURGE_FACTOR * Math.max(meanLoad, placement.getCapacity(nodeId));
        double sampleWeight =
                (isSurge && !placement.getLeaderSet().getSpares().isEmpty()) ? SURGE_SAMPLE_WEIGHT : SAMPLE_WEIGHT;
        for (int index = 0; index < controllers.size(); index++) {
            int shard = controllers.get(index).getIndex();
            ShardLeader entry = view.getLeader(shard);
            double sample = scale * samples.get(index).getTotal();
            double byteSample = scale * samples.get(index).byteLoad();
            if (epochs[shard] != entry.getEpoch()) {
                // The first sample of an epoch covers only a part of the interval.
                epochs[shard] = entry.getEpoch();
                loads[shard] = entry.getLoad();
                byteLoads[shard] = entry.getByteLoad();
            } else if (!isUnderPressure || sample > loads[shard]) {
                loads[shard] += sampleWeight * (sample - loads[shard]);
                byteLoads[shard] += sampleWeight * (byteSample - byteLoads[shard]);
            }
            int load = selectLoad(entry.getLoad(), loads[shard], (double) placement.getMinWeight());
            int byteLoad = load == 0 ? 0 : (int) Math.round(load * byteLoads[shard] / loads[shard]);
            if (load != entry.getLoad() || Math.abs(byteLoad - entry.getByteLoad()) > computeMinChange(load)) {
                announceEntry(entry.toBuilder().setLoad(load).setByteLoad(byteLoad));
            }
        }
    }

    /** The square root covers the random variation of a request count. */
    private static double computeMinChange(int announcedLoad) {
        return MIN_RELATIVE_CHANGE * announcedLoad + 2 * Math.sqrt(announcedLoad);
    }

    /** Returns the load to announce, which is {@code announcedLoad} unless the difference matters. */
    private static int selectLoad(int announcedLoad, double measuredLoad, double minWeight) {
        double busyLoad = Math.max(1, BUSY_FRACTION * minWeight);
        if (measuredLoad < (announcedLoad == 0 ? busyLoad : busyLoad / 4)) {
            return 0;
        }
        return Math.abs(measuredLoad - announcedLoad) > computeMinChange(announcedLoad)
                ? (int) Math.ceil(measuredLoad)
                : announcedLoad;
    }

    private void announceEntry(ShardLeader.Builder entry) {
        if (view.isSelf(entry.getNode())) {
            view.mergeLeader(entry.setRevision(entry.getRevision() + 1).build());
        }
    }
}
