package io.varve.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The requests that all workers offer together.
 *
 * @param keyedShare the share of commits that carry a random idempotency key
 * @param replacingShare the share of commits that also remove an earlier block
 * @param expectsVersions whether commits to quiet databases, or to the only one, carry an expected version
 */
public record Traffic(
        double commitsPerSecond,
        double readsPerCommit,
        int databaseCount,
        BlockSizes blockSizes,
        double keyedShare,
        double replacingShare,
        boolean expectsVersions) {
    private static final int MAX_DATABASE_COUNT = 10_000_000;

    public Traffic {
        checkArgument(commitsPerSecond > 0, "The rate is %s commits/s; expected more than 0", commitsPerSecond);
        checkArgument(
                databaseCount >= 1 && databaseCount <= MAX_DATABASE_COUNT,
                "The database count is %s; expected 1 to %s",
                databaseCount,
                MAX_DATABASE_COUNT);
    }

    /** Returns unconditional commits of one block each, without reads. */
    public static Traffic ofAppends(double commitsPerSecond, int databaseCount, BlockSizes blockSizes) {
        return new Traffic(commitsPerSecond, 0, databaseCount, blockSizes, 0, 0, false);
    }

    /** Returns the same mix of requests at another scale. */
    public Traffic withScale(double rate, int count, BlockSizes sizes) {
        return new Traffic(rate, readsPerCommit, count, sizes, keyedShare, replacingShare, expectsVersions);
    }

    public Traffic withRate(double rate) {
        return withScale(rate, databaseCount, blockSizes);
    }

    double getOperationsPerSecond() {
        return commitsPerSecond * (1 + readsPerCommit);
    }
}
