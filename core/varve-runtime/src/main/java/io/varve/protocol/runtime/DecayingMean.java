package io.varve.protocol.runtime;

/** The mean of recent samples. It falls to zero without new ones, and a few samples cannot raise it far. */
public final class DecayingMean {
    private static final long DEFAULT_TIME_CONSTANT_NANOS = 1_000_000_000;

    /** The number of zeros that are always part of the mean. */
    private static final double PRIOR_WEIGHT = 32;

    private final double timeConstantNanos;
    private double sum;
    private double weight;
    private long lastUpdateNanos;

    public DecayingMean(long nowNanos) {
        this(nowNanos, DEFAULT_TIME_CONSTANT_NANOS);
    }

    /** The weight of a sample falls by a factor of e in {@code timeConstantNanos}. */
    DecayingMean(long nowNanos, long timeConstantNanos) {
        this.timeConstantNanos = (double) timeConstantNanos;
        lastUpdateNanos = nowNanos;
    }

    public void addSample(double value, long nowNanos) {
        applyDecay(nowNanos);
        sum += value;
        weight++;
    }

    public double getMean(long nowNanos) {
        applyDecay(nowNanos);
        return sum / (weight + PRIOR_WEIGHT);
    }

    private void applyDecay(long nowNanos) {
        if (nowNanos - lastUpdateNanos > timeConstantNanos / 64) {
            double factor = StrictMath.exp((lastUpdateNanos - nowNanos) / timeConstantNanos);
            sum *= factor;
            weight *= factor;
            lastUpdateNanos = nowNanos;
        }
    }
}
