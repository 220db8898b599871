package io.varve.engine.catalog;

import io.varve.engine.format.PolicyEntry;
import io.varve.engine.format.PreparedCommit;
import io.varve.engine.format.PreparedCommitOrBuilder;
import io.varve.engine.format.UsageEntry;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.FailureException;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.Request;
import io.varve.protocol.v1.RowMarks;
import io.varve.protocol.v1.RowMove;
import io.varve.protocol.v1.TableChange;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Checks one commit against the quotas of its database. A re-send is replayed before it gets here (R10).
 *
 * @param relatedBytes what the parent or the branches of the database store, with which it shares the quotas
 */
record Quotas(PolicyEntry policy, Request request, long relatedBytes) {
    private static final long MICROS_PER_SECOND = 1_000_000;

    /** A lower difference between the clocks is jitter. It still counts once it has accumulated. */
    private static final long MIN_OUTAGE_MILLIS = 100;

    /** No client waits longer by default. */
    private static final long MAX_CREDIT_MICROS = TimeUnit.SECONDS.toMicros(60);

    /** Covers the time that clients need to find the leader again. */
    private static final long CREDIT_LIFETIME_MILLIS = 10_000;

    private static final long REWRITE_OVERHEAD_BYTES = 1024;

    /** Rewrites may enlarge the latest version by the quota plus this, so that a small quota does not refuse deletes. */
    private static final long REWRITE_ALLOWANCE_BYTES = 16 << 20;

    static Quotas load(IndexView view, PolicyEntry policy, Request request) {
        return new Quotas(
                policy, request, policy.hasMaxBytes() ? Branches.countRelatedBytes(view, request.getDatabase()) : 0);
    }

    static void countRemoval(PreparedCommit.Builder sizes, LocatedBlock block) {
        sizes.setRemovedBytes(sizes.getRemovedBytes() + block.getBlock().getUncompressedSize())
                .setRemovedStoredBytes(
                        sizes.getRemovedStoredBytes() + block.getLocation().getSize());
    }

    /**
     * Fails with {@code BYTE_QUOTA_EXCEEDED} unless the commit is within the quota, or is a rewrite or a publication within the allowances of rewrites.
     *
     * @param hasHistory whether the database can store blocks that are not in its latest version
     */
    void chargeBytes(UsageEntry.Builder usage, PreparedCommitOrBuilder sizes, BooleanSupplier hasHistory) {
        long addedBytes = sizes.getAddedBytes();
        // The branch stores the blocks of a publication already.
        long newBytes = sizes.hasPublication() ? 0 : addedBytes;
        if (!policy.hasMaxBytes() || usage.getStoredBytes() + relatedBytes + newBytes <= policy.getMaxBytes()) {
            usage.clearRewriteGrowthBytes();
        } else if (addedBytes > 0) {
            chargeGrowth(usage, sizes);
            checkReplacedBytes(usage, addedBytes, hasHistory);
        }
        usage.setReplacedBytes(usage.getReplacedBytes() + Math.min(addedBytes, sizes.getRemovedStoredBytes()));
    }

    private void chargeGrowth(UsageEntry.Builder usage, PreparedCommitOrBuilder sizes) {
        long addedBytes = sizes.getAddedBytes();
        long growthBytes = Math.max(0, addedBytes - sizes.getRemovedStoredBytes());
        // A rewrite that shrinks the version refunds nothing, because a restore could undo it.
        usage.setRewriteGrowthBytes(usage.getRewriteGrowthBytes() + growthBytes);
        boolean exceedsAllowance =
                growthBytes > 0 && usage.getRewriteGrowthBytes() - REWRITE_ALLOWANCE_BYTES > policy.getMaxBytes();
        if (exceedsAllowance || !(sizes.hasPublication() || isRewrite(addedBytes, sizes.getRemovedBytes()))) {
            throw newByteQuotaException(usage, addedBytes, "Deleted data counts until its versions expire");
        }
    }

    /** Bounds the history of rewrites. An expiry of all earlier versions lifts this refusal, so a full database can shrink. */
    private void checkReplacedBytes(UsageEntry.Builder usage, long addedBytes, BooleanSupplier hasHistory) {
        if (usage.getReplacedBytes() <= usage.getStoredBytes() / 2) {
            return;
        }
        if (hasHistory.getAsBoolean()) {
            throw newByteQuotaException(
                    usage,
                    addedBytes,
                    "Replaced blocks of earlier versions take at least " + usage.getReplacedBytes()
                            + " bytes; expire those versions, and repeat the commit once stored_bytes has fallen");
        }
        // A leader of release 0.3.0 releases blocks without subtracting them.
        usage.clearReplacedBytes();
    }

    private FailureException newByteQuotaException(UsageEntry.Builder usage, long addedBytes, String advice) {
        return new FailureException(
                FailureCode.BYTE_QUOTA_EXCEEDED,
                "Database '" + request.getDatabase() + "' stores " + (usage.getStoredBytes() + relatedBytes) + " bytes"
                        + (relatedBytes > 0 ? " across all branches" : "") + ", and the commit adds " + addedBytes
                        + "; its quota max_bytes is " + policy.getMaxBytes() + ". " + advice);
    }

    /** Takes a token from a bucket that holds one second of commits, or fails with {@code RATE_QUOTA_EXCEEDED}. */
    void chargeCommit(UsageEntry.Builder usage, long shardTimeMillis, long wallTimeMillis) {
        // Compaction and the removal of marked rows are exempt, because a writer at its quota would starve them.
        if (!policy.hasMaxCommitRate() || isExempt()) {
            return;
        }
        refillBucket(usage, shardTimeMillis, wallTimeMillis);
        long nowMicros = TimeUnit.MILLISECONDS.toMicros(shardTimeMillis);
        long quotaTimeMicros = usage.getQuotaTimeUs() + MICROS_PER_SECOND / policy.getMaxCommitRate();
        if (quotaTimeMicros > nowMicros + MICROS_PER_SECOND) {
            throw new FailureException(
                    FailureCode.RATE_QUOTA_EXCEEDED,
                    "Database '" + request.getDatabase() + "' exceeds its quota max_commit_rate of "
                            + policy.getMaxCommitRate() + " per second");
        }
        usage.setQuotaTimeUs(quotaTimeMicros);
    }

    /** The shard clock stops during an outage, a pause or a failover, whose commits then arrive at once. So that time refills the bucket beyond its size. */
    private static void refillBucket(UsageEntry.Builder usage, long shardTimeMillis, long wallTimeMillis) {
        long nowMicros = TimeUnit.MILLISECONDS.toMicros(shardTimeMillis);
        long quotaTimeMicros = shardTimeMillis < usage.getQuotaCreditEndMs()
                ? usage.getQuotaTimeUs()
                : Math.max(usage.getQuotaTimeUs(), nowMicros);
        long lagMillis = wallTimeMillis - shardTimeMillis;
        long outageMillis = usage.hasQuotaClockLagMs() ? lagMillis - usage.getQuotaClockLagMs() : 0;
        if (outageMillis >= MIN_OUTAGE_MILLIS) {
            quotaTimeMicros -= TimeUnit.MILLISECONDS.toMicros(outageMillis);
            usage.setQuotaCreditEndMs(shardTimeMillis + CREDIT_LIFETIME_MILLIS);
        }
        if (!usage.hasQuotaClockLagMs() || Math.abs(outageMillis) >= MIN_OUTAGE_MILLIS) {
            usage.setQuotaClockLagMs(lagMillis);
        }
        usage.setQuotaTimeUs(Math.max(quotaTimeMicros, nowMicros - MAX_CREDIT_MICROS));
    }

    /** Rows can compress far worse without their neighbors, so only their uncompressed size bounds their copy. */
    private boolean isRewrite(long addedBytes, long removedBytes) {
        List<TableChange> changes = request.getCommit().getChangesList();
        // A copy has the table's current schema, which may have more columns than the original's.
        long schemaBytes = changes.stream()
                .mapToLong(change -> (long) change.getExpectedMetadata().size() * change.getRemovedBlockIdsCount())
                .sum();
        return removedBytes > 0
                && addedBytes <= removedBytes + removedBytes / 8 + schemaBytes + REWRITE_OVERHEAD_BYTES
                && changes.stream().allMatch(change -> change.getInsertion().getBlockCount() == 0);
    }

    /** Exempt commits cannot go on without a bound: each reduces the blocks, or keeps their count and reduces the marked rows. */
    private boolean isExempt() {
        int growth = 0;
        for (TableChange change : request.getCommit().getChangesList()) {
            growth += change.getStagedBlockCount() + change.getAddedBlocksCount() - change.getRemovedBlockIdsCount();
        }
        return growth < 0 || (growth == 0 && reducesMarkedRowCount());
    }

    private boolean reducesMarkedRowCount() {
        long growth = 0;
        for (TableChange change : request.getCommit().getChangesList()) {
            if (!change.getRowsUnchanged()) {
                return false;
            }
            growth += change.getMarksList().stream()
                    .mapToLong(RowMarks::getRowsCount)
                    .sum();
            growth -= change.getMovesList().stream()
                    .mapToLong(RowMove::getMarkedRowsCount)
                    .sum();
            growth -= MarkMover.countUnmovedVectors(change);
        }
        return growth < 0;
    }
}
