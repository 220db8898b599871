package io.varve.server.placement;

import com.google.common.primitives.Longs;
import io.varve.protocol.v1.NodeCapacity;
import io.varve.server.health.HealthMonitor;
import io.varve.server.membership.ControlLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how much weight this node accepts. The limit starts low, grows as far as the node's spare CPU time allows, and
 * falls below the current weight while the node does not keep up. Confined to the control loop.
 */
final class CapacityController {
    private static final Logger LOGGER = LoggerFactory.getLogger(CapacityController.class);

    /** How long the node must keep up with its weight before the limit is estimated again. */
    private static final long STEP_MILLIS = 600;

    /** Outlasts the backlog of a takeover. */
    private static final long OVERLOAD_MILLIS = 1200;

    /** In a saturated cluster, a node may never accept its whole share. */
    private static final long MAX_RAMP_MILLIS = 30_000;

    private static final int INITIAL_SHARE_DIVISOR = 8;
    private static final double MAX_GROWTH_FACTOR = 2;
    private static final int NEGLIGIBLE_DELAY_MILLIS = 1;
    private static final double MIN_CPU_UTILIZATION = 0.01;
    private static final double BUSY_CPU_UTILIZATION = 0.25;
    private static final double MAX_CPU_UTILIZATION = 0.85;
    private static final double MIN_RELATIVE_CHANGE = 0.1;
    private static final double REDUCTION_FACTOR = 0.8;
    private static final long INITIAL_HOLD_MILLIS = 2000;
    private static final long MAX_HOLD_MILLIS = 60_000;
    private static final long RETIREMENT_DELAY_MILLIS = 60_000;

    private final ControlLoop loop;
    private final HealthMonitor health;
    private final String nodeId;
    private final int targetLoad;
    private final Supplier<CompletableFuture<Void>> warmUp;
    private final Backoff growthBackoff;

    private long weightLimit;
    private long lastWeight;
    private long stepStartMillis;
    private long lastRequiredMillis;
    private long rampEndMillis = Long.MAX_VALUE;
    private boolean wasOverloaded;
    private boolean isLimitReduced;
    private boolean isRetiring;

    /** {@code warmUp} starts the warm-up of the process, unless it has been started. */
    CapacityController(
            ControlLoop loop,
            HealthMonitor health,
            String nodeId,
            int targetLoad,
            Supplier<CompletableFuture<Void>> warmUp) {
        this.loop = loop;
        this.health = health;
        this.nodeId = nodeId;
        this.targetLoad = targetLoad;
        this.warmUp = warmUp;
        growthBackoff = new Backoff(loop, INITIAL_HOLD_MILLIS, MAX_HOLD_MILLIS);
    }

    /** Returns what this node announces. */
    NodeCapacity getCapacity() {
        return NodeCapacity.newBuilder()
                .setTargetLoad(targetLoad)
                .setWeightLimit(weightLimit)
                .setOverloaded(isLimitReduced)
                .setRetiring(isRetiring)
                .build();
    }

    /** Returns whether this node has warmed up and accepts its whole share, or all that it can serve. */
    boolean isWarm(Placement placement) {
        return placement.isIdle()
                || (weightLimit > 0 && weightLimit >= placement.getShare(nodeId))
                || loop.getUptimeMillis() >= rampEndMillis;
    }

    void updateCapacity(Placement placement) {
        long nowMillis = loop.getUptimeMillis();
        long weight = placement.getNodeWeight(nodeId);
        updateRetirement(placement, weight);
        if (weightLimit == 0
                && !placement.isIdle()
                && (weight > 0 || warmUp.get().isDone())) {
            estimateLimit(placement, weight);
            rampEndMillis = nowMillis + MAX_RAMP_MILLIS;
        }
        // Only time under the current load shows anything.
        if (weightLimit == 0
                || placement.isIdle()
                || !placement.isInLeaderSet(nodeId)
                || health.isOverloaded() != wasOverloaded
                || (!wasOverloaded && 10 * weight > 11 * lastWeight)) {
            stepStartMillis = nowMillis;
        }
        if (health.isDegraded()) {
            // The first shards that return test whether the fault has ended.
            weightLimit = Math.min(weightLimit, 1);
        }
        if (placement.isIdle() || weight == 0) {
            isLimitReduced = isLimitReduced && !growthBackoff.hasElapsed();
        }
        wasOverloaded = health.isOverloaded();
        lastWeight = weight;
        if (nowMillis - stepStartMillis >= (wasOverloaded ? OVERLOAD_MILLIS : getStepMillis())) {
            stepStartMillis = nowMillis;
            if (wasOverloaded) {
                reduceLimit(weight);
            } else if (growthBackoff.hasElapsed()) {
                estimateLimit(placement, weight);
            }
        }
    }

    /** A backlog builds slowly on a node that is only a little too slow, so a busy node is observed for longer. */
    private long getStepMillis() {
        return health.getCpuUtilization() < BUSY_CPU_UTILIZATION ? STEP_MILLIS : 2 * STEP_MILLIS;
    }

    private void reduceLimit(long weight) {
        if (!isLimitReduced) {
            LOGGER.info(
                    "Tasks wait {} ms at a load of {}, so this node offers shards to others",
                    health.getLatencies().getSchedulingDelayMs(),
                    weight);
            // If other programs use the CPUs, this process's own CPU time would overestimate its capacity again.
            if (health.getCpuUtilization() < MAX_CPU_UTILIZATION) {
                growthBackoff.recordFailure();
            }
        }
        isLimitReduced = true;
        weightLimit = Math.max(1, (long) (REDUCTION_FACTOR * (double) weight));
    }

    private void estimateLimit(Placement placement, long weight) {
        isLimitReduced = false;
        long share = placement.getShare(nodeId);
        double headroom = MAX_CPU_UTILIZATION / Math.max(MIN_CPU_UTILIZATION, health.getCpuUtilization()) - 1;
        // Far below its share, a node spends most of its CPU time on work that does not grow with its weight.
        double cpuBound = (double) weight + headroom * (double) Longs.max(weight, share / 2, placement.getMinWeight());
        // The compiler of a new process fills idle CPUs, which matters only if other tasks have to wait.
        if (weight < share && health.getLatencies().getSchedulingDelayMs() <= NEGLIGIBLE_DELAY_MILLIS) {
            long step = share / INITIAL_SHARE_DIVISOR;
            cpuBound = Math.max(cpuBound, (double) (Longs.constrainToRange(weightLimit, weight, weight + step) + step));
        }
        double growthBound = Math.max(MAX_GROWTH_FACTOR * (double) Math.max(weightLimit, weight), (double)
                Math.max(share / INITIAL_SHARE_DIVISOR, placement.getMinWeight()));
        double estimate = Math.max(1, Math.min(cpuBound, growthBound));
        if (estimate > (double) placement.getTotalWeight()) {
            weightLimit = Long.MAX_VALUE;
        } else if (Math.abs(estimate - (double) weightLimit) > MIN_RELATIVE_CHANGE * estimate) {
            weightLimit = (long) estimate;
        }
    }

    private void updateRetirement(Placement placement, long weight) {
        if (!placement.isSurplus(nodeId)) {
            lastRequiredMillis = loop.getUptimeMillis();
        }
        isRetiring = weight > 0
                && (loop.getUptimeMillis() - lastRequiredMillis >= RETIREMENT_DELAY_MILLIS
                        || (isRetiring && !placement.isInLeaderSet(nodeId)));
    }
}
