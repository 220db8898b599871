package io.varve.server.placement;

import io.varve.protocol.runtime.HostCpuTime;
import io.varve.protocol.v1.NodeCapacity.Steal;
import java.util.function.Supplier;

/**
 * Classifies the share of its demanded CPU time that this node's host does not get. A hypervisor withholds it in bursts, which are too
 * short for a node's reports to show, but which set the p99 of its commits. The share hardly depends on the load, so a spare knows it
 * before it leads. Confined to the control loop. See journal/full-load.md.
 */
final class StealMeter {
    private static final long SAMPLE_INTERVAL_MILLIS = 2000;

    /** The kernel counts in steps of 10 ms. */
    private static final long MIN_SAMPLE_CPU_MILLIS = 200;

    private static final double SAMPLE_WEIGHT = 0.125;
    private static final double MIN_MEDIUM_SHARE = 0.18;
    private static final double MIN_HIGH_SHARE = 0.33;

    /** Every change of the class reaches every node, so the share must fall this far below a limit. */
    private static final double HYSTERESIS = 0.07;

    private final Supplier<HostCpuTime> cpuTimeReader;
    private HostCpuTime previous;
    private long nextSampleMillis;
    private double share;
    private Steal steal = Steal.STEAL_LOW;

    StealMeter(Supplier<HostCpuTime> cpuTimeReader) {
        this.cpuTimeReader = cpuTimeReader;
        previous = cpuTimeReader.get();
    }

    Steal updateClass(long nowMillis) {
        if (nowMillis >= nextSampleMillis) {
            nextSampleMillis = nowMillis + SAMPLE_INTERVAL_MILLIS;
            addSample(cpuTimeReader.get());
        }
        return steal;
    }

    private void addSample(HostCpuTime current) {
        long stealMillis = current.stealMillis() - previous.stealMillis();
        long demandMillis = current.busyMillis() - previous.busyMillis() + stealMillis;
        if (demandMillis < MIN_SAMPLE_CPU_MILLIS) {
            return;
        }
        previous = current;
        share += SAMPLE_WEIGHT * ((double) Math.max(0, stealMillis) / (double) demandMillis - share);
        if (share >= MIN_HIGH_SHARE - (steal == Steal.STEAL_HIGH ? HYSTERESIS : 0)) {
            steal = Steal.STEAL_HIGH;
        } else if (share >= MIN_MEDIUM_SHARE - (steal == Steal.STEAL_LOW ? 0 : HYSTERESIS)) {
            steal = Steal.STEAL_MEDIUM;
        } else {
            steal = Steal.STEAL_LOW;
        }
    }
}
