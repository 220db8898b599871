package io.varve.simulator;

import java.util.Objects;
import java.util.random.RandomGenerator;

/** Samples a profile's latencies, scaled by {@code multiplier}. It has no state and needs no server. */
public record LatencyModel(LatencyProfile profile, double multiplier) {
    public LatencyModel {
        Objects.requireNonNull(profile, "profile is required");
        Arguments.checkRange("multiplier", multiplier, 0, 10_000);
    }

    public LatencyModel(LatencyProfile profile) {
        this(profile, 1);
    }

    /**
     * Samples the latency of one request. A get of an absent key has the latency of {@link Operation#HEAD}.
     *
     * @param byteCount the object bytes written or read
     * @param keyCount the keys listed or deleted
     */
    public long sampleNanos(Operation operation, long byteCount, int keyCount, RandomGenerator random) {
        LatencyProfile.Distribution distribution = profile.getDistribution(operation);
        double medianMillis = distribution.baseMillis()
                + distribution.millisPerMib() * (double) byteCount / (1 << 20)
                + distribution.millisPerKey() * keyCount;
        double millis = medianMillis * StrictMath.exp(distribution.sigma() * random.nextGaussian());
        if (random.nextDouble() < distribution.extraProbability()) {
            millis += distribution.extraMeanMillis() * random.nextExponential();
        }
        return (long) (millis * multiplier * 1e6);
    }
}
