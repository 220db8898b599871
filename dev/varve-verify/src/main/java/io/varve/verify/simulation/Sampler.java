package io.varve.verify.simulation;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws the random choices of a run. */
record Sampler(RandomGenerator random) {
    <T> T chooseItem(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    @SafeVarargs
    final <T> T chooseValue(T... values) {
        return values[random.nextInt(values.length)];
    }

    boolean drawBoolean(double probability) {
        return random.nextDouble() < probability;
    }

    /** Draws from a log-uniform distribution, so that each order of magnitude is equally likely. */
    Duration drawDuration(long minMillis, long maxMillis) {
        double factor = StrictMath.pow((double) maxMillis / (double) minMillis, random.nextDouble());
        return Duration.ofMillis(Math.round((double) minMillis * factor));
    }
}
