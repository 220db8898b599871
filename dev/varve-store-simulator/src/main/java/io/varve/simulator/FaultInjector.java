package io.varve.simulator;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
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
    private final long seed;
    private volatile LatencyModel latencyModel;
    private volatile List<ActiveFault> profileFaults;
    private long lastFaultId;

    FaultInjector(LatencyModel latencyModel, long seed) {
        this.latencyModel = latencyModel;
        this.faultRandom = new SplittableRandom(seed);
        this.requestRandom = faultRandom.split();
        this.seed = seed;
        this.profileFaults = activateFaults(latencyModel.profile(), faultRandom);
    }

    synchronized void setLatencyModel(LatencyModel latencyModel) {
        this.latencyModel = latencyModel;
        this.profileFaults = activateFaults(latencyModel.profile(), faultRandom);
    }

    Imperfections getImperfections() {
        return latencyModel.profile().getImperfections();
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
        long keySeed =
                seed + Hashing.komihash5_0().hashCharsToLong(request.keys().get(0));
        FaultPlan plan = new FaultPlan(latencyModel, random, keySeed);
        for (ActiveFault fault : faults.values()) {
            fault.injectInto(plan, request, caller, nowNanos);
        }
        for (ActiveFault fault : profileFaults) {
            fault.injectInto(plan, request, caller, nowNanos);
        }
        return plan;
    }

    private static List<ActiveFault> activateFaults(LatencyProfile profile, SplittableRandom random) {
        return profile.getImperfections().faults().stream()
                .map(fault -> new ActiveFault(fault, random.split(), System.nanoTime()))
                .toList();
    }
}
