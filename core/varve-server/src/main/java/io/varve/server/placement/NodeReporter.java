package io.varve.server.placement;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.varve.engine.shard.LinkAllowance;
import io.varve.protocol.v1.NodeCapacity;
import io.varve.protocol.v1.NodeReport;
import io.varve.server.membership.ControlLoop;
import io.varve.server.membership.Heartbeat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures this node for the planner. Confined to the control loop. */
final class NodeReporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeReporter.class);

    /** The oldest unconfirmed write of a healthy log is younger, even with large segments. */
    private static final long MAX_HEALTHY_STALL_MILLIS = 400;

    private static final long FAILED_LOG_STALL_MILLIS = 2000;

    /** A leader has no time for its warm-up once the load arrives. A short-lived process never needs one. */
    private static final long IDLE_WARM_UP_DELAY_MILLIS = 20_000;

    /** Every announcement reaches every node, so a smaller change of the link's rate is not announced. */
    private static final double MIN_LINK_RATE_CHANGE = 0.15;

    /**
     * A saturated link gets the commits of this many of its fastest recent writes. On a full link, small writes stay fast. On a slow
     * store none does, and a limit below the latency of a commit would only lower the throughput.
     */
    private static final long QUEUE_MILLIS_PER_WRITE_MILLI = 8;

    private static final long MIN_QUEUE_MILLIS = 400;
    private static final long MAX_QUEUE_MILLIS = 3000;

    private final ControlLoop loop;
    private final Heartbeat heartbeat;
    private final TimedStore store;
    private final Supplier<CompletableFuture<Void>> warmUp;
    private final DecisionRate decisionRate = new DecisionRate();
    private final StealMeter stealMeter;
    private LinkMeter.Estimate link;
    private NodeCapacity capacity;
    private long logStallMillis;
    private boolean isWarm;

    /** {@code warmUp} starts the warm-up of the process, unless it has been started. */
    NodeReporter(
            ControlLoop loop,
            Heartbeat heartbeat,
            TimedStore store,
            int targetLoad,
            Supplier<CompletableFuture<Void>> warmUp) {
        this.loop = loop;
        this.heartbeat = heartbeat;
        this.store = store;
        this.warmUp = warmUp;
        stealMeter = new StealMeter(loop::readHostCpuTime);
        link = store.updateLinkEstimate();
        capacity = NodeCapacity.newBuilder().setTargetLoad(targetLoad).build();
    }

    /** {@code logStallNanos} is the age of the oldest unconfirmed log write. */
    void takeSample(long logStallNanos, boolean isClusterIdle, List<ShardController> ledShards, boolean isTakingOver) {
        logStallMillis = TimeUnit.NANOSECONDS.toMillis(logStallNanos);
        if (logStallMillis > MAX_HEALTHY_STALL_MILLIS) {
            heartbeat.recordStall();
        }
        updateCapacity();
        if (!isWarm) {
            boolean needsWarmUp =
                    isClusterIdle ? loop.getUptimeMillis() >= IDLE_WARM_UP_DELAY_MILLIS : ledShards.isEmpty();
            isWarm = needsWarmUp ? warmUp.get().isDone() : !isClusterIdle;
        }
        decisionRate.addSample(
                loop.getUptimeMillis(),
                ledShards.stream()
                        .mapToLong(ShardController::drainDecisionCount)
                        .sum(),
                loop.getThreadPressure().getLevel() >= 1,
                isTakingOver);
    }

    private void updateCapacity() {
        NodeCapacity.Steal steal = stealMeter.updateClass(loop.getUptimeMillis());
        if (steal != capacity.getSteal()) {
            capacity = capacity.toBuilder().setSteal(steal).build();
        }
        link = store.updateLinkEstimate();
        if (link.measuredRate() > 0 && capacity.getLinkBytesPerSecond() == 0) {
            LOGGER.info("The link to the store is saturated at {} MB/s", link.measuredRate() / 1_000_000);
        }
        if (hasChanged(capacity.getLinkBytesPerSecond(), link.measuredRate())
                || hasChanged(capacity.getSustainedBytesPerSecond(), link.sustainedRate())) {
            capacity = capacity.toBuilder()
                    .setLinkBytesPerSecond(link.measuredRate())
                    .setSustainedBytesPerSecond(link.sustainedRate())
                    .build();
        }
    }

    private static boolean hasChanged(long announcedRate, long rate) {
        return (double) Math.abs(rate - announcedRate) > MIN_LINK_RATE_CHANGE * (double) announcedRate;
    }

    NodeCapacity getCapacity() {
        return capacity;
    }

    /**
     * Returns the bytes a second that this node should accept inline for all its shards together. It is {@link Long#MAX_VALUE}
     * unless the node has measured its link during a saturation, and it does not depend on the load.
     */
    long getLinkBudget() {
        return capacity.getLinkBytesPerSecond() > 0
                ? (long) Capacities.computeLinkBudget(capacity.getLinkBytesPerSecond())
                : Long.MAX_VALUE;
    }

    void updateAllowance(LinkAllowance allowance) {
        if (link.isSaturated()) {
            allowance.recordSaturation(link.measuredRate());
        } else if (link.measuredRate() == 0) {
            allowance.clearSaturation();
        }
    }

    /** Returns the limit of the {@link io.varve.server.routing.LinkGate}. */
    long getActiveByteLimit() {
        long queueMillis = Longs.constrainToRange(
                QUEUE_MILLIS_PER_WRITE_MILLI * link.minLatencyMillis(), MIN_QUEUE_MILLIS, MAX_QUEUE_MILLIS);
        return link.isSaturated() ? link.measuredRate() * queueMillis / 1000 : Long.MAX_VALUE;
    }

    /** Returns whether this node may serve less than its clients would send. */
    boolean isUnderPressure() {
        return loop.getThreadPressure().getLevel() > 0 || link.isSaturated();
    }

    /** Returns whether the log has confirmed nothing for so long that commits fail. */
    boolean isLogStalled() {
        return logStallMillis >= FAILED_LOG_STALL_MILLIS;
    }

    /** The heartbeat has only one key, so any other write shows that the store is reachable. */
    boolean isStoreUnreachable() {
        return heartbeat.isStoreImpaired() && store.getIdleMillis() >= FAILED_LOG_STALL_MILLIS;
    }

    /** A node that is short of CPU time or bandwidth also confirms writes late, so it needs stronger evidence. */
    boolean isStoreImpaired() {
        return (loop.getThreadPressure().getLevel() < 1 && !link.isSaturated())
                ? isLogStalled() || isStoreUnreachable()
                : logStallMillis >= Evictor.MAX_IMPAIRMENT_MILLIS;
    }

    /** Returns whether {@link #createReport} names a part of the store that fails for this node. */
    boolean hasStoreFault() {
        return !store.getKeyMonitor().getUnreadableKey().isEmpty()
                || !store.getKeyMonitor().getUnwritableKey().isEmpty();
    }

    NodeReport createReport() {
        return NodeReport.newBuilder()
                .setThreadWaitUs(Ints.saturatedCast(
                        TimeUnit.NANOSECONDS.toMicros(loop.getThreadPressure().getWaitNanos())))
                .setStoreWriteMs(store.getMedianMillis())
                .setWriting(store.isBusy())
                .setExcessLogStallMs(Ints.saturatedCast(Math.max(0, logStallMillis - MAX_HEALTHY_STALL_MILLIS)))
                .setUnreadableKey(store.getKeyMonitor().getUnreadableKey())
                .setUnwritableKey(store.getKeyMonitor().getUnwritableKey())
                .setLinkQueued(link.isQueued())
                .setLinkSaturated(link.isSaturated())
                .setWrittenBytesPerSecond(link.recentRate())
                .setWarm(isWarm)
                .setSlowed(decisionRate.isSlowed())
                .build();
    }
}
