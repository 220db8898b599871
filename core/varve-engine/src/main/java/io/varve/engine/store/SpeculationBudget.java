package io.varve.engine.store;

import com.google.common.primitives.Doubles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.engine.store.HedgePolicy.RequestClass;
import java.util.function.LongSupplier;

/**
 * Limits the work that a process does only to lower latency: copies, hedges, read-backs and reads of a replica. Such work
 * raises latency once CPU time, the store's quota or the link is short, so the allowed share of it falls from 1 to 0 in
 * proportion to the highest of those pressures. See journal/speculation.md. Thread-safe.
 */
public final class SpeculationBudget {
    /** The range of the mean delay before a store reply runs on its event loop. It ends below the delay of shedding. */
    private static final double MIN_SCHEDULING_DELAY_NANOS = 4e6;

    private static final double MAX_SCHEDULING_DELAY_NANOS = 24e6;

    /** The range of the share of throttled attempts. A healthy store throttles a few too. */
    private static final double MIN_THROTTLED_SHARE = 0.002;

    private static final double MAX_THROTTLED_SHARE = 0.01;
    private static final double MAX_CREDIT = 1000;

    /** A replica reads the log since the checkpoint, in about this many requests. */
    private static final int REPLICA_READ_COST = 50;

    private final LongSupplier clockNanos;
    private final CongestionDetector congestion = new CongestionDetector();

    @GuardedBy("this")
    private final DecayingMean schedulingDelayNanos;

    /** Reads and writes have separate quotas. */
    @GuardedBy("this")
    private final DecayingMean throttledReadShare;

    @GuardedBy("this")
    private final DecayingMean throttledWriteShare;

    /** Only completed operations add to it, so an outage stops hedging. */
    @GuardedBy("this")
    private double credit = MAX_CREDIT;

    SpeculationBudget(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        long nowNanos = clockNanos.getAsLong();
        schedulingDelayNanos = new DecayingMean(nowNanos);
        throttledReadShare = new DecayingMean(nowNanos);
        throttledWriteShare = new DecayingMean(nowNanos);
    }

    /** Returns the share of speculative work for which there is CPU time. */
    public synchronized double getCpuShare() {
        return computeShare(schedulingDelayNanos, MIN_SCHEDULING_DELAY_NANOS, MAX_SCHEDULING_DELAY_NANOS);
    }

    /** Returns the allowed share of the speculative attempts of {@code request}. */
    synchronized double getShare(RequestClass request) {
        double storeShare = computeShare(getThrottledShare(request), MIN_THROTTLED_SHARE, MAX_THROTTLED_SHARE);
        return Doubles.min(getCpuShare(), storeShare, 1 - congestion.getPressure(request));
    }

    synchronized boolean tryAcquireHedge(RequestClass request) {
        return tryAcquireCredit(1, getShare(request));
    }

    /** Returns whether a read that a working leader is slow to answer may also go to a replica. */
    public synchronized boolean tryAcquireReplicaRead() {
        return tryAcquireCredit(REPLICA_READ_COST, getShare(RequestClass.SMALL_READ));
    }

    /** Returns the age below which an unanswered attempt is not repeated, whatever the other delays are. */
    long getMinRepeatAgeNanos(RequestClass request) {
        return 3 * congestion.getQueueingNanos(request);
    }

    synchronized void recordCompletion(RequestClass request) {
        credit = Math.min(MAX_CREDIT, credit + request.priority().copyCount - 1 + request.priority().hedgeShare);
    }

    synchronized void recordSchedulingDelay(long delayNanos) {
        // One pause of the process delays many replies for long, and says little about the next second.
        schedulingDelayNanos.addSample(
                Math.min((double) delayNanos, 2 * MAX_SCHEDULING_DELAY_NANOS), clockNanos.getAsLong());
    }

    synchronized void recordReply(RequestClass request, long latencyNanos) {
        getThrottledShare(request).addSample(0, clockNanos.getAsLong());
        congestion.recordLatency(request, latencyNanos);
    }

    synchronized void recordThrottling(RequestClass request) {
        getThrottledShare(request).addSample(1, clockNanos.getAsLong());
    }

    @GuardedBy("this")
    private boolean tryAcquireCredit(double cost, double share) {
        // Credit that was saved without pressure must not delay the reaction to it.
        if (share == 0 || credit - cost / share < MAX_CREDIT * (1 - share)) {
            return false;
        }
        credit -= cost / share;
        return true;
    }

    @GuardedBy("this")
    private DecayingMean getThrottledShare(RequestClass request) {
        return request.isWrite() ? throttledWriteShare : throttledReadShare;
    }

    private double computeShare(DecayingMean pressure, double min, double max) {
        return Doubles.constrainToRange((max - pressure.getMean(clockNanos.getAsLong())) / (max - min), 0, 1);
    }
}
