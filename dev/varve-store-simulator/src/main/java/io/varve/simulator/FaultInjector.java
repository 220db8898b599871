package io.varve.simulator;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** Holds the latency model and the faults, which can be switched while requests run. */
final class FaultInjector {
    private static final int MAX_FAULT_COUNT = 1_000;

    private final Map<Long, ActiveFault> faults = new ConcurrentSkipListMap<>();
    private final SplittableRandom faultRandom;
    private final SplittableRandom requestRandom;
    private volatile LatencyModel latencyModel;
    private long lastFaultId;

    FaultInjector(LatencyModel latencyModel, long seed) {
        this.latencyModel = latencyModel;
        this.faultRandom = new SplittableRandom(seed);
        this.requestRandom = faultRandom.split();
    }

    void setLatencyModel(LatencyModel latencyModel) {
        this.latencyModel = latencyModel;
    }

    synchronized long addFault(Fault fault) {
        Arguments.checkRange("The fault count", faults.size() + 1, 0, MAX_FAULT_COUNT);
        ActiveFault activeFault = new ActiveFault(fault, faultRandom.split(), System.nanoTime());
        faults.put(++lastFaultId, activeFault);
        return lastFaultId;
    }

    void removeFault(long faultId) {
        faults.remove(faultId);
    }

    void clearFaults() {
        faults.clear();
    }

    Map<Long, Long> getInjectedCounts() {
        Map<Long, Long> counts = new TreeMap<>();
        faults.forEach((faultId, fault) -> counts.put(faultId, fault.getInjectedCount()));
        return counts;
    }

    FaultPlan planRequest(S3Request request, String caller, long nowNanos) {
        SplittableRandom random;
        synchronized (requestRandom) {
            random = requestRandom.split();
        }
        FaultPlan plan = new FaultPlan(latencyModel, random);
        for (ActiveFault fault : faults.values()) {
            fault.injectInto(plan, request, caller, nowNanos);
        }
        return plan;
    }
}
