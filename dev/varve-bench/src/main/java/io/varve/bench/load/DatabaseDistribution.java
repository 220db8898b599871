package io.varve.bench.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** The Zipf distribution of requests over database indexes. */
public final class DatabaseDistribution {
    private static final double EXPONENT = 0.86;
    private static final double QUIET_SHARE = 0.1;

    private final double[] cumulativeWeights;

    public DatabaseDistribution(int databaseCount) {
        cumulativeWeights = new double[databaseCount];
        double sum = 0;
        for (int index = 0; index < databaseCount; index++) {
            sum += Math.pow(index + 1, -EXPONENT);
            cumulativeWeights[index] = sum;
        }
    }

    int sampleIndex(RandomGenerator random) {
        return findQuantile(random.nextDouble());
    }

    /** Returns the share of the requests that go to the database {@code index}. */
    public double getShare(int index) {
        return Math.pow(index + 1, -EXPONENT) / cumulativeWeights[cumulativeWeights.length - 1];
    }

    /** The quiet databases are the least busy ones that together get at most a tenth of the requests. */
    public int getFirstQuietIndex() {
        return findQuantile(1 - QUIET_SHARE) + 1;
    }

    private int findQuantile(double share) {
        int result = Arrays.binarySearch(cumulativeWeights, share * cumulativeWeights[cumulativeWeights.length - 1]);
        return result >= 0 ? result : -result - 1;
    }
}
