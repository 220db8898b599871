package io.varve.server.placement;

import com.google.common.primitives.Longs;
import io.varve.protocol.runtime.ThreadPressure;
import io.varve.protocol.v1.NodeDescriptor;
import io.varve.protocol.v1.NodeReport;
import io.varve.protocol.v1.PeerRequest;
import io.varve.server.membership.ControlLoop;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Polls nodes for their reports, and tracks for how long each has had a low load, an overload or an outlying delay. Confined to the control loop. */
final class NodeReports {
    private static final long POLL_INTERVAL_MILLIS = 150;

    /** Bounds the planner's requests, which would otherwise make it the slowest leader of a large cluster. */
    private static final long POLL_MILLIS_PER_NODE = 3;

    private static final long MAX_POLL_INTERVAL_MILLIS = 500;
    private static final long MAX_AGE_MILLIS = 2000;
    private static final long KEY_PROBE_INTERVAL_MILLIS = 1000;
    /** On its shard, on the writer of the log, and on its shard again. */
    private static final int WAITS_PER_COMMIT = 3;

    private static final long OUTLIER_FACTOR = 2;

    /** A smaller difference is noise, or costs less than a change of leaders. */
    private static final long OUTLIER_MARGIN_MILLIS = 75;

    /** At the onset of a saturation, many writes are partly sent, so the first measurements are too low by up to this factor. */
    private static final double MIN_LINK_RATE_SHARE = 0.5;

    /** Applies if the store may be the cause. A node then sends fewer hedges, and so writes less than its peers. */
    private static final double MIN_STORE_RATE_SHARE = 0.9;

    private static final long LINK_MEASUREMENT_MILLIS = 1600;

    /** Both signs of a starvation are means of about a second already, so they need not last as long as a delay. */
    private static final int STARVATION_WEIGHT = 2;

    /** Outlasts the backlog of a takeover. */
    static final long MIN_REBALANCE_DELAY_MILLIS = 3000;

    /** A leader with this wait has a p99 of several store writes, and no room for a burst. */
    private static final long STRAIN_WAIT_NANOS = ThreadPressure.HIGH_NANOS / 2;

    /** Outlasts the backlog of most takeovers. */
    private static final long MIN_STRAIN_MILLIS = 1500;

    /** Some spares lack a low load, because their hosts are busy too. */
    private static final int POLLED_SPARES_PER_STRAINED_LEADER = 2;

    private static final long MAX_REBALANCE_DELAY_MILLIS = 18_000;

    /** The mean of a shard's load needs about this long to forget a backlog. */
    private static final long LOAD_DECAY_MILLIS = 6000;

    /** What is known of one node. Each duration is 0 unless its condition holds now. */
    final class Entry {
        final NodeDescriptor node;
        private long lowLoadMillis;
        long overloadedMillis;
        long outlierMillis;

        /** Since its overload began, while its wait has stayed above half of the threshold. Batching makes that wait oscillate. */
        long saturatedMillis;

        /** Rises while its work waits, its link is full or it is an outlier, and falls otherwise, so that noise does not reset it. */
        private long strainedMillis;

        /** The most nodes that were overloaded at once while it was saturated. It is kept until its load has decayed. */
        long peakOverloadedCount;

        /** As an outlier that is not merely overloaded by its load. The rate of a saturated node can fall briefly. */
        long degradedMillis;

        /** While it cannot read or write a key that this node can. */
        long partialStoreLossMillis;

        private NodeReport report = NodeReport.getDefaultInstance();
        private long hostDelayMillis;
        private long roundTripMillis;
        private long sendMillis = -POLL_INTERVAL_MILLIS;
        private long replyMillis = -MAX_AGE_MILLIS;
        private long lastSaturatedMillis;
        private long linkMeasuredMillis = -LINK_MEASUREMENT_MILLIS;
        private boolean isPending;
        private final KeyCheck readCheck = new KeyCheck(keyMonitor::probeKey);
        private final KeyCheck writeCheck = new KeyCheck(keyMonitor::probeWrite);

        private Entry(NodeDescriptor node) {
            this.node = node;
        }

        boolean isCurrent() {
            return loop.getUptimeMillis() - replyMillis < MAX_AGE_MILLIS;
        }

        /** Returns whether it has warmed up, and has had a low load for {@code minMillis}. The two may overlap. */
        boolean isWarmWithLowLoad(long minMillis) {
            return report.getWarm() && lowLoadMillis >= minMillis;
        }

        /** Returns how long it is saturated before it gives shards away. An overload of many nodes probably passes, and moves would add to it. */
        long getRebalanceDelayMillis() {
            return (long) Math.min(
                    MAX_REBALANCE_DELAY_MILLIS,
                    MIN_REBALANCE_DELAY_MILLIS * Math.pow(2, Math.max(0, (double) peakOverloadedCount - 1)));
        }

        /** Returns whether an idle node would serve a part of its load better. That holds well before it is saturated. */
        boolean isStrained() {
            return isCurrent() && strainedMillis >= MIN_STRAIN_MILLIS;
        }

        boolean hasThreadWait() {
            return getWaitNanos() >= STRAIN_WAIT_NANOS;
        }

        /** Makes its reports show anew whether it is strained, after a change of its load. */
        void clearStrain() {
            strainedMillis = 0;
        }

        /** Estimates the latency of a commit on this node. */
        long getDelayMillis() {
            return hostDelayMillis + Math.max(report.getStoreWriteMs(), report.getExcessLogStallMs());
        }

        String describeDelay() {
            return "round trip %d ms, thread wait %d ms, store write %d ms, log stall %d ms"
                    .formatted(
                            roundTripMillis,
                            TimeUnit.NANOSECONDS.toMillis(getWaitNanos()),
                            report.getStoreWriteMs(),
                            report.getExcessLogStallMs());
        }

        /** Returns whether it is an outlier even without its store requests. */
        boolean hasSlowHost() {
            return isOutlier(hostDelayMillis, hostDelays.getPeerMedian(hostDelayMillis, Integer.MAX_VALUE));
        }

        /** Returns whether its link is full although it carries about as much as those of its peers. Its shards would fill any other. */
        boolean isLimitedByLink() {
            long rate = report.getWrittenBytesPerSecond();
            double minShare = report.getLinkQueued() ? MIN_LINK_RATE_SHARE : MIN_STORE_RATE_SHARE;
            return report.getLinkSaturated() && (double) rate >= minShare * (double) writeRates.getPeerMedian(rate, 0);
        }

        /** Returns whether it is too early to tell if {@link #isLimitedByLink}. */
        boolean isMeasuringLink() {
            return report.getLinkQueued()
                    && outlierMillis < LINK_MEASUREMENT_MILLIS
                    && loop.getUptimeMillis() - linkMeasuredMillis >= LINK_MEASUREMENT_MILLIS
                    && !hasSlowHost();
        }

        private void updateHostDelay() {
            hostDelayMillis = Math.max(roundTripMillis, isPending ? loop.getUptimeMillis() - sendMillis : 0)
                    + TimeUnit.NANOSECONDS.toMillis(WAITS_PER_COMMIT * getWaitNanos());
        }

        private long getWaitNanos() {
            return TimeUnit.MICROSECONDS.toNanos(report.getThreadWaitUs());
        }

        private void pollNode() {
            if (isPending || loop.getUptimeMillis() - sendMillis < getPollIntervalMillis()) {
                return;
            }
            isPending = true;
            sendMillis = loop.getUptimeMillis();
            loop.callPeer(node, PeerRequest.newBuilder().setGetReport(true), MAX_AGE_MILLIS, response -> {
                isPending = false;
                if (response.getPeer().hasReport()) {
                    report = response.getPeer().getReport();
                    replyMillis = loop.getUptimeMillis();
                    roundTripMillis = replyMillis - sendMillis;
                    linkMeasuredMillis = report.getLinkSaturated() ? replyMillis : linkMeasuredMillis;
                    readCheck.updateKey(report.getUnreadableKey());
                    writeCheck.updateKey(report.getUnwritableKey());
                }
            });
        }

        String describeStoreLoss() {
            return writeCheck.isConfirmed()
                    ? "it cannot write '" + report.getUnwritableKey() + "' to the store"
                    : "it cannot read '" + report.getUnreadableKey() + "' from the store";
        }

        boolean reportsStoreFault() {
            return !report.getUnreadableKey().isEmpty()
                    || !report.getUnwritableKey().isEmpty();
        }

        /** Returns whether it must receive no shard. A failing key counts even if it fails for this node too, or the shards that it has handed over would return. */
        boolean hasStoreLoss() {
            return partialStoreLossMillis > 0
                    || new StoreFault(report.getUnreadableKey(), report.getUnwritableKey()).isPresent();
        }

        /** A leader serves its requests without listings, and without checkpoints until its memory is full. */
        boolean failsOnlyListingsOrWrites() {
            return !readCheck.isConfirmed() || UnreadableKeyMonitor.isPrefix(report.getUnreadableKey());
        }

        private void recordOverloadedCount(long overloadedCount) {
            if (saturatedMillis > 0) {
                lastSaturatedMillis = loop.getUptimeMillis();
                peakOverloadedCount = Math.max(peakOverloadedCount, overloadedCount);
            } else if (loop.getUptimeMillis() - lastSaturatedMillis >= LOAD_DECAY_MILLIS) {
                peakOverloadedCount = 0;
            }
        }

        private void classifyNode(long elapsedMillis, long medianWaitNanos, boolean hasLoad) {
            // The few writes of an idle node may all have gone to one slow key.
            long delayMillis = getDelayMillis() - (report.getWriting() ? 0 : report.getStoreWriteMs());
            boolean isOutlier =
                    hasLoad && isCurrent() && !isLimitedByLink() && isOutlier(delayMillis, getPeerDelayMillis(this));
            boolean isOverloaded =
                    hasLoad && isCurrent() && (getWaitNanos() >= ThreadPressure.HIGH_NANOS || isLimitedByLink());
            boolean hasPartialStoreLoss = isCurrent() && (readCheck.isConfirmed() || writeCheck.isConfirmed());
            partialStoreLossMillis = hasPartialStoreLoss ? partialStoreLossMillis + elapsedMillis : 0;
            // On hosts that other programs keep busy, even idle nodes wait.
            boolean hasLowLoad = isCurrent()
                    && !isOutlier
                    && !hasStoreLoss()
                    && !isOverloaded
                    && !report.getLinkSaturated()
                    && getWaitNanos() <= Math.max(ThreadPressure.LOW_NANOS, medianWaitNanos / 2);
            outlierMillis = isOutlier ? outlierMillis + elapsedMillis : 0;
            overloadedMillis = isOverloaded ? overloadedMillis + elapsedMillis : 0;
            boolean isSaturated = isOverloaded
                    || (saturatedMillis > 0 && isCurrent() && getWaitNanos() >= ThreadPressure.HIGH_NANOS / 2);
            // A gradual saturation first shows as a slow node without overload, and then as a brief fall of its rate.
            boolean isGradualOnset = isOverloaded && saturatedMillis == 0 && !hasSlowHost();
            // A starved node reports both signs up to a second before its whole delay makes it an outlier.
            boolean isStarved = isOverloaded && hasSlowHost() && report.getSlowed();
            // A node that has nearly stopped gets few store replies, so its mean wait can stay below that of an
            // outlier.
            boolean isStalled = isOverloaded
                    && getWaitNanos() >= ThreadPressure.HIGH_NANOS
                    && !isGradualOnset
                    && report.getSlowed()
                    && medianWaitNanos < ThreadPressure.LOW_NANOS;
            boolean isDegraded =
                    isStarved || isStalled || (isOutlier && !isGradualOnset && (!isSaturated || report.getSlowed()));
            degradedMillis = isDegraded ? degradedMillis + (isStarved ? STARVATION_WEIGHT : 1) * elapsedMillis : 0;
            saturatedMillis = isSaturated ? saturatedMillis + elapsedMillis : 0;
            boolean isStrained = isOutlier || isOverloaded || (hasLoad && hasThreadWait());
            strainedMillis = Longs.constrainToRange(
                    strainedMillis + (isStrained ? elapsedMillis : -elapsedMillis), 0, MIN_STRAIN_MILLIS);
            lowLoadMillis = hasLowLoad ? lowLoadMillis + elapsedMillis : 0;
        }
    }

    /** Repeats the probe that fails for another node. */
    private final class KeyCheck {
        private final Function<String, CompletableFuture<Boolean>> probe;
        private boolean hasKey;
        private boolean isProbing;

        /** It outlasts a change of the reported key, so that the node gets no shard before the next probe. */
        private boolean isConfirmed;

        KeyCheck(Function<String, CompletableFuture<Boolean>> probe) {
            this.probe = probe;
        }

        /** {@code key} is empty if the node reports none. */
        void updateKey(String key) {
            hasKey = !key.isEmpty();
            isConfirmed &= hasKey;
            if (hasKey && !isProbing) {
                isProbing = true;
                probe.apply(key).thenAccept(isAnswered -> {
                    isConfirmed = isAnswered && hasKey;
                    loop.schedule(KEY_PROBE_INTERVAL_MILLIS, () -> isProbing = false);
                });
            }
        }

        /** Returns whether the last reported key that this node has probed works for it. */
        boolean isConfirmed() {
            return isConfirmed;
        }
    }

    private final ControlLoop loop;
    private final UnreadableKeyMonitor keyMonitor;
    private final Map<String, Entry> entries = new TreeMap<>();
    private PeerMedians delays = new PeerMedians(LongStream.empty());
    private PeerMedians hostDelays = delays;
    private PeerMedians writeRates = delays;
    private long lastUpdateMillis;

    NodeReports(ControlLoop loop, UnreadableKeyMonitor keyMonitor) {
        this.loop = loop;
        this.keyMonitor = keyMonitor;
    }

    static boolean isOutlier(long delayMillis, long usualMillis) {
        return delayMillis > OUTLIER_FACTOR * usualMillis + OUTLIER_MARGIN_MILLIS;
    }

    private long getPollIntervalMillis() {
        return Longs.constrainToRange(
                POLL_MILLIS_PER_NODE * entries.size(), POLL_INTERVAL_MILLIS, MAX_POLL_INTERVAL_MILLIS);
    }

    /** Polls the reporting nodes if that is due. Without {@code isNeeded}, it forgets all nodes. */
    void updateReports(Placement placement, boolean isNeeded) {
        List<NodeDescriptor> nodes = isNeeded ? placement.getReportingNodes(countPolledSpares(placement)) : List.of();
        // A check after a pause of this process says nothing about the time in between.
        long elapsedMillis = Math.min(POLL_INTERVAL_MILLIS, loop.getUptimeMillis() - lastUpdateMillis);
        lastUpdateMillis = loop.getUptimeMillis();
        // A leader with a saturated link is suspected and refutes that in turn, which must not erase its history.
        Set<NodeDescriptor> nodeSet = Set.copyOf(nodes);
        entries.values()
                .removeIf(entry -> !nodeSet.contains(entry.node)
                        && !(isNeeded && placement.getNodeWeight(entry.node.getId()) > 0));
        nodes.forEach(node -> entries.computeIfAbsent(node.getId(), id -> new Entry(node)));
        entries.values().forEach(Entry::pollNode);
        entries.values().forEach(Entry::updateHostDelay);
        delays = collectValues(Entry::getDelayMillis);
        hostDelays = collectValues(entry -> entry.hostDelayMillis);
        writeRates = collectValues(entry -> entry.report.getWrittenBytesPerSecond());
        long medianWaitNanos = collectValues(Entry::getWaitNanos).getMedian();
        entries.values().forEach(entry -> entry.classifyNode(elapsedMillis, medianWaitNanos, !placement.isIdle()));
        long overloadedCount = entries.values().stream()
                .filter(entry -> entry.overloadedMillis > 0)
                .count();
        entries.values().forEach(entry -> entry.recordOverloadedCount(overloadedCount));
    }

    long countSaturatedNodes(long minMillis) {
        return entries.values().stream()
                .filter(entry -> entry.saturatedMillis >= minMillis)
                .count();
    }

    private int countPolledSpares(Placement placement) {
        long strainedCount = entries.values().stream()
                .filter(entry -> entry.strainedMillis > 0 && placement.getNodeWeight(entry.node.getId()) > 0)
                .count();
        return (int) Math.max(1, POLLED_SPARES_PER_STRAINED_LEADER * strainedCount);
    }

    Collection<Entry> getEntries() {
        return entries.values();
    }

    @Nullable
    Entry findEntry(String nodeId) {
        return entries.get(nodeId);
    }

    /** Returns the median delay of the nodes other than {@code entry}. */
    long getPeerDelayMillis(Entry entry) {
        return delays.getPeerMedian(entry.getDelayMillis(), Integer.MAX_VALUE);
    }

    private PeerMedians collectValues(ToLongFunction<Entry> measure) {
        return new PeerMedians(
                entries.values().stream().filter(Entry::isCurrent).mapToLong(measure));
    }
}
