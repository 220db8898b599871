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
        return sampleNanos(operation, byteCount, keyCount, random, random);
    }

    /** Draws the part of the latency that belongs to the key from {@code keyRandom}, whose state the key must determine. */
    public long sampleNanos(
            Operation operation, long byteCount, int keyCount, RandomGenerator random, RandomGenerator keyRandom) {
        LatencyProfile.Distribution distribution = profile.getDistribution(operation);
        double medianMillis = distribution.baseMillis()
                + distribution.millisPerMib() * (double) byteCount / (1 << 20)
                + distribution.millisPerKey() * keyCount;
        double keyShare = operation.isWrite() ? profile.getImperfections().keyDelayShare() : 0;
        double deviation = Math.sqrt(1 - keyShare) * random.nextGaussian();
        double extraMillis = sampleExtraMillis(distribution, 1 - keyShare, random);
        if (keyShare > 0) {
            deviation += Math.sqrt(keyShare) * keyRandom.nextGaussian();
            extraMillis += sampleExtraMillis(distribution, keyShare, keyRandom);
        }
        double millis = medianMillis * StrictMath.exp(distribution.sigma() * deviation) + extraMillis;
        return (long) (millis * multiplier * 1e6);
    }

    private static double sampleExtraMillis(
            LatencyProfile.Distribution distribution, double share, RandomGenerator random) {
        return random.nextDouble() < share * distribution.extraProbability()
                ? distribution.extraMeanMillis() * random.nextExponential()
                : 0;
    }
}
