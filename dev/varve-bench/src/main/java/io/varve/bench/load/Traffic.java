package io.varve.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import io.varve.protocol.BlockCodec;
import java.util.stream.IntStream;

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
        Stress stress,
        Payload payload,
        Lifecycle lifecycle) {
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
        checkArgument(
                !stress.appendsRows() || (payload.format() == ContentFormat.SPANS && !payload.usesPrecompression()),
                "--rows makes its own typed blocks, and excludes --content json and --precompressed");
        checkArgument(
                !payload.discardsBodies() || stress.uncachedReadsPerSecond() == 0,
                "--uncached-reads needs old blocks, and excludes --store-discards-bodies");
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
                new Stress(0, 0, false),
                Payload.DEFAULT,
                Lifecycle.NONE);
    }

    /** Returns unconditional commits of one block each, without reads. */
    public static Traffic ofAppends(double commitsPerSecond, int databaseCount, BlockSizes blockSizes) {
        return new Traffic(commitsPerSecond, 0, databaseCount, blockSizes, 0, 0, false);
    }

    /** Returns the same mix of requests at another scale. */
    public Traffic withScale(double rate, int count, BlockSizes sizes) {
        return new Traffic(
                rate,
                readsPerCommit,
                count,
                sizes,
                keyedShare,
                replacingShare,
                expectsVersions,
                stress,
                payload,
                lifecycle);
    }

    public Traffic withRate(double rate) {
        return withScale(rate, databaseCount, blockSizes);
    }

    public Traffic withStress(Stress newStress) {
        return withAdditions(newStress, payload, lifecycle);
    }

    public Traffic withPayload(Payload newPayload) {
        return withAdditions(stress, newPayload, lifecycle);
    }

    public Traffic withLifecycle(Lifecycle newLifecycle) {
        return withAdditions(stress, payload, newLifecycle);
    }

    /** Returns the version that each database has before the load. */
    public long[] computeBaseVersions() {
        DatabaseDistribution distribution = new DatabaseDistribution(databaseCount);
        return IntStream.range(0, databaseCount)
                .mapToLong(index -> Math.round(lifecycle.keyCount() * distribution.getShare(index)))
                .toArray();
    }

    private Traffic withAdditions(Stress newStress, Payload newPayload, Lifecycle newLifecycle) {
        return new Traffic(
                commitsPerSecond,
                readsPerCommit,
                databaseCount,
                blockSizes,
                keyedShare,
                replacingShare,
                expectsVersions,
                newStress,
                newPayload,
                newLifecycle);
    }

    /** Returns the hash that the log has for the commit whose stored block has the content {@code block}. */
    public long hashBlock(byte[] block) {
        return stress.appendsRows()
                ? SpanRows.sumRowHashes(SpanRows.convertToSpans(block))
                : LoggedOperation.truncateHash(BlockCodec.hashContent(block));
    }

    double getOperationsPerSecond() {
        return commitsPerSecond * (1 + readsPerCommit + lifecycle.blockReadsPerCommit())
                + stress.uncachedReadsPerSecond();
    }
}
