package io.varve.testkit;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws the random choices of a run. */
public record Sampler(RandomGenerator random) {
    public <T> T chooseItem(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    @SafeVarargs
    public final <T> T chooseValue(T... values) {
        return values[random.nextInt(values.length)];
    }

    public boolean drawBoolean(double probability) {
        return random.nextDouble() < probability;
    }

    /** Draws from a log-uniform distribution, so that each order of magnitude is equally likely. */
    public Duration drawDuration(long minMillis, long maxMillis) {
        double factor = StrictMath.pow((double) maxMillis / (double) minMillis, random.nextDouble());
        return Duration.ofMillis(Math.round((double) minMillis * factor));
    }
}
