package io.varve.engine.store;

import com.google.common.primitives.Doubles;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.varve.engine.store.HedgePolicy.RequestClass;
import io.varve.protocol.runtime.DecayingMean;
import io.varve.protocol.runtime.ThreadPressure;
import java.util.function.LongSupplier;

/**
 * Limits the work that a process does only to lower latency: copies, hedges and read-backs. Such work
 * raises latency once CPU time, the store's quota or the link is short, so the allowed share of it falls from 1 to 0 in
 * proportion to the highest of those pressures. See journal/speculation.md. Thread-safe.
 */
final class SpeculationBudget {

    /** The range of the share of throttled attempts. A healthy store throttles a few too. */
    private static final double MIN_THROTTLED_SHARE = 0.002;

    private static final double MAX_THROTTLED_SHARE = 0.01;
    private static final double MAX_CREDIT = 1000;

    private final LongSupplier clockNanos;
    private final ThreadPressure threadPressure;
    private final CongestionDetector congestion;

    /** Reads and writes have separate quotas. */
    @GuardedBy("this")
    private final DecayingMean throttledReadShare;

    @GuardedBy("this")
    private final DecayingMean throttledWriteShare;

    /** Only completed operations add to it, so an outage stops hedging. */
    @GuardedBy("this")
    private double credit = MAX_CREDIT;

    SpeculationBudget(LongSupplier clockNanos, ThreadPressure threadPressure) {
        this.threadPressure = threadPressure;
        this.clockNanos = clockNanos;
        congestion = new CongestionDetector(clockNanos);
        long nowNanos = clockNanos.getAsLong();

        throttledReadShare = new DecayingMean(nowNanos);
        throttledWriteShare = new DecayingMean(nowNanos);
    }

    CongestionDetector getCongestion() {
        return congestion;
    }

    /** Returns the allowed share of the speculative attempts of {@code request}. */
    synchronized double getShare(RequestClass request) {
        double storeShare = computeShare(getThrottledShare(request), MIN_THROTTLED_SHARE, MAX_THROTTLED_SHARE);
        // A process under pressure has few writes in flight, so their delayed hedges cost little and matter most.
        boolean isCheap = request.isWrite() && request.priority() == Priority.FOREGROUND;
        return Doubles.min(
                isCheap ? 1 : 1 - threadPressure.getPeakLevel(), storeShare, 1 - congestion.getPressure(request));
    }

    synchronized double getThrottledWriteShare() {
        return throttledWriteShare.getMean(clockNanos.getAsLong());
    }

    synchronized boolean tryAcquireHedge(RequestClass request) {
        double share = getShare(request);
        // Credit that was saved without pressure must not delay the reaction to it.
        if (share == 0 || credit - 1 / share < MAX_CREDIT * (1 - share)) {
            return false;
        }
        credit -= 1 / share;
        return true;
    }

    /** Returns the age below which an unanswered attempt is not repeated, whatever the other delays are. */
    long getMinRepeatAgeNanos(RequestClass request) {
        return 3 * congestion.getQueueingNanos(request);
    }

    synchronized void recordCompletion(RequestClass request) {
        credit = Math.min(MAX_CREDIT, credit + request.priority().copyCount - 1 + request.priority().hedgeShare);
    }

    synchronized void recordReply(RequestClass request, long latencyNanos) {
        getThrottledShare(request).addSample(0, clockNanos.getAsLong());
        congestion.recordLatency(request, latencyNanos);
    }

    synchronized void recordThrottling(RequestClass request) {
        getThrottledShare(request).addSample(1, clockNanos.getAsLong());
    }

    @GuardedBy("this")
    private DecayingMean getThrottledShare(RequestClass request) {
        return request.isWrite() ? throttledWriteShare : throttledReadShare;
    }

    private double computeShare(DecayingMean pressure, double min, double max) {
        return Doubles.constrainToRange((max - pressure.getMean(clockNanos.getAsLong())) / (max - min), 0, 1);
    }
}
