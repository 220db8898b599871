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
        boolean expectsVersions,
        Stress stress) {
    private static final int MAX_DATABASE_COUNT = 10_000_000;

    /**
     * Optional additions to the traffic.
     *
     * @param uncachedReadsPerSecond further reads of uniformly random live blocks, each at the latest version
     * @param lostShare the share of requests that are lost, or whose replies are
     * @param appendsRows whether each commit is an unconditional append to a typed table
     */
    public record Stress(double uncachedReadsPerSecond, double lostShare, boolean appendsRows) {
        public Stress {
            checkArgument(
                    uncachedReadsPerSecond >= 0,
                    "The rate of uncached reads is %s; expected at least 0",
                    uncachedReadsPerSecond);
            checkArgument(lostShare >= 0 && lostShare <= 0.5, "The lost share is %s; expected 0 to 0.5", lostShare);
        }
    }

    public Traffic {
        checkArgument(commitsPerSecond > 0, "The rate is %s commits/s; expected more than 0", commitsPerSecond);
        checkArgument(
                databaseCount >= 1 && databaseCount <= MAX_DATABASE_COUNT,
                "The database count is %s; expected 1 to %s",
                databaseCount,
                MAX_DATABASE_COUNT);
    }

    public Traffic(
            double commitsPerSecond,
            double readsPerCommit,
            int databaseCount,
            BlockSizes blockSizes,
            double keyedShare,
            double replacingShare,
            boolean expectsVersions) {
        this(
                commitsPerSecond,
                readsPerCommit,
                databaseCount,
                blockSizes,
                keyedShare,
                replacingShare,
                expectsVersions,
                new Stress(0, 0, false));
    }

    /** Returns unconditional commits of one block each, without reads. */
    public static Traffic ofAppends(double commitsPerSecond, int databaseCount, BlockSizes blockSizes) {
        return new Traffic(commitsPerSecond, 0, databaseCount, blockSizes, 0, 0, false);
    }

    /** Returns the same mix of requests at another scale. */
    public Traffic withScale(double rate, int count, BlockSizes sizes) {
        return new Traffic(rate, readsPerCommit, count, sizes, keyedShare, replacingShare, expectsVersions, stress);
    }

    public Traffic withRate(double rate) {
        return withScale(rate, databaseCount, blockSizes);
    }

    public Traffic withStress(Stress newStress) {
        return new Traffic(
                commitsPerSecond,
                readsPerCommit,
                databaseCount,
                blockSizes,
                keyedShare,
                replacingShare,
                expectsVersions,
                newStress);
    }

    /** Returns the content that the generator made, given the content of its stored {@code block}. */
    public byte[] decodeBlock(byte[] block) {
        return stress.appendsRows() ? SpanRows.convertToSpans(block) : block;
    }

    double getOperationsPerSecond() {
        return commitsPerSecond * (1 + readsPerCommit) + stress.uncachedReadsPerSecond();
    }
}
